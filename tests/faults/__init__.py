"""Runs rounds on real processes under random faults, records a history, and checks the promises on it."""
