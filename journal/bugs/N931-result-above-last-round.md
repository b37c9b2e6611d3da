# N931: `load_result` loaded a round above `last_round`

**Found by** an independent test of clients, by a model.

**Symptom.** After retention had deleted the rounds up to `last_round`, a restarted site loaded the newest round, and a Trainer saved it as its result.

**Cause.** `find_last_result` fell back to the newest round of all.

**Fix.** It raises `RefusedError` with the code `expired`.

**Cost.** Such a restart now fails, until it has a later `last_round`.

**Test.** `test_result_above_last_round_is_refused` in python/tests/test_site_loop_faults.py.
