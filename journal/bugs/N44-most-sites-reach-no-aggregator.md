# N44: sites that reached no aggregator excluded healthy ones, if they were the majority

**Found by** an independent test of the fix for N29, by a model.

**Symptom.** With 1 slice and two of three sites cut off from all aggregators, the slice moved from one healthy aggregator to the next, and each move reset the
sites' clocks. A round with a limit of 17 s took about 3 minutes.

**Cause.** A site with one target cannot tell that target's failure from its own. The leader guessed by counting the sites that had failed at several in turn.
[N45](N45-dead-sites-outvote-healthy-ones.md) is the opposite error of the same count.

**Fix.** The guess is replaced by a measurement. The leader gives a site that reaches none of its targets all working aggregators as targets, until one answers. A site's
reports count only if it has reached an aggregator since its last failure began. A refusal is an answer, so older clients and aggregators take part unchanged.

**Test.** tests/test_lost_packets.py, `test_most_sites_that_reach_no_aggregator_exclude_none`, and `move_the_only_slice_only_for_sites_that_reach_another_aggregator`.

**Rejected.** Counting the failures only while no other site reaches the owner. After those sites are accepted, that is the same observation as two unreachable owners.

**Cost.** Such a site dials every aggregator, and an exclusion waits for one more handshake and heartbeat. The probe is small, so it does not expose a site whose own path loses only
large packets ([N103](N103-lossy-site-excludes-in-turn.md)).
