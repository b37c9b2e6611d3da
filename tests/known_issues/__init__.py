"""Expected failures: one test for each open bug in the section "Known issues" of README.md."""
