# N28: `submit` exited 2 after a read error, and its update committed

**Found.** An independent test of the core, by a model. A site's file was truncated after its upload, and a partition caused a
resend. `submit` gave `invalid_file`. The old owner returned with its sealed sum, and the round included the site.

**Cause.** A read error ended the session while the offer still stood.

**Fix.** The site sends `Withdraw`, for which the leader logs the existing `DropSites`, and then reads the round. It fails with
the read error if it is not accepted, and otherwise waits for the outcome. If the request fails, as with a leader of 0.3.0, it
exits 5. Always exiting 5 was rejected: the repeated `submit` cannot read the file either, and exits 2.

**Test.** `test_submit_that_cannot_read_its_update_is_dropped_before_it_exits` in `tests/test_update_files.py`, which fails with
0.3.0. `crates/client/tests/transfers.rs` covers the acceptance that comes first.

**Cost.** A site cannot resume after a transient read error. The round no longer waits a site timeout for it.

Since [N42](N42-second-submit-withdraws-upload.md), a site waits for its drop instead of requesting it.
