# N125: An FSDP2 module used its old parameters after a load into a captured state dict

**Found by** a review of the Python package, by a model.

**Symptom.** A site kept one `state_dict()` for `fetch_into` or `SiteLoop`, and evaluated before a load. Until the next backward pass, the module
computed with the previous round.

**Cause.** A forward pass leaves the root module's all-gathered parameters in place. `state_dict()` discards them in a hook, which a kept result never runs.

**Fix.** Before a load, each FSDP2 module that owns one of the target's storages is resharded. That needs no communication. Finding the module uses
private names of PyTorch, and is skipped if they are absent.

The captured shards themselves stayed the module's after `to_empty`, `load_state_dict(assign=True)` and `set_model_state_dict`, with PyTorch 2.16 on CPUs.

**Test.** `test_fsdp2_module_uses_the_round_in_its_captured_state_dict` in python/tests/test_ranks.py.

**Cost.** One pass over the FSDP2 parameters for each load.
