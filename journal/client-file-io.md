# File I/O at a site

## Problem

One site should upload from a file, and download to one, at 25 Gbit/s (3.1 GB/s) on 4 cores or at the disk's limit. That
is 0.78 GB per CPU-second for reading, checking, TLS and writing together. Every figure but the last section's is from a 32-core virtual
machine under a load average of 30 or far more, so CPU time says more than wall time.

## Writing the output

A C program wrote and synced 3 GiB from 6 threads on 4 cores, once for each option.

| Option | GB/s | CPU-seconds |
|---|---|---|
| Buffered, 256 KiB (the first implementation) | 0.34 | 9.4 |
| Buffered, `sync_file_range` every 8 MiB | 1.00 | 4.9 |
| The same with `fallocate`, 1 MiB | 0.62 | 9.8 |
| `RWF_DONTCACHE`, `fallocate`, 1 MiB | 1.20 | 3.6 |
| Direct, `fallocate`, 256 KiB | 1.82 | 0.87 |
| Direct, `fallocate`, 1 MiB | 1.66 | 0.42 |
| Direct, `fallocate`, 4 MiB | 1.38 | 0.41 |

Direct I/O is chosen. This machine exaggerates the gap, since the first touch of a page faults in the host, but the output
must be synced anyway. Slices and tensors start at any byte, so writes share their first and last pages:

| Option | Outcome |
|---|---|
| Buffered edges, direct middle | Not tried: mixing both within one large folio depends on the file system |
| Keep partial pages in memory until they are complete | Not tried: a slice that is written again, or resumed, breaks the count of filled bytes |
| Read the edge pages under a lock, and write once | Chosen: correct for any disjoint writes, at two page reads for each 2 MiB |

`fetch` then runs at 80 to 103% of `dd`'s direct write in the same run. Its CPU time is BLAKE3 (18%), copies (17% in user
space, 7% in the kernel) and AES-GCM (9%). At 0.7 to 1.1 GB per CPU-second it would reach 3.1 GB/s on 4 cores only just.
The last section removes the bounce copy.

## Reading the update

| `pread` from 4 threads | GB/s | CPU-seconds for 3 GiB |
|---|---|---|
| Page cache, 256 KiB | 46.5 | 0.15 |
| Page cache, 64 KiB | 39.0 | 0.20 |
| Cold, buffered | 0.75 | 9.0 |
| Cold, direct | 2.15 | 0.73 |

Reads stay buffered. An update was usually just written, and is read twice. In the product the cold offer reached 2.1 to
3.1 GB/s, above `dd`'s direct read in the same runs (1.0 GB/s beside the 2.1), so the 0.75 did not carry over. `mmap` would
save a copy, but turns a truncated file into SIGBUS.

An upload connection reads 64 KiB with `RWF_NOWAIT` on its own thread, and moves to a blocking thread only on a cache miss.
A global buffer pool was planned and dropped: connections to one stalled aggregator would hold all of it. A connection
allocates its chunk while it has credit and frees it after, which bounds 1,024 stalled connections at 64 MiB of plaintext.

## Single changes

| Change | Before | After |
|---|---|---|
| Parse the safetensors header with one serde visitor, not the library's `Metadata`. Offer of 1.5 GB in 100,000 tensors, alternating | 2.14 GB/s (1.68-2.33) | 3.66 (3.51-4.25) |
| Keep a download stream on its holder. 1,024 slices on 128 holders, alternating | 2.95-3.31 CPU-seconds | 1.95-1.99 |
| Convert F16 by slice in `verify`, not by element, alternating | 0.48 (0.44-0.54) GB per CPU-second | 1.38 (1.17-1.53) |
| Cache slice digests. A repeated `submit` of 1.5 GB in the page cache, once | 0.28 CPU-seconds | 0.05 |

The digest cache is there for robustness: a cold 120 GB update takes longer to checksum than the default `site_timeout`, so
a restarted site would be dropped. Sending blocks while checksumming again was the alternative, but a different file would
then get the site dropped instead of being refused as a conflict.

## A file that changes during the upload

Comparing the modification time at each read was rejected: `touch`, or a change to bytes that are already sent, would fail
a correct upload and make the round wait `site_timeout`. The aggregators' digests decide, and the site only adds the cause.

## Writing from the receive buffer

Re-measured on an otherwise idle Zen 3, `fetch` of 2 GB was the worst gap. Its profile had 12% in the copy to the aligned
buffer and 8% in pinning that buffer's pages. Each figure is a median of three runs, alternating with the line's other version.

| Change | GB/s on 4 cores, before | After | GB per CPU-second, before | After |
|---|---|---|---|---|
| Huge pages for the aligned buffer | 1.29, 1.38, 1.14 | 1.60, 1.64, 1.54 | 0.60, 0.64, 0.62 | 0.64, 0.67, 0.61 |
| Huge pages, and chunks that end at the file's page boundaries and are written without a copy (kept) | 1.44, 1.32, 1.46 | 1.80, 1.63, 1.68 | 0.65, 0.62, 0.64 | 0.73, 0.70, 0.72 |

On one core the second line goes from 0.94, 0.90, 0.87 to 1.01, 1.15, 1.11 GB/s. A chunk that spans several ranges in the
output, as with interleaved dtypes, still takes the copy.

## Prefetching a cold file

An upload connection had one read of 128 KiB in flight, and relied on the kernel's readahead, whose default is also 128 KiB. No benchmark had read a file.
Now the pass before the offer, and an upload after its first cache miss, keep a window ahead of each position with `POSIX_FADV_WILLNEED`.

```sh
shardfold bench --sites 1 --update-size 4GB --aggregators 4 --site-cores 0-3 --no-compression --directory /dev/shm --update-files /var/tmp
```

Two runs each, on an idle AMD EPYC virtual machine. Its disk has `read_ahead_kb` of 8,192, so `POSIX_FADV_RANDOM` stood in for a small readahead. That turns it off,
and **the default of 128 KiB, which lies between the two, was not measured.** The host may have cached the disk.

| Kernel readahead | Prefetch | Round, s | Gbit/s | Site's CPU-seconds in the round | Writing the file and hashing it, s |
|---|---|---|---|---|---|
| Off | No | 4.26, 4.08 | 7.7 | 10.4, 9.9 | 11.0, 11.2 |
| Off | Yes | 2.68, 2.59 | 12.1 | 6.3, 5.7 | 4.1, 4.2 |
| 8 MiB | No | 2.33, 2.44 | 13.4 | 4.0, 4.2 | 3.1, 3.2 |
| 8 MiB | Yes | 2.48, 2.37 | 13.2 | 4.7, 4.9 | 4.0, 4.0 |

Where the kernel already reads far ahead, prefetching costs 16% more CPU time and 0.2 s for each GB before the offer. The likely cause is that it fills the cache with
single pages instead of large folios. It is on anyway, because the loss without it is larger.

**Not tried:** reading ahead into the client's own buffers, which would also serve object stores and allow direct I/O, but takes megabytes for each of up to 1,024 connections.
