"""Which updates a round admits: stale deltas, the declared kind, outliers and the operator's limits."""

import json
import signal

import numpy as np
import pytest

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, FAILPOINTS_BINARY, wait_until
from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection
from tests.support.monitor import fetch_metrics
from tests.support.norm_limit import set_limit_on_full_disks, start_small_cluster
from tests.support.optimizer import ExpectedRound
from tests.support.reference import assert_same_bits

NESTEROV = {"optimizer": "nesterov", "updates": "deltas", "learning_rate": 0.7, "momentum": 0.9}


def get_refusal(workload, cluster, site, round_number, **options):
    submit = workload.start_submit(cluster, site, round_number, **options)
    return submit.wait_for_exit().expect_error(EXIT_REFUSED)["error"]


def replace_update(workload, site, vector):
    workload.vectors[site] = vector
    np.save(workload.paths[site], vector)


def test_site_that_downloads_while_it_uploads_is_in_every_scheduled_round(start_cluster, workload):
    """Site 1 uploads a delta that is two commits stale, while it downloads the base at a limited rate."""
    cluster = start_cluster(workload.model_path, workload.sites, keep_rounds=1)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    options = {"every": "1ms", "base": "latest", "max_staleness": 2, **NESTEROV}
    cluster.run_command("schedule", "set", **options).expect_success()
    reference, rate = ExpectedRound({"vector": workload.vectors[1]}), workload.get_rate(0.5)
    deltas = {site: {"vector": vector} for site, vector in workload.vectors.items()}
    for base in range(1, 6):
        opened = cluster.run_command("round", "next", after=base, site=1).expect_success()
        assert opened["stale_bases"] == [stale for stale in (base - 1, base - 2) if stale >= 1]
        if base == 4:
            cluster.kill_nodes(cluster.get_leader())
            assert get_refusal(workload, cluster, 1, base + 1, base=1, updates="deltas") == "stale_base"
        output_path = cluster.get_output_path()
        fetch = cluster.start_command("fetch", output_path, round=base, max_rate=rate, site=1)
        bases = {1: max(base - 2, 1), 2: max(base - 1, 1), 3: base, 4: base}
        submits = [
            workload.start_submit(cluster, site, base + 1, base=bases[site], updates="deltas", max_rate=rate)
            for site in bases
        ]
        for process in [fetch, *submits]:
            process.wait_for_exit().expect_success()
        assert_same_bits(np.load(output_path), reference.result["vector"])
        reference = reference.apply_step(deltas, workload.weights, **NESTEROV)
    assert_same_bits(np.load(cluster.fetch_round(6)), reference.result["vector"])
    exported = cluster.run_command("audit", "rounds", after=5)
    assert {
        site["site"]: site["base"] for site in json.loads(exported.stdout.splitlines()[0])["sites"]
    } == bases
    receipt_path = cluster.get_output_path(".json")
    cluster.run_command("receipt", "get", 6, receipt_path, site=1).expect_success()
    assert cluster.run_command("receipt", "verify", receipt_path, site=1).expect_success()["base"] == 3


def test_stale_bases_are_kept_and_exclude_discarded_weights(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, keep_rounds=1, coordinators=1)

    def list_stale_bases(base):
        round_number = cluster.run_round(workload.paths, base=base, max_staleness=2, **NESTEROV)
        return cluster.show_round(round_number)["stale_bases"]

    cluster.run_command("model", "publish", workload.model_path).expect_success()
    assert [list_stale_bases(base) for base in (1, 2, 3)] == [[], [1], [2, 1]]
    wait_until(lambda: cluster.show_round(1)["is_deleted"], "deletion by keep_rounds")
    assert list_stale_bases(cluster.run_command("model", "rollback", 2).expect_success()["round"]) == [2, 1]
    published = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    assert list_stale_bases(published) == []


def test_update_of_the_other_kind_is_refused(cluster, workload):
    for option, kind, other_kind in [(None, "weights", "deltas"), ("deltas", "deltas", "weights")]:
        round_number = cluster.open_round(updates=option)
        assert get_refusal(workload, cluster, 1, round_number, updates=other_kind) == "update_kind_mismatch"
        workload.check_commit(
            cluster, round_number, workload.start_submits(cluster, round_number, updates=kind)
        )
    for base in [
        round_number,
        cluster.run_command("model", "rollback", round_number).expect_success()["round"],
    ]:
        cluster.run_command("round", "open", base=base, **NESTEROV).expect_error(EXIT_USAGE, "mean of deltas")


