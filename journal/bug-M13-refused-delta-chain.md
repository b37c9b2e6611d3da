# M13: one refused delta kept a site out of later rounds

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After one delta above a limit, the site missed 19 of 20 rounds.

**Cause.** The next delta was trained on top of it, and so was as large, and so on.

**Fix.** A delta above a limit takes those that were trained on top of it with it. They are neither applied nor offered.

**Test.** `test_delta_above_a_limit_takes_its_successor_with_it` in python/tests/test_site_loop_start.py.

**Cost.** The site loses its updates in flight.

**Failed attempt.** The refusal was first only in memory, so a restart could offer a successor. Their files are now deleted before the
refused update's. A delta that is discarded before any offer is never compared with the limits, and its successors are offered.
