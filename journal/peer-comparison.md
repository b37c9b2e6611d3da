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

## Again for 0.7.0

On 14 cores of an idle AMD EPYC with AVX2, four rounds of one run each, after a first that grows the heaps:

| Four servers | Round, s | Servers' CPU-seconds |
|---|---|---|
| shardfold | 1.17, 1.12, 1.19, 1.15 | 4.3 to 4.6 |
| gloo | 0.81, 0.84, 0.79, 0.78 | 3.4 to 3.8 |

That is 0.69 of gloo's throughput, as at 0.2.0, and **the target of 1.0 is missed.** The servers explain under 1 of the 5 core-seconds between the two, so the rest is at the sites.
BLAKE3 alone should take about 2.9 of them at this processor's 3 GB/s. No new profile of a release build was taken.

Two costs had been added since, and are removed. Neither was timed by itself here. Block tags by GMAC would take 2.4 core-seconds at 0.28 for each GB and pass, and now [use NH](upload-hashing.md).
And `fetch_into` saves what it overwrites, which no other system does, so the driver passes `restore_on_error=False`.

The comparison with gloo alone needs only two of the environments that `bench/run` installs:

```sh
python3 -m venv target/bench/gloo && target/bench/gloo/bin/pip install torch==2.16.0 numpy psutil
python3 -m venv target/bench/shardfold && target/bench/shardfold/bin/pip install '.[numpy]'
target/bench/gloo/bin/python -m bench.compare --suites peers --peers shardfold gloo
```

The table's runs called that suite's `measure_peer` directly, for four servers only.

## Alternating with 0.6.0, at bec95aa5

Three starts of three rounds each, on another idle machine of the same kind ([every round](figures-0.7.0.md#other-systems)):

| Four servers | Round, s | Servers' CPU-seconds |
|---|---|---|
| shardfold | 1.54 (1.45 to 1.60) | 5.4 to 5.9 |
| 0.6.0 | 1.53 (1.45 to 1.63) | 6.6 to 7.2 |
| gloo | 0.86 (0.77 to 1.02) | 3.6 to 4.5 |

That is **0.55 of gloo**, and no gain over 0.6.0: the servers save 1.2 of the round's 21 core-seconds, and the round is no shorter. The single run above was a quarter faster for shardfold
and 6% faster for gloo. The cause is not known, and no profile was taken. Unlike gloo, shardfold waits for the disk, which differs between machines.

**Untried:** the compression governor sees only its own process's threads, so sites that share saturated cores with other processes still compress, because loopback then looks slow.
