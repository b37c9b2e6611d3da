# L24: a publish committed another publish's frozen tensors

**Found by** an independent test of storage, by a model.

**Symptom.** A publish exited 0, and its round had its own weights with the frozen tensors of a publish that had committed while it hashed
its file.

**Cause.** The client omitted frozen tensors that equalled the stored ones, and `OpenPublish` names no model.

**Fix.** A publish reads the model once. A round's model is fixed when it opens, so the client compares the two names before it offers, and
otherwise aborts the round with `conflict`. This also works against 0.3.0 coordinators. A 0.3.0 client does not say which model it compared
with, so operators must upgrade.

**Failed attempt.** The first fix skipped the check for a publish that introduces a model. An independent test of the fix, by a model, showed that new
frozen values then revert an overlapping `--copy`. Every publish checks now (`test_new_frozen_values_do_not_revert_an_overlapping_model_change`).

**Test.** `test_overlapping_publishes_do_not_mix_frozen_tensors` runs a second publish before each request of the first. It fails on 0.3.0.

**Cost.** One more round trip for a publish, and an aborted round after an overlap.
