# N232: Trainer's checkpoints of a mixture of experts were refused, or resumed without the experts

**Found by** an independent test of 0.6.0, by a model.

**Symptom.** With fused experts in the cluster's model, `submit` refused Trainer's checkpoint and advised an option that Trainer lacks. With separate experts, Trainer resumed from a
fetched round with its own experts, and the round committed.

**Cause.** transformers 5 stacks a layer's experts in memory and saves them separately. `from_pretrained` converts them back, but Trainer resumes with a plain `load_state_dict` that is not strict.

**Fix.** A fused tensor's bytes are those of its parts in order, so the map of extents converts in both directions without a copy. Any input may have the separate experts of a fused model.
`fetch` fuses separate experts in a directory with `trainer_state.json`, for the architectures that need nothing else, and refuses that directory for the others.

**Evidence.** We compared the live and saved names of the language models with experts in transformers 5.27, on the meta device. Of 82, 27 differ only in that way and 12 not at all.
The other 43 rename further tensors, each in its own way, so a table of them was rejected. For those, the error's advice makes Trainer save the live names.

**Rejected.** Fusing as the cluster is created: transformers 4 and repositories with their own code load only separate experts.

**Test.** `test_trainer_resumes_and_submits_a_mixture_of_experts` and the three tests after it in python/tests/test_libraries.py, with the real Trainer.

[N233](N233-trainer-renamed-tensors.md) covers architectures that only rename tensors.
