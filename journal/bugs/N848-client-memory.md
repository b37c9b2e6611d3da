# N848: `submit` and `fetch` exceeded their 256 MB

**Found by** independent tests of uploads and of the client, by a model.

| Trigger | Before | After | Cause | Fix |
|---|---|---|---|---|
| An update of 120 GB in blocks of 16 KiB | 494 MB | 114 MB | The digests of all blocks waited for the end of the pass, and the tags were copied and encoded in memory | The digests are chained after each 512 Ki blocks. The cache file is streamed, and tags beyond 64 MiB go to a file in `TMPDIR` |
| A second `fetch` of 140,000 tensors | 375 MB | 227 MB | glibc kept each step's freed list of tensors in the arena of its thread | The free heap is released before a long list is parsed |
| A file of 1 GB named `latest` | 1,027 MB | 28 MB | It was read whole, as DeepSpeed's tag | Only 256 bytes are read |

**Rejected.** One arena gave 215 MB for the tensors, but makes all threads of a transfer share the allocator's lock, and is not the library's to choose inside Python.

**Open.** A client still holds several lists of the tensors at once, about 1.5 kB for each, so it passes the bound near 160,000 tensors.

**Cost.** The pass waits for its slowest batch once in 8 GB or more. A submit of 0.7.0 that is resumed by 0.8.0 reads its update again, because the cache has a new format.

**Test.** tests/test_client_memory.py, and the expected failure in tests/known_issues/test_client_memory.py.
