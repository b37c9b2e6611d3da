# Postcard frames over TLS

## Problem

Every payload byte crosses one TLS connection, and an aggregator keeps 512 or more of them within 256 MB. The transport
therefore sets both the bytes per CPU-second and a large part of the memory budget. Control messages need versioning,
deadlines and leader discovery.

## Framing

| Option | Assessment |
|---|---|
| gRPC for everything | Not built. HTTP/2 adds its own windows (hyper's defaults are 1 to 5 MiB a connection) below the aggregator's credit, and payload is copied through frame and message buffers |
| gRPC for control, frames for data | Not built. It needs a second schema, conversions for every type of `core`, and a second TLS setup |
| A `u32` length and postcard, with payload between frames | Chosen. Messages are the `core` types themselves, and payload is decrypted into the caller's block |

The cost: postcard identifies fields by position, so any change to a message needs a new ALPN version, and a client in
another language must bind the Rust one. Deadlines and redirects are about 250 lines in `ControlClient`.

## Socket reads

rustls asks the socket for 4 KiB at a time. A 256 KiB buffer for each connection would take 128 MB for 512 connections.
Instead the buffer belongs to the thread, and a read is limited to the bytes that the caller asked for plus 2 KiB.
Ciphertext is longer than its plaintext, so nearly all of a read is consumed before the task yields.

Receiver GB per CPU-second from `crates/transport/examples/throughput.rs`, 256 KiB blocks over loopback, three alternating
runs. The machine (32 AMD EPYC cores) had a load average above 100, so only the ratios mean much.

| Read size | 1 connection | 32 connections |
|---|---|---|
| 4 KiB | 1.31, 1.24, 1.97 | 1.03, 0.93, 0.98 |
| 64 KiB | 2.65, 2.39, 4.13 | 2.54, 1.87, 1.85 |
| 256 KiB | 2.39, 2.80, 2.98 | 2.14, 1.66, 1.66 |

Raising rustls's send buffer from 66 to 258 KiB gained nothing measurable: the sender had 1.82 to 2.59 against 2.02 to 2.76.

With 32 connections and 256 KiB reads, the receiver spent 66% of its time in the kernel, 14% in AES-GCM, and 20% in the
rest of user space, mostly rustls's three copies of each record. `crates/transport/src/record.rs` removes those copies.
The figures above are from before it (commit 7545270), and the read size stayed at 256 KiB through that change.

## Start-up cost

AWS-LC seeds its generator from CPU jitter by default. `AWS_LC_SYS_NO_JITTER_ENTROPY=1` in `.cargo/config.toml` makes it
seed from the operating system. That lowered the CPU time of `site list` from 43, 55 and 59 ms to 15, 19 and 15 ms (development
build, alternating runs, each the mean of five). `cargo install --git` does not read that file, so set the variable there
for the same gain. The change from rcgen's default P-384 keys to P-256 was not timed by itself.

## Finding the leader

A paused leader accepts TCP connections and never answers, and followers name it until they elect another. An attempt
therefore times out after 2 s of silence, and redirects to that address are ignored for the next second. The timeout
doubles for each repeat within one call, so that a slow leader still gets its answer through.

The first version returned the first status that it got. A coordinator without a leader then answered for the whole
cluster; such a status is now returned only after every coordinator was asked.
