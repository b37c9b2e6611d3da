# A13: an edited receipt verified another update

**Found by** an independent test of clients, by a model.

**How it showed.** With an added frozen tensor or tie in the receipt's `model`, `receipt verify --update` accepted an update with an extra or renamed tensor.

**Cause.** The signed layout ID covers neither the frozen tensors nor the metadata, and both decide how an update's tensors are matched.

**Fix.** The statement has `model_digest`, which covers them. For an earlier receipt, both are ignored.

**Test.** `tests/test_receipt_models.py`.

**Cost and limits.** A receipt of 0.3.0 or earlier no longer verifies a file that has frozen tensors or needs the model's ties. The error says to get it again, which works at any time.
