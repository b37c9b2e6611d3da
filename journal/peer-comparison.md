# Why shardfold stays below 80% of gloo

32 Python sites send 128 MiB each and fetch the mean, on 14 Zen 3 cores that they share with four aggregators. A round took 1.10 s, and gloo's 0.75.
All 14 cores were busy, so only less work helps. A profile of eight rounds divides the CPU time:

| Work | Share |
|---|---|
| The kernel, mostly TCP | 30% |
| BLAKE3 at the sites, of the update and of the result | 24% |
| Copies in user space, mostly from and to the sites' tensors | 17% |
| AES-GCM | 9% |
| Range checks, additions and XXH3 | 4% |
| Compressing the tenth of the blocks for which loopback looked slow | 2% |

The target needs 15% less. gloo neither hashes nor encrypts, and without those two rows the systems would be equal.

- **Compression off** gave 1.09 s. Seven aggregators gave 1.06, and two 1.21.
- **Hashing the tensors in place** would save an estimated 4%. It was rejected: the checksum and the BLAKE3 hash would come from two reads, so a tensor
  that changed between them could be committed under the digest of other bytes.
- **Dropping either hash** would nearly reach the target. The first identifies an update in receipts and in repeated submits
  ([wire-and-digests.md](wire-and-digests.md)), and the second verifies a download. On a site's own machine, both run on all of its cores.
