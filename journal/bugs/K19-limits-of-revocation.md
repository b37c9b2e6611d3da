# K19: three limits of revocation (open)

A review of the documents, by a model, found them. Each is what the documents promise, and its opposite would break another promise.
[The fourth part](K19-skipped-revocations.md) is about restores.

## An aggregator without a leader serves a revoked site

Such an aggregator sees the same messages whether or not the site was revoked after the cut. To refuse the site in one case it must refuse every
site in both, and then a download would not outlast an outage of the coordinators.

**Failed attempt.** With a lease, an aggregator refused sites 5 s after its last answered report. The expected failure then passed. The same download
without a revocation exited 5, where it had succeeded. A longer lease only moves both outcomes, so it was undone.

The site gets only rounds that the aggregator had before the cut, which it was allowed to read then. A later round needs an assignment, and that has the
revocation. An upload cannot be accepted without the leader. By the code, the same holds for `ca retire`: a node learns of it from the leader.

`test_revocation_ends_a_download_from_aggregators_without_a_leader` is the expected failure.

## Credentials that a revoked operator issued stay valid

The log cannot tell a profile that the operator delivered from one that it kept. Revoking all would lock out every site that a departing
administrator had enrolled. `operator revoke` lists them (`test_revoking_an_operator_lists_the_credentials_that_it_issued`). Abuse needs a malicious operator.

`test_revoking_an_operator_revokes_the_profiles_that_it_issued` is the expected failure.

## Renewal leaves a site's or a node's previous certificate valid

Sites and nodes renew by themselves, and several processes use copies of one file: a site's ranks, or a read-only secret whose renewed copy is not deployed
yet. The cluster cannot tell those from a stolen copy. If a renewal revoked the others, the thief could also renew first and lock out the owner.
`site revoke` and `node remove` end all certificates of an identity.

`test_renewal_revokes_the_previous_certificate_of_a_site` is the expected failure.
