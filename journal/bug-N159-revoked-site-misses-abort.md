# N159: A site that was revoked after its acceptance exits 3 when its round aborts (open)

**Found by** an independent test of the clients, by a model.

**Symptom.** `submit` gives `unauthorized` instead of `aborted`. The update is in no result.

**Cause.** [N69](bug-N69-revoked-after-acceptance.md)'s fix answers only an accepted site, and an abort clears the acceptance.

**Untested fix.** `is_poll_of_accepted_site` can also admit a site that an aborted round had not dropped.

**Test.** The expected failure in tests/known_issues/test_identity.py.
