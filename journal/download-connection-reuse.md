# A download stream stays with its holder

## Problem

`bench --sites 1800 --update-size 4MB --aggregators 16 --download` had not finished its download about 70 s after the commit.
Each stream took its next slice at random, so with 16 aggregators nearly every one of the 230,000 slice reads needed a new TLS
handshake, and a new reader connection from an aggregator that has about 100 of them.

## Options

| Option | Outcome |
|---|---|
| Fewer streams for a small result | Not tried: 128 slices in sequence take 38 s at a round trip of 300 ms |
| Take the next slice from the connected holder, while it has one | Chosen. The first holder is still random, so sites still spread over the aggregators |

Download seconds for 400 sites, 4 MB and 16 aggregators, alternately, on 32 cores at a load average of about 100:

| Before | After |
|---|---|
| 5.6, 11.3, 9.5 | 1.9, 2.5, 2.3 |

## What remains

1,800 sites take 25 s, which is 2.5 times the 400-site figure for each site. The likely cause, not measured, is that 10,800
streams compete for about 1,500 reader connections and each refusal costs a handshake.
[download-memory.md](download-memory.md) continues from here.
