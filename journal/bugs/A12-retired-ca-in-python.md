# A12: a running Python client accepted a retired CA's receipt

**Found by.** An independent test of keys and access, by a model.

**Symptom.** `verify_receipt` succeeded after `ca retire` had updated the profile.

**Cause.** It used the credentials in memory.

**Fix.** It reads the profile again, and takes that if it has retired more CAs.

**Test.** `test_running_client_refuses_a_receipt_of_a_retired_ca` in python/tests/test_access.py.

**Cost.** None.
