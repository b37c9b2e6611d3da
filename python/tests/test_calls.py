"""Errors, cancellation, progress and the operator's calls."""

import copy
import multiprocessing
import os
import pickle
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest
from support import (
    DEVICES,
    EXAMPLES_DIRECTORY,
    SITES,
    TIMEOUT_SECONDS,
    assert_same_tensors,
    build_model,
    run_round,
    wait_until,
)

import shardfold
from shardfold import views


def test_errors_have_a_class_and_a_code(cluster, operator):
    state, client = build_model(1).state_dict(), cluster.connect_site(1)
    base = operator.publish(state)["round"]
    round = operator.open_round(base=base)["round"]
    with pytest.raises(shardfold.LayoutMismatchError, match=r"module\."):
        client.submit({f"module.{name}": tensor for name, tensor in state.items()}, round, base=base)
    with pytest.raises(shardfold.InvalidValueError, match="scale"):
        client.submit({**state, "scale": np.float32("nan")}, round, base=base)
    with pytest.raises(shardfold.StaleBaseError):
        client.submit(state, round, base=base + 100)
    for options in ({"weight": 0}, {"weight": -1}, {"weight": 1.5}, {"until": "sent"}, {"max_rate": "fast"}):
        with pytest.raises(shardfold.InvalidInputError):
            client.submit(state, round, base=base, **options)
    with pytest.raises(shardfold.RefusedError) as refusal:
        operator.open_round()
    restored = pickle.loads(pickle.dumps(refusal.value))
    assert (restored.code, restored.retryable, str(restored)) == (
        "round_in_progress",
        True,
        str(refusal.value),
    )

    operator.abort_round(round)
    with pytest.raises(shardfold.AbortedError):
        client.wait_for_round(round)
    with pytest.raises(TimeoutError):
        client.wait_for_next_round(round, timeout=0.2)
    with pytest.raises(TimeoutError):
        client.fetch_arrays(after=round, timeout=0.2)
    with pytest.raises(shardfold.InvalidInputError, match=r"absent\.toml"):
        shardfold.Client("absent.toml")


def test_offer_after_the_cutoff_raises_late_error(cluster, operator):
    state = build_model(1).state_dict()
    round = operator.open_round(min_sites=1)["round"]

    def cut_off_after_offer(_progress):
        view = operator.get_round(round)
        if view["state"] == "open" and view["offered"]:
            operator.cut_off_round(round)

    assert (
        cluster.connect_site(1).submit(state, round, weight=np.int64(4), progress=cut_off_after_offer)[
            "weight"
        ]
        == 4
    )
    with pytest.raises(shardfold.LateError):
        cluster.connect_site(2).submit(state, round)


def test_arguments_that_match_nothing_are_refused(cluster, operator, tmp_path):
    state, client = build_model(1).state_dict(), cluster.connect_site(1)
    base = operator.publish(state)["round"]
    for option in ("freeze", "copy"):
        with pytest.raises(shardfold.InvalidInputError, match="absent"):
            operator.publish(state, **{option: "absent"})
    with pytest.raises(shardfold.InvalidInputError, match=r"absent.*matches no"):
        operator.open_round(base=base, optimizer=shardfold.Optimizer("sgd", no_step="absent"))
    round = operator.open_round([1], min_sites=1)["round"]
    for reference in (
        tmp_path / "absent.safetensors",
        tmp_path / "absent.pt",
        {},
        {"absent": state["scale"]},
    ):
        with pytest.raises(shardfold.InvalidInputError):
            client.submit(state, round, reference=reference)
        with pytest.raises(shardfold.InvalidInputError):
            client.fetch_into(state, reference=reference)
        with pytest.raises(shardfold.InvalidInputError):
            client.fetch(tmp_path / "output.safetensors", reference=reference)
    assert operator.get_round(round)["offered"] == []


