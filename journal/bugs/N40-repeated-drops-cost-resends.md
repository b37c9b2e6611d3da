# N40: a site's third drop cost resends again

**Found by** the test suite, after the fixes of H3 and H4.

**Symptom.** Without a spool, the third consecutive drop of one site made the other sites resend 8 to 25 MB. In 0.3.0 it cost nothing.

**Cause.** Barrier groups prevented that by making all later sites wait. They also [blocked rounds](H3-barrier-groups-fill-disks.md) and
[serialized uploads](H4-barrier-groups-serialize-uploads.md), which is worse, so they were removed.

**Fix.** Each aggregator remembers how many blocks a site delivered before its drops. After two consecutive ones, the site first sends a *probe* of four
times as many, up to its whole share, which no row takes. The others of its segment fill one window and wait, and [keep those
blocks](N47-unfolded-blocks-resent.md) if it is dropped. Later passes run ahead as they do during a stall. Groups and disk space do not change, all
probes run at once, and a site that failed before its first block has none.

**Rejected.** Only two sums, one with the site and one without, avoid both the resends and the wait. They need a second set of the seal's checks, and one
sum for each subset of several such sites.

**Test.** `test_site_that_keeps_failing_stops_costing_resends` and `test_sites_that_failed_twice_send_their_probes_at_once`. In the first, the failing
site now offers first. Site 1 used to, which was harmless while it had a group of its own. In one group, the later offers invalidate its sum, whoever is dropped.

**Cost.** In the round in which the site recovers, its segment waits for the probe, and without a spool the site sends those bytes twice. They count as
resends, which extend its deadline. A restarted aggregator has forgotten the drops.
