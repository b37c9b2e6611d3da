# L21: a flipped bit made a follower miss a pin

**Found by** an independent test of the control plane, by a model.

**Symptom.** After a bit flip in a key of `history.redb`, a pin failed only on that follower. As the leader, it deleted the round.

**Cause.** redb verifies pages only at the start, and a missing row read as an unknown round.

**Fix.** The state knows which rounds are cold, so a missing or misnamed record ends the process, as does an index key without a row. The
next start discards the directory and catches up. An insertion can give a damaged page a valid checksum, so the start also compares the keys
of the rows with the index, and rows are verified before they go to a follower or a backup. The installation of a snapshot now wakes the
watchers of the state, like an entry.

**Test.** `test_follower_with_a_damaged_row_stops_instead_of_missing_a_pin`. On 0.3.0 the follower refuses the pin. No test rewrites a
damaged page, or checks the wakeup.

**Cost.** A start reads the keys once more, and a backup or snapshot transfer decompresses each row. Neither was timed. A damaged value in a
rewritten page passes the start, so that coordinator exits at each read until it gets an empty directory.