def test_copy_count():
    with shardfold.LocalCluster(np.ones(4, np.float32), [1], aggregators=3, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        with pytest.raises(shardfold.ShardfoldError, match="copies is 4"):
            operator.set_copies(4)
        assert operator.get_status()["settings"]["copies"] == 3
        operator.set_copies(2)
        assert operator.get_status()["settings"]["copies"] == 2


def test_update_kinds_outliers_and_limits():
    values = {site: np.full(4, value, np.float32) for site, value in enumerate([1, 1, 1, 1, 1e6], 1)}
    with shardfold.LocalCluster(values[1], values, aggregators=2, coordinators=1) as cluster:
        operator, client = cluster.connect_operator(), cluster.connect_site(5)
        with pytest.raises(shardfold.ShardfoldError, match="max_norm_ratio is 1"):
            operator.set_max_norm_ratio(1)
        operator.set_max_norm_ratio(None)
        for set_limit in (operator.set_max_norm, operator.set_max_magnitude):
            set_limit(np.float32(10))
            round = operator.open_round(updates="deltas")["round"]
            with pytest.raises(shardfold.ValueLimitError):
                client.submit(values[5], round, updates="deltas")
            set_limit(None)
            operator.abort_round(round)
        round = operator.open_round(updates="deltas")["round"]
        with pytest.raises(shardfold.RefusedError) as refusal:
            client.submit(values[5], round, updates="weights")
        assert refusal.value.code == "update_kind_mismatch"
        with ThreadPoolExecutor(len(values)) as executor:
            list(
                executor.map(
                    lambda site: cluster.connect_site(site).submit(values[site], round, updates="deltas"),
                    values,
                )
            )
        view = operator.get_round(round)
        assert view["offers"][0] == {"site": 1, "weight": 1, "base": None, "norm": 2, "max_magnitude": 1}
        assert {outlier["site"] for outlier in view["outliers"]} == {5}
        assert view["outliers"][0].keys() == views.Outlier.__required_keys__


def test_sigint_cancels_a_submit_that_then_resumes(cluster, operator):
    state, client = build_model(1).state_dict(), cluster.connect_site(1)
    round = operator.open_round([1, 2], min_sites=1)["round"]

    def interrupt_after_offer():
        # This thread runs only if the waiting one has released the GIL.
        while not operator.get_round(round)["offered"]:
            time.sleep(0.05)
        os.kill(os.getpid(), signal.SIGINT)

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Thread(target=interrupt_after_offer, daemon=True).start()
    with pytest.raises(KeyboardInterrupt):
        client.submit(state, round, progress=False)
    signal.signal(signal.SIGINT, previous_handler)
    cluster.connect_site(2).decline_round(round)
    assert client.submit(state, round)["is_committed"]
    assert operator.get_round(round)["accepted"] == [1]


def test_interrupted_fetch_says_what_it_left_and_stops_writing(operator):
    expected, target = build_model(1).state_dict(), build_model(2).state_dict()
    operator.publish(expected)
    original = copy.deepcopy(target)

    def interrupt_after_first_write(_progress):
        if any(not target[name].equal(original[name]) for name in target):
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt) as error:
        operator.fetch_into(
            target, max_rate="100kB/s", progress=interrupt_after_first_write, restore_on_error=False
        )
    snapshot = copy.deepcopy(target)
    assert "mix of old and unverified values" in error.value.__notes__[0]
    time.sleep(2)
    assert_same_tensors(target, snapshot)
    operator.fetch_into(target)
    assert_same_tensors(target, expected)


@pytest.mark.parametrize("device", ["cpu", *DEVICES])
def test_interrupted_fetch_into_restores_its_target(operator, device):
    def interrupt_after_half(progress):
        if progress.phase != "checking" and 2 * progress.transferred_bytes > progress.total_bytes > 0:
            raise KeyboardInterrupt

    operator.publish(build_model(1).state_dict())
    target = build_model(2).state_dict()
    target["projection.weight"] = target["projection.weight"].to(device)
    with pytest.raises(KeyboardInterrupt) as error:
        operator.fetch_into(target, max_rate="200kB/s", progress=interrupt_after_half)
    assert_same_tensors({name: tensor.cpu() for name, tensor in target.items()}, build_model(2).state_dict())
    assert not hasattr(error.value, "__notes__")


@pytest.mark.parametrize("function", ["_tensors.HostTensors._mark_modified", "client._site.watch_storages"])
def test_fetch_into_that_is_interrupted_at_its_end_says_that_it_wrote_the_round(operator, function):
    round = operator.publish(build_model(1).state_dict())["round"]
    target = build_model(2).state_dict()
    with (
        patch(f"shardfold.{function}", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt) as error,
    ):
        operator.fetch_into(target)
    assert_same_tensors(target, build_model(1).state_dict())
    assert error.value.__notes__ == [f"The target of fetch_into holds all of round {round}."]


