# N82: deleted sums stayed charged to `disk_limit`

**Found by** an independent test of small disks, by a model.

**Symptom.** The first round after a `round delete` was admitted and then overflowed `disk_limit`, with a quarter of it unused. Healthy aggregators became
`disk_failing`, and the round aborted.

**Cause.** A sum's space was released with its last handle, and the background scrubber keeps a handle of every hot sum for its whole cycle. The reports
counted the space as free at the deletion.

**Fix.** The deletion releases it.

**Test.** `refuse_a_sum_past_the_disk_limit_until_another_is_deleted`, which now keeps a second handle.

**Cost.** A deleted file that a reader still has open is not counted toward `disk_limit`.
