# N243: a published file could not be submitted, and the error had no remedy

**Symptom.** `model publish` accepted a float mask with -infinity or float32's minimum, and `submit` refused the same tensor as an invalid value. Under `--output-dtype f32`,
it accepted a fetched result, and `submit` refused its dtypes.

**Cause.** A publish copies bits, so it needs no valid values, and takes the dtypes of results.

**Fix.** The first error names `--copy` and `--freeze`, and the second `--new-layout`. Refusing the publish instead would break the restore of any fetched round.

**Tests.** `test_refusal_of_a_published_...` in tests/test_publishing.py.

**Cost.** None.
