# A9: `node add` cancelled another node's drain

**Found by** an independent test of keys and membership, by a model.

**How it showed.** The operator had moved the nodes' directories to their machines. The next `node add` made a drained aggregator active again.

**Cause.** Every inventory entry without files counted as new, and adding a member again ends its drain.

**Fix.** The command never logs a member again. It writes a member's missing files only if that node is not running, which completes an interrupted addition.

**Test.** `tests/test_node_add.py`.

**Cost and limits.** The log entry keeps its effect, so the operator needs the new client.
