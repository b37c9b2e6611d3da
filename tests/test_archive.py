"""`archive` and `model publish s3://...` against a real S3 server."""

import shutil

import pytest
from safetensors.numpy import load_file

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.disks import flip_bit
from tests.support.models import generate_model, save_models
from tests.support.object_store import BUCKET, ObjectStore
from tests.support.reference import assert_same_bits, assert_same_tensors, compute_mean, compute_model_mean
from tests.support.store_proxy import StoreProxy
from tests.support.workload import Workload


@pytest.fixture(scope="module")
def store(tmp_path_factory):
    if not shutil.which("weed"):
        pytest.skip("needs SeaweedFS")
    store = ObjectStore(tmp_path_factory.mktemp("store"))
    try:
        store.create_bucket()
        yield store
    finally:
        store.close()


@pytest.fixture
def create_cluster(store, tmp_path):
    """The nodes trust the store's certificate, and only later commands get its credentials."""
    clusters = []

    def create_with_options(model, sites, **options):
        cluster = Cluster(tmp_path / f"cluster{len(clusters)}")
        clusters.append(cluster)
        cluster.environment = {"SSL_CERT_FILE": store.environment["SSL_CERT_FILE"]}
        cluster.create(model, sites, **options).environment |= store.environment
        return cluster

    yield create_with_options
    for cluster in clusters:
        cluster.close()


@pytest.fixture
def proxy(store):
    with StoreProxy(store.http_endpoint) as proxy:
        yield proxy


@pytest.fixture
def large_workload(tmp_path):
    return Workload(tmp_path / "updates", [1, 2], element_count=20_000_003)


def load_object(cluster, store, key):
    path = cluster.get_output_path(".safetensors")
    path.write_bytes(store.read_object(key))
    return load_file(path)


def check_object(cluster, store, key, workload):
    assert_same_bits(
        load_object(cluster, store, key)["vector"], compute_mean(workload.vectors, workload.weights)
    )


def test_archive_a_model_and_publish_it_again(create_cluster, store, tmp_path):
    models, weights = {site: generate_model(site) for site in (1, 2)}, {1: 3, 2: 7}
    paths, expected = save_models(tmp_path, models), compute_model_mean(models, weights)
    cluster = create_cluster(paths[1], paths)
    cluster.run_round(paths, weights)
    archived = cluster.run_command("archive", f"s3://{BUCKET}/run 1+ä").expect_success()
    assert (archived["url"], archived["written"]) == (f"s3://{BUCKET}/run 1+ä/round-1.safetensors", True)
    assert_same_tensors(load_object(cluster, store, "run 1+ä/round-1.safetensors"), expected)
    assert not cluster.run_command("archive", archived["url"]).expect_success()["written"]

    cluster.run_command("model", "publish", paths[1], freeze=min(expected)).expect_success()
    cluster.run_command("round", "delete", 1).expect_success()
    assert cluster.run_command("model", "publish", archived["url"]).expect_success()["round"] == 3
    assert_same_tensors(load_file(cluster.fetch_round(3, ".safetensors")), expected)

    cluster.run_command("archive", archived["url"], round=2).expect_error(EXIT_REFUSED, "--overwrite")
    cluster.environment["AWS_ENDPOINT_URL_S3"] = store.http_endpoint
    cluster.run_command("archive", archived["url"], "--overwrite", round=2).expect_success()
    assert_same_tensors(load_object(cluster, store, "run 1+ä/round-1.safetensors"), models[1])


def test_archive_of_more_than_the_memory_limit_skips_damaged_copies(create_cluster, store, large_workload):
    cluster = create_cluster(large_workload.model_path, large_workload.sites, memory_limit="64MB", slices=6)
    cluster.run_round(large_workload.paths, large_workload.weights)
    paths = list(cluster.get_data_directory("aggregator-0").glob("sums/*-final-*"))
    assert [flip_bit(path, path.stat().st_size // 2) for path in paths]
    url = cluster.run_command("archive", f"s3://{BUCKET}/large.safetensors").expect_success()["url"]
    check_object(cluster, store, "large.safetensors", large_workload)
    large_workload.check_output(
        cluster.fetch_round(cluster.run_command("model", "publish", url).expect_success()["round"])
    )
    resources = [node["resources"] for node in cluster.get_status()["nodes"] if node["resources"]]
    assert max(entry["peak_memory_bytes"] for entry in resources) <= 64_000_000


def test_archive_outlasts_the_loss_of_an_aggregator(create_cluster, store, large_workload):
    cluster = create_cluster(large_workload.model_path, large_workload.sites, max_egress="15MB/s")
    cluster.run_round(large_workload.paths, large_workload.weights)
    archive = cluster.start_command("archive", f"s3://{BUCKET}/loss.safetensors")
    wait_until(store.count_open_uploads, "upload")
    cluster.kill_nodes("aggregator-1")
    archive.wait_for_exit().expect_success()
    check_object(cluster, store, "loss.safetensors", large_workload)


def test_follow_archives_each_committed_round(create_cluster, store, workload):
    cluster = create_cluster(workload.model_path, workload.sites)
    archive = cluster.start_command("archive", f"s3://{BUCKET}/follow/", "--follow", round=1)
    workload.run_round(cluster)
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    workload.run_round(cluster)
    lines = wait_until(archive.get_lines, "three rounds", lambda lines: len(lines) == 3)
    assert [line.get("event") for line in lines] == [None, "skipped", None]
    for round_number in (1, 3):
        check_object(cluster, store, f"follow/round-{round_number}.safetensors", workload)


def test_refused_commands_write_nothing(create_cluster, store, workload):
    cluster = create_cluster(workload.model_path, workload.sites)
    workload.run_round(cluster)
    url = f"s3://{BUCKET}/refused.safetensors"
    cluster.run_command("archive", url, site=1).expect_error(EXIT_REFUSED, "site 1")
    cluster.run_command("archive", url, "--follow").expect_error(EXIT_USAGE, "prefix")
    cluster.run_command("archive", "model.safetensors").expect_error(EXIT_USAGE, "s3://BUCKET/KEY")
    cluster.run_command("model", "publish", url).expect_error(EXIT_USAGE, url, "404")
    cluster.run_command("model", "publish", f"s3://{BUCKET}/notes.txt").expect_error(
        EXIT_USAGE, "not a safetensors"
    )
    cluster.environment["AWS_SECRET_ACCESS_KEY"] = "mistyped"
    cluster.run_command("archive", url).expect_error(EXIT_REFUSED, url, "403")
    cluster.environment["AWS_ACCESS_KEY_ID"] = ""
    cluster.run_command("archive", url).expect_error(EXIT_USAGE, "AWS_ACCESS_KEY_ID")
    assert (store.read_object("refused.safetensors"), store.count_open_uploads()) == (None, 0)
    assert workload.run_round(cluster) == 2
