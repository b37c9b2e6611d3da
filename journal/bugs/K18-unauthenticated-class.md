# K18: a flood without certificates can take the capacity of the cluster class (open)

**Found by.** A review of the documents, by a model.

**Symptom.** 60 stalled handshakes that name the cluster class make an aggregator of 64 MB give an operator a busy reply.

**Cause.** The class is in the ClientHello, and admission must decide before the handshake, whose cost it limits.

**Promises.** It breaks none. A busy reply is an explicit refusal that dialers retry, established connections stay, and no upload is dropped silently. The
reservation holds among shardfold's own programs, and docs/security.md states this limit. It needs a deliberate flood from a host that reaches the node's port.

**Not done.** Nothing before the handshake identifies a peer, except its address or a shared secret.

| Option | Why it was not built |
|---|---|
| A share for each source address | Behind a gateway, every dialer has one address |
| A MAC in the ClientHello | Nodes and operators share no secret. One would have to be added to every configuration and profile, and replaced at each revocation |
| Ending the oldest stalled handshake sooner | It ends after 2 s now. A shorter limit cuts off distant operators, and a faster flood still wins |

**Test.** The expected failure `test_unauthenticated_connections_leave_handshakes_for_an_operator`.
