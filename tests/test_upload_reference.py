"""Uploads that are coded against the result that the site trained from. A wrong one costs only bytes."""

import numpy as np
import pytest

from tests.support.reference import assert_same_bits

ELEMENT_COUNT = 500_003
RATE = "2MB/s"
# Wire bytes over payload bytes. Differences take 0.45 and byte planes 0.84.
MAX_CODED_FRACTION = 0.8


class Federation:
    """Sites whose weights are a small step from round 1."""

    def __init__(self, start_cluster, directory, sites, **options):
        generator = np.random.default_rng(1)
        self.base = generator.standard_normal(ELEMENT_COUNT, np.float32)
        self.directory, self.base_path = directory, directory / "base.npy"
        self.updates = {
            site: self.base + generator.standard_normal(ELEMENT_COUNT, np.float32) * np.float32(1e-4)
            for site in sites
        }
        np.save(self.base_path, self.base)
        self.cluster = start_cluster(self.base_path, sites, coordinators=1, slices=6, **options)
        self.cluster.run_command("model", "publish", self.base_path).expect_success()
        # Aggregators stop using a reference that makes them wait for a busy disk, so it is cached here.
        for path in self.cluster.directory.glob("nodes/*/data/sums/*"):
            path.read_bytes()

    def start_submit(self, site, round_number, rate=RATE, **options):
        path = self.directory / f"{site}.npy"
        np.save(path, self.updates[site])
        return self.cluster.start_submit(site, path, round_number, max_rate=rate, **options)

    def check_commit(self, round_number, submits):
        """Returns each site's result."""
        results = {site: submit.wait_for_exit().expect_success() for site, submit in submits.items()}
        total = sum((self.updates[site] for site in sorted(submits)), np.zeros(ELEMENT_COUNT, np.float32))
        assert_same_bits(np.load(self.cluster.fetch_round(round_number)), total / np.float32(len(submits)))
        return results


def assert_coded_sites(results, expected):
    """`bytes_sent` includes resends, and the small blocks that were refused for their reference."""
    for site, result in results.items():
        if site in expected:
            assert result["wire_bytes"] < MAX_CODED_FRACTION * result["bytes_sent"], site
        else:
            assert result["wire_bytes"] > MAX_CODED_FRACTION * result["update_bytes"], site


def test_submit_uses_the_last_fetch_while_it_is_unchanged(start_cluster, tmp_path):
    federation = Federation(start_cluster, tmp_path, [1, 2, 3], aggregators=2)
    cluster = federation.cluster
    # Site 2 saves its update over its download, and site 3 has none.
    for site, name in [(1, "fetched.npy"), (2, "2.npy")]:
        cluster.run_command("fetch", tmp_path / name, site=site).expect_success()
    cluster.run_command("round", "pin", 1).expect_success()
    for base, expected in [(None, [1]), (None, []), (1, [1])]:
        round_number = cluster.open_round(base=base)
        submits = {site: federation.start_submit(site, round_number, base=base) for site in [1, 2, 3]}
        assert_coded_sites(federation.check_commit(round_number, submits), expected)


def test_wrong_references_cost_only_bytes(start_cluster, tmp_path):
    federation = Federation(start_cluster, tmp_path, range(1, 6), aggregators=2)
    changed = federation.base.copy()
    changed[::1000] += np.float32(1e-3)
    references = {
        1: federation.base,
        2: changed,
        3: federation.updates[3],
        4: changed[::-1],
        5: federation.base,
    }
    for site, reference in references.items():
        np.save(tmp_path / f"reference-{site}.npy", reference)
    # Site 5 sends deltas.
    federation.cluster.run_command("settings", "set", max_norm_ratio="none").expect_success()
    federation.updates[5] = np.random.default_rng(2).standard_normal(ELEMENT_COUNT, np.float32) / 1000
    round_number = federation.cluster.open_round()
    submits = {
        site: federation.start_submit(site, round_number, reference=tmp_path / f"reference-{site}.npy")
        for site in federation.updates
    }
    assert_coded_sites(federation.check_commit(round_number, submits), [1])


@pytest.mark.parametrize("fault", ["damaged", "deleted", "lost aggregator"])
def test_round_is_exact_when_aggregators_lose_the_reference(start_cluster, tmp_path, fault):
    federation = Federation(start_cluster, tmp_path, [1, 2], aggregators=3)
    cluster = federation.cluster
    sum_paths = list(cluster.get_data_directory("aggregator-0").glob("sums/*"))
    assert sum_paths
    round_number = cluster.open_round()
    for path in sum_paths:
        if fault == "deleted":
            path.unlink()
        elif fault == "damaged":
            with path.open("r+b") as file:
                file.seek(100_000)
                file.write(b"damaged")
    submits = {
        site: federation.start_submit(site, round_number, "500kB/s", reference=federation.base_path)
        for site in [1, 2]
    }
    if fault == "lost aggregator":
        submits[2].wait_for_bytes_sent(ELEMENT_COUNT)
        cluster.kill_nodes("aggregator-0")
    for result in federation.check_commit(round_number, submits).values():
        assert result["wire_bytes"] < result["bytes_sent"]
