"""A lost site costs only its own pass: later passes are rebased, and resend only their masked lanes."""

import signal

import numpy as np
import pytest

from tests.support.collisions import apply_collision, prepare_collision
from tests.support.command import EXIT_REFUSED, FAILPOINTS_BINARY, wait_until
from tests.support.workload import Workload

ELEMENT_COUNT = 1_000_003
# The first pass keeps 8 sites after its dropout, which is the least that a mask may be computed from.
PASS_SIZE = 9
SITE_COUNT = 3 * PASS_SIZE
LATER_SITE_COUNT = SITE_COUNT - PASS_SIZE
LOST_SITE = 2


@pytest.fixture(autouse=True)
def limit_threads(monkeypatch):
    """With a thread for each core in each submit, parallel tests can reach the kernel's `pid_max`."""
    for name in ("TOKIO_WORKER_THREADS", "RAYON_NUM_THREADS"):
        monkeypatch.setenv(name, "2")


def build_workload(directory, heavy_site_count):
    """Weights that differ by 1%. The first `heavy_site_count` sites each outweigh all later ones."""
    workload = Workload(directory, range(1, SITE_COUNT + 1), ELEMENT_COUNT)
    generator = np.random.default_rng(0)
    base = generator.normal(0, 0.02, ELEMENT_COUNT)
    for site, path in workload.paths.items():
        workload.vectors[site] = (base + generator.normal(0, 2e-4, ELEMENT_COUNT)).astype(np.float32)
        workload.weights[site] = 2000 if site <= heavy_site_count and site != LOST_SITE else site
        np.save(path, workload.vectors[site])
    return workload


def explain_round(cluster, round_number):
    return cluster.run_command("round", "explain", round_number).expect_success()


def upload_later_passes(cluster, workload, min_cohort=None, **options):
    """Returns the round, the frozen submit of LOST_SITE and the other submits."""
    round_number = cluster.open_round(pass_size=PASS_SIZE, **options)
    # A late offer discards speculative work, so all offers are logged before a block is complete.
    # At this rate, even an MXFP4 block takes minutes, so each site's next submit sends its whole update.
    offering = workload.start_submits(cluster, round_number, max_rate="10B/s", min_cohort=min_cohort)
    cluster.wait_for_offers(round_number, offering)
    frozen = offering.pop(LOST_SITE)
    frozen.send_signal(signal.SIGSTOP)
    for submit in offering.values():
        submit.kill()
    submits = workload.start_submits(cluster, round_number, offering)
    # The aggregators' count below also has the spooled updates of the first pass.
    for site in range(PASS_SIZE + 1, SITE_COUNT + 1):
        submits[site].wait_for_bytes_sent(workload.update_bytes)
    wait_until(
        lambda: explain_round(cluster, round_number),
        "the updates of the later passes",
        lambda counts: (
            counts["received_bytes"] - counts["resent_bytes"] >= LATER_SITE_COUNT * workload.update_bytes
        ),
    )
    return round_number, frozen, submits


@pytest.mark.parametrize("is_file_changed", [False, True])
def test_later_passes_finish_before_a_dropout_and_are_rebased(start_cluster, tmp_path, is_file_changed):
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit="0B", site_timeout="5m")
    round_number, frozen, submits = upload_later_passes(cluster, workload)
    if is_file_changed:
        np.load(workload.paths[SITE_COUNT], mmap_mode="r+")[::1000] += 1
        changed = submits.pop(SITE_COUNT)
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    workload.check_commit(cluster, round_number, submits)
    frozen.kill()
    if is_file_changed:
        assert changed.wait_for_exit().exit_code != 0
    else:
        counts = explain_round(cluster, round_number)
        assert 0 < counts["masked_bytes"] < 0.1 * LATER_SITE_COUNT * workload.update_bytes
        assert counts["resent_bytes"] - counts["masked_bytes"] <= (PASS_SIZE - 1) * workload.update_bytes


def start_slow_reader(cluster, workload, round_number, read_ms, **options):
    """Starts a submit of the last site, which takes `read_ms` to read the block of each mask."""
    binary, cluster.binary = cluster.binary, FAILPOINTS_BINARY
    cluster.environment["FAILPOINTS"] = f"client-lanes-read-ms=return({read_ms})"
    submit = workload.start_submit(cluster, SITE_COUNT, round_number, **options)
    cluster.binary = binary
    del cluster.environment["FAILPOINTS"]
    return submit


