# N352: a power loss of the coordinators made their outage seem longer

**Found by** a measurement of correlated failures, by a model.

**Symptom.** An outage of 2 s kept a round open for 62 s after its cutoff.

**Cause.** The `clock` file says until when sites were served, and was never synced. The time since the kernel last wrote it counted as an outage, even from before the round.

**Fix.** Each coordinator syncs the file every second while a round is live, and no outage starts before the round's opening. The time of the last log entry
is no substitute: a leader without a quorum still appends entries, and an idle round has none. The same outage now takes 5 s.

**Test.** `test_outage_starts_no_earlier_than_the_round_despite_stale_clock_files` in `tests/test_clocks.py`, and the idle round of `tests/test_power_loss.py`.

**Cost.** One `fdatasync` a second on each coordinator during a round.
