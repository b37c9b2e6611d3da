"""Downloads through nginx caches, which are optional and not trusted."""

import contextlib
import http.client
import subprocess

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.cache import Cache
from tests.support.command import EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.connections import get_node_address, open_connection
from tests.support.disks import flip_bit
from tests.support.monitor import fetch_metrics
from tests.support.reference import assert_same_bits
from tests.test_downloads import RESULT_BYTES, models, start_fetch, start_published_cluster  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def cluster(start_published_cluster):
    return start_published_cluster(range(1, 10), slices=3)


@pytest.fixture
def create_cache(cluster):
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(contextlib.closing(Cache(cluster, **options)))


@pytest.fixture
def cache(cluster, create_cache):
    """A running cache that the operator has listed."""
    cache = create_cache().start_process()
    cluster.run_command("cache", "add", cache.url).expect_success()
    return cache


@pytest.fixture
def fetch_round(cluster, models):
    def fetch_and_check(round_number=2, site=1, **options):
        """Returns the fraction of the wire bytes that came from a cache."""
        path = cluster.get_output_path()
        fetched = cluster.run_command(
            "fetch", path, site=site, round=round_number, **options
        ).expect_success()
        assert_same_bits(np.load(path), models[round_number])
        path.unlink()
        return fetched["cache_bytes"] / fetched["wire_bytes"]

    return fetch_and_check


def count_wire_bytes(cluster, direction, peer):
    name = f'shardfold_aggregator_wire_bytes_total{{direction="{direction}",peer="{peer}"}}'
    return sum(fetch_metrics(cluster, node)[name] for node in cluster.list_nodes("aggregator"))


def request_from_origin(cluster, node, path):
    with contextlib.closing(http.client.HTTPConnection(*get_node_address(cluster, node))) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read()


def test_aggregators_send_each_result_once_to_each_cache(cluster, create_cache, fetch_round, models):
    caches = [create_cache(site=1).start_process() for _ in range(3)]
    for site in range(1, 10):
        cluster.environment["SHARDFOLD_CACHE"] = caches[site % 3].url
        assert fetch_round(site=site) == 1
    assert count_wire_bytes(cluster, "sent", "site") == 0
    assert 0.8 < count_wire_bytes(cluster, "sent", "cache") / (3 * RESULT_BYTES) < 0.9
    assert 0.8 < count_wire_bytes(cluster, "received", "site") / (2 * RESULT_BYTES) <= 1
    assert count_wire_bytes(cluster, "received", "aggregator") >= 2 * RESULT_BYTES
    assert fetch_round(cache="none") == 0
    assert count_wire_bytes(cluster, "sent", "site") > 0.8 * RESULT_BYTES


def test_cache_serves_differences_and_survives_a_wrong_reference(
    cluster, cache, fetch_round, models, tmp_path
):
    assert fetch_round(reference=tmp_path / "1.npy") == 1
    assert count_wire_bytes(cluster, "sent", "cache") < 0.7 * RESULT_BYTES
    models[1][1_000_000] = 7
    np.save(tmp_path / "changed.npy", models[1])
    assert fetch_round(reference=tmp_path / "changed.npy") == 1


def test_cache_serves_cold_rounds_with_frozen_tensors(start_cluster, tmp_path):
    path, frozen = tmp_path / "model.safetensors", np.arange(3000, dtype=np.float32)
    trained = np.arange(600_000, dtype=np.float32)
    save_file({"frozen": frozen, "trained": trained}, path)
    # With this many slices, at most 4 rounds stay hot.
    cluster = start_cluster(path, [1], isolated=True, aggregators=2, coordinators=1, keep_rounds=10)
    cluster.run_command("model", "publish", path, freeze="frozen", slices=400).expect_success()
    for round_number in range(2, 7):
        save_file({"trained": trained + round_number}, path)
        cluster.run_round({1: path}, min_sites=1)
    wait_until(lambda: list(cluster.directory.glob("nodes/*/data/cold/0/2")), "eviction of round 2")
    # After 5 s, a download would otherwise read one block from the aggregators to measure their rate.
    for node in cluster.list_nodes("aggregator"):
        cluster.network.cut_link("site-1", cluster.get_listen_ports(node))
    with contextlib.closing(Cache(cluster).start_process()) as cache:
        fetched = cluster.run_command("fetch", path, site=1, round=2, cache=cache.url).expect_success()
    assert fetched["cache_bytes"] == fetched["wire_bytes"] > 0
    assert_same_bits(load_file(path)["frozen"], frozen)
    assert_same_bits(load_file(path)["trained"], trained + 2)


def test_cache_stores_only_ciphertext(cluster, cache, models):
    cluster.run_command("fetch", cluster.get_output_path(), "--no-compression", site=1).expect_success()
    stored = b"".join(path.read_bytes() for path in cache.list_entries())
    assert len(stored) > RESULT_BYTES
    assert not any(models[2][index : index + 4].tobytes() in stored for index in range(0, 4_000_000, 100_000))


def test_fetch_skips_caches_that_are_down(cluster, cache, create_cache, fetch_round):
    stopped = create_cache()
    cluster.run_command("cache", "add", stopped.url).expect_success()
    assert fetch_round(cache=stopped.url) == fetch_round() == 1
    cache.kill_process()
    assert fetch_round() == 0


