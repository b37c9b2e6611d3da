"""Benchmarks. `bench/run` runs the comparison in docs/performance.md."""
