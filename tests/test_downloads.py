"""Downloads: compression, what a site already has, the order among sites, and long paths."""

import signal

import numpy as np
import pytest

from tests.support.command import FAILPOINTS_BINARY, wait_until
from tests.support.reference import assert_same_bits

ELEMENT_COUNT = 4_000_003
RESULT_BYTES = 4 * ELEMENT_COUNT
# An unlimited loopback link is faster than the codec, so it is not compressed.
LIMITED_RATE = "10MB/s"


@pytest.fixture
def models(tmp_path):
    """Weights, and the same after a small step, as `1.npy` and `2.npy`."""
    generator = np.random.default_rng(1)
    first = generator.standard_normal(ELEMENT_COUNT, np.float32)
    models = {1: first, 2: first + generator.standard_normal(ELEMENT_COUNT, np.float32) * np.float32(1e-4)}
    for round_number, model in models.items():
        np.save(tmp_path / f"{round_number}.npy", model)
    return models


@pytest.fixture
def start_published_cluster(start_cluster, tmp_path, models):
    def create_cluster(sites=(1, 2), **options):
        cluster = start_cluster(tmp_path / "1.npy", sites, aggregators=2, coordinators=1, **options)
        for round_number in models:
            cluster.run_command("model", "publish", tmp_path / f"{round_number}.npy").expect_success()
        return cluster

    return create_cluster


def fetch_wire_fraction(cluster, models, path, round_number, *flags, **options):
    """Fetches and checks a round, and returns its wire bytes over its size."""
    fetch = cluster.run_command(
        "fetch", path, *flags, site=1, round=round_number, max_rate=LIMITED_RATE, **options
    )
    wire_bytes = fetch.expect_success()["wire_bytes"]
    assert_same_bits(np.load(path), models[round_number])
    return wire_bytes / RESULT_BYTES


def test_fetch_sends_only_what_the_site_lacks(start_published_cluster, models, tmp_path):
    cluster, path = start_published_cluster(), tmp_path / "model.npy"
    assert 0.8 < fetch_wire_fraction(cluster, models, path, 1) < 1
    assert fetch_wire_fraction(cluster, models, path, 2) < 0.8
    inode = path.stat().st_ino
    assert (fetch_wire_fraction(cluster, models, path, 2), path.stat().st_ino) == (0, inode)
    assert fetch_wire_fraction(cluster, models, tmp_path / "copy.npy", 2, reference=path) == 0
    assert fetch_wire_fraction(cluster, models, tmp_path / "next.npy", 2, reference=tmp_path / "1.npy") < 0.8
    assert fetch_wire_fraction(cluster, models, tmp_path / "raw.npy", 2, "--no-compression") == 1
    assert not list(tmp_path.glob(".*.partial"))


