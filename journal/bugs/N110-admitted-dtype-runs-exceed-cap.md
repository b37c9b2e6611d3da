# N110: an admitted model of 54,000 dtype runs exceeded 64 MB

**Found by** an independent test of the fix of N53, by a model.

**Symptom.** A 24 MB model, 8 sites, Adam, 4 readers and a new layout every third round peaked at 73 MB under a cap of 64 MB. With 25,000 runs the peak
was 63 MB, and with 100 runs 53 MB.

**Cause.** A run takes about 360 bytes and was charged 220. The first 11 MB were charged to slack, which this load already uses.

**Fix.** A run is charged 400 bytes, and runs may take only 4 MB of the slack. `init`, a publish and `round open` refuse more. Placement counts a
stored model as if it had at most that many runs, because a slice limit of 0 would stop the repair of its rounds.

**Tests.** The three tests of dtype runs in tests/test_site_memory.py.

**Cost.** A model has at most 15,000 runs at 64 MB, 55,000 at 128 MB and 135,000 at 256 MB. That refuses some models that fit: 125,000 runs peaked at
116 MB under 128 MB. A cluster with more opens no round until `memory_limit` is raised or another model is published.
