# The fault harness

## Problem

The simulator checks the state machines, but not the sockets, files and timers around them. The promises also need a check
that uses only what a user sees, and that was written from the promises without reading the implementation.

## Options

| Question | Options | Choice |
|---|---|---|
| Partitions | TCP proxies on the advertised addresses; one namespace for each node; one namespace for each cluster | The last. A proxy cannot tell who dials, and one namespace a node needs other addresses than `local start` writes. Each process runs under its own group ID, which nftables copies into the connection mark. That gives both kinds of one-way fault: by packet direction, and by who dials |
| Expected output | Store the updates; regenerate them from seeds | Seeds. The history of 20 rounds is a small text file, and the checker needs no cluster |
| Two copies | Search the data directories; kill an aggregator at the commit and download | Both. The kill does not depend on the file format, and comes at once, because repair would hide a commit with one copy. It tests one machine in one round of many, and a reader repairs a wrong copy unnoticed, so every commit's files are also compared with the reference |
| Memory | A cgroup; sampling /proc and `cachestat` | Sampling, which needs no privilege. Apart from resident memory, whose peak the kernel keeps, it can miss a peak shorter than 0.2 s, and it counts queued socket bytes without the kernel's overhead, so `--enforce-memory` remains the stricter check |

## What it found

- A leader that could dial its peers but accepted no connection stayed leader, and the round hung. The scripted test and seed
  1016 both showed it. Symmetric partitions and packet-direction partitions did not.
- Two local clusters created at once drew the same port, in 2 of about 70 creations.
- Sites that finished the TLS handshake and then sent nothing held an aggregator's handshake slots for 10 s each. 1,800 of them
  stretched an 8 s round to 70 s.
- With the cutoff equal to the deadline, a site that offered 6 s before it and needed 9 s was accepted, with a third of its
  bytes sent after the deadline. The only earlier test used a site five times too slow, and the harness has no near deadline.
  Since a site's lag counts from one round trip on, an overrun of 1 s is refused within 0.2 s of the deadline.
- After the original holders of a round were drained and removed, read errors on their successors made `fetch` fail with
  `data_lost`, although the files were intact.
- A `submit` that was paused for 38 s before its offer was answered gave up at once on a healthy cluster, because the pause had
  used up its leader timeout (seed 29008).
- When only the other aggregators cannot dial an aggregator, a round of 3 s takes up to 45 s, in handshake timeouts of 10 s.
- The planted torn read at first changed nothing, because only node commands read `FAILPOINTS`.

## Wrong guesses

- The first version ended a bit flip when `status` was healthy again. Seed 104 then wiped the other holder before the scrubber
  had found the flip, and lost a slice. That is two failures at once. The harness now damages no second disk while a flipped
  byte is still on the first. The time to notice corruption is thus a window of one copy that `status` cannot show.
- The first checker excused too much. A coordinator and an aggregator that failed together counted as two failures, a flipped
  bit counted as one for ever, and finality was measured from the last observation of a round. It did not check that a dropped
  site is listed with a reason, or that a crash had not preceded an injected kill. Each now has a rule.
- A process that is exiting has no command line, but still holds its lock. Starting the node at that moment failed (seed 1001).
- The first overload tests offered no ALPN name, so their idle connections were refused early and tested little.
- In one run a `submit` ended by SIGHUP, which the harness never sends, and its site was rightly dropped (seed 1007). Seed
  26000 repeated it. The signal reached a paused `submit` when the shell that had started the run in the background exited, and
  a paused `sleep` gets it too. Start a long run with `setsid`.
- `cp` restored a disk, and its dirty pages counted as the node's: 120 MB under a 128 MB cap, against 40 MB otherwise. The
  restored files are now synced before the node starts.
- With updates of 4 MB, no random round reached the 4 MiB from which a sum is forwarded. Slice counts are now an option.

## A backtrace exceeds the memory cap

Basic seed 6 failed P5 once: the aggregator that a failpoint crashed peaked at 260 MB of 256, and the others at 42 to 44 MB. The run had `RUST_BACKTRACE=1`.
The same panic alone peaks at 260 MB with that setting and at 29 MB without it, in one run each. The servers' panic hook called the default hook, which resolves
the backtrace from the binary's debug information.

The hook now prints only the thread, the location and the message. A core dump still has the stack.
