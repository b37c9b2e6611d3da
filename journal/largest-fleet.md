# 10,000 sites on 256 aggregators

**Question.** A round of 10,000 x 128 commits on one machine with 32 cores, but at 10,000 x 256 no coordinator answered as the leader
([fixed-costs.md](fixed-costs.md#10000-sites)). Were the coordinators starved by the other processes, or did they reach a limit of their own?
If they were starved, what do a regional outage and a lost zone cost at that size?

**Plan.** The coordinators had not yet had cores of their own, so the first step needed no second machine: one idle machine with 32 cores, once as before and
once with 4 cores reserved for the coordinators. Separate machines were to follow only if that left the cause open.

**Answer.** They were starved. With 4 cores for the three of them, the round commits, also through both faults. No separate machines were used. All runs together took 16 core-hours.

## Method

One virtual machine with 32 EPYC cores and 64 GB, over loopback and tmpfs, with synthetic sites and a limit of 20,000 descriptors. That makes 400 processes of sites, and 25,000 threads in all.

```sh
head -c 4194304 /dev/zero > model.f32
taskset -c 4-31 shardfold local start DIR --like model.f32 --sites 1-10000 --aggregators 256 --slices 1024 --thread-count 1 --memory-limit 128MB
for pid in $(cat DIR/nodes/coordinator-*/pid); do taskset -apc 0-3 "$pid"; done
taskset -c 4-31 shardfold bench --sites 10000 --site-profiles DIR/sites --profile DIR/operator.toml
```

The runs had that model as one safetensors tensor, and read the coordinators' `/metrics` every 5 s. A coordinator sizes its two runtimes at its start, so these commands give it 28 threads in each.
The runs with faults set `TOKIO_WORKER_THREADS=4`, as on a machine of that size.

- **Region:** 10 shares of `bench`, of which 3 get SIGSTOP at 30% of the bytes. `bench` then reports the stopped sites as missing, so the accepted list was checked separately. It found no other problem.
- **Zone:** `--aggregators-per-domain 86`. One domain and the leader get SIGSTOP at half of the bytes.

## Results

One run each. Every committed result had all healthy sites, and was bit-identical to the client's sequential reference. The first three rows are bec95aa5. The last has the two changes below, and no LTO.

| Run | Round, s | Sent for each accepted byte | Leader's CPU, s | Leader's peak memory, MB | Events |
|---|---|---|---|---|---|
| All processes share 32 cores | **Failed** at 2% of the bytes | | 0.24 cores once uploads began | 480 | No leader for 30 s, until `bench` exited |
| Coordinators on 4 cores | 399 | 1.13 | 584 | 725 | No election, drop or move |
| The same, 30% of the sites freeze | 369 | 1.41 | 516 | 543 | 2,387 sites were dropped 40 to 48 s after the outage, except for 54 of them at 65 s. The other 613 had been accepted |
| The same, a third of the aggregators and the leader freeze | 458 | 1.27 | 354, and 354 for its successor | 512, 486 | A new leader after 1.8 s. The slices moved after 17 s, and no others did |

In the failed run the leader's threads waited for a core 80 times as long as they ran. The kernel divides the cores among about 660 process groups with a `setsid` each, and the leader uses 1.4 cores when it can. It is [K29](bugs/K29-ten-thousand-sites-on-one-core.md) at another size.
A follower that never leads takes 15 to 25 s of CPU time and up to 161 MB.

**What these times do not show.** The sites and aggregators saturate their 28 cores, at 4.3 ms for each pair, so the round's time is that of this machine. The frozen aggregators' cores also went to the survivors, so the 59 s
of the lost zone include no lost capacity, and do not test the goal of 15 s. The last drop of the outage came 5 s later than two site timeouts. Starvation prolongs timeouts on purpose, but that cause was not confirmed.

## What grows faster than the work

The leader took 50 s at 10,000 x 128, where it shared its cores, and 584 s here. It handled 6,500 requests a second, and its ticks held the lock for 17% of the fault-free round and 34% of the one with the outage.

| Cost | Change | Gain |
|---|---|---|
| A status, or a scrape of `/metrics`, looked up every offer that an owner lacked, for every owner. After the burst of offers, one held the lock for 0.45 s | Each offer is looked up once | With scripted reports of 256 owners that lack 10,000 offers: 143 to 163 ms before, 2.8 to 4.6 ms after (three alternating runs of three calls, test profile, busy machine) |
| A site gets a whole view whenever one aggregator's range reaches it, and each view copied two strings for each target under the lock | The views share the endpoints | `build_site_view` fell from 13 and 15% of the leader's profile to 3% (12 s each). The leader's total CPU time did not visibly fall: it stayed at about 1.5 cores |
| Ten reviews a second read 128 waits of each report: 11 to 16% of the profile | None. Fewer reviews change every timeout's resolution | |
| Each aggregator gets every offer, 2.6 million in all, with its digest as 32 integers: 12% of the profile during the burst | None. It needs a new encoding | |

None of this helps the round of 1,800 x 128. There the leader takes 9 of about 520 CPU-seconds, and 15 s needs 60 fewer.

**What failed.** In the burst of offers the leader often takes all aggregators to be down for a few seconds ([N710](bugs/N710-late-reports-after-a-burst-of-offers.md)), and runs few ticks. The guess was that the sites' threads
take the lock ahead of the reports, so they got a second mutex, which let only one of them contend. In five alternating pairs of runs of a round's start, aggregators were marked down in three with it and three without.
Only runs with it moved slices, twice. It was removed.

**Open.** Separate machines would show the round's time and the cost of a lost zone at this size. With 1,024 aggregators, the reviews and the views would probably fill the leader's lock. That is an extrapolation.
