# The Trainer as a site

## Problem

A site with `SiteLoop` called `trainer.train()` once for each round, so Adam, the schedule and the data started again at step 0. A restart lost them in any
training program, and ZeRO stage 3 was refused.

## The interface

| Option | Outcome |
|---|---|
| A plain callback in `callbacks=[...]` | Not built. No event precedes the Trainer's load of a checkpoint, and none reports an exception, after which the loop's threads would keep the process alive |
| A subclass of `Trainer` | Not built. Scripts already use subclasses |
| A callback with `train(trainer)` | Chosen. It finds the checkpoint, and closes the loop on any exit |

The callback uses two private methods, `_save_checkpoint` and `_load_rng_state`. The public way to save, `should_save`, writes into `output_dir`, where `save_total_limit`
can delete the previous checkpoint before the update is durable. It also runs only after `on_step_end`, which has already loaded the next round.

## The order of the checkpoint and the offer

| Order | A kill between the two |
|---|---|
| Offer, then checkpoint | The round has the update, and the site repeats its batches from the next base. The model differs from an uninterrupted run's |
| Checkpoint, then the update's save | The site skips those batches |
| Offer first, and after a kill train the round again only to recover the optimizer | Not built. It needs the old base, which retention can have deleted, and deterministic kernels |
| Save both, write a marker, then offer | Chosen. Without the marker, the restart discards the update, which nobody has seen |

The price is that the upload does not overlap the checkpoint. That pause was not measured on a large model. `save_checkpoints=False` avoids it, and gives up exact restarts.

An evaluation draws a seed for its data loader from the global generator. It follows the checkpoint, so a restart skips that draw, and dropout then differs. The callback
therefore restores the checkpoint's generators after such an evaluation. The loop's own retries drew from Python's global generator too, and no longer do.

A Trainer that resumes at `max_steps` within an epoch trains one more step, because it looks at `should_training_stop` only after a step. The callback gives it no batches instead.

## ZeRO stage 3

| Option | Outcome |
|---|---|
| Gather each parameter around a load and a submit | Not built. Each rank would download and keep a whole model |
| Split each partition, a range of the flattened tensor, into rectangles | Chosen. A range needs at most 2 x dimensions - 1, and the exchange between ranks is unchanged |

Small parameters stay gathered between steps, so a load also empties that cache. Otherwise the first step of a round uses their old values.

## A float32 cluster and DeepSpeed in BF16

That pair is the natural one for DiLoCo and the only one for narrow updates, and a BF16 module cannot hold the cluster's values. Widening them would lose each change below BF16's
resolution in every round. DeepSpeed's master weights are flat ranges too, so the loop trains those, and copies them into the module after a load.

It does so only where the module is too narrow, which was an error before. Using the masters always would ignore a program's own changes of the module, such as added noise.

## Failures

- FSDP1 matched the reference without a restart. After one, the next round was off by 0.008 where the tolerance is 0.00002, with exit code 0. [The cause](bugs/N670-fsdp1-optimizer-state.md) is in PyTorch.
  Transformers has deprecated FSDP1, so the callback refuses it.
- Accelerate turns FSDP and DeepSpeed off on CPUs, so the tests patch its choice of the distributed type. A first patch was incomplete, and looked like a bug in the Trainer's save.
- The first reference used GPT-2, whose loss the Trainer divides by the unshifted label count. The tests use Llama.

Removing the restore of the generators, the empty batches or the emptying of ZeRO's cache each fails a test. The last moves the result by only 0.0002.

With distilgpt2 and the commands of the tutorials, three rounds of five steps lowered site 2's held-out loss from 5.512 to 4.763 with DiLoCo, and to 4.915 with LoRA (one run each).
Both sites saved the cluster's file, byte for byte. A first run found that the example needed a padding token, which the tests' tokenizer has.

## Untried

- Writing the checkpoint in the background from a copy in host memory, which would overlap it with the next steps under staleness.
- Leaving the weights out of the checkpoint. They are a third of it, and the cluster has them, but the Trainer refuses to resume without them.
