# N670: An FSDP1 Trainer resumed with a wrong optimizer state

**Found by** the comparison of a restarted `ShardfoldCallback` site with one plain process. No release had the callback.

**Symptom.** On two CPU ranks, the round after a restart differed by 0.008 where the tolerance is 0.00002, without an error.

**Cause.** PyTorch 2.16's `FullyShardedDataParallel.optim_state_dict` gathers `exp_avg` and then `exp_avg_sq` into one buffer, and relies on `value.cpu()` to copy each out
(`_unflatten_orig_param_states`). For a CPU tensor that is no copy, so the checkpoint has the second moment under both names.

| Experiment | Outcome |
|---|---|
| A Trainer without this package resumes its own checkpoint, on two ranks | It differs from the uninterrupted run. In `optimizer.bin`, both moments of all 11 tensors share their memory |
| The same on one rank, where nothing is gathered | Equal |
| The callback without its refusal | Differs by 0.0079 |
| The same, with that function patched to clone | Matches the reference in all four rounds |

The first guess was that the parameters shared one `step` tensor after the load. They did not.

**The other interfaces** neither save nor load an optimizer. Each was compared with plain Adam over three rounds on two CPU ranks, in 144 configurations: both values of `use_orig_params`, three sharding
strategies, a wrapped root, nested wrappers or one wrapped layer, four types of state dict, and with or without an evaluation before `submit`.

| Interface | Equal | Refused by the tensor's name | Wrong |
|---|---|---|---|
| `SiteLoop` | 96 | 48, which have a `ShardedTensor` | 0 |
| `fetch_into` a dict of `detach()`, `load_state_dict` and `submit` | 96 | The same 48 | 0 |
| `fetch_into` with `named_parameters()`, in 36 configurations | 0 | 36 | 0 |

**Decision.** The callback still refuses FSDP1, and now says why. Patching a private function of PyTorch was rejected. So was accepting it on GPUs, where `cpu()` copies: no test has
run on several of them, and a model with tied embeddings also needs `tied=`. The loop's manual tells a program on CPUs to save each rank's own optimizer state.

**Tests.** `test_fsdp1_is_refused_by_name` in python/tests/test_trainer.py, and `test_restarted_fsdp1_site_trains_like_one_plain_process` in python/tests/test_site_loop_frameworks.py.
