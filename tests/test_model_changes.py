"""Publishing another layout or slice count, and frozen tensors."""

import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.disks import restore_disk, save_disk
from tests.support.reference import assert_same_tensors, compute_model_mean, generate_vector

SITES = (1, 2)
WEIGHTS = {1: 3, 2: 7}


@pytest.fixture
def save_updates(tmp_path):
    def save_files(seed, **element_counts):
        paths = {site: tmp_path / f"update-{seed}-{site}.safetensors" for site in SITES}
        for site, path in paths.items():
            save_file(
                {name: generate_vector([seed, site], count) for name, count in element_counts.items()}, path
            )
        return paths

    return save_files


def compute_mean(paths):
    return compute_model_mean({site: load_file(path) for site, path in paths.items()}, WEIGHTS)


def check_round(cluster, round_number, expected):
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors", site=1)), expected)


def verify_round(cluster, round_number, paths):
    updates = [f"{site}={path}" for site, path in paths.items()]
    cluster.run_command("verify", round_number, "--update", *updates).expect_success()


def publish_model(cluster, path, *arguments):
    return cluster.run_command("model", "publish", path, *arguments).expect_success()["round"]


def list_slice_counts(cluster):
    return [node["slice_count"] for node in cluster.get_status()["nodes"] if node["role"] == "aggregator"]


def test_rounds_of_every_layout_stay_readable_and_are_repaired(start_cluster, save_updates):
    """With 350 slices, the first rounds are cold."""
    layouts = [save_updates(1, embedding=20_000), save_updates(2, embedding=30_011), save_updates(3, lora=99)]
    cluster = start_cluster(layouts[0][1], SITES, slices=350)
    rounds = {cluster.run_round(layouts[0], WEIGHTS): layouts[0]}
    for paths, arguments in ((layouts[1], ["--slices", 3]), (layouts[2], [])):
        cluster.run_command("model", "publish", paths[1]).expect_error(EXIT_USAGE, "--new-layout")
        published = publish_model(cluster, paths[1], "--new-layout", *arguments)
        check_round(cluster, published, load_file(paths[1]))
        cluster.run_command("round", "open", base=published - 1).expect_error(EXIT_USAGE, "replaced")
        rounds[cluster.run_round(paths, WEIGHTS)] = paths
    assert list_slice_counts(cluster) == [8] * 4
    assert (
        cluster.submit_update(1, layouts[0][1], cluster.open_round()).last_line["error"] == "layout_mismatch"
    )
    cluster.kill_nodes(*cluster.list_nodes())
    for node in ("aggregator-0", "aggregator-1"):
        cluster.wipe_disk(node)
        cluster.start_nodes(*cluster.list_nodes())
        cluster.wait_until_healthy()
    cluster.kill_nodes("aggregator-2")
    for round_number, paths in rounds.items():
        check_round(cluster, round_number, compute_mean(paths))
        verify_round(cluster, round_number, paths)


@pytest.mark.parametrize("is_aborted", [True, False], ids=["aborted", "nodes killed"])
def test_model_changes_only_when_its_publish_commits(start_cluster, save_updates, is_aborted):
    old, new = save_updates(1, weight=5000), save_updates(2, weight=500_000)
    cluster = start_cluster(old[1], SITES)
    options = {"slices": 50, "max_rate": "1MB/s", "progress_interval": "50ms"}
    publish = cluster.start_command("model", "publish", new[1], "--new-layout", **options)
    publish.wait_for_bytes_sent(1)
    if is_aborted:
        publish.kill()
        cluster.run_command("round", "abort", 1).expect_success()
    else:
        cluster.kill_nodes(cluster.get_leader(), "aggregator-1")
        publish.wait_for_exit().expect_success()
    paths = old if is_aborted else new
    check_round(cluster, cluster.run_round(paths, WEIGHTS), compute_mean(paths))
    assert sum(list_slice_counts(cluster)) == (32 if is_aborted else 50)


def test_added_aggregator_gets_work_once_there_are_enough_slices(start_cluster, save_updates):
    paths = save_updates(1, weight=5000)
    cluster = start_cluster(paths[1], SITES, aggregators=2, slices=2)

    def add_aggregator():
        return cluster.spawn("node", "add", cluster.directory).wait_for_exit().expect_success()["warning"]

    assert "2 slices for 3 aggregators" in add_aggregator()
    publish_model(cluster, paths[1], "--slices", 12)
    assert add_aggregator() is None
    wait_until(lambda: list_slice_counts(cluster), "even shares", lambda counts: counts == [3] * 4)
    check_round(cluster, cluster.run_round(paths, WEIGHTS), compute_mean(paths))


