# N147: A `.pt` update that was overwritten before its offer was committed

**Found by** an independent test of the clients, by a model.

**Symptom.** `torch.save` rewrote the file while `submit` waited for a coordinator. The new bytes were read at the old offsets, and the result had tensors of neither save.

**Cause.** The file is memory-mapped, and the check for changes before the offer skipped tensors in memory.

**Fix.** The mapping keeps a descriptor, whose size and modification time are checked like any other update file's. A change during `torch.load` is refused too.

**Test.** `test_pickle_that_is_overwritten_before_its_offer_is_an_invalid_file` in python/tests/test_tensors.py.

**Cost.** One descriptor, and one `fstat` for each tensor.
