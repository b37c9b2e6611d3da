# N601: Trainer resumed without legacy, nested or unprefixed tensors

**Found by** a review of the fix of [N233](N233-trainer-renamed-tensors.md), by a model.

**Symptom.** `fetch` wrote a round into a checkpoint of Trainer, which resumed with its own values in some tensors. The next `submit` committed those.

**Cause.** The table of saved names had only what a new model with a default configuration saves. It missed `LayerNorm.gamma` and `LayerNorm.beta`, which a model from an old
BERT file saves again, and a renamed submodel that replaces a default one, such as a Swin encoder. Names without the base model's prefix, as in GPT-2's files, were ignored too; only that `submit` was refused.

**Fix.** `fetch` refuses the two legacy names for every architecture, applies the table to each submodel in `config.json` that is not a default one, and refuses a result whose names the checkpoint has under a prefix.

**Rejected.** Applying the table to the default submodels too refused the live names of 14 of 129 composite classes, so the table lists the defaults.

**Limits.** `config.json` does not say which attribute holds a submodel. The check assumes the first component of a name after any `model.`, and leaves out those that start like a sibling's key. It can therefore refuse the live names of an
unusual combination, which then fetches into another directory, and it misses a name at the start of a submodel that is nested more deeply. [N671](N671-unbuilt-architectures.md) counts both.

**Since 0.8.0** the check fails closed, and no longer guesses attributes. The table has a line for every type whose names are known, with the attribute of each submodel, and parts that cover all of its
saved names. A type without a line, a renamed submodel whose attribute is unknown, and a release after the table's ([N233](N233-trainer-renamed-tensors.md)) are refused unless `SHARDFOLD_ASSUME_LIVE_NAMES=1` is set.
Refusing every submodel that is not the default was not built, because it would refuse the live names, which are the remedy.

Up to two classes of each composite architecture were built with the default submodels, and with three others in each replaceable slot. The Rust check ran on their names:

| Table | Models | Saved names that pass | Live names refused as saved |
|---|---|---|---|
| Attributes, and one part for each class | 840 | 7 | 0 |
| Parts that cover all saved names | 895 | 0 | 9 |
| Without the parts of a replaced default submodel | 895 | 0 | 2, both D-FINE with Swin |

Another 15 of the 895 are undecided, most because their default needs timm. 20 types cannot be built, and have no line.

**Test.** `test_saved_names_of_a_deeply_nested_submodel_are_refused` and `test_names_that_cannot_be_checked_are_refused_unless_they_are_declared_live` in python/tests/test_resumption.py, and `test_other_converted_names_are_not_fetched_into_a_trainer_checkpoint` in python/tests/test_libraries.py.
