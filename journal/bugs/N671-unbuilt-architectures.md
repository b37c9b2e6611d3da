# N671: Trainer resumed DETR, Aya Vision and others without their renamed tensors

**Found by** a count of the cases that [N601](N601-legacy-and-nested-names.md)'s fix still missed, by a model.

**Symptom.** That of [N233](N233-trainer-renamed-tensors.md), also with a default architecture.

**Cause.** `scripts/list-saved-names` silently left out each architecture whose default configuration cannot be built, because it lacks a value or needs timm. Separately, the check took `model` for the
attribute of a submodel, so it missed `model.vision_tower.vision_model` and refused the live `model.vision_model`.

**Fix.** The script completes those configurations, and reports the ones that it still cannot build. That added 12 architectures. The check skips a leading `model.` of a submodel's names.

**Method.** Up to two classes of each composite architecture were built on the meta device, with the default submodels and with two renamed ones in each replaceable vision, text or backbone slot: 708 models.
A Python copy of the check ran on their live and saved names.

| Check | Models whose saved names pass | Models whose live names are refused |
|---|---|---|
| Before | 35 | 9 |
| Skipping `model.` | 26 | 1 |
| The longer table | 26 | 8 |
| Both | 17 | 0 |
| Also searching the submodels of a default submodel, without the longer table | No change | No change |

**Limits.** Of the 17, 13 have a DINOv3 backbone two or more attributes deep, as in Mask2Former. Names alone cannot decide all of those: `conv_encoder.model.layer` is a saved name, and `backbone.model.layer` a live one.
The other 4 replace the text model, whose names were the table's only evidence for that architecture. The script still cannot build 16 types, 11 of which need timm. Their separate experts and their submodels from transformers are checked.

**Test.** The cases `nested`, `aya_vision` and `detr` of `test_other_converted_names_are_not_fetched_into_a_trainer_checkpoint` in python/tests/test_libraries.py. All three failed before the fix.