def test_wrong_reference_costs_only_bytes(start_published_cluster, models, tmp_path):
    cluster, path = start_published_cluster(), tmp_path / "model.npy"
    one_changed, nearly_current = models[1].copy(), models[2].copy()
    one_changed[ELEMENT_COUNT // 2] = nearly_current[-1] = 7
    for reference in (one_changed, nearly_current, -models[1], models[1][:100]):
        np.save(path, reference)
        assert 0 < fetch_wire_fraction(cluster, models, path, 2) < 1.2
    path.write_text("not a model")
    assert fetch_wire_fraction(cluster, models, path, 2) <= 1


def test_damaged_encodings_are_replaced_by_raw_bytes(start_published_cluster, models, tmp_path):
    cluster = start_published_cluster()
    # An aggregator without readers deletes its encodings after 3 s, and would then build intact ones.
    other_fetch = start_fetch(cluster, 2, round=1, max_rate="300KB/s")
    fetch_wire_fraction(cluster, models, tmp_path / "first.npy", 2)
    encoded_paths = list(cluster.directory.glob("nodes/*/data/work/round-2-*-encoded-*"))
    assert encoded_paths
    for path in encoded_paths:
        with path.open("r+b") as file:
            file.seek(20_000)
            file.write(bytes(100))
    assert fetch_wire_fraction(cluster, models, tmp_path / "second.npy", 2) > 0.85
    other_fetch.kill()
    wait_until(lambda: not list(cluster.directory.glob("nodes/*/data/work/*")), "deletion of the encodings")


def test_stream_that_is_cancelled_between_pieces_claims_no_block(start_published_cluster, models, tmp_path):
    cluster, path = start_published_cluster(binary=FAILPOINTS_BINARY), tmp_path / "model.npy"
    cluster.environment["FAILPOINTS"] = "fetch-cancel-between-pieces=20*return"
    fetch = cluster.run_command("fetch", path, site=1)
    assert fetch.expect_success()["bytes_received"] == RESULT_BYTES
    assert "digest" not in fetch.stderr
    assert_same_bits(np.load(path), models[2])


def get_received_bytes(fetch):
    return max((line.get("bytes_received", 0) for line in fetch.get_lines()), default=0)


def start_fetch(cluster, site, **options):
    """Returns once the fetch has received bytes."""
    fetch = cluster.start_command(
        "fetch", cluster.get_output_path(), site=site, progress_interval="50ms", **options
    )
    wait_until(lambda: get_received_bytes(fetch), f"the first bytes of site {site}")
    return fetch


@pytest.mark.isolated_cores
def test_early_site_overtakes_a_late_one_unless_it_hangs(start_published_cluster):
    cluster = start_published_cluster(range(1, 101), max_egress="2MB/s")
    late = start_fetch(cluster, 100)
    start_fetch(cluster, 1).send_signal(signal.SIGSTOP)
    early = start_fetch(cluster, 30)
    overtaken_bytes = get_received_bytes(late)
    wait_until(lambda: get_received_bytes(early) > RESULT_BYTES * 0.75, "most of the early site's bytes")
    assert get_received_bytes(late) - overtaken_bytes < RESULT_BYTES * 0.25
    early.wait_for_exit().expect_success()
    late.wait_for_exit().expect_success()


def test_overtaken_site_receives_no_block_twice(start_published_cluster):
    cluster = start_published_cluster(range(1, 101), max_egress="2MB/s")
    options = {"site": 100, "progress_interval": "50ms"}
    late = cluster.start_command("fetch", cluster.get_output_path(), "--no-compression", **options)
    wait_until(lambda: get_received_bytes(late) > RESULT_BYTES / 2, "half of the late site's bytes")
    cluster.fetch_round(2, site=1)
    assert late.wait_for_exit().expect_success()["wire_bytes"] == RESULT_BYTES


@pytest.mark.isolated_cores
def test_site_that_downloads_again_does_not_starve_a_late_one(start_published_cluster):
    cluster = start_published_cluster(range(1, 101), max_egress="3MB/s")
    cluster.fetch_round(2, site=1)
    late, repeated = start_fetch(cluster, 100), start_fetch(cluster, 1)
    late.wait_for_exit().expect_success()
    assert get_received_bytes(repeated) < RESULT_BYTES * 0.5


def test_distant_site_uploads_downloads_and_measures_its_paths(start_published_cluster, models, tmp_path):
    cluster = start_published_cluster([1], isolated=True)

    def run_distant_command(*arguments):
        link = ["bench-link", "--round-trip", "40ms", "--packet-loss", 0.005, "--", cluster.binary]
        return cluster.run_command(*link, *arguments, site=1).expect_success()

    round_number = cluster.open_round(min_sites=1)
    run_distant_command("submit", tmp_path / "1.npy", "--round", round_number, "--allow-unchanged")
    run_distant_command("fetch", tmp_path / "2.npy")
    assert_same_bits(np.load(tmp_path / "2.npy"), models[1])
    probes = [probe for probe in run_distant_command("doctor")["probes"] if "aggregator" in probe["node"]]
    assert len(probes) == 2
    for probe in probes:
        rates = [probe[direction]["bytes_per_second"] for direction in ("upload", "download")]
        assert probe["round_trip_ms"] >= 40 and min(rates) > 0, probe


def test_default_schedule_leaves_most_of_the_period_for_offers(cluster):
    schedule = cluster.run_command("schedule", "set", every="20m").expect_success()["schedule"]
    assert (schedule["options"]["cutoff_ms"], schedule["options"]["deadline_ms"]) == (1_080_000, 1_140_000)
