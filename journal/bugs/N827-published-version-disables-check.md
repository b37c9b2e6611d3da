# N827: A published `config.json` turned off the check of a Trainer checkpoint

**Found by** an independent test of the client, by a model.

**Symptom.** After `--files overwrite` had brought a configuration of transformers 4, the next fetch replaced the fused experts by separate ones, and Trainer resumed without them.
A configuration of version 5 would likewise have fused them for a Trainer of version 4.

**Cause.** The check took the site's version from a file that the operator had written.

**Fix.** A `config.json` that a fetch wrote has no version, nor does a missing one. Without a version, the experts are fused if the checkpoint has them so, and other converted names are refused.

**Cost.** A site on transformers 4 that has overwritten its configuration fetches a converted architecture into another directory.

**Test.** `test_version_of_a_published_configuration_is_not_that_of_the_site` in python/tests/test_resumption.py.
