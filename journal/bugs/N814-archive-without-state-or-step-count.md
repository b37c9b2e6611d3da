# N814: Training from an archive restarted its learning rate or its optimizer

**Found by** independent tests of the operator's tools and of restores, by a model.

**Symptom.** An `archive --follow` of 0.6.0 that ran through an upgrade wrote state without the schedule's step count, and 0.7.0 reported those rounds as archived.
The weights of an interrupted import were archived as a round without state. Training from either exited 0 with other bits.

**Cause.** The leader refused an old client only for BF16 results, `archive` did not compare the state's metadata, and no view said that a round lacks its state.

**Fix.** The leader refuses such a round to an operator's client before 0.7.0. `archive` compares the step count of an old object, and asks for `--overwrite`.
It refuses the latest round while its state is missing. With `--round` or `--follow`, the [manifest](../archive-manifests.md) lists the state that is absent, so a publish needs `--no-optimizer-state`.

**Cost.** An operator's client of 0.6.0 cannot fetch those rounds either. A client of 0.7.0 still archives an unfinished import without the mark.

**Test.** `test_weights_of_an_unfinished_import_are_not_archived_as_a_whole_round`, `test_round_with_another_step_count_is_not_the_archived_one` and
`test_release_without_the_step_count_archives_no_scheduled_round` in tests/test_archive_sidecars.py.
