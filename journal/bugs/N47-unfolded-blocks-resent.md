# N47: an offer or a drop discarded blocks that no sum had taken

**Found by** CI: `test_later_passes_finish_before_a_dropout_and_are_rebased` resent 37.6 MB against its bound of 32.

**Symptom.** Under CPU load, 1 of 12 runs resent 33 MB. Its offers had paused for 250 ms, and 11.6 MB were resent before the drop. The others resent 16 MB,
all of it blocks of the first pass that had only waited in memory. The later passes were rebased in every run.

**Cause.** An offer or a drop replaces its segment, and the new one starts without claims. The blocks in memory were freed. The sites kept their credit,
but while the new segment had no window, each block that answered it was discarded on arrival, unless the spool took it.

**Fix.** The blocks in memory move to the new segment, and an arriving block claims its row. Both apply only to the row that the segment needs next
from that site, so neither takes memory that was not reserved already.

**Failed attempt.** Also moving the blocks that the log had made a simulated round with late offers 3% longer.

**Test.** `keep_unfolded_blocks_when_an_offer_changes_their_segment` and `keep_unfolded_blocks_when_a_drop_changes_their_segment`, in
crates/simulator/tests/scheduler.rs. The test that showed the bug is unchanged.

**Cost.** None measured.
