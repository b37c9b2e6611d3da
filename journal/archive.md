# Archiving to S3

## Problem

A result of 120 GB is spread over 128 aggregators. Fetching it to one machine and uploading it from there takes that machine's
link twice and needs the disk space.

## Decisions

Only the chosen options were built. docs/backup.md has the figures.

| Question | Choice | Rejected |
|---|---|---|
| Format | One object, from a multipart upload with parts of one size, which some stores require | One file for each aggregator: slices split tensors, so no library could load them |
| Credentials | The command signs a URL for each part (`rusty-s3`, which does no I/O) | Credentials on every aggregator, or in the log |
| Their source | `reqsign`'s provider chain over our HTTP client, with the metadata service only on request | The AWS SDK or `object_store`: their retries cover only requests that they send, and the aggregators send the parts |
| Checksum | `Content-MD5` under the signature, so the aggregator assembles each part twice | A trailing checksum, which needs `aws-chunked` bodies on presigned URLs. A buffered part, which exceeds the memory limit |
| Retention | A replicated set of archived rounds for each destination | The reader's pin, which ends with the process: that lost rounds. A cursor: a recovery can add rounds below it |
| Progress after a restore | Only the destination and its first round are recovered. The follower checks each kept round in the store again | Progress in the aggregators' copy of the configuration, which all would then fetch after every round |
| Optimizer state | A second object | More tensors in the first, which a strict `load_state_dict` refuses |
| Importing it | A rollback round whose state the operator uploads to the owners, against digests in the log | A publish round for each variable, which would make a velocity the latest model. Extra slices in one round, which the fold and the manifest would have to know |
| Verification | The uploader reads each slice that its part touches in full, and withholds the entity tag on a wrong digest | Parts that follow the slices: S3 needs 5 MiB, and the header shifts them |
| Tensor order | By name, with those whose size would misalign the next one last | By dtype, as `fetch` does: the part with a BF16 model's few F32 tensors would read every slice |
| HTTP client | hyper, whose connector can fix the send buffer | reqwest, which leaves it to the kernel, outside the memory limit |

A part is about as large as a slice, so most parts touch two slices and each slice is read about four times, twice for checksums.
That cost was below the noise of a busy machine: 4.3, 4.0 and 5.2 s for 500 MB, alternating with 17.7 (the store's first upload), 5.3 and
4.8 s without checksums.
