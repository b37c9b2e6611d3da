# N221: reading or loading a model raised the exceptions of other libraries

**Found by.** An independent test of the clients, by a model, and a review of the code around it.

**Symptom.** `SiteLoop.submit` raised `KeyError` after an iteration had fused a BatchNorm. Read-only, expanded, sparse and uninitialized tensors
raised `ValueError` or `RuntimeError` without a name. Worse, a tensor whose shape had changed to one that broadcasts was loaded without an error.

**Cause.** The loop compared the layout only in a download, and called NumPy and PyTorch without converting their errors.

**Fix.** `LocalModel.select_tensors` compares names and shapes with the base before each load and each `submit`. `convert_model_errors` surrounds
each listing, read and write. `submit` does both in exchanges, so all ranks raise the error of one.

**Wrong guess.** Tensors from `torch.inference_mode()` were expected to fail. The loop writes them through `detach()`, which works.

**Tests.** The tests whose names end in `is_named`, and `test_errors_of_the_state_dict_methods_are_converted`, in python/tests/test_site_loop_models.py.
