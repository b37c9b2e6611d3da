# N25: an idle client never reloaded while a coordinator was down

**Found by** an independent test of operator tools, by a model.

**How it showed.** After `ca retire`, each call of an operator's client that had been idle failed with `unavailable`.

**Cause.** The reload needed `unauthorized`, which needs a refused handshake at every coordinator.

**Fix.** The profile is [reloaded each second during a call](A4-retirement-ends-submit.md), whatever the errors.

**Test.** `test_idle_operator_reloads_after_a_retirement_while_a_coordinator_is_down` in `tests/test_renewal.py`.

**Cost and limits.** Those of A4.