def test_round_that_states_its_kind_refuses_an_undeclared_update(cluster, workload):
    for kind in ("deltas", "weights"):
        round_number = cluster.open_round(updates=kind)
        assert get_refusal(workload, cluster, 1, round_number, updates=None) == "update_kind_mismatch"
        workload.check_commit(
            cluster, round_number, workload.start_submits(cluster, round_number, updates=kind)
        )


def test_outliers_are_named_to_operators_only(cluster, workload):
    cluster.run_command("settings", "set", max_norm_ratio="none").expect_success()
    assert cluster.show_round(workload.run_round(cluster))["outliers"] == []
    replace_update(workload, 3, np.append(workload.vectors[3][1:], np.float32(-1e6)))
    replace_update(workload, 4, workload.vectors[4] / 1000)
    round_number = workload.run_round(cluster)
    shown = cluster.show_round(round_number)
    assert [outlier["site"] for outlier in shown["outliers"]] == [3, 4]
    for offer, vector in zip(shown["offers"], workload.vectors.values(), strict=True):
        assert np.float32(offer["max_magnitude"]) == np.abs(vector).max()
        assert offer["norm"] == pytest.approx(np.linalg.norm(vector.astype(np.float64)), rel=1e-6)
    status = cluster.get_status()
    assert status["outliers"] == {"round": round_number, "sites": shown["outliers"]}
    assert any("outliers: site 3" in warning for warning in status["warnings"])
    wait_until(
        lambda: fetch_metrics(cluster, cluster.get_leader()).get("shardfold_cluster_outlier_sites") == 2,
        "outlier metric",
    )
    site_view = cluster.run_command("round", "show", round_number, site=1).expect_success()
    assert (site_view["outliers"], site_view["offers"]) == ([], shown["offers"][:1])


@pytest.mark.parametrize("option", ["max_norm", "max_magnitude"])
def test_limit_refuses_an_offer_until_the_site_corrects_it(cluster, workload, option):
    cluster.run_command("settings", "set", max_norm_ratio="none").expect_success()
    for invalid in ["0", "nan", "1e39"]:
        cluster.run_command("settings", "set", **{option: invalid}).expect_error(EXIT_USAGE)
    assert cluster.run_command("settings", "set", **{option: 1e5}).expect_success()[option] == 1e5
    extreme = np.append(workload.vectors[3][1:], np.float32(1e6))
    replace_update(workload, 3, extreme)
    cluster.run_command("model", "publish", workload.paths[3]).expect_success()
    round_number = cluster.open_round()
    assert get_refusal(workload, cluster, 3, round_number) == "value_limit"
    assert [refusal["site"] for refusal in cluster.show_round(round_number)["refused"]] == [3]
    replace_update(workload, 3, extreme.clip(-256, 256))
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    assert cluster.run_command("settings", "set", **{option: "none"}).expect_success()[option] is None
    replace_update(workload, 3, extreme)
    workload.run_round(cluster)


def test_aggregators_drop_a_site_that_understates_its_magnitude(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    cluster.run_command("settings", "set", max_norm_ratio="none").expect_success()
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 3, 4])
    cluster.environment["FAILPOINTS"] = "client-understate-magnitude=return"
    assert get_refusal(workload, cluster, 2, round_number) == "dropped_bad_data"
    workload.check_commit(cluster, round_number, submits)


def test_reference_or_update_that_matches_nothing_is_refused(cluster, workload, tmp_path):
    committed, live = workload.run_round(cluster), cluster.open_round()
    np.save(tmp_path / "other.npy", workload.vectors[1][:10])
    output_path = cluster.get_output_path()
    for name in ["missing.npy", "other.npy"]:
        for command in [
            ("fetch", output_path),
            ("fetch", output_path, "--after", committed),
            ("submit", workload.paths[1], "--round", live),
        ]:
            result = cluster.run_command(*command, reference=tmp_path / name, site=1)
            result.expect_error(EXIT_USAGE, "reference", name)
    cluster.submit_update(1, workload.paths[1], live, base=99).expect_error(EXIT_USAGE, "base 99")
    assert cluster.show_round(live)["offered"] == [] and not list(output_path.parent.iterdir())
    updates = [f"{site}={path}" for site, path in (workload.paths | {9: tmp_path / "missing.npy"}).items()]
    cluster.run_command("verify", committed, "--update", *updates).expect_error(EXIT_USAGE, "missing.npy")


