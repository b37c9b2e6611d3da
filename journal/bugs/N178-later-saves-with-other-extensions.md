# N178: `submit DIR` ignored later saves with other extensions or pickle formats

**Found by** an independent test of the clients, by a model.

**Symptom.** The untrained model was committed beside `model_20270109_3`, `model.pkl`, `trained.sft`, and saves with `pickle_protocol=4` or in the legacy format.

**Cause.** Files were selected by seven extensions, and only protocol 2 in a zip archive was searched.

**Fix.** The first bytes select the format, and the strings of protocols 2 to 5 are recognized.

**Test.** `test_later_pickle_is_recognized_by_its_content` in python/tests/test_later_saves.py, and `test_later_save_is_refused` in tests/test_checkpoint_directories.py.

**Cost.** A `stat` for up to 10,000 more files, and 4 KiB of each that is later. Beyond that number, and in a subdirectory with over 1,000 entries, only the known extensions count:
a data set must not delay the offer.

**Two regressions of the first fix**, which an independent test, by a model, found, delayed the offer: the index was walked for every subdirectory, and 4 MiB of
each legacy file were searched. That search now ends with the pickle. Only the test's script, which measures time, shows these.
The integer 163,886 first counted as that end, as a further test by a model found. One that exceeds it by a multiple of 2^24 still does.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
