# N281: Trainer still resumed without the separate experts in two cases

**Found by** an independent test of the clients, by a model.

**Symptom.** That of [N232](N232-trainer-experts.md), if `config.json` had an `auto_map`, or if the output was the checkpoint's `model.safetensors`, as several errors advise.

**Cause.** An `auto_map` counted as a repository's own code, but the library's class keeps the entry of a download. And only a directory's layout was fused.

**Fix.** The code is a repository's only if the checkpoint has the module of an `AutoModel` entry, which `save_pretrained` copies. The rule also covers that file.

**Test.** `test_trainer_resumes_with_the_fetched_experts` in python/tests/test_resumption.py. `test_experts_stay_separate_for_the_code_of_a_repository` keeps the exception.
