# Bugs that were seen once

These are in the README's known issues without a test, because no run has repeated them. A run that passes does not show that the bug is gone.
Unless stated, the runs used a build between 0.3.0 and 0.4.0 with the fixes of H15 and H19, on loopback, and on two or three cores that other tests shared.

| ID | First seen | Attempt | Result |
|---|---|---|---|
| K6 | One state of 0.2.0 crashed every leader, and there is no general guard | An independent test, by a model, ran 3,200 random commands on 0.3.0 | No panic |
| K7 | [444 s instead of 70](sender-limit.md), with 5.8 bytes sent for each accepted one | Two rounds of 1,800 x 12 MB with dropouts, restarts and a spool of 150 MB | 123 and 135 s, at 1.15 and 1.21 bytes |
| K10 | [A healthy site was dropped as silent](deadlines.md#silence-that-the-cluster-causes). H19 is a possible cause | Three rounds of 200 x 8 MB at 20 to 240 ms with 0.1% loss, a site timeout of 7.5 s, a killed leader and a lost aggregator | Every site was accepted |
| K12 | A live site at 76 kbit/s was dropped as unreachable | Four runs of 2 minutes at 76 and 40 kbit/s, with site timeouts of 5 to 30 s and 4 or 8 aggregators | No drop |
| K30 | [One of 869 downloads failed](separate-machines.md#1000-nodes-with-faults-and-the-download) | 869 downloads of 1 MB from 8 aggregators at 20 to 240 ms, all on two cores | All ended within 68 s |

K12 also has the other side of K9: a lone site that is slow on one path gets the whole overtime, which [timers.md](../docs/timers.md#the-deadline) permits.

K14 and K29 had no script either. Both were reproduced, and have tests.
