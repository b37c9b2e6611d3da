# Timers that survive clock steps

**Problem.** Each leader read its wall clock once and continued on its monotonic clock, while the cutoff, the deadline, the
schedule and invitations were absolute times in the log. A step or skew therefore moved every timer at the next election. With
libfaketime and steps of 10 minutes, 0.1.0 fails 12 of the 13 cases of `tests/test_clocks.py`: a round aborts with all sites
late, a cutoff never comes, and a schedule of 8 s opens after 2 s. The deadline also grew by the time since the last log entry.

| Option | Why not |
|---|---|
| Continue from the last entry's time | Time stands still while the log is idle and during an outage, so late offers pass |
| Log the time every second | One fsync a second for ever, and a follower that catches up cannot tell an old entry from a new one |
| One steady clock in the log, never corrected | A cluster that starts 10 minutes fast shows wrong times for the rest of its life |
| **A steady cluster clock, and a logged offset to the wall clock** | Chosen. Only this one was built |

Followers copy the leader's clock. A reply bounds the true time between the reading and the reading plus the round trip, and the
follower moves only as far as that interval requires, so a pause during a call does no harm. A small file ties the clock to the
kernel's boot clock, which carries it across a restart of every process. Only after a reboot of all coordinators is it estimated
from the wall clocks, by their median.

## Outages and the cutoff

Extending the cutoff by the outage is simplest, but admits a site that starts after the cutoff, which P4 forbids. Instead an offer
says how long it has waited for a leader, and the round stays open for the outage plus the time to reconnect. A site can overstate
its wait only within that window.

Two orders of events lose a punctual site. After a pause, the waiting offers arrive before the tick that would log the outage, so
the leader proposes nothing else until it is logged. And a request that lay in a paused coordinator's socket understates its wait,
so an offer that seems late within 3 s of a resumption is sent again.

**Not covered.** A site whose `fetch` or `round next` is held up, and which starts `submit` after the cutoff, is late.
