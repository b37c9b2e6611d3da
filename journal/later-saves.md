# Later saves beside a checkpoint

## Problem

`submit DIR` sends the directory's checkpoint. If training saved its result under another name, in another format or in a subdirectory,
that is the untrained model, and the command exited 0. Releases 0.2.0 to 0.6.0 searched later files for the model's tensors.

## Options

| Option | Outcome |
|---|---|
| Names, then shapes, in safetensors, pickles, zip archives and `.distcp` metadata | 686 lines in five files. It missed [deep saves](bugs/N121-deep-later-save.md), [a second adapter](bugs/N135-adapter-after-unchanged-fetch.md) and [renamed tensors](bugs/N161-later-saves-with-other-names.md), and once refused [another model](bugs/N207-unrelated-model-is-refused.md). Each format needed a reader with its own [memory bound](bugs/N169-large-archive-exceeds-memory.md) |
| Refuse beside any newer file | Not built: every library writes a tokenizer, a log or an optimizer after the model |
| Refuse by the size of each newer file | Not built: it misses shards, and formats with a file for each tensor |
| Refuse by the total size of newer files, apart from known names, and at the search's limit (chosen) | One file of 200 lines. All three open cases are refused, but it missed [a save of the head alone](bugs/N289-small-later-save.md) |
| Also refuse a smaller file whose header has a tensor name of the checkpoint's kind (chosen) | 80 more lines. The content only adds refusals, so a format that it does not know costs nothing above the threshold |

The threshold is a tenth of the checkpoint, because a 4-bit save of an F32 model has an eighth. There is no upper limit: a save with its optimizer
has three times the size, and a merged model a thousand times that of its adapter. A library's file name and `.distcp` count at any size, which keeps the
refusal of a save in progress.

## Copies and downloads

A download from the Hugging Face Hub often has the weights in several formats, which finish in any order. Its client records when each one finished,
as the time of a link or in `.cache/huggingface/download`, so a file that has not changed since is no save.

`cp -r` and `git clone` leave no such record. A tolerance of some seconds was rejected: a large copy exceeds it, and a short training run does not. Such a directory is refused
if the `.bin` file came last, as in 0.6.0, until a fetch or a save replaces the checkpoint.

## Cost

- A newer second model, a second adapter of one PEFT save, and state under an unknown name need the checkpoint's file name. The error has it.
- A newer save of under a tenth of the size, under no library's name and without the model's tensor names, is not noticed. Nor is one in a hidden directory or under a name of the list.
  If the checkpoint is still the fetched one, the refusal of an unchanged update catches these.
