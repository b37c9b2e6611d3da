# Archiving to S3

## Problem

A result of 120 GB is spread over 128 aggregators. Fetching it to one machine and uploading it from there takes that machine's
link twice and needs the disk space.

## Decisions

Only the chosen options were built. docs/backup.md has the figures.

| Question | Choice | Rejected |
|---|---|---|
| Format | One object, from a multipart upload with parts of one size, which some stores require | One file for each aggregator: slices split tensors, so no library could load them |
| Credentials | The command signs a URL for each part (`rusty-s3`, which does no I/O) | Credentials on every aggregator, or in the log. A full SDK, whose default chain contacts a metadata service |
| Verification | The uploader reads each slice that its part touches in full, and withholds the entity tag on a wrong digest | Parts that follow the slices: S3 needs 5 MiB, and the header shifts them |
| Tensor order | By name, with those whose size would misalign the next one last | By dtype, as `fetch` does: the part with a BF16 model's few F32 tensors would read every slice |
| HTTP client | hyper, whose connector can fix the send buffer | reqwest, which leaves it to the kernel, outside the memory limit |

A part is about as large as a slice, so most parts touch two slices and each slice is read about twice.