def test_max_norm_bounds_each_value_of_a_site_that_understates_its_norm(cluster, workload, tmp_path):
    cluster.run_command(
        "receipt", "get", workload.run_round(cluster), tmp_path / "receipt", site=1
    ).expect_success()
    layout_id = json.loads((tmp_path / "receipt").read_text())["statement"]["vector"]["layout_id"]
    cluster.run_command("settings", "set", max_norm=2).expect_success()
    offer = {"weight": 1, "digest": bytes(32), "statistics": {"norm": 1.0, "max_magnitude": 3.0}}
    request = {"round": cluster.open_round(), "offer": offer, "layout_id": bytes.fromhex(layout_id)}
    address, context = (
        get_node_address(cluster, cluster.get_leader()),
        create_tls_context(cluster.get_profile(1)),
    )
    with open_connection(address, context) as connection:
        reply = exchange_messages(connection, [{"Offer": {**request, "base": None, "waited_ms": 0}}])[-1]
    assert reply != "Done" and reply["Error"]["code"] == "value_limit"


def offer_understated_norm(cluster, update_path, max_norm):
    """Opens a round in which site 1 offers `update_path` with a norm of 1. A `submit` resumes that offer."""
    cluster.run_round({1: update_path}, min_sites=1)
    statement = cluster.run_command("receipt", "get", 1, cluster.get_output_path(), site=1).expect_success()
    cluster.run_command("settings", "set", max_norm=max_norm).expect_success()
    round_number = cluster.open_round(min_sites=1)
    statistics = {"norm": 1.0, "max_magnitude": 1.0}
    offer = {"weight": 1, "digest": bytes.fromhex(statement["update_digest"]), "statistics": statistics}
    layout_id = bytes.fromhex(statement["vector"]["layout_id"])
    request = {"round": round_number, "offer": offer, "layout_id": layout_id, "base": None, "waited_ms": 0}
    address, context = get_node_address(cluster, "coordinator-0"), create_tls_context(cluster.get_profile(1))
    with open_connection(address, context) as connection:
        assert exchange_messages(connection, [{"Offer": request}])[-1] == "Done"
    return round_number


def test_site_that_understates_its_norm_is_dropped(start_cluster, tmp_path):
    """Site 1's norm is 64, and no aggregator's share of it exceeds the limit. Site 2's is the limit."""
    paths = {site: tmp_path / f"{site}.npy" for site in (1, 2)}
    np.save(paths[1], np.ones(4096, np.float32))
    np.save(paths[2], np.full(4096, 63 / 64, np.float32))
    cluster = start_cluster(paths[1], paths, aggregators=3, coordinators=1)
    cluster.run_command("settings", "set", max_norm_ratio="none").expect_success()
    round_number = offer_understated_norm(cluster, paths[1], max_norm=63)
    dropped, honest = [cluster.start_submit(site, path, round_number) for site, path in paths.items()]
    assert (
        dropped.wait_for_exit().expect_error(EXIT_REFUSED, "norm of at least")["error"] == "dropped_bad_data"
    )
    honest.wait_for_exit().expect_success()
    assert_same_bits(np.load(cluster.fetch_round(round_number)), np.load(paths[2]))


def test_true_norm_at_the_limit_survives_moved_slices(start_cluster, tmp_path):
    update_path = tmp_path / "update.npy"
    np.save(update_path, np.ones(1 << 20, np.float32))
    cluster = start_cluster(update_path, [1], aggregators=3, coordinators=1)
    cluster.run_command("settings", "set", max_norm=1024).expect_success()
    round_number = cluster.open_round(min_sites=1)
    submit = cluster.start_submit(1, update_path, round_number, max_rate="500kB/s", no_compression=True)
    submit.wait_for_bytes_sent(2 << 20)
    cluster.run_command("node", "drain", "aggregator-0").expect_success()
    submit.wait_for_exit().expect_success()


@pytest.mark.parametrize("max_norm", [63, 64])
def test_norm_of_a_sum_from_before_a_restart_is_measured_again(start_cluster, tmp_path, max_norm):
    """Only both slices together exceed 63. While the round is open, the paused owner keeps its slice."""
    update_path = tmp_path / "update.npy"
    np.save(update_path, np.ones(4096, np.float32))
    cluster = start_cluster(update_path, [1, 2], slices=2, aggregators=2, coordinators=1)
    round_number = offer_understated_norm(cluster, update_path, max_norm)
    cluster.signal_node("aggregator-1", signal.SIGSTOP)
    submit = cluster.start_submit(1, update_path, round_number)
    directory = cluster.get_data_directory("aggregator-0")
    wait_until(lambda: list(directory.glob(f"sums/round-{round_number}-*")), "sealed sum")
    cluster.kill_nodes("aggregator-0")
    cluster.start_nodes("aggregator-0")
    assert cluster.show_round(round_number)["refused"] == []
    cluster.signal_node("aggregator-1", signal.SIGCONT)
    cluster.run_command("round", "decline", round_number, site=2).expect_success()
    assert submit.wait_for_exit().last_line.get("error") == ("dropped_bad_data" if max_norm == 63 else None)


