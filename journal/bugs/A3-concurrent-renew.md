# A3: concurrent `renew` commands locked out the operator

**Found by** an independent test of keys and membership, by a model.

**How it showed.** The only operator's profile was left with a revoked certificate.

**Cause.** One command saved its certificate last, and the other confirmed its own first, which revokes all others.

**Fix.** `renew` holds [the file's lock](A2-concurrent-ca-rotate.md) until its confirmation. `ca retire` had the same unlocked read and write, and takes it too.
The automatic renewal of a node or site saves under the lock, and only if the file is still the one that it read.

**Test.** `test_concurrent_renewals_keep_the_operator_profile_valid` in `tests/test_renewal.py`.

**Cost and limits.** Those of A2.
