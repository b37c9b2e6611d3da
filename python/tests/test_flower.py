"""Runs Flower apps on a SuperLink and three SuperNodes on loopback."""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil
import pytest
from support import EXAMPLES_DIRECTORY, TIMEOUT_SECONDS, build_model

import shardfold
from tests.support.ports import reserve_port

SITES = [1, 2, 3]
EXAMPLE_SOURCE = (EXAMPLES_DIRECTORY / "flower/regression.py").read_text()


def wait_for_listener(port):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with suppress(ConnectionRefusedError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)
    raise TimeoutError(f"nothing listens on port {port}")


def kill_process_tree(process):
    descendants = psutil.Process(process.pid).children(recursive=True)
    process.kill()
    for descendant in descendants:
        with suppress(psutil.NoSuchProcess):
            descendant.kill()
    process.wait()


def build_environment(home_directory):
    home_directory.mkdir(exist_ok=True)
    return {
        **os.environ,
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "OPENBLAS_NUM_THREADS": "1",
        "FLWR_HOME": str(home_directory),
        "FLWR_TELEMETRY_ENABLED": "0",
        "FLWR_DISABLE_UPDATE_CHECK": "1",
        "FLWR_DISABLE_RUNTIME_DEPENDENCY_INSTALLATION": "1",
    }


@contextmanager
def start_flower(directory, cluster):
    """Yields a function that runs an app from its source text and returns the path of its output."""
    with ExitStack() as cleanup:
        port = cleanup.enter_context(reserve_port())
        address = f"127.0.0.1:{port}"

        def start_service(name, command, **variables):
            environment = build_environment(directory / name) | variables
            command += ["--insecure", "--host", "127.0.0.1"]
            cleanup.callback(kill_process_tree, subprocess.Popen(command, env=environment, cwd=directory))

        command = ["flower-superlink", "--port", str(port), "--disable-runtime-dependency-installation"]
        start_service("superlink", command, SHARDFOLD_PROFILE=str(cluster.operator_profile))
        wait_for_listener(port)
        for partition, site in enumerate(SITES):
            config = f'partition-id={partition} shardfold-profile="{cluster.get_site_profile(site)}"'
            node_port = cleanup.enter_context(reserve_port())
            command = ["flower-supernode", "--superlink", address, "--port", str(node_port)]
            start_service(f"node{site}", [*command, "--node-config", config])

        environment = build_environment(directory / "user")
        (directory / "user/config.toml").write_text(
            '[superlink]\ndefault = "loopback"\n'
            f'[superlink.loopback]\naddress = "{address}"\ninsecure = true\n'
        )

        def run_app(name, source):
            app_directory = directory / name
            app_directory.mkdir()
            shutil.copy(EXAMPLES_DIRECTORY / "flower/pyproject.toml", app_directory)
            (app_directory / "regression.py").write_text(source)
            output = directory / f"{name}.npz"
            command = [
                "flwr",
                "run",
                app_directory,
                "--stream",
                "--run-config",
                f'output="{output}" round-count=2',
            ]
            subprocess.run(command, env=environment, check=True, timeout=4 * TIMEOUT_SECONDS)
            return output

        yield run_app


@pytest.mark.parametrize(
    ("strategy", "arguments"),
    [("FedAvg", ""), ("FedAvgM", "server_learning_rate=0.5, server_momentum=0.7, "), ("FedAdam", "")],
)
def test_app_with_three_changed_lines_matches_flower(tmp_path, strategy, arguments):
    def replace_strategy(source):
        return source.replace("FedAvg(", f"FedAvg({arguments}").replace("FedAvg", strategy)

    original_source = (
        EXAMPLE_SOURCE.replace(
            "shardfold.flower import ShardfoldFedAvg, offload_arrays", "flwr.serverapp.strategy import FedAvg"
        )
        .replace("mods=[offload_arrays]", "")
        .replace("ShardfoldFedAvg(", "FedAvg(")
    )
    assert len(set(EXAMPLE_SOURCE.splitlines()) - set(original_source.splitlines())) == 3
    model_path = tmp_path / "model.safetensors"
    subprocess.run([sys.executable, EXAMPLES_DIRECTORY / "flower/regression.py", model_path], check=True)

    with (
        shardfold.LocalCluster(model_path, SITES, aggregators=2) as cluster,
        start_flower(tmp_path, cluster) as run_app,
    ):
        expected = np.load(run_app("original", replace_strategy(original_source)))
        actual = np.load(run_app("offloaded", replace_strategy(EXAMPLE_SOURCE)))
        operator = cluster.connect_operator()
        rounds = sorted(
            (summary["round"], summary["kind"], summary["accepted_count"])
            for summary in operator.list_rounds()
        )
        assert rounds == [(1, "publish", 1), (2, "average", 3), (3, "average", 3)]
        np.testing.assert_array_equal(operator.fetch_arrays()[1]["0"], actual["weights"])
    for name in ("weights", "bias", "losses"):
        np.testing.assert_allclose(actual[name], expected[name], rtol=1e-5, atol=1e-6)
    assert actual["losses"][1] < actual["losses"][0]