def test_norm_limit_is_fixed_when_a_round_opens(cluster, workload):
    round_number = cluster.open_round()
    cluster.run_command("settings", "set", max_norm=1e-3).expect_success()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    round_number = cluster.open_round()
    cluster.run_command("settings", "set", max_norm="none").expect_success()
    assert get_refusal(workload, cluster, 1, round_number) == "value_limit"


def test_magnitude_limit_applies_to_the_live_round(cluster, workload):
    round_number = cluster.open_round()
    cluster.run_command("settings", "set", max_magnitude=1e-3).expect_success()
    assert get_refusal(workload, cluster, 1, round_number) == "value_limit"
    cluster.run_command("settings", "set", max_magnitude="none").expect_success()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


@pytest.mark.parametrize("is_open", [False, True], ids=["closed", "open"])
def test_norm_limit_that_is_set_during_the_uploads_keeps_earlier_offers(cluster, workload, is_open):
    round_number = cluster.open_round(pass_size=1)
    sites = workload.sites[:-1] if is_open else workload.sites
    submits = workload.start_submits(cluster, round_number, sites, max_rate=workload.get_rate(4))
    cluster.wait_for_offers(round_number, submits)
    submits[1].wait_for_bytes_sent(workload.update_bytes // 3)
    cluster.run_command("settings", "set", max_norm=1e-3).expect_success()
    if is_open:
        cluster.run_command("round", "decline", round_number, site=workload.sites[-1]).expect_success()
    workload.check_commit(cluster, round_number, submits)


def test_repeated_submit_with_another_base_or_kind_is_a_conflict(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1)
    for _ in range(2):
        cluster.run_command("model", "publish", workload.model_path).expect_success()
    round_number = cluster.open_round([1], base=2, min_sites=1)
    for options in ({"base": 2}, {"base": 2, "updates": "weights"}, {}):
        workload.start_submit(cluster, 1, round_number, **options).wait_for_exit().expect_success()
    assert get_refusal(workload, cluster, 1, round_number, base=1) == "conflict"
    assert get_refusal(workload, cluster, 1, round_number, base=2, updates="deltas") == "conflict"


def test_round_without_a_base_records_the_declared_one(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    round_number, bases = cluster.open_round([1, 2]), {1: 1, 2: None}
    submits = {site: workload.start_submit(cluster, site, round_number, base=bases[site]) for site in bases}
    workload.check_commit(cluster, round_number, submits)
    assert {offer["site"]: offer["base"] for offer in cluster.show_round(round_number)["offers"]} == bases
    receipt_path = cluster.get_output_path(".json")
    cluster.run_command("receipt", "get", round_number, receipt_path, site=1).expect_success()
    assert cluster.run_command("receipt", "verify", receipt_path, site=1).expect_success()["base"] == 1


def test_norm_limit_after_the_last_offer_needs_no_disk_space(start_cluster, tmp_path):
    cluster, workload = start_small_cluster(start_cluster, tmp_path)
    round_number = cluster.open_round([1, 2], cutoff="30s", deadline="60s")
    submits = workload.start_submits(cluster, round_number, [1, 2])
    set_limit_on_full_disks(cluster, round_number, 1)
    workload.check_commit(cluster, round_number, submits)


def test_norm_limit_in_an_open_round_needs_no_disk_space(start_cluster, tmp_path):
    cluster, workload = start_small_cluster(start_cluster, tmp_path)
    round_number = cluster.open_round(cutoff="5m", deadline="5m")
    workload.start_submits(cluster, round_number, [1, 2])
    set_limit_on_full_disks(cluster, round_number, 3)
    cluster.run_command("round", "decline", round_number, site=3).expect_success()
    status = wait_until(
        cluster.get_status,
        "commit or failing disk",
        lambda status: (
            not status["live_round"] or any(node["state"] == "disk_failing" for node in status["nodes"])
        ),
    )
    assert status["latest_committed_round"] == round_number
