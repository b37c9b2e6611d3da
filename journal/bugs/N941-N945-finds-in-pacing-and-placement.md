# N941 to N945: faults of the first fixes for N840 to N846 and N869

**Found by** a model, in an independent attempt to break those fixes on real processes. No release had them.

| Bug | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| N941 | Behind 220 readers on links of 10 Mbit/s, an unlimited site's `fetch` took 35 s, and 70 readers lost their round to retention | Eight turns each lasted until a slow site had its tensor list, while the leader's link was idle. Nothing renewed the pin during that wait | The count of turns doubles for as long as the total rate grows, and the client renews meanwhile. That `fetch` takes 2.7 s | `fill_the_link_with_slow_sites_and_keep_few_flows_on_a_slow_link` |
| N942 | An aggregator whose low `max_ingress` was corrected kept 1 of 32 slices for ever | Its share was too small for a comparison, and any round at `max_ingress` kept the old speed | Such a round moves the speed toward 1 as far as the mean rate shows | `forget_a_low_speed_once_a_short_round_at_max_ingress_shows_the_median_rate` |
| N943 | In a publish, two slow owners of eight were never relieved | One sender explained any rate until only an eighth of the owners were left | Once half have finished, it explains a factor of 3.3 | `relieve_two_slow_owners_of_one_sender_once_the_others_have_finished` |
| N944 | During an upgrade, a site that reached only a current follower lost its pin | A leader of 0.7.0 refuses a relayed frame that it cannot decode, so the client never got `upgrade_required` | The follower gives that answer until the cluster has feature version 8 | `test_follower_tells_a_reader_that_its_earlier_leader_knows_no_renewal` |
| N945 | A download that went on after `not_invited` did not learn that its round was deleted | The check of access came first | A renewal reports the deletion first | `test_renewal_without_read_access_reports_the_deletion_of_its_round` |

**Cost.** On a full link, a doubling that fails sends twice the flows for 0.2 s in every 2.4 s.
