# L25: `archive` took an object with other tensor names for the round

**Found.** An independent test of the archives, by a model. After a publish that only renamed the tensors, `archive` to the same
key reported the round as archived. The object kept the old names.

**Cause.** The object's digest covered only the slices' bytes.

**Fix.** A second metadata entry has the hash of the safetensors header. For an object without it, the header is read and
compared. Reading it always was rejected, because objects in cold storage classes answer only HEAD. The header of optimizer state
is not compared: its tensors follow from the result's, and 0.3.0 wrote no step count there.

**Test.** `test_object_with_another_header_is_not_the_round` in `tests/test_archive_identity.py`, with and without the new entry.
It fails with 0.3.0.

**Cost.** One ranged GET for each skipped object of an earlier release.
