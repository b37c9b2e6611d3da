# The arithmetic and its checksums

## Problem

Any machine, at any time, must produce the bits of `total = total + float32(weight) * value` in ID order, for models that
mix F32, BF16, F16 and integer tensors. The additions must cost little beside TLS and the kernel's copy.

## Decisions

- **Lanes.** The vector is a list of float32 accumulators: one for each averaged element, and one for each byte of a copied
  tensor, which holds the byte's bits. Slices and blocks are ranges of lanes, so one code path serves every dtype and
  `model publish` (all lanes copied, so -0.0 and NaN payloads survive). The alternative, a side channel for copied tensors,
  would need its own replication and recovery. The price is that a copied tensor's partial sums are 4 times its size.
- **No fused multiply-add, no reassociation.** Lanes are independent, so vector instructions keep the bits. The loop is
  plain Rust, compiled for AVX-512, AVX2 and the baseline.
- **The range check is integer arithmetic.** `limit_bits - |product|_bits` is negative for a large value, infinity and every
  NaN alike. The loop ORs these and tests the sign once; only a failure searches for the index.
- **Inputs and partial sums use a fast checksum, results use BLAKE3.** BLAKE3 at 4 to 6 GB/s would add about 0.2 CPU-seconds to each
  GB, as much as TLS and the kernel together. XXH3 runs at about 35 GB/s (it replaced CRC-64, see [data-path.md](data-path.md)). Each block's hash is mixed with its index by BLAKE3
  and the values are added, so blocks from the network and from the spool can come in any order. A site could forge two
  updates with one digest, but only its own, which it could as well have submitted. Results cross trust boundaries, so they get BLAKE3.
- **The offer holds a Merkle root.** Logging per-slice digests would make the log grow with sites x slices. Each owner asks
  the site for the 10 or so sibling digests of its slice instead.
- **The spool has no checksums of its own.** A slice's checksum covers spooled blocks too. If it fails and any block came
  from the disk, the site's spool is discarded and the task repeats from the network; only then is the site blamed.

## Checks

Three implementations share no arithmetic: the fold, the client's `verify`, and a NumPy reference in the tests. The tests
also plant a fold in arrival order and a double count, and both are caught.
