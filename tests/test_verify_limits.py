"""`verify` stays within its memory bound and the limit on open files."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.support.command import BINARY, Process
from tests.support.models import generate_model, save_checkpoint
from tests.support.resources import MAX_CLIENT_MEMORY_BYTES, measure_peak_bytes
from tests.support.workload import Workload


@pytest.fixture
def create_cluster(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "user-cache"))
    return lambda *arguments, **options: start_cluster(*arguments, aggregators=2, coordinators=1, **options)


def measure_verify_bytes(cluster, sites, update_path):
    round_number = cluster.run_round(dict.fromkeys(sites, update_path), allow_unchanged=True)
    verify = cluster.start_command(
        "verify", round_number, *(f"--update={site}={update_path}" for site in sites)
    )
    peak_bytes = measure_peak_bytes(verify)
    verify.wait_for_exit().expect_success()
    return peak_bytes


def test_verify_of_many_tensors_stays_within_the_memory_bound(create_cluster, tmp_path):
    model = {
        f"model.layers.{layer}.mlp.experts.{expert}.{projection}_proj.{name}": np.ones((2, 2), dtype)
        for layer in range(61)
        for expert in range(256)
        for projection in ("gate", "up", "down")
        for name, dtype in (("weight", np.float16), ("weight_scale", np.float32))
    }
    model_path, sites = tmp_path / "model.safetensors", range(1, 17)
    save_file(model, model_path)
    peak_bytes = measure_verify_bytes(create_cluster(model_path, sites), sites, model_path)
    assert peak_bytes < MAX_CLIENT_MEMORY_BYTES


def test_verify_of_1800_sites_and_4096_slices_stays_within_the_memory_bound(create_cluster, tmp_path):
    """Extrapolates from 2 and 66 sites, because a round of 1,800 takes minutes."""
    model_path = Workload(tmp_path, [1], element_count=4096).model_path
    cluster = create_cluster(model_path, range(1, 67), slices=4096, memory_limit="1GB")
    cluster.environment |= {"TOKIO_WORKER_THREADS": "2", "RAYON_NUM_THREADS": "2"}
    low_bytes, high_bytes = (measure_verify_bytes(cluster, range(1, end), model_path) for end in (3, 67))
    assert low_bytes + (high_bytes - low_bytes) / 64 * 1798 < MAX_CLIENT_MEMORY_BYTES


@pytest.mark.parametrize(
    "optimizer", [{}, {"base": 1, "optimizer": "adam", "learning_rate": 0.01, "updates": "weights"}]
)
def test_verify_opens_more_files_than_the_descriptor_limit_in_groups(create_cluster, tmp_path, optimizer):
    paths = {
        site: save_checkpoint(tmp_path / f"site-{site}", generate_model(site), 9) for site in range(1, 17)
    }
    cluster = create_cluster(paths[1], paths, slices=4)
    cluster.run_command("model", "publish", paths[2]).expect_success()
    round_number = cluster.open_round(**optimizer)
    options = {"base": optimizer.get("base"), "updates": "weights"}
    for submit in [
        cluster.start_submit(site, path, round_number, weight=site, **options) for site, path in paths.items()
    ]:
        submit.wait_for_exit().expect_success()

    def verify_updates(updates):
        arguments = [f"--update={site}={path}" for site, path in updates.items()]
        command = [BINARY, "verify", round_number, *arguments, "--json", "--profile", cluster.get_profile()]
        return Process(["prlimit", "--nofile=128", *command]).wait_for_exit()

    verify_updates(paths).expect_success()
    verify_updates(paths | {3: paths[4], 15: paths[4]}).expect_error(1, "by site 3, site 15")