def test_rounds_survive_failed_training_a_lost_reply_and_an_abort(tmp_path):
    source = Path(__file__).with_name("flower_faults.py").read_text()
    model = {"embedding": np.zeros((2, 3), np.float32)}
    with (
        shardfold.LocalCluster(model, SITES, aggregators=2) as cluster,
        start_flower(tmp_path, cluster) as run_app,
    ):
        summary = json.loads(run_app("faults", source).read_text())
        operator = cluster.connect_operator()
        assert operator.get_round(4)["state"] == "aborted"
        assert (operator.get_round(5)["base"], operator.get_round(5)["accepted"]) == (3, [1, 3])
        continued = operator.fetch_arrays(5)[1]["embedding"]
    assert summary["accepted"] == {"1": [2, 3], "2": [1, 2, 3]}
    assert summary["partition"] == {"1": 1.5, "2": 1 / 3}
    # Round 1 adds (2 + 4) / 2, and round 2 adds (2 * 1 + 2 + 4) / 4.
    expected = [[5, 6, 7], [8, 9, 10]]
    assert summary["arrays"] == {"head": expected, "embedding": expected}
    # The second run adds (1 + 2 * 4) / 3.
    np.testing.assert_array_equal(continued, np.array(expected) + 3)


def test_differential_privacy_wrappers_and_mod(tmp_path):
    source = Path(__file__).with_name("flower_privacy.py").read_text()
    model = dict.fromkeys(["embedding", "head"], np.zeros((20, 20), np.float32))
    with (
        shardfold.LocalCluster(model, SITES, aggregators=2) as cluster,
        start_flower(tmp_path, cluster) as run_app,
    ):
        results = np.load(run_app("privacy", source))
        # The publication, a skipped mean, one that got noise, its publication, and a second run.
        views = [cluster.connect_operator().get_round(round) for round in range(1, 7)]
    assert [view["accepted"] for view in views[1:3]] == [[2, 3], [1, 2, 3]]
    assert [view["is_deleted"] for view in views] == [False, True, True, False, False, False]
    assert views[1]["deadline_at_ms"] - views[1]["opened_at_ms"] == 2 * 1000 * 1000
    assert views[5]["accepted"] == SITES
    # Each of the 800 values grows by 1, and that update is clipped to the norm 10.
    expected = 1 + 10 / 800**0.5
    assert abs(results["central"].mean() - expected) < 0.02
    assert 0.02 < results["central"].std() < 0.05
    np.testing.assert_array_equal(*results["local"])
    assert abs(results["local"].mean() - expected) < 0.02
    assert 0.01 < results["local"].std() < 0.03


def test_hidden_round_is_readable_only_by_the_operator(cluster, operator):
    visible, hidden = (operator.publish(build_model(seed).state_dict())["round"] for seed in (1, 2))
    operator.hide_round(hidden)
    site = cluster.connect_site(1)
    assert (site.fetch_arrays()[0], operator.fetch_arrays()[0]) == (visible, hidden)
    with pytest.raises(shardfold.RefusedError, match="only an operator"):
        site.fetch_arrays(hidden)
    with pytest.raises(TimeoutError):
        site.fetch_arrays(after=visible, timeout=0.3)
