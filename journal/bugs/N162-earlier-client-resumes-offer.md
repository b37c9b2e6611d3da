# N162: an earlier client that resumed an offer held the round

**Found by** an independent test of the fix of [K16](K16-colliding-checksums.md), by a model.

**Symptom.** A site offered with 0.5.0 and resumed with 0.4.0. The round waited until the end of the overtime, without an error.

**Cause.** The stored offer promised a content proof. The earlier client could not decode the request for it, and dialed again while its heartbeats kept it alive.

**Fix.** Until the site is accepted or dropped, the leader answers such a repeated offer with `upgrade_required`. The site can resume with 0.5.0, and is otherwise dropped
after the site timeout. Removing the promise from the offer was rejected, because running sums are checked against it.

**Test.** `test_client_without_a_content_proof_cannot_resume_an_offer_with_one`.

**Cost.** A site cannot return to an earlier release during one upload.
