"""Flat float32 updates on disk, with the checks that go with them."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np

from tests.support.cluster import Cluster
from tests.support.command import Process
from tests.support.reference import assert_same_bits, compute_mean, generate_vector

# What `generate_vector` compresses to at best. Rate limits count wire bytes.
WIRE_FRACTION = 0.88


class Workload:
    """One order-sensitive `.npy` update and one weight for each site."""

    def __init__(self, directory: Path, sites: Iterable[int], element_count: int = 100_003, seed: int = 0):
        directory.mkdir(parents=True, exist_ok=True)
        self.sites = sorted(sites)
        self.update_bytes = 4 * element_count
        self.vectors = {site: generate_vector([seed, site], element_count) for site in self.sites}
        self.weights = {site: 1 + (site * 7919 + seed) % 1000 for site in self.sites}
        self.paths = {site: directory / f"update-{seed}-{site}.npy" for site in self.sites}
        self.model_path = self.paths[self.sites[0]]
        for site, path in self.paths.items():
            np.save(path, self.vectors[site])

    def start_submit(self, cluster: Cluster, site: int, round_number: int, **options: object) -> Process:
        options = {"weight": self.weights[site], **options}
        return cluster.start_submit(site, self.paths[site], round_number, **options)

    def start_submits(
        self, cluster: Cluster, round_number: int, sites: Iterable[int] | None = None, **options: object
    ) -> dict[int, Process]:
        sites = self.sites if sites is None else sites
        return {site: self.start_submit(cluster, site, round_number, **options) for site in sites}

    def get_rate(self, upload_seconds: float) -> str:
        """Returns the `--max-rate` at which one update takes `upload_seconds`."""
        return f"{int(WIRE_FRACTION * self.update_bytes / upload_seconds)}B/s"

    def run_round(self, cluster: Cluster, **options: object) -> int:
        """Commits one round of all sites and checks its output."""
        round_number = cluster.run_round(self.paths, self.weights, **options)
        self.check_output(cluster.fetch_round(round_number))
        return round_number

    def check_output(self, output_path: Path, accepted: Iterable[int] | None = None) -> None:
        accepted = self.sites if accepted is None else accepted
        expected = compute_mean({site: self.vectors[site] for site in accepted}, self.weights)
        assert_same_bits(np.load(output_path), expected)

    def check_commit(self, cluster: Cluster, round_number: int, submits: dict[int, Process]) -> None:
        """Expects the round to commit exactly the sites of `submits`, and each of them to be told so."""
        for submit in submits.values():
            submit.wait_for_exit().expect_success()
        assert cluster.wait_for_commit(round_number)["accepted"] == sorted(submits)
        self.check_output(cluster.fetch_round(round_number), submits)