def test_fetch_continues_when_its_cache_dies(cluster, cache, models):
    fetch = start_fetch(cluster, 1, max_rate="2MB/s")
    cache.kill_process()
    fetched = fetch.wait_for_exit().expect_success()
    assert 0 < fetched["cache_bytes"] < fetched["wire_bytes"]
    assert_same_bits(np.load(fetched["output"]), models[2])


def test_fetch_leaves_a_slow_cache(cache, fetch_round):
    # A part would take an hour.
    cache.start_process("limit_rate 1k; limit_rate_after 100k;")
    assert 0 < fetch_round() < 0.5


@pytest.mark.parametrize("damaged_count", [1, None])
def test_corrupt_entries_are_read_from_the_other_holder(cache, fetch_round, damaged_count):
    fetch_round()
    for path in cache.list_entries()[:damaged_count]:
        flip_bit(path, path.stat().st_size // 2)
    entry_count = len(cache.list_entries())
    fetch_round()
    assert len(cache.list_entries()) > entry_count


def test_stale_or_foreign_responses_cost_only_time(cache, fetch_round):
    # Every path gets the first response that the cache has stored.
    cache.configuration = cache.configuration.replace("proxy_cache_key $uri", "proxy_cache_key constant")
    cache.start_process()
    fetch_round(1)
    assert fetch_round(2) == 0
    cache.start_process('return 200 "<html>Sign in</html>";')
    assert fetch_round(2) == 0


def test_cache_works_while_a_holder_is_down_or_restarted(cluster, cache, fetch_round):
    cluster.kill_nodes("aggregator-0")
    assert fetch_round(1) == 1
    cluster.start_nodes("aggregator-0")
    cluster.wait_until_healthy()
    cluster.kill_nodes("aggregator-1")
    assert fetch_round(2) == 1


def test_origin_refuses_unknown_paths_and_the_paths_of_a_revoked_site(cluster, cache, fetch_round):
    fetch_round(1)
    path = wait_until(cache.list_requested_paths, "a logged request")[0]
    _, node, _, *fields = path.split("/")
    status, body = request_from_origin(cluster, node, path)
    assert status == 200 and body
    for guessed_path in ("/", path[:-64], path[:-64] + "0" * 64, "/".join(["", node, "2", *fields])):
        assert request_from_origin(cluster, node, guessed_path) == (404, b"")
    for invalid_request in (b"GET /" + b"a" * 10_000, b"G\0\r\n\r\n"):
        with open_connection(get_node_address(cluster, node)) as connection:
            connection.sendall(invalid_request)
            with contextlib.suppress(ConnectionResetError):
                assert connection.recv(1) == b""

    cluster.run_command("site", "revoke", 1).expect_success()
    wait_until(lambda: request_from_origin(cluster, node, path)[0] == 404, "refusal of the known path")
    cluster.run_command("fetch", cluster.get_output_path(), site=1).expect_error(EXIT_REFUSED)
    wait_until(lambda: fetch_round(site=2) == 1, "a download with the new secrets")


def test_https_cache_pulls_from_its_parent(cluster, cache, create_cache, fetch_round, tmp_path):
    certificate, key = tmp_path / "cache.pem", tmp_path / "cache.key"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=cache -addext subjectAltName=IP:127.0.0.1"
    options = ["-addext", "basicConstraints=CA:FALSE", "-out", certificate, "-keyout", key]
    subprocess.run([*command.split(), *options], check=True, capture_output=True)
    child = create_cache(site=1, parent=cache.url)
    child.configuration = child.configuration.replace("reuseport", "reuseport ssl")
    child.start_process(f"ssl_certificate {certificate}; ssl_certificate_key {key};")
    url = child.url.replace("http", "https")
    assert fetch_round(cache=url) == 1 and not child.list_entries()
    origin_bytes = count_wire_bytes(cluster, "sent", "cache")
    cluster.environment["SSL_CERT_FILE"] = str(certificate)
    assert fetch_round(cache=url) == 1 and child.list_entries()
    assert count_wire_bytes(cluster, "sent", "cache") == origin_bytes


def test_operator_manages_the_list_of_caches(cluster):
    def run_cache_command(*arguments, **options):
        return cluster.run_command("cache", *arguments, **options)

    assert run_cache_command("add", "HTTP://127.0.0.1:1/").expect_success()["caches"] == [
        "http://127.0.0.1:1"
    ]
    run_cache_command("add", "http://127.0.0.1:2", site=1).expect_error(EXIT_REFUSED)
    run_cache_command("remove", "http://127.0.0.1:2").expect_error(EXIT_USAGE, "cache list")
    run_cache_command("config", "nginx", directory='a"b').expect_error(EXIT_USAGE, "--directory")
    for url in ("127.0.0.1:80", "ftp://127.0.0.1", "http://user:password@127.0.0.1", "http://127.0.0.1/?a"):
        run_cache_command("add", url).expect_error(EXIT_USAGE, "http[s]://HOST")
        cluster.run_command("fetch", cluster.get_output_path(), cache=url).expect_error(EXIT_USAGE, "cache")
    cluster.kill_nodes("coordinator-0")
    cluster.start_nodes("coordinator-0")
    assert run_cache_command("list").expect_success()["caches"] == ["http://127.0.0.1:1"]
    assert run_cache_command("remove", "http://127.0.0.1:1").expect_success()["caches"] == []
