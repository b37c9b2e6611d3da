"""The paths by which a round that is hidden from sites could reach them."""

import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
from support import TIMEOUT_SECONDS, wait_until

import shardfold

URL = "s3://models/run"
VALUES = np.ones(8, np.float32)


@pytest.fixture
def cluster():
    with shardfold.LocalCluster(VALUES, [1], aggregators=2, coordinators=1, keep_rounds=1) as cluster:
        yield cluster


@pytest.fixture
def requested_keys(monkeypatch):
    """Has the stems of the keys that `archive` has asked for, in a store where each holds other content."""
    keys = set()

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", "0")
            self.end_headers()

        def do_HEAD(self):
            keys.add(self.path.partition("?")[0].rpartition("/")[2].partition(".")[0])
            self.do_GET()

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test-access-key")
        monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test-secret-key")
        yield keys
        server.shutdown()


def commit_hidden_mean(cluster):
    operator = cluster.connect_operator()
    round = operator.hide_round(operator.open_round([1], min_sites=1)["round"])["round"]
    cluster.connect_site(1).submit(2 * VALUES, round)
    return round


def test_follower_skips_a_hidden_round_and_retention_does_not_wait_for_it(cluster, requested_keys):
    operator, hidden = cluster.connect_operator(), commit_hidden_mean(cluster)
    with ThreadPoolExecutor(1) as executor:
        follower = executor.submit(
            shardfold.run_command, "archive", URL, "--follow", profile=operator.profile
        )
        wait_until(lambda: operator.get_status()["archives"])
        operator.publish(VALUES)
        with pytest.raises(shardfold.RefusedError, match="--overwrite"):
            follower.result(TIMEOUT_SECONDS)
    assert requested_keys == {"round-2"}
    wait_until(lambda: operator.get_round(hidden)["is_deleted"])


def test_hidden_round_is_archived_only_by_its_number(cluster, requested_keys):
    hidden = commit_hidden_mean(cluster)
    with pytest.raises(shardfold.InvalidInputError, match=f"hidden from sites.*--round {hidden}"):
        shardfold.run_command("archive", URL, profile=cluster.operator_profile)
    assert requested_keys == set()
    with pytest.raises(shardfold.RefusedError, match="--overwrite"):
        shardfold.run_command("archive", URL, round=hidden, profile=cluster.operator_profile)
    assert requested_keys == {"round-1"}


def test_no_step_or_rollback_reveals_a_hidden_round(cluster):
    operator, hidden = cluster.connect_operator(), commit_hidden_mean(cluster)
    with pytest.raises(shardfold.InvalidInputError, match="hidden from sites"):
        operator.open_round(
            [1], min_sites=1, base=hidden, optimizer=shardfold.Optimizer("sgd"), updates="deltas"
        )
    with pytest.raises(shardfold.RefusedError, match="only an operator"):
        cluster.connect_site(1).fetch_arrays(operator.roll_back(hidden)["round"])
