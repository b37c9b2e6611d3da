# Bounded placement

**Problem.** With 1,800 sites x 2 GB on 128 separate aggregators, no machine failed and the first period took 3.1 times its limit. Owners had 8 to 62 slices of an even 32.
The next round gave the slowest machine 330, and would have needed 75 minutes. [N841 to N844](bugs/N841-N844-placement-by-speeds.md) have the causes. The rule was the sixth
design of [shares for unequal aggregators](slow-aggregators.md), at 3ed63ea9.

**Designs.** Both new ones move slices during a round by the same plan, and limit a share to 1.5 times the even one.

- **Even:** every round opens with even shares.
- **Remembered:** a round opens with the speeds that the last one measured, if they are consistent. They come only from intervals in which most owners were saturated together, and no leader inherits them.

**Method.** The simulator, in virtual time: 256 sites, 16 aggregators and 128 slices unless stated, no spool, rounds of about a minute, three rounds in a row, and two seeds.
Each cell has the mean time over the ingress bound of the first round and of the later two; the moves in the three; and the smallest and largest share between rounds, where 8 is even.
The simulator has no TCP, and tells each aggregator its link's rate. The scripts on real processes cover unequal TCP shares.

| Aggregators | 0.7.0 | Even | **Remembered** |
|---|---|---|---|
| Equal | 1.04, 1.04; 0; 8-8 | 1.04, 1.04; 0; 8-8 | 1.04, 1.04; 0; 8-8 |
| Equal, sites are the limit | 2.44, 1.82; 1; 8-8 | 2.45, 1.83; 0; 8-8 | 2.45, 1.83; 0; 8-8 |
| Equal, uplinks spread by 8 | 2.88, 2.80; 0; 8-8 | 2.88, 2.80; 0; 8-8 | 2.88, 2.80; 0; 8-8 |
| Equal, each redrawn within 40% every 10 s | 1.16, 1.17; 64; 6-11 | 1.20, 1.23; 30; 8-8 | 1.21, 1.16; 30; 8-8 |
| Six start at 20% for 12 s | 1.18, 1.03; 0; 8-8 | 1.18, 1.03; 0; 8-8 | 1.18, 1.03; 0; 8-8 |
| One restarts after 40 s | 1.15, 1.04; 0; 8-8 | 1.15, 1.04; 0; 8-8 | 1.15, 1.04; 0; 8-8 |
| The same, with slow sites | 2.48, 1.83; 6; 8-8 | 2.49, 1.80; 5; 8-8 | 2.49, 1.80; 5; 8-8 |
| One is down for 20 s | 1.16, 1.04; 16; 8-8 | 1.16, 1.04; 16; 8-8 | 1.16, 1.04; 16; 8-8 |
| Five are down for 20 s | 1.23, 1.03; 82; 8-8 | 1.22, 1.03; 80; 8-8 | 1.22, 1.03; 80; 8-8 |
| 85% to 115% | 1.12, 1.10; 10; 7-10 | 1.11, 1.10; 31; 8-8 | 1.11, 1.10; 8; 7-10 |
| 70% to 170% | 1.12, 1.09; 15; 5-12 | 1.10, 1.11; 98; 8-8 | 1.10, 1.11; 18; 5-12 |
| One at 40% | 1.11, 1.11; 5; 3-9 | 1.11, 1.11; 30; 8-8 | 1.11, 1.11; 5; 3-9 |
| One falls to 20% after 20 s | 1.25, 1.15; 8; 1-9 | 1.15, 1.15; 42; 8-8 | 1.15, 1.15; 21; 1-9 |
| 4 aggregators, 8 sites, one at 40% | 1.17, 1.22; 6; 3-10 | 1.17, 1.19; 30; 8-8 | 1.17, 1.21; 5; 3-10 |
| 4 aggregators, a round of 10 s, one at 20% | 1.15, 1.09; 8; 2-10 | 1.14, 1.14; 42; 8-8 | 1.14, 1.09; 8; 2-10 |
| 2 aggregators, one at 20% | 1.29, 1.07; 6; 2-14 | 1.07, 1.07; 36; 8-8 | 1.07, 1.07; 6; 2-14 |

