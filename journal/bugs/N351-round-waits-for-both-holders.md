# N351: a round waited without bound for the holders of its accepted sum

**Found by** a measurement of correlated failures, by a model.

**Symptom.** With both holders of an accepted slice stopped, the round neither committed nor aborted, and no scheduled round opened.

**Cause.** The leader aborted only once every aggregator had reported without the slice, which a stopped one never does.

**Fix.** It aborts after two site timeouts without a holder that is up, if the next round could commit. A round that lacks its optimizer's base also waits until its deadline ([outages-of-sites.md](../outages-of-sites.md#both-holders-of-the-accepted-sum)).

**Test.** `test_schedule_continues_while_both_holders_stay_down` in `tests/test_machine_failures.py`, and
`test_round_aborts_at_its_deadline_while_every_holder_of_its_base_is_down` in `tests/test_third_copies.py`.

**Cost.** A round whose two holders return after more than two site timeouts is lost, where it used to resume.
