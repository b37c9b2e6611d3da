# N825: a restarted Trainer trained on, saved local weights, or kept withdrawn frozen tensors

**Found by** an independent test of sites, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A restart after another callback's stop committed further updates | Only `max_steps` counted as the end | The checkpoint gets the file `stopped`, before it is complete if the stop is known by then. A stop by `enable_jit_checkpoint` gets none |
| After a resume between two multiples of `local_steps`, each save had the site's own weights | The steps were counted from the start of the process | They are counted by `global_step` |
| With `skip_frozen`, a restart trained with the frozen tensors of a withdrawn publish | `frozen-digest` assumed that a restart has those of the first start, and the checkpoint had later ones | Before the loop loads other frozen tensors, it replaces the digest with one that matches none |

**Cost.** A callback that stops a run in order to continue it later now needs the deletion of that file. After a change of the frozen tensors, each restart downloads them.

**Tests.** `test_restart_after_a_stop_takes_no_step`, `test_restart_after_sigterm_continues` and `test_continued_run_submits_at_the_multiples_of_local_steps` in python/tests/test_trainer.py,
and `test_restart_loads_frozen_tensors_that_a_checkpoint_can_have_replaced` in python/tests/test_site_loop_restarts.py.
