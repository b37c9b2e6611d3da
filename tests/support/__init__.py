"""Utilities shared by the black-box tests and the fault harness."""
