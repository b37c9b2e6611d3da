# File names in checkpoint directories

## Problem

Version 0.1.0 always wrote `model.safetensors.index.json` and shards with a digest in their names. PEFT and diffusers never
read that index. They loaded their own old file, and `submit` read the index, so each round uploaded the previous mean
and every command exited 0. With transformers, the index outlived its shards and `submit` failed.

## What the libraries do

From the sources of transformers 5.27, PEFT 0.22 and diffusers 0.44:

| | Loads, given both forms | A single-file save deletes | A sharded save deletes |
|---|---|---|---|
| transformers | The single file | `model*-N-of-N`, but not the index | Old shards, but not the single file |
| diffusers | The index | Shards of exactly its stem, and the index | Old shards, but not the single file |
| PEFT | Only `adapter_model.safetensors` | Nothing | It has none |

So a directory that starts with an index has one checkpoint after either kind of save. One that starts with a single file
has two after a sharded save, and the libraries disagree about which counts. New directories therefore get an index, an
existing single file stays one, and `submit` refuses two complete forms.

## Shard names

| Option | Outcome |
|---|---|
| A digest in the name | One rename switches rounds, but diffusers never deletes such shards, so a saved directory holds the model twice |
| The old names, through a temporary index and hard links | Whole after a crash, but a process that loads shard by shard during a fetch mixes two rounds without an error |
| The libraries' pattern, with a shard count that the old index does not use | One rename switches rounds, the libraries delete the shards, and a slow reader gets a missing file. A load that spans two fetches can mix |
| That pattern, with [the round in the count](bugs/K24-shard-names.md) (chosen) | The same, and no name returns |

## Choosing the newer of two checkpoints

Rejected: copies, checkouts and network file systems do not keep the order of modification times, and a wrong choice is
silent. Times only ever cause a refusal, for a `.bin` file that is newer than the safetensors files.
