# N79: `receipt verify` exited 2 for an update with other tensors

**Found by.** An independent test of the client, by a model.

**Symptom.** The documented exit code for another update is 1.

**Cause.** The `layout_mismatch` of the binding was passed on.

**Fix.** It becomes `verification_failed`, unless the receipt is too old to prove the frozen or tied tensors.

**Test.** `test_receipt_verifies_an_update_with_frozen_tensors` in tests/test_receipt_models.py, which fails with 0.4.0.

**Cost.** None.
