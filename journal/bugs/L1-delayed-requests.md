# L1: a delayed request undid later commands

**Found by** an independent test of the control plane, by a model.

**Symptom.** After seconds of packet loss, a command succeeded on its retry, and TCP delivered the first attempt later. That unpinned a
round, restored an old `--keep-rounds` or schedule, or readmitted a revoked site, whose used token then enrolled a second key.

**Cause.** Requests were idempotent, which is not enough once attempts are reordered. Only openings had an ID.

**Fix.** Two rules cover every request that `Request::is_operator_change` lists, including `archive --stop`, `cache add`, `gateway set` and
`node remove`.

All attempts of a call carry one random tag. The replicated state keeps the results of the last 1,024 tags, and answers a later attempt with
the first result. If the first attempt is older than the evicted results, the outcome is unknown (exit 5).

The leader knows that a request was sent after its previous response on that connection, or after the connection was accepted. If it has
proposed or refused another change since, or was elected since, it answers `overloaded`, and only a client that still waits repeats the
request. A repetition within 1 s is admitted in any case, so that concurrent operators do not starve each other.

**Rejected.** Tags alone miss a refused retry, a command that was killed or timed out, and every 0.3.0 client. The second rule alone misses
a retry after a lost response.

**Failed attempt.** At first a call drew a new tag after it reloaded a renewed profile. An independent test of the fix, by a model, found that
(`test_retry_with_a_renewed_profile_keeps_its_tag`).

**Test.** tests/test_delayed_requests.py delays a command at each of its TLS records, and withholds a response. All four cases fail on
0.3.0. core/src/leader/tests/attempts.rs checks the eviction and the feature version.

**Cost.** A change that another one has overtaken takes one more round trip and a backoff. An operator whose round trip exceeds 1 s is not
served while others change the cluster continuously. A 0.3.0 client has only the second rule, so its retry after a lost response is still
applied again, while its command runs. The same holds for all clients until the feature version is 4.