def test_site_that_answers_empty_masks_from_slow_storage_is_not_silent(start_cluster, tmp_path):
    """Each aggregator has over 100 blocks of zeros, which the site reads in over 30 s."""
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    for site, vector in workload.vectors.items():
        vector[: ELEMENT_COUNT * 9 // 10] = 0
        np.save(workload.paths[site], vector)
    options = {"aggregators": 2, "coordinators": 1, "spool_limit": "0B", "site_timeout": "5m"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    round_number, _, submits = upload_later_passes(cluster, workload)
    submits[SITE_COUNT].kill()
    submits[SITE_COUNT] = start_slow_reader(cluster, workload, round_number, 300)
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    cluster.run_command("settings", "set", site_timeout="20s").expect_success()
    workload.check_commit(cluster, round_number, submits)
    assert explain_round(cluster, round_number)["masked_bytes"] > 0


def test_no_lanes_are_resent_from_a_changed_block_with_the_offered_checksum(start_cluster, tmp_path):
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    prepare_collision(workload.vectors[SITE_COUNT])
    np.save(workload.paths[SITE_COUNT], workload.vectors[SITE_COUNT])
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit="0B", site_timeout="5m")
    round_number, _, submits = upload_later_passes(cluster, workload)
    apply_collision(np.load(workload.paths[SITE_COUNT], mmap_mode="r+"))
    changed = submits.pop(SITE_COUNT)
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    assert changed.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_bad_data"
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("heavy_site_count", [1, PASS_SIZE])
def test_no_mask_is_computed_from_a_sum_that_one_site_dominates(start_cluster, tmp_path, heavy_site_count):
    workload = build_workload(tmp_path / "updates", heavy_site_count)
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="5m")
    round_number, frozen, submits = upload_later_passes(cluster, workload)
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    workload.check_commit(cluster, round_number, submits)
    frozen.kill()
    assert (explain_round(cluster, round_number)["masked_bytes"] == 0) == (heavy_site_count == 1)


def test_no_mask_is_computed_from_fewer_sites_than_min_cohort(start_cluster, tmp_path):
    """The previous test has masks in this round, whose first pass keeps PASS_SIZE - 1 sites."""
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="5m")
    options = {"min_cohort": PASS_SIZE, "min_sites": PASS_SIZE}
    round_number, frozen, submits = upload_later_passes(cluster, workload, **options)
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    workload.check_commit(cluster, round_number, submits)
    frozen.kill()
    assert explain_round(cluster, round_number)["masked_bytes"] == 0


@pytest.mark.parametrize("scaled_lanes", [slice(None), slice(100)], ids=["all", "few"])
def test_no_mask_is_computed_from_a_sum_that_one_site_dominates_by_its_values(
    start_cluster, tmp_path, scaled_lanes
):
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    workload.vectors[1][scaled_lanes] *= 50
    np.save(workload.paths[1], workload.vectors[1])
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="5m")
    round_number, _, submits = upload_later_passes(cluster, workload)
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    workload.check_commit(cluster, round_number, submits)
    assert explain_round(cluster, round_number)["masked_bytes"] == 0


@pytest.mark.parametrize(
    "setting", [{"max_norm": 1000}, {"require_content_proof": "true"}], ids=["norm", "proof"]
)
def test_no_pass_is_rebased_under_a_norm_limit(start_cluster, tmp_path, setting):
    """A site could send other values in its masked lanes than those that were measured or hashed."""
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="5m")
    cluster.run_command("settings", "set", **setting).expect_success()
    round_number, _, submits = upload_later_passes(cluster, workload)
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    workload.check_commit(cluster, round_number, submits)
    assert explain_round(cluster, round_number)["masked_bytes"] == 0


@pytest.mark.parametrize("does_site_return", [False, True])
def test_other_sites_resend_before_a_stalled_site_is_dropped(start_cluster, tmp_path, does_site_return):
    """The aggregators work around a stalled site only in a round for which the ingress needs over 10 s."""
    workload = Workload(tmp_path / "updates", range(1, 6), ELEMENT_COUNT)
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit="0B", site_timeout="5m")
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(16))

    def wait_for_updates(key, update_count):
        wait_until(
            lambda: explain_round(cluster, round_number),
            f"{key} of {update_count} updates",
            lambda counts: counts[key] >= update_count * workload.update_bytes,
        )

    wait_for_updates("received_bytes", 2.5)
    frozen = submits[LOST_SITE]
    frozen.send_signal(signal.SIGSTOP)
    wait_for_updates("resent_bytes", 1)
    assert cluster.run_command("round", "show", round_number).expect_success()["refused"] == []
    if does_site_return:
        frozen.send_signal(signal.SIGCONT)
    else:
        cluster.run_command("site", "revoke", LOST_SITE).expect_success()
        del submits[LOST_SITE]
    workload.check_commit(cluster, round_number, submits)
    frozen.kill()
