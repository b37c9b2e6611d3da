# N31: a disk that failed only reads stalled the round

**Found by** an independent test of recorded histories, by a model.

**Symptom.** One aggregator's reads failed or returned wrong bytes, and its writes succeeded. A round with an optimizer or an accepted checkpoint
never ended, and `status` said `healthy`.

**Cause.** Only writes and hangs marked a disk as failing. The input was discarded and copied to the same owner without a limit.

**Fix.** The probe of [L15](L15-failed-disk-expires.md) reads its page back. It also runs after a wrong digest, before any file is deleted, and
every 10 s of a round. The replacement of a lost sum is verified at once, and its loss fails the disk.

**Test.** `test_disk_that_fails_only_reads_stalls_no_round`, with and without a failing probe.

**Cost.** One page and two syncs every 10 s of a round.
