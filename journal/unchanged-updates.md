# Refusing untrained updates

**Problem.** Several known wrong results (N121, N135, N161, N201, a captured FSDP2 state dict) have one form: the site sends the model that it fetched.
With the updates 9, 9 and the base 8, the round committed 8.67 and every command exited 0. The check must not download the base or read a 120 GB update again.

## Options

| Option | Outcome |
|---|---|
| Compare the offer's digest with the base's | Impossible. An offer chains block hashes, and a manifest has the plain BLAKE3 of each slice. It would work only for a published base, whose offer sites may not see |
| Compare the norms | Not built. A result has no stored norm, and a small step can leave a float32 norm unchanged |
| Hash the update again, slice by slice, until one differs | Not built. It reads one slice of a fully trained model, but most of one whose head alone is trained |
| Compare with the `--reference` file | Not built. Sites that train in the fetched directory or in memory have none |
| Aggregators report a digest of each result's averaged lanes, in the update's dtypes | Not built. It is the only one that needs no state at the site, but changes the reports, the log and the sum store, and adds work before each commit |
| Hash the bytes of the existing pass as the manifest does, until a slice differs | Chosen |

A slice's digest is merged from 64 KiB BLAKE3 subtrees, so the pass keeps its parallel batches. The first differing slice ends the hashing. The client decides, so the log
is unchanged and clusters of earlier releases are covered. The cost is that the operator does not see the refusal, as with `invalid_value`.

The manifest cannot answer two cases: a slice whose counters changed, and a float32 result that the site rounds to BF16. Ignoring slices with copied lanes would
refuse a site that trains only those slices. So `fetch` hashes the averaged lanes of exactly those slices as they arrive, and keeps the digests in the cache directory.
Without that record, `submit` downloads those slices, but only if no other slice differs, and only until one does. It starts with the last slice and spreads the next ones, so a trained model costs one slice, and a trained head few.

Earlier commits need their manifests. Reading each at every `submit` would multiply the leader's load, and retention soon deletes the initial model. So the record keeps the last six results that the site has fetched or compared with,
among them always the earliest published model. Only a site's first `submit` on a machine reads other manifests, at most three. One hash of a slice serves all results, and the hashing ends when each has differed.
An earlier result of this site alone is not refused, because deterministic training repeats it after a rollback.

A delta is compared only with zero. A delta that equals its base is a correct step from 1 to 2.

**Cost.** User CPU seconds of one `submit` of 256 MB, on loopback and 4 busy cores, three alternating runs: 0.54, 0.28 and 0.69 with `--allow-unchanged`; 0.32, 0.44 and 0.30 if
every value changed; 0.54, 0.51 and 0.50 if only the last one did. The noise exceeds the differences. The cost in `fetch` was not measured.

**A wrong guess.** The first version asked for the latest round by `RoundSelector::Latest`. After `recover --skip-silent` that waits for the next commit, so no site could submit.
The client now asks for the previous number, and then the list of rounds.

## Differenced copied tensors

Zeros alone are no evidence: `token_type_ids` is zero, and counters are reset. A list of names such as `position_ids` would miss masks and indexes. So the base decides, and
only a delta with a counter or a copied tensor of zeros downloads it, up to 16 MiB or two slices. The first version read only the slice in which a tensor starts, and so
accepted `[0, 1, 2, 3]` in a model with slices of one byte. An intended reset of a counter or a vector looks the same as a difference, so `--allow-unchanged` allows it,
except for a vector in an update that is zero throughout.

## Quantized codes

Counting every averaged neighbor of copied codes as a scale would refuse a U8 mask or an I32 index beside a trained weight. Copying the scales silently would stop the averaging of a
tensor that was mistaken for one. So a neighbor counts by its name, and the model is refused. The list of names is from memory of the formats, and no library's real checkpoint was tested.
