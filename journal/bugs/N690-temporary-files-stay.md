# N690: a crash left a temporary file in a node's data directory

**Found by** an independent check of 0.7.0, by a model, after a power loss.

**Cause.** A file is replaced through a temporary one with a random name, which nothing deleted later. A coordinator's can be as large as its snapshot.

**Fix.** A node deletes the files named `.tmp` and six letters or digits once it has locked its directory. One beside `config.toml` stays, because other programs may use that directory.

**Cost.** None.

**Test.** tests/test_temporary_files.py.
