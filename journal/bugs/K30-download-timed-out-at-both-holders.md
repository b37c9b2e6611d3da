# K30: a download failed although both holders were working

**Found by** a model, in a [run on separate machines](../separate-machines.md#1000-nodes-with-faults-and-the-download) before 0.3.0.

**Symptom.** One of 869 downloads failed after 98 s. Every dial to both holders of a slice had timed out, while they served the other sites.

**Cause.** The client gave up after `--leader-timeout`, whether or not the holders were working. Why the dials timed out is not known: the site's machine was 85% busy, and 869 downloads
on two cores did not repeat it.

**Fix.** 0.3.0 already has it. While a holder reports to the leader, timeouts end a download only after 30 times as long.

**Test.** tests/test_download_outages.py, `test_download_outlasts_its_timeout_while_dials_to_working_holders_time_out`. On 0.2.0 it fails with a timeout at both holders.

**Cost.** Behind a firewall that drops the dials, `fetch` fails only after that time.
