# N940: masked `mxfp4` lanes drop a site above its required rate

**Found by** a model, in an independent test of the deadline.

**Symptom.** After a dropout and a rebase, a site at 1.04 times its required rate was `dropped_overtime`.

**Cause.** Resends extend the allowance by their float32 size. Masked lanes carry a length and a scale for each run, so on the wire they cost about 9% more than as many lanes of a block.

**Fix.** A site's wait counts the float32 bytes that whole blocks would have carried in the same wire bytes, if that is more. The round's byte counts are unchanged.

**Cost.** None.

**Test.** `extend_the_allowance_by_the_wire_size_of_masked_lanes`.
