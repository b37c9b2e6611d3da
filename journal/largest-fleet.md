# 10,000 sites on 256 aggregators

**Question.** A round of 10,000 x 128 commits on one machine with 32 cores, but at 10,000 x 256 no coordinator answered as the leader
([fixed-costs.md](fixed-costs.md#10000-sites)). Were the coordinators starved by the other processes, or did they reach a limit of their own?
If they were starved, what do a regional outage and a lost zone cost at that size?

**Plan.** The coordinators have not yet had cores of their own, so the first step needs no second machine: one idle machine with 32 cores, once as before and
once with 4 cores reserved for the coordinators. Separate machines follow only if that leaves the cause open.
