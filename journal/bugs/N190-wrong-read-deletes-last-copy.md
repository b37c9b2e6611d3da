# N190: wrong reads deleted the last copy

**Found by** an independent test of disk faults, by a model.

**Symptom.** One holder's disk was lost. The other's returned wrong bytes of an intact file. The aggregator deleted that file, and the round was `data_lost`.

**Cause.** Wrong bytes counted as proof of damage. A start also deleted the older of two files of one sum, before it had verified the newer.

**Two incomplete fixes.** The first required two equal wrong reads around a probe, and a start on a faulty disk still deleted every sum. The second added a probe to the start. A disk that
passed its probe and returned the same wrong bytes twice still lost the file.

**Fix.** No read deletes a file. It is [quarantined](../quarantine.md) until it is replaced, its round is deleted, or it reads correctly again.

**Tests.** `tests/test_quarantine.py`. With 0.6.0 the file is gone in the three cases of `test_repeated_wrong_read_does_not_delete_the_last_copy`, and in
`test_start_keeps_an_older_file_whose_replacement_is_damaged`.

**Cost.** A damaged file keeps its space until its repair.
