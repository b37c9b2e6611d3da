# M39: The documented site script skipped a round after an outage

**Found.** An independent test of the client, by a model. After an outage of 45 s during the download, the script neither joined
nor declined the round.

**Cause.** Any failure of `fetch` continued with the round after the current one.

**Fix.** On exit code 5 the script asks for the open round again, and resumes. On any other failure it declines.

**Test.** `test_documented_site_script_joins_the_round_after_an_outage` in `tests/test_download_outages.py` runs the script of
`docs/operations.md`.

**Cost.** None.
