# N271: Sites could read the mean under a custom Flower wrapper that adds noise

**Found by** a review of the product, by a model.

**Cause.** The strategy hid a round only under Flower's two client-side wrappers.

**Fix.** The rule is inverted. A round is readable only if Flower's loop runs the strategy itself, and no subclass replaces a method that handles the arrays.
Otherwise the mean is hidden, the arrays that are passed on for the nodes are published, and the mean is then deleted. A result that equals the mean is published
only after the last round, and not if the wrapper changed the arrays on their way to the nodes. Three cases cannot work so, and are refused unless `expose_means=True`:
a server optimizer, whose state a publish discards; `fetch_results=False`; and a wrapper that replaces the mean in the messages, because each node downloads the base.

The test also found that `ShardfoldFedAdam` under one of Flower's wrappers failed with a JSON error instead of its refusal.

**Rejected.** A log entry that reveals a hidden round would save the publish and keep an optimizer's state. But hiding is monotonic today, which the merge of restored
logs and the archive's progress rely on.

**Test.** `test_sites_read_only_what_a_wrapper_passes_on` and the two tests after it in python/tests/test_flower_strategy.py.

**Cost.** A wrapper that changes nothing costs one publish in each round, unless it declares `expose_means=True`.

**Limits.** What a run returns counts as public, so noise that is added after `start` comes too late. A wrapper that first replaces arrays in the messages of a later round
is refused just after that round's base was published, which is then hidden again. If a wrapper's own loop ends, or ends early, on an unchanged mean, that round stays hidden.
