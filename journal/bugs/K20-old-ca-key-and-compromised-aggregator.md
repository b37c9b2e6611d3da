# K20: the old CA key during a rotation, and a compromised aggregator (open)

A review of the documents, by a model, found both. Each needs a malicious operator or node, which shardfold does not tolerate (README, "What it does not do").

## The old CA key obtains a certificate of the new CA

The key is only in `authority.toml` and on the coordinators. Until `ca retire`, a site that was offline must be able to renew with a certificate of the old CA.
The key's holder can sign an equal one, so the leader cannot tell the two apart.

Recording each site's public key would tell them apart only for sites whose key the cluster has seen. `init --sites`, `node add` and `renew --authority` sign
offline, and `operator add --authority` exists so that the key's holder gets access without any other credential. A rule that stops the intruder
removes that way back in.

`ca retire` keeps its promise: no certificate of the old CA is accepted afterwards. docs/keys.md says to create a new cluster after an active intrusion.
`test_old_ca_key_gives_no_access_that_outlasts_its_retirement` is the expected failure.

## An aggregator can suspend the cluster and forge a recovery

One aggregator may be the only machine that has stored a confirmed change, so its report of a later state must suspend restored coordinators. Heads that
the leader signs would stop a forgery, but a compromised aggregator also sees every update and can report any sum. The test suite has no modified
aggregator, so this part has no test.
