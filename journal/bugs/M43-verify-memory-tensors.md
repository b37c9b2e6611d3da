# M43: The memory of `verify` grew with sites times tensors

**Found.** An independent test of the client, by a model. `verify` of 93,696 tensors took 446 to 583 MB.

**Cause.** It parsed eight headers at once, and kept every update open, with an extent for each tensor.

**Fix.** Updates are opened one at a time, in groups that fit the memory and half of the descriptor limit. A group continues the
float32 totals that the previous one left in a temporary file, so the order of additions is the same. Sharing equal extent lists
was rejected: it helps neither rank files nor descriptors.

**Test.** `test_verify_of_many_tensors_stays_within_the_memory_bound` and
`test_verify_opens_more_files_than_the_descriptor_limit_in_groups` in `tests/test_verify_limits.py`.

**Cost.** With several groups, `TMPDIR` needs 4 bytes for each lane.

**Failed attempt.** Opening each update on any blocking thread took 233 MB for 40 sites with 3 threads, but 688 MB with 32, since
each thread's arena kept a parsed header's memory. One thread now opens all updates, which took 172 MB with 32 threads.
