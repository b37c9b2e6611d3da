# N53: tensors of alternating dtypes exceeded the memory cap

**Found by** an independent test of the core, by a model.

**Symptom.** 400,000 tensors that alternate between BF16 and F32 took 119 MB under a cap of 64 MB, in a model of 5 MB.

**Cause.** Each run of tensors with one dtype has an entry in the vector, in the round's geometry, in the step's, and in the frame that carries them.
No budget had it.

**Fix.** A run is charged 220 bytes, from the memory that [sites](H20-memory-for-sites.md) and slices share. `init`, a publish and `round open` refuse a
model that any running aggregator cannot hold, since one without slices receives it too.

That charge was too low. [N110](N110-admitted-dtype-runs-exceed-cap.md) has the current charge, the tests and the cost.
