# N52: files that were put back in place counted as a restart

**Found by** an independent test of restores, by a model.

**Symptom.** After `rsync -a --inplace` of old copies and `recover --skip-silent`, a committed round number was committed again.

**Cause.** That keeps the inodes and the unchanged anchor, so `raft/fingerprint` matched, and a restart skipped no number.

**Fix, test and cost.** Those of [K25](K25-two-old-disks.md): `--skip-silent` no longer relies on the fingerprint
(`test_skipping_aggregators_after_snapshots_reuses_no_round_number`).
