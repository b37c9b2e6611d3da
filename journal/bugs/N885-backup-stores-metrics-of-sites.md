# N885: a backup stored each site's own metrics

**Found by** an independent test of access control, by a model.

**Symptom.** A backup that was created during a round had the sites' values, by site ID, for as long as the file existed.

**Cause.** They are a part of the live round in the state that a backup copies.

**Fix.** From feature version 8 on, a backup omits them and marks the round. Without the mark, a round that goes on after the restore would show the means of only its later offers.

**Cost.** That round has no means.

**Test.** `test_backup_has_no_metric_of_a_site_and_its_round_gets_no_partial_mean` in tests/test_round_metrics.py.