def test_frozen_tensors_are_neither_uploaded_nor_changed(start_cluster, save_updates, tmp_path):
    model_path = save_updates(1, backbone=300_000, head=1001, tail=77)[1]
    whole, partial = save_updates(2, backbone=300_000, head=1001, tail=77), save_updates(3, head=1001)
    save_file(load_file(whole[1]) | load_file(partial[1]), whole[1])
    cluster = start_cluster(model_path, SITES, keep_rounds=1)
    cluster.run_command("model", "publish", model_path, freeze="*").expect_error(EXIT_USAGE, "not all")
    published = publish_model(cluster, model_path, "--freeze", "back*", "--freeze", "tail")
    verify_round(cluster, published, {0: model_path})
    paths = {1: whole[1], 2: partial[2]}
    for _ in range(2):
        round_number = cluster.open_round()
        for submit in [
            cluster.start_submit(site, paths[site], round_number, weight=WEIGHTS[site]) for site in SITES
        ]:
            assert submit.wait_for_exit().expect_success()["bytes_sent"] < 10_000
    wait_until(lambda: cluster.show_round(round_number - 1)["is_deleted"], "deletion by keep_rounds")
    cluster.run_command("round", "delete", published).expect_error(EXIT_REFUSED, "frozen tensors")
    check_round(cluster, round_number, load_file(model_path) | compute_mean(partial))
    verify_round(cluster, round_number, paths)
    output_path, receipt_path = tmp_path / "head.safetensors", tmp_path / "receipt.json"
    cluster.run_command("fetch", output_path, "--skip-frozen", site=1).expect_success()
    assert_same_tensors(load_file(output_path), compute_mean(partial))
    cluster.run_command("receipt", "get", round_number, receipt_path, site=1).expect_success()
    cluster.run_command("receipt", "verify", receipt_path, site=1, update=whole[1]).expect_success()

    check_round(cluster, publish_model(cluster, partial[1]), load_file(model_path) | load_file(partial[1]))
    check_round(cluster, publish_model(cluster, whole[2]), load_file(whole[2]))
    check_round(cluster, cluster.run_round(partial, WEIGHTS), load_file(whole[2]) | compute_mean(partial))
    wait_until(lambda: cluster.show_round(published)["is_deleted"], "deletion of the old frozen tensors")


def test_optimizer_rollback_and_recovery_keep_the_changed_model(start_cluster, save_updates, tmp_path):
    """The coordinators return to their state before the change. The frozen tensors' round is cold by then."""
    model_path, paths = save_updates(1, backbone=300_000, head=50_001)[1], save_updates(2, head=50_001)
    cluster = start_cluster(save_updates(3, other=10)[1], SITES)
    copies = {node: save_disk(cluster, node) for node in cluster.list_nodes("coordinator")}
    published = publish_model(cluster, model_path, "--freeze", "backbone", "--slices", 350)
    output_path = tmp_path / "output.safetensors"
    cluster.run_command("fetch", output_path, site=1).expect_success()
    for _ in range(4):
        cluster.run_round(paths, WEIGHTS)
    assert cluster.run_command("fetch", output_path, site=1).expect_success()["bytes_received"] < 300_000
    assert_same_tensors(load_file(output_path), load_file(model_path) | compute_mean(paths))
    for node, copy in copies.items():
        restore_disk(cluster, node, copy)
    for process in cluster.spawn_nodes(list(copies)):
        process.wait_for_exit()
    cluster.run_command("recover").expect_success()

    stepped = cluster.open_round(base=published, optimizer="nesterov")
    for submit in [cluster.start_submit(site, paths[site], stepped, base=published) for site in SITES]:
        submit.wait_for_exit().expect_success()
    verify_round(cluster, stepped, paths)
    restored = cluster.run_command("model", "rollback", published).expect_success()["round"]
    check_round(cluster, restored, load_file(model_path))


def test_slices_beyond_the_memory_limits_are_refused(start_cluster, save_updates):
    paths = save_updates(1, embedding=20_000)
    cluster = start_cluster(paths[1], SITES, aggregators=2, memory_limit=64_000_000)
    arguments = ("--like", paths[1], "--aggregators", 2, "--memory-limit", "64MB", "--slices", 1000)
    result = cluster.run_command("local", "start", cluster.get_output_path(), *arguments)
    result.expect_error(EXIT_USAGE, "slices=1000", "memory_limit")
    result = cluster.run_command("model", "publish", paths[1], "--slices", 1000)
    result.expect_error(EXIT_REFUSED, "slices=1000", "memory_limit")
    check_round(cluster, publish_model(cluster, paths[1], "--slices", 100), load_file(paths[1]))