def test_fetch_waits_for_the_end_of_an_interrupted_one_to_its_output(operator, tmp_path):
    round, futures = operator.publish(build_model(1).state_dict())["round"], []
    path, has_started = tmp_path / "output.safetensors", threading.Event()

    def interrupt_after_second_start(progress):
        if progress.transferred_bytes:
            futures.append(executor.submit(operator.fetch, path, progress=lambda _: has_started.set()))
            wait_until(lambda: has_started.is_set() or futures[0].done())
            raise KeyboardInterrupt

    with ThreadPoolExecutor(1) as executor, pytest.raises(KeyboardInterrupt):
        operator.fetch(path, max_rate="50kB/s", progress=interrupt_after_second_start)
    assert futures[0].result() == round


def test_fork_during_a_fetch_does_not_keep_its_lock(operator, tmp_path):
    round, path = operator.publish(build_model(1).state_dict())["round"], tmp_path / "output.safetensors"
    child = multiprocessing.get_context("fork").Process(
        target=time.sleep, args=[TIMEOUT_SECONDS], daemon=True
    )

    def fork_and_interrupt(progress):
        if progress.transferred_bytes:
            child.start()
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        operator.fetch(path, max_rate="50kB/s", progress=fork_and_interrupt)
    try:
        assert operator.fetch(path) == round
    finally:
        child.kill()


def test_fetch_into_without_a_directory_for_the_old_values_writes_nothing(operator, tmp_path, monkeypatch):
    operator.publish(build_model(1).state_dict())
    target = build_model(2).state_dict()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "absent"))
    with pytest.raises(shardfold.InvalidInputError, match=r"absent.*restore_on_error=False"):
        operator.fetch_into(target)
    assert_same_tensors(target, build_model(2).state_dict())


def test_documented_calls_skip_a_round_that_has_an_earlier_offer(cluster, operator):
    """The site has restarted after its offer, and so has another update."""
    text = (EXAMPLES_DIRECTORY.parent / "docs/python.md").read_text()
    [program] = [block for block in text.split("```") if "client.wait_for_next_round(" in block]
    client, base = cluster.connect_site(1), operator.publish(build_model(1).state_dict())["round"]

    def interrupt_after_offer(_progress):
        if operator.get_round(base + 1)["offered"]:
            raise KeyboardInterrupt

    operator.open_round([1, 2], base=base)
    with pytest.raises(KeyboardInterrupt):
        client.submit(build_model(2).state_dict(), base + 1, base=base, progress=interrupt_after_offer)
    variables = {"client": client, "model": build_model(3), "train_model": lambda _: 1, "last_round": 0}
    exec(program.removeprefix("python"), variables)
    assert variables["last_round"] == base + 1


def test_fetch_asks_the_site_cache_and_falls_back(operator):
    expected, paths = build_model(1).state_dict(), []
    operator.publish(expected)

    class EmptyCache(BaseHTTPRequestHandler):
        def do_GET(self):
            paths.append(self.path)
            self.send_error(404)

    with ThreadingHTTPServer(("127.0.0.1", 0), EmptyCache) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        target = build_model(2).state_dict()
        shardfold.Client(operator.profile, cache=f"http://127.0.0.1:{server.server_port}").fetch_into(target)
        server.shutdown()
    assert paths
    assert_same_tensors(target, expected)
    with pytest.raises(shardfold.InvalidInputError, match="cache"):
        shardfold.Client(operator.profile, cache="not a URL").fetch_arrays()


def test_trailing_slash_selects_a_checkpoint_directory(operator, tmp_path):
    round = operator.publish(build_model(1).state_dict())["round"]
    operator.fetch(f"{tmp_path}/model-v1.5/", after=round - 1)
    assert (tmp_path / "model-v1.5/model.safetensors.index.json").is_file()


def test_progress_reaches_the_total(operator, capfd):
    events = []
    receipt = operator.publish(build_model(1).state_dict(), progress=events.append)
    assert events[-1] == shardfold.Progress("finished", receipt["bytes_sent"], receipt["update_bytes"])
    operator.fetch_arrays()
    assert capfd.readouterr().err == ""
    operator.fetch_arrays(progress=True)
    assert f"fetch round {receipt['round']}: 100%" in capfd.readouterr().err


