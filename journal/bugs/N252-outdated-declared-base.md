# N252: updates with an outdated declared base undid a round (fixed)

**Symptom.** Round 2 had committed. Round 3 had no `--base`, and its sites declared base 1. It committed their mean, so round 2's progress was gone.

**Cause.** A round without a base only recorded the declaration.

**Fix.** It refuses a declared base that precedes the latest round that sites can fetch, unless that round is a rollback to it. The comparison is made at the offer,
so that deleting a bad result makes its predecessor valid at once. A hidden round does not count, because no site can train from it.

**Test.** `test_round_without_a_base_refuses_an_outdated_one`, `refuse_a_base_before_the_latest_result_that_sites_can_fetch`.
