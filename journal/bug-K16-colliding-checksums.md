# K16: a site with an XXH3 collision sends other bytes than it offered (partly fixed)

**Found by.** A review of the documents, by a model. tests/test_update_identity.py builds the collision.

## Two sums under one name (fixed)

**Symptom.** An owner sealed a sum and stopped. The site changed its file, and the next owner sealed other bytes under the same name. With both
back and no third aggregator, the round never ended. After a commit, the holder of the other sum could take no repair.

No reader could get two results: an acceptance needs two equal digests, and readers verify the committed BLAKE3 hash.

**Cause.** The leader ordered no copy to an aggregator that had the name, whatever its digest.

**Fix.** Two digests for one sum of the live round abort it, with both aggregators' names. One of the sums is not that of the offered updates, and
nothing shows which, or whose update differs. The same rule catches a faulty machine whose sum is computed again elsewhere. A repair of a committed
sum replaces a copy with another digest.

Replacing one of the copies in the live round was rejected: an acceptance that is in flight may count it, and would commit with one copy.

**Tests.** `test_two_sums_under_one_name_abort_the_round` in tests/test_update_identity.py, and
`repair_a_committed_sum_over_a_copy_with_another_digest` in the leader's unit tests.

**Cost.** Such a site can abort a round in which a slice moves, where it could stall it.

## The record names other bytes than were summed (open)

It needs a site that constructs a collision on purpose, and changes only that site's own terms, within its offered magnitude. The site could have
offered those values. What it gains is a record and a receipt that name others; `verify` with the offered file fails. docs/security.md states
this, but it is an exception to the promise of a reference sum.

Changing the checksum does not close it:

| Option | Why it is not enough |
|---|---|
| XXH3 under a secret key | The offer must commit to the bytes without the key. With it, the site builds a collision |
| BLAKE3 in the same sum over blocks | A sum of many 128-bit hashes has cheap collisions (the generalized birthday problem), so blocks must be chained in order, and rows finish in any order |
| A Merkle proof of each slice's BLAKE3 chain | It needs a new offer digest. Clients of 0.3.0 and 0.4.0 must keep working, so a hostile site would run one of them |
| Any digest of whole blocks | A rebase takes only the masked lanes, with the site's word for the block's digest. Five bytes for 16 sites' values cannot identify them |

A complete fix is possible, and was not built. Aggregators would chain each site's BLAKE3 block hashes for each slice, and the leader would join
the chains into the offer's present content hash before an acceptance. That is 59 MB of reports for 1,800 sites and 1,024 slices, to be stored with the
sums. Summaries would need the block hashes, and a keyed tag for each lane. BLAKE3 would cost an aggregator about as much CPU time as its TLS
([measured here](wire-and-digests.md#identity)).

**Test.** The expected failure `test_file_that_changes_without_changing_its_checksum_stays_out_of_the_result`.
