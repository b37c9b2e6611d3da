# N460: the last site to return from a common pause was dropped

**Found by** seed 946 of the simulator, once the announcement entry had changed its random draws.

**Symptom.** The three unaccepted sites of a round paused for 7.5 s, with a timeout of 5 s. Two returned, and the third was dropped as silent 42 ms after the pause had ended.

**Cause.** While most unaccepted sites are missing, the timeout is 1.5 times as long. The first heartbeats ended that at once, and the third site's absence was already above the ordinary timeout.

**Fix.** The longer timeout applies for one more poll interval.

**Test.** `keep_the_last_site_to_return_from_a_common_pause`.

**Cost.** A dead site among returning ones is dropped about 1 s later.
