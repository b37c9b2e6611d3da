# Operators, CA rotation and the gateway

A leaked operator profile or CA key could be withdrawn only with a new cluster, every certificate expired after 2 years
unless renewed by hand, and a partner had to allow 131 endpoints. The rejected options below were reasoned about, not built.

## Operators

Sites are revoked by a lowest admitted generation. That fails for an operator who renews after a leak:

- Revoking when the new certificate is signed locks the operator out if the reply or the file write is lost.
- Revoking later by a lower bound spares a certificate that the leaked profile obtained in between.

So each certificate gets its own generation, and the new profile, once saved, revokes all generations but its own. "Not the
last operator" is too weak as a guard, because the other's profile may be lost. The guard is that nobody revokes their own
name, and the caller is checked again when the entry is applied.

## Rotation

| Option | Why not |
|---|---|
| Distribute a new root, and switch once everyone has it | One offline site, or one unused token, blocks the switch |
| Replicate the new key through the log | It would be in snapshots and backups, which hold no key |

Chosen: each CA signs its successor, and certificates are presented with those links. No order of switching matters, and
the first certificate still identifies the cluster to data directories and backups. The CAs of 0.1.0 have a path length
of 0, which rustls does not apply to a trust anchor; a test rotates the stored cluster twice. The price is that the old key
vouches for the new one, so rotation does not evict an intruder who is active during it.

Automatic renewal made `not_before` a hazard: a coordinator whose clock jumps a year ahead would sign itself a certificate that
nobody accepts yet. Certificates are therefore valid from 1970.

## The gateway

Certificates name a role, not a node. Putting node names in them would have needed a renewal of every node first, so the
server name is used only for routing, and the verifier substitutes the role's name. The route is part of the address
(`a1@host:443`), so tokens, profiles and redirects kept their formats.

Behind a proxy the kernel's round trip ends at the proxy, which would turn striping off for a distant site. The TLS
handshake's duration replaces it there. That has not been timed with packet delay.

Three sites upload 128 MB each and one downloads. All processes share 2 cores of a busy machine, over loopback, with data in
tmpfs, so this shows only the CPU cost. The paths alternated, and every result was checked.

| Path | Runs | Round, s | Download, s | The relay's CPU, s |
|---|---|---|---|---|
| Direct | 6 | 0.90-0.99 | 0.32-0.37 | |
| nginx 1.22 | 3 | 0.92-1.13 | 0.38-0.42 | 0.32-0.35 |
| HAProxy 2.6 | 3 | 1.27-1.96 | 0.42-0.52 | 0.49-0.63 |
| tinyproxy 1.11 | 6 | 1.43-2.47 | 0.52-0.78 | 1.12-1.39 |
