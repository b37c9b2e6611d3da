# N933: hiding a round ended each loop that was downloading it

**Found by** an independent test of clients, by a model.

**Symptom.** The site ended with "only an operator may download round 2".

**Cause.** The loop recovered only from `expired` and `not_invited`. A hidden round has the code `unauthorized`, as a revoked site has.

**Fix.** After that code the loop looks the round up, and goes on if it is hidden. A revoked site fails in that lookup.

**Cost.** None.

**Test.** `test_round_that_is_hidden_during_its_download_is_skipped` in python/tests/test_site_loop_faults.py.
