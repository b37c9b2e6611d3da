# N145: A damaged extent of the spool restarted its pass once for each site

**Found by** an independent test of the core, by a model. After 1 MiB of the spool was zeroed, one of 32 sites sent its update 13 times. With 200 sites and a
deleted spool file, no round committed in 200 s. The result stayed exact.

**Cause.** A pass stops at the first site with wrong bytes, and discarded only that site's entries. An extent has blocks of many sites, and the sites that
were rejected earlier sent everything again for each further one.

**Fix.** The second site of a pass with a wrong spooled block ends the spooling of all sites of that pass. So damage restarts a pass at most twice.
The first costs the others nothing, because the site itself may have sent the wrong bytes.

**Test.** `tests/test_spool_damage.py`. Without the fix a site sent 14 times its update.

**Cost.** Two sites of one pass that send wrong bytes at the same time make the others of that pass resend.
