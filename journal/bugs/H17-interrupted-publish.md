# H17: an interrupted publish blocked rounds for 10 minutes

**Found by** an independent test of recorded histories, by a model.

**Symptom.** A publish that ended between its opening and its offer left its round open until the cutoff.

**Cause.** The site timeout starts with an offer.

**Fix.** The leader closes a publish round that has no offer after the site timeout. A cutoff, unlike an abort, spares the round if an offer
is logged first.

**Test.** `test_publish_that_ends_before_its_offer_aborts_after_the_site_timeout`, which fails on 0.3.0.

**Cost.** A publish that is cut off for that long at this point must be repeated.
