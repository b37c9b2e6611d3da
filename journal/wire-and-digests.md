# An extensible wire, and an update's identity

## Wire

Postcard identifies fields by position, so any added field broke every client. The coordinator's log already used MessagePack
with names, for the same types.

| Option | Outcome |
|---|---|
| Protocol Buffers | Not built: a second definition of every message, and conversions for each |
| Named MessagePack | Chosen. A block header grows to about 25 bytes, beside at least 16 KiB of payload |
| A handshake that agrees on capabilities before the first request | Not built: one more round trip on each of a site's 128 connections. Each side instead sends a hello before its first frame, without waiting |

A 0.1.0 client shows a refused ALPN name as a retryable outage. The server therefore accepts the old name, sends one constant
frame that such a client prints as a final error, and closes. This was checked with the released binary in both directions.

## Identity

XXH3 multiplies one 32-bit half of a word by the other, after an XOR with its public secret. Where that factor is 0, two
flipped sign bits cancel in the accumulator. `tests/test_update_identity.py` builds such a pair, and 0.1.0 reported the second
update as committed.

BLAKE3 runs at 4 to 6 GB/s on a core and XXH3 at 20 to 33, so BLAKE3 on aggregators would cost about as much as their TLS.
They do not need it: they guard against accidents, and a site can choose its own bytes anyway. The offer's root now has the
BLAKE3 hash of the update as its right child, so only sites and `verify` pay. Block hashes are chained in order, because a sum of
hashes, as the checksum uses, does not resist collisions.
