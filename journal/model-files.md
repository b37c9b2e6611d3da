# Where a model's files are stored

A fetched round had tensors but no `config.json` and no tokenizer, so every site and evaluator needed a second channel. Tokenizers have up to tens of megabytes.

| Option | Outcome |
|---|---|
| The bytes in the log, as a part of `Model` | Not built. Every snapshot would have them, and so would the `Configuration`, which each aggregator fetches again after each enrollment or attached metric: 4.9 GB for 38 MB and 128 aggregators. The leader would also serve 68 GB to 1,800 sites |
| Content-addressed blobs on the coordinators | Not built. It needs its own replication, backup records, recovery from the aggregators, garbage collection and access checks |
| Frozen U8 tensors under reserved names | Not built. A client of 0.6.0 would write them into its checkpoints, and `fetch_into` would demand them |
| A round of their own | Not built. Every rule about the latest round would need an exception |
| One more slice of the round that introduces the model | Chosen. Copies, repair, retention, merges of diverged logs, caches and read access already handle such slices for frozen tensors. The leader leaves it out of an earlier client's manifest |

The costs: other files are a change of the model, and the publishing round is kept whole.

## Decisions

- **Explicit `--files`.** Taking `config.json` from every published directory would turn an ordinary publish into a change of the model whenever `transformers_version` differs.
- **A list of extensions.** A site may run `fetch .` in the directory from which it imports. A published `torch.py` or `.pth` file would then be code that the operator runs on the site.
- **A record of fetched files.** Without one, `fetch` must either replace a site's edits or never follow a new configuration. It lists the old and the new digests before any file
  changes, so a killed fetch cannot turn a fetched file into the site's own.
- **The incoming `config.json` decides the checkpoint's name.** In an empty directory, a diffusers model would otherwise be written as `model.safetensors`.
