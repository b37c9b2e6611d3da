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
`repair_a_committed_sum_over_a_copy_with_another_digest` in the leader's unit tests. Each fails without its rule.

**Cost.** Such a site can abort a round in which a slice moves, where it could stall it.

## Colliding blocks in the result (fixed for clients of 0.5.0)

**Symptom.** A site offered one file, and sent another with the same XXH3 checksums. The round committed those values, under a record and a receipt that name the offered ones.

**Cause.** Aggregators checked only the checksums in the offer's digest, and not its BLAKE3 hash.

**Fix.** The digest is unchanged, so receipts, `verify` and stored offers are too. An offer says that its site has a *content proof*, from feature version 5 on. Then:

- The site sends each aggregator the content hashes of all slices, which chain into the digest. The aggregator keeps a keyed 64-bit tag of those of its slices.
- Each job hashes the blocks that it adds. The task chains the hashes in block order, and is sealed only if the chain has the proven tag.
- A summary's checksum includes a keyed tag of each input's hash. A masked resend names the block's hash, so a summary counts only if it was made from the offered blocks.
- The hash that compares resent lanes with their summary is BLAKE3 too.

| Rejected | Why |
|---|---|
| XXH3 under a secret key | The offer must commit to the bytes without the key. With it, the site builds a collision |
| An unkeyed sum of block hashes | It has cheap collisions (the generalized birthday problem) |
| A Merkle tree over the slices' hashes | It changes the digest, so earlier `verify` commands would reject new rounds, and an upgraded site would conflict with its own offer |

**Tests.** `test_file_that_changes_without_changing_its_checksum_stays_out_of_the_result`, the `CollidingUpload` cases in crates/simulator/tests/seal_rules.rs, and the unit tests of
`fold::content_proof`. Three quarters of the sites in the simulator's seeds have a content proof.

**Cost.** Aggregators take 36% more CPU time: 2.61 s (2.56 to 2.70) instead of 1.92 (1.85 to 2.18) for `bench --sites 16 --update-size 128MB --aggregators 2 --no-compression`, in three
alternating runs on four busy cores with AVX-512. A CPU-bound period grows with it ([K8](K8-period-exceeds-20-minutes.md)), and was not measured again.
A site also sends each aggregator 32 bytes for each slice of the model, again when that aggregator gets a further slice, and hashes each block that it reads for a mask.
`plan`'s default `--thread-rate` fell from 950 to 700 MB/s, and its period of `production-slow` rose from 25.3 to 28.4 minutes. A site that has offered with 0.5.0 cannot resume with an earlier client.

## Old clients and masked lanes (fixed under a setting)

Two ways remained. A site offers without a content proof, as clients of 0.3.0 and 0.4.0 do. Or it resends other masked lanes with the same summary: five bytes
cannot identify 16 sites' values.

**Fix.** `settings set --require-content-proof true`, from feature version 6 on, closes both. The log refuses an offer without a proof. And the round runs as under
[`--max-norm`](K21-understated-norm.md), in which owners add only whole blocks, and compute the unaccepted sums again if the setting changes during the round.

**Tests.** `test_required_content_proof_refuses_a_client_without_one`, the `proof` case of `test_no_pass_is_rebased_under_a_norm_limit`, and
`request_no_lanes_once_a_content_proof_is_required`. `test_merge_keeps_the_settings_that_either_log_changed` covers `recover`.

**Cost.** None by default. With the setting, that of `--max-norm`. A new log entry, request and stored setting.

**Attempts to fix it by default.**

| Attempt | Outcome |
|---|---|
| A keyed 24-bit multiply-shift tag for each lane of a summary, which then has 8 bytes instead of 5 | Built, and withdrawn. `plan --workload production-fast --replica --faults --no-compression --round-only` rose from 230 to 287 s, because the disk is the limit. Every cluster would pay that and gain nothing, since the same site can still offer without a proof |
| A site that has once offered with a proof may not offer without one | Not built. A site that intends to cheat never offers with one, so the rule would refuse only an honest site that returns to an older client |
| A resend may not replace accepted bytes | It does not apply. The colliding bytes can be the first that an aggregator sees |
| The leader joins the aggregators' hashes of an offer without a proof | Not built. The digest chains the hashes of all slices, so that takes 59 MB of reports for 1,800 sites and 1,024 slices, and storing them with the sums. An old client also names no hash with its masked lanes |

## The hash moves behind the setting

From feature version 7 on, aggregators hash uploads only under the setting, and the client checks each block against a secret-keyed tag ([upload-hashing.md](../upload-hashing.md)).
By default a constructed collision therefore also passes with a client of 0.5.0 or 0.6.0, and none passes with an unmodified later one.

## What is open

Without the setting, both ways work. A cheating site cannot be told from an honest one with an old client, and those must keep working after an upgrade.

What breaks is the promise that a result is the sequential sum of the updates that its record names: `verify` with the offered file fails, and the receipt names that file. The site
changes only its own terms, within its offered magnitude, and could have offered those values. Readers still get one result, on two machines.
`seal_no_colliding_block_of_a_client_without_a_content_proof` and `seal_no_resent_lane_that_differs_in_one_bit` are the expected failures.
