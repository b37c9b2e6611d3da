# N934: a Flower loop of the app's own always had a cutoff of one hour

**Found by** an independent test of clients, by a model.

**Symptom.** A subclass with its own `start` and `timeout=14400` opened rounds with a cutoff of 3,600 s, and no argument changed that.

**Cause.** The strategy read `timeout` only from the frame of Flower's `Strategy.start`.

**Fix.** It reads that of any strategy's `start`. Any other loop sets `default_timeout`.

**Cost.** None.

**Test.** `test_own_loop_sets_the_cutoff` in python/tests/test_flower_options.py.