def test_client_works_after_fork_and_pickle(operator):
    expected = operator.list_rounds()

    def check_rounds():
        assert operator.list_rounds() == expected

    process = multiprocessing.get_context("fork").Process(target=check_rounds)
    process.start()
    process.join(TIMEOUT_SECONDS)
    assert process.exitcode == 0
    check_rounds()
    assert pickle.loads(pickle.dumps(operator)).list_rounds() == expected


def test_views_declare_the_keys_that_calls_return(cluster, operator):
    updates = {site: build_model(site).state_dict() for site in (1, 2)}
    round = run_round(cluster, updates)
    for view_class, value in [
        (views.RoundView, operator.get_round(round)),
        (views.RoundSummary, operator.list_rounds()[0]),
        (views.Explanation, operator.explain_round(round)),
        (views.Period, operator.explain_round(round)["period"]),
        (views.Verification, operator.verify_round(round, updates)),
        (views.ClusterStatus, operator.get_status()),
        (views.NodeStatus, operator.list_nodes()[0]),
        (views.SiteInfo, operator.list_sites()[0]),
        (views.TensorSpec, operator.list_tensors()[0]),
        (views.Receipt, operator.publish(updates[1])),
    ]:
        assert view_class.__required_keys__ <= value.keys(), view_class


def test_operator_manages_a_cluster_that_restarts(tmp_path):
    vector = np.arange(1000, dtype=np.float32)
    with shardfold.LocalCluster(vector, SITES, directory=tmp_path / "cluster", aggregators=3) as cluster:
        operator = cluster.connect_operator()
        assert (operator.site, cluster.connect_site(SITES[2]).site) == (None, SITES[2])
        first_round = operator.publish(vector + 1)["round"]
        assert operator.pin_round(first_round)["is_pinned"]
        assert not operator.unpin_round(first_round)["is_pinned"]
        base = operator.publish(vector)["round"]
        assert operator.delete_round(first_round)["is_deleted"]

        operator.set_max_weight(1, 10)
        operator.revoke_site(2)
        sites = {info["site"]: (info["max_weight"], info["is_revoked"]) for info in operator.list_sites()}
        assert sites == {1: (10, False), 2: (None, True), SITES[2]: (None, False)}
        shardfold.run_command("site", "add", 7, output_directory=tmp_path, profile=cluster.operator_profile)

        operator.set_schedule("1h", [1, 7], cutoff=90.5, base="latest")
        view = shardfold.Client(tmp_path / "7.toml").wait_for_next_round(timeout=TIMEOUT_SECONDS)
        assert (view["base"], view["cutoff_at_ms"] - view["opened_at_ms"]) == (base, 90_500)
        operator.clear_schedule()
        assert operator.get_status()["schedule"] is None
        operator.abort_round(view["round"])

        operator.drain_node("aggregator-2")
        while {node["name"]: node["state"] for node in operator.list_nodes()}["aggregator-2"] != "drained":
            time.sleep(0.1)
        operator.remove_node("aggregator-2")
        assert "aggregator-2" not in [node["name"] for node in operator.list_nodes()]

    with pytest.raises(shardfold.UnavailableError):
        shardfold.Operator(cluster.operator_profile, connect_timeout=0.5).list_rounds()
    with shardfold.LocalCluster(directory=tmp_path / "cluster") as cluster:
        target = np.empty_like(vector)
        assert cluster.connect_site(1).fetch_into(target) == base
        np.testing.assert_array_equal(target, vector)


def test_failed_start_raises_and_removes_the_temporary_directory():
    cluster = shardfold.LocalCluster({"counts": np.zeros(4, np.int32)}, [1, 2])
    with pytest.raises(shardfold.InvalidInputError, match="counts"), cluster:
        pass
    assert not cluster.directory.exists()


def test_command_returns_exit_codes_and_ends_on_sigint(cluster):
    command = Path(sys.executable).with_name("shardfold")
    assert subprocess.run([command, "unknown"], capture_output=True).returncode == 2
    process = subprocess.Popen(
        [command, "round", "next", "--profile", cluster.get_site_profile(1)],
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )
    while len(os.listdir(f"/proc/{process.pid}/task")) == 1:  # The runtime has not started yet.
        assert process.poll() is None
        time.sleep(0.05)
    process.send_signal(signal.SIGINT)
    assert process.wait(TIMEOUT_SECONDS) in (-signal.SIGINT, 128 + signal.SIGINT)
