# Raft timeouts and leader health

## Problem

A lost leader should cost under 3 s, and a busy machine or slow disk must not cause elections.

## Choice

Heartbeats go out every 100 ms. A follower campaigns after the lease (900 ms) plus 600 to 900 ms, with a pre-vote. On a 32-core
machine at a load average of 80 to 100, ten kills and ten pauses of the leader caused exactly twenty elections.

## What failed

**Slow disks.** A failpoint added a delay to every log commit on all three coordinators. Each cell is one run.

| Delay | Fixed timeouts: start, failover | With pacing: start, failover |
|---|---|---|
| 300 ms | 3.9 s, 4.2 s | 3.9 s, 4.8 s |
| 900 ms | no leader in 100 s | 8.5 s, 7.4 s |
| 2 s | no leader in 100 s | 22 s, 20 s |

A candidate's own fsync used up its election timeout, so it began the next election before the replies to the first. Longer
timeouts would slow every failover, and openraft cannot change them at run time. Instead a coordinator suspends campaigning after
each change of vote, for four times as long as storing that vote took. On a fast disk that is a few milliseconds.

The same change turned off openraft's heartbeat suppression after a lost quorum, so the table does not separate the two. By its
documentation, suppression silences a leader for 2 s after any 900 ms without a quorum, which a slow first commit always
triggers. Without it one case stalled until the network healed: five coordinators, one dead, and a leader that reaches only one
of the others. [K26](bugs/K26-restart-beside-stopped-coordinator.md) has its fix.

**A leader behind an inbound firewall.** A partition test dropped only the connections to the leader. Raft uses the leader's
outgoing connections, so it stayed leader while no site could reach it, and the round hung. Two remedies were considered:

- The leader resigns when no majority dials it. If the fault is a follower's and the third node is down, the only node that could
  lead resigns.
- Each coordinator dials the others, and ignores a voter that has not answered for 2 s, but only while a majority answers
  without it. This was built: it acts only when another leader is possible.

It checks private addresses. A leader whose public address alone is blocked keeps leading, and `doctor` shows that.

**The first election** waited 620 ms although a starting voter campaigns at once. It read the voters from openraft's metrics,
which are empty just after start, and now reads them from storage.

**An outage of 1 s** changed the leader, although the election timeout is 1.5 s. openraft keeps one heartbeat in flight, and at a
round trip of 70 ms TCP sends a lost one again after 0.27, 0.81 and 1.89 s. Failing the call at openraft's soft TTL of 75 ms would
cut off such a peer for good. The call is instead repeated on a new connection each time that it is overdue by that much. With
that retransmission timeout, five outages changed the leader of 0.1.0 and not that of this version (one run each). On plain
loopback the third retransmission comes at 1.4 s, so the first test passed with both.

**Aggregators that reach only followers.** Handing over the leadership, as for sites, helps only if enough aggregators reach the
same follower, and can alternate with the sites' handover. A follower relays their requests instead.
