"""The pytest plugin with which scripts/test and scripts/test-python run many tests at once."""
