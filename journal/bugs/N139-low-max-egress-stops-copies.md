# N139: under a low `max_egress` no copy completed

**Found by** an independent test of repairs, by a model.

**Symptom.** Below about 105 kB/s for each concurrent copy, a wiped aggregator was never repaired. `status` said that the slices were being copied.

**Cause.** The source waited for the limit to admit a whole chunk of 512 KiB before it sent any byte. The receiver gives up after 5 s of silence, and keeps only whole chunks.

**Fix.** Copies and archives acquire and send 50 ms of the limit at a time. Downloads and forwarded sums, which share the limit, acquire theirs in such steps too,
so that none reserves seconds ahead of a copy.

A low `max_ingress` had the same mistake: the receiver acknowledged only each 128 KiB, so the source closed the connection after 5 s, and the reset
failed the copy: at 100 kB/s, a repair of 4.4 MB had not ended after 90 s. The receiver now reads in parts of 250 ms (20 ms [starved a paused aggregator](N111-paused-aggregator-keeps-slices.md)) and acknowledges every second, and the source's timeout applies to each acknowledgement.

**Test.** tests/test_stalled_copies.py, `test_low_rate_limit_fails_no_repair`.

**Cost.** Under `max_egress`, all downloads together get the share of one copy.
