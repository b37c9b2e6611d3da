# N37: `verify` ran out of descriptors

**Found.** A lead from an independent reading of the client, by a model. With 16 sites of 9 shards and a limit of 128 descriptors,
`verify` failed.

**Cause.** It kept every site's files open.

**Fix.** The groups of [M43](M43-verify-memory-tensors.md) use at most half of the limit.

**Test.** `test_verify_opens_more_files_than_the_descriptor_limit_in_groups` in `tests/test_verify_limits.py`, which fails with
0.3.0.

**Cost.** That of M43.
