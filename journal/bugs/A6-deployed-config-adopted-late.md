# A6: a deployed configuration was adopted late

**Found by** an independent test of keys and membership, by a model.

**How it showed.** Aggregators with a read-only `config.toml` adopted a deployed copy after 65 s. `ca status` listed nobody meanwhile, and `ca retire` made them exit.

**Cause.** A failed renewal paused the node's checks for 60 s. And `renew --config` reported the copy's certificate as the node's.

**Fix.** Only the warning is limited to one a minute. Only the node itself reports its certificate, so `ca status` lists it until it uses the new one.

**Test.** `test_retirement_after_the_deployment_of_renewed_configs_stops_no_node` and `test_renewal_of_a_copy_leaves_the_node_listed_until_it_is_deployed` in `tests/test_renewal.py`.

**Cost and limits.** A node that cannot save a due renewal requests a certificate every 5 s. A stopped node stays listed until it starts.
