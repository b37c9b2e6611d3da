# N128: very many unstepped tensors exceeded the memory cap

**Found by** an independent test of the memory limits, by a model.

**Symptom.** With Adam, stale deltas and 200,000 `running_var` tensors of one dtype, an aggregator of 64 MB peaked at 77.6 MB. With other names it was 45.9 MB.

**Cause.** The step has up to three lane ranges for each such tensor, and is part of every assignment. Only [dtype runs](N110-admitted-dtype-runs-exceed-cap.md) were charged.

**Fix.** A range took about 53 bytes, and is charged 80, from the memory of the runs. `round open` refuses more. Merging adjacent ranges was rejected: it changes
the names of stored sums, and does not help where stepped and unstepped tensors alternate.

**Test.** `test_step_with_too_many_unstepped_tensors_is_refused`.

**Cost.** A step has under 75,000 ranges at 64 MB, and under 675,000 at 256 MB.
