# N865: a waiting site is dropped for the size of float32

**Found by** a model, in an independent test of sizes.

**Symptom.** In an `mxfp4` round that outlasted its overtime, 96 of 160 sites were dropped with "its own max_rate makes the upload take 16s". It took 2.1 s.

**Cause.** A site estimates its wire size from the blocks that it has sent, so one that still waits for its turn assumes raw float32.

**Fix.** The leader ignores the estimate until the site has sent a block. That also covers compression, and clients of earlier releases.

**Cost.** A site that never completes a block is dropped by its wait time instead.

**Test.** `keep_a_site_that_has_computed_its_upload_time_before_its_first_block`.
