# Site contacts and round measurements across leaders

**Problem.** `round explain` read the leader's memory, so an election erased it. Nothing told a site's client version or last contact, or whether a period went into download, training, hashing or upload.

| Option | Cost | Verdict |
|---|---|---|
| A log entry for each contact | Up to 1,000 entries a second from heartbeats alone | Rejected |
| The leader sends its memory to the followers | A second replication protocol, which loses everything when all coordinators restart | Rejected |
| Measurements in the round's record, with the last `Accept` | They would enter the history file and the aggregators' copies of each record for ever, and an aborted round has no `Accept` | Rejected |
| One batched entry, `RecordObservations`, stored beside the rounds | One entry for each round, at most one a second. One every 10 s while releases or downloads change. One for each 10 minutes of a site's contacts, which a test counts | Chosen |

The leader compares its memory with the applied state, so it needs no record of what it has proposed, and a failed proposal repeats by itself.

**The parts of a period.** `fetch` and `submit` can be separate processes, so no client knows all of its times. The leader sees the end of a download and the offer.
Only the hashing time comes from the site. It travels in each heartbeat rather than in the offer, so that a new leader learns it too. The summary is a mean, because medians of the parts do not add up to the period.

**What is lost.** The measurements of a round whose leader fails between the commit and the next entry. A restore returns all observations to those of the backup.

**Under faults.** `python -m tests.faults run` checks after each round that logged measurements are unchanged. It found no violation in 132 faulted rounds with `--training`
(seeds 63000 to 63009 and 63100 to 63103), of which 34 restored the coordinators. None of those restores lost a measurement that the check had seen, so only `tests/test_observations.py` shows that case.
The fixed seeds of CI omit the check, and nothing checks the sites' contacts under random faults.
