# N207: `submit DIR` refused a checkpoint beside another model of the same width

**Found by** an independent test of [N161](N161-later-saves-with-other-names.md)'s second fix, by a model. No release had it.

**Symptom.** GPT-2 was refused beside a later RoBERTa reward model, and ViT beside a BERT text encoder.

**Cause.** Over half of the shapes sufficed, and most tensors of a transformer are vectors of its width. Most matrices of those pairs are equal too.

**Fix.** Such a save must also have the model's number of elements, to within 0.02%, with or without a second copy of the largest tensor. Of N161's 35 architectures,
31 keep that number exactly, and four to within 0.01%. A save that has all shapes counts at any size, unless the model has only vectors.

**Test.** `test_later_model_of_the_same_width_is_ignored` in tests/test_checkpoint_directories.py.

**Cost.** A renamed save that lacks some shapes and has another size, such as an incomplete one, is not noticed.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
