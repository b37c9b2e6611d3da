# Quarantine: no read deletes a sum

**Problem.** An aggregator deleted a file that it judged damaged. Each fix of [N190](bugs/N190-wrong-read-deletes-last-copy.md) made that judgement more careful: a probe, up to four
reads until two agreed, a checksum in the error text to compare headers, and deletions that were never retried. A disk that returns the same wrong bytes twice defeated all of them.

**Decision.** A file that fails its verification leaves the index and stays at its path. The aggregator reports its key, and reads it again at the scrubber's pace. It is deleted
when its round is, or by the leader's order. One repeated read remains, only so that a single bad read starts no repair.

| Option | Outcome |
|---|---|
| More reads or probes | Tried twice. No number of reads tells a wrong read from a wrong file |
| Delete once this aggregator has a replacement | Not built. With three or more aggregators the repair can go elsewhere, and the file would stay as long as its round |
| Rename to a `damaged/` directory | Not built. It would survive a restart, but needs a write to the suspect disk, and an earlier release would not find the file. A start verifies every sum anyway |
| The leader orders the deletion | Built. It needs two optional fields, and no log entry |

**Space.** Keeping the file could block its own repair, or a live round. So the leader has two more cases:

- The live round has not accepted the sum, and no acceptance is in flight. Its sites still have their updates.
- No round can open, no repair fits, and the other copy has just been verified.

**Limits.**

- A report has at most 256 keys. Further files wait for those, so 256 slices that are lost for good delay the deletion of later ones until their round is deleted.
- `cold/` remembers 1,024 bad files. More make the disk `disk_failing` until a restart, which applied only to unreadable files before.
- A leader of 0.6.0 orders no deletion, so the files stay until the upgrade ends.
- A reader gets `data_lost` while the only copy is quarantined for wrong bytes, although the copy may return. `unavailable` would make sites wait forever for a file that is really damaged.
- The simulator's aggregator deletes a damaged sum at once, so the leader's unit tests and `tests/test_quarantine.py` cover the rule.
