# N863: unequal shares drop a site above its required rate

**Found by** a model, in an independent test of the deadline.

**Symptom.** With 8 slices on 5 aggregators, or a model of F32 and F16 tensors, a site at 1.05 times its required rate was `dropped_slow` after 67 s of 150.

**Cause.** The lag assumed that a site divides its uplink in proportion to the shares. TCP divides it equally, so a larger owner is behind until the smaller ones finish.

**Fix.** At an owner with more than the mean share, the schedule is that of the mean share, which equal division always meets.

**Cost.** At such an owner, a really slow site reaches the permitted lag later.

**Test.** `keep_a_site_that_divides_its_uplink_equally_among_unequal_shares`.
