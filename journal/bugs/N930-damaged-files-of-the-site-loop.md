# N930: the site loop offered a damaged update again

**Found by** an independent test of clients, by a model.

**Symptom.** A disk fault changed a saved update while the loop ran. The round dropped the site for it, and the next round committed 1,024 values that the site never trained.

**Cause.** Each `submit` takes its digest from the file as it is then. The update's CRC was compared only after a restart, and the base and the residual had no check at all.

**Fix.** Every copy in `state_directory` is compared with its CRC after it is used.

| Copy | Checked | If it is damaged |
|---|---|---|
| An update, with and without its residual | Before each call of `submit` | It is discarded, and the site trains again |
| The residual | Before its sum | It is discarded |
| The base, its changed frozen tensors, and the pending deltas | On the thread of the saves after a load, and again at `submit` if the delta is computed from them | `submit` or `load_result` raises |

The first fix read a download back for its CRC, which included any damage up to then. An independent test of it, by a model, found that. The CRC now comes from the bytes as they are written,
unless the download has repeated a write.

**Cost.** Two to five more reads of the shard in each round, mostly from the page cache. Training pauses for one of them, unless the start is staged in memory. With 200 MB and no staleness, `submit` took 55, 66 and 77 ms, against 44, 51 and 53 ms in 0.7.0.
Those are alternating runs of `measure_site_cost.py` on 4 cores of a busy machine, and only 0.7.0 was a release build.
Damage between that check and the digest of `submit` still passes, and has an expected failure. Closing that needs a CRC from the client's own read.

**Tests.** The tests of damage in python/tests/test_site_loop_faults.py.
