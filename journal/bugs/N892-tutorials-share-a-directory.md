# N892: The README's example and the tutorials used one directory

**Found by** an independent test of the tutorials, by a model.

**Symptom.** After the README's example, the first step of the DiLoCo tutorial failed, because `cluster` already had another model.

**Cause.** Four pages created `cluster`, and each page's test ran in an empty directory.

**Fix.** Each page has its own directories.

**Tests.** `test_example_and_tutorials_create_different_cluster_directories` in tests/test_readme.py.
