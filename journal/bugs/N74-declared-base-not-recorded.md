# N74: A round without a base did not record the sites' bases

**Found by.** An independent test, by a model, which left it as a lead.

**Symptom.** After `submit --base 1`, the receipt, the record and `round show` had no base.

**Cause.** Only a stale base was stored.

**Fix.** From feature version 5, a round without a base stores each declared one.

**Test.** `test_round_without_a_base_records_the_declared_one` in tests/test_update_rules.py, which fails with 0.4.0.

**Cost.** Such a round's record has two more numbers for each site that declares a base.
