# N923: `archive --follow` stopped at a round that 0.7.0 had begun

**Found by** an independent test of the fixes of N813, N828, N829 and D14, by a model.

**Symptom.** 0.7.0 had completed a round's files and not its weights. 0.8.0 exited with `conflict`.

**Cause.** Only the weights were compared by their old identity.

**Fix.** Any object of the round in the old format makes the command complete the round in that format.

**Cost.** Up to two more HEAD requests for each round.

**Test.** `test_interrupted_archive_of_the_previous_release_is_completed` in tests/test_archive_sidecars.py.
