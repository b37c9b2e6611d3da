# N120: A publish relied on an aggregator that only might hold the frozen tensors

**Found** by CI: `test_publish_stores_frozen_tensors_that_no_holder_can_serve[up]` failed once there, and in 2 of 40 runs on a loaded machine.
`model publish` of a whole model exited 0, and `fetch` of its round gave `data_lost`.

**Cause.** N4's fix asks for a working holder of each slice. If no aggregator has reported a copy, a download lists those that may have one:
one that has not indexed the round yet, as after a start on an empty disk, or one with an unreadable file. The publish took these for holders.
With an unreadable file that was permanent, not a race.

**Fix.** A download marks each slice whose copies are unreported, and the publish then stores the frozen tensors again. It also repeats the
request for the download while it waits for the first reports to a new leader.

**A regression of the first fix**, which an independent test, by a model, found: holders that needed over a second to list a cold round counted as having no copy, so
publishing the stored values changed the model. A download now also says that a listing is under way, and the publish waits for it, up to `--leader-timeout`
(`test_publish_waits_for_the_listing_of_cold_frozen_tensors`).

**Test.** `test_publish_stores_frozen_tensors_whose_last_copy_is_unreadable` in `tests/test_frozen_tensors.py` fails without the fix.
The first test is unchanged.

**Cost.** Two optional fields in a response. The check needs this release on the leader and in the publishing client.
