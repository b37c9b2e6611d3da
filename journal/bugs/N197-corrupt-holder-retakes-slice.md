# N197: `fetch` failed beside an intact copy

**Found by** an independent test with disk faults, by a model.

**Symptom.** One aggregator's disk returned wrong bytes, and the other holder had a low `max_egress`. `fetch` exited 5 with "no copy of slice matches the manifest's digest".

**Cause.** A holder that had sent a slice wrong was left out for only 500 ms. It was idle first, so it took the slice again until all five attempts were used.

**Fix.** A holder whose raw copy was wrong is left out while another listed holder has a working connection, and has neither refused the slice nor sent it wrong.

**That was incomplete**, as a second test by a model showed: while the intact holder's connections failed, the corrupt one was tried again and used up the attempts.
Leaving it out altogether would fail downloads whose only reachable holder was wrong once. So each holder now has its own four raw attempts, and the download
ends only once every holder has used them or has failed for the timeout.

**Tests.** `wait_for_the_busy_holder_of_a_slice_whose_other_copy_is_corrupt` and `wait_for_the_silent_holder_of_a_slice_whose_other_copy_is_corrupt` in crates/client/tests/transfers.rs.

**Cost.** The download waits for the slower holder even if the first has repaired its copy meanwhile. With two corrupt copies, a slice is read about nine times instead of five.