On 128 aggregators whose rates vary by 25% each second (`tests/fleet.rs`, 4 slices each), the old rule left 1 to 7 slices after a publish, and 3 to 5 after a lost zone. The new one leaves 4.
The round with the lost zone took 1.54 times its bound with the old rule and 1.61 with the new, in one seed.

**Choice.** Remembered. The even design is as fast wherever a round is long enough to be relieved, which was a surprise: an owner folds its slices in order, so an early move discards
little. It loses in short rounds, and it moves five times as many slices between unequal machines, in every round. Such a move costs more with an optimizer's base or with summaries, which these runs lack.

**Where it loses.** Rates that wander by 40% cost up to 0.06 more than with the old rule, in six rounds whose own spread is 0.1. The even design ran before the last attempt below. With few sites and no `max_ingress`, small differences are not used:
16 sites allow for 27%. A new leader starts from even shares.

| Attempt | Result |
|---|---|
| The speed is the ratio nearest to 1 of the four parts | Up to 1.20 for 85% to 115%. The median of the parts replaced it |
| Rates from sites only | A slow aggregator with many replicas measured too slow and lost a slice too many: 1.19 instead of 1.09. An identical one that received a lost zone's checkpoints measured 0.6 to 0.8 |
| A known speed must be consistent again in each round | One short round in six forgot it |
| Any owner that is a quarter of the round behind is relieved at once | Owners restart without a silent site 2 s apart, so slices moved there and back: 69 s against a limit of 52. The lag must now last 5 s without a silent site |
| Speeds from a range of the round in which most owners were mostly not saturated | Two identical aggregators got 1.13 and 1.15 while uneven sites were the limit |
| A speed is void if the slower side has reached the other's rate | No effect in these runs. It stays for a site-limited round with a tail, which a unit test has |
| The median of only the owners that are still saturated | It fell as the fast ones finished, so a round of 20 s often taught nothing: see below. Finished owners now count with their mean rates |

**Real processes.** `bench --update-size 16MB --no-compression --rounds 3` on an idle machine of 32 cores, three alternating runs, before that last change. Seconds of the three rounds:

| Options | 0.7.0 | New |
|---|---|---|
| `--sites 64 --aggregators 4 --max-ingress 15MB/s --slow-aggregator 0.4` | 21.8 to 21.9 in all | 21.8 to 22.1 in all |
| `--sites 128 --aggregators 8 --max-ingress 12MB/s --aggregator-spread 2` | 16.5, 16.6, 16.7; 22.2, 16.8, 16.5; 22.0, 16.3, 16.3 | 22.1, 18.3, 16.7; 22.0, 19.9, 16.5; 22.0, 16.4, 16.4 |

After the change, three runs of the second on a loaded machine took 18.3, 16.3, 16.4; 22.0, 16.4, 16.5; and 22.0, 16.4, 16.4.

**Not measured.** The runs on 128 separate machines have not been repeated. The allowance for unequal TCP shares is derived from one site's shares of 0 to 59 slices, and assumes that sites are independent.

With finished owners counted in the median rate (0152fbbe), three more alternating runs on an idle machine gave these seconds for rounds 1 to 3:

| Workload | 3ed63ea9 | 0152fbbe |
|---|---|---|
| `--slow-aggregator 0.4` | 21.7, 21.9, 21.9; 21.8, 22.0, 21.8; 21.8, 21.9, 21.9 | 21.8, 21.9, 21.8; 21.8, 21.9, 21.9; 21.8, 21.9, 21.9 |
| `--aggregator-spread 2` | 21.9, 16.5, 16.4; 22.0, 16.6, 16.5; 21.9, 16.5, 16.6 | 22.1, 16.6, 16.6; 18.1, 16.5, 16.7; 22.0, 16.5, 16.4 |
