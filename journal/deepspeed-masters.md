# DeepSpeed's two forms of a parameter

## Problem

DeepSpeed keeps each trained parameter twice: in the module, and as float32 master weights. The loop loads one form, and must copy it into the other.
Release 0.7.0 did that for each engine that the garbage collector listed, with one decision for the whole engine on each rank. An independent test found eight faults in it
([N820](bugs/N820-module-after-narrow-result.md) to [N823](bugs/N823-deepspeed-errors-and-hang.md), and [D11](bugs/D11-changes-of-the-module.md)). The tests had each feature, and none of these pairs.

## The copy

| Option | Outcome |
|---|---|
| Sort the engines, and let the ranks agree on a list | Not built. An engine has no identity across ranks, and the list still misses one after `gc.freeze()` |
| Take the optimizers from `_zero_optimizer`, and call `update_lp_params` | Not built. DeepSpeed 0.20 sets that link only on a rank that has a part of the parameter, and `BF16_Optimizer` never does |
| Copy each parameter by its own links, in the order of the names | Chosen. Every rank has the same names, whichever parts it owns. The direction is a property of the tensor, so a model can mix them |

Only ZeRO 1 and 2 with loaded masters need a collective call: one all-reduce for each parameter and round, where 0.7.0 had an all-gather.
That is about twice the bytes, once in a round, and was not timed. The gain is that a parameter that the cluster does not have keeps the precision of its masters.

The links of stages 1 and 2 only lead to a group's flat partition. The range in it [comes from the parameter's memory](bugs/N950-round-robin-gradients.md).

A state dict and stage 0 without `BF16_Optimizer` have no links. For those the loop still searches for engines, but makes only local calls on them, so their order does not matter.

## The checks

After a load, each rank compares all of its masters with the module, and before a `submit` those that it submits. A step from stale values in either form fails the second comparison.
Both read the rank's whole partition, because a sample misses clipping and pruning.

| At `submit`, the module differs from the rounded masters | Outcome |
|---|---|
| Submit the module's value where they differ | Not built. It would drop the noise of a program that changes the masters instead, and nothing tells the two apart |
| Refuse, and name the call that writes the masters | Chosen |

An engine that an iteration creates takes its masters from the rounded module, which would round the cluster's model to BF16 in every round. `submit` adds the difference back.

## Tests

python/tests/test_site_loop_engines.py runs a Latin square of 8 engines, 8 kinds of parameters and 8 round options, so each pair occurs in its 64 cases.
Each case has three rounds and a restart, and each engine one pair of processes. A model in BF16 has nothing to round, so its narrow rounds are plain ones.

**Wrong guess.** The script of N822 failed after the fix, in its 19th iteration. DeepSpeed does so without the loop too: the gradient hooks of engines that were never destroyed fill their buckets.
