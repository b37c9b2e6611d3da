# A1: running nodes ignored a renewed list of coordinators

**Found by** an independent test of keys and membership, by a model.

**How it showed.** After the documented replacement of all coordinators, every aggregator stayed `down` until it was restarted.

**Cause.** `Renewer` adopted only the credentials of a changed file. The control client kept the addresses of its start.

**Fix.** Each load of the file also adds its coordinators to the control client. Nodes, sites and operators share that code.

**Test.** `test_documented_replacement_of_all_coordinators_keeps_the_aggregators` in `tests/test_renewal.py`.

**Cost and limits.** A process keeps the retired addresses until its restart, because running calls refer to them by index. A search for the leader can
spend a timeout on each one that is silent.
