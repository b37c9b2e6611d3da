"""Expected failures: one test for each open bug in docs/known-issues.md."""
