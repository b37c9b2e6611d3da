# M32: An `.npz` member with a wrong CRC was committed

**Found.** An independent test of the client, by a model. `submit` exited 0 for an archive of `numpy.savez` with a flipped bit,
which NumPy refuses to load.

**Cause.** An uncompressed member is read in place by offsets, so the zip reader never reached its end, where it checks the CRC.

**Fix.** `submit` and `model publish` read those members through the zip reader before the offer. Doing it when the file is opened
was rejected: a restart with cached digests must send before it reads the whole update.

**Test.** `test_uncompressed_npz_member_with_a_wrong_checksum_is_refused` in `tests/test_update_files.py`, which fails with 0.3.0.

**Cost.** One more sequential read of an uncompressed archive.
