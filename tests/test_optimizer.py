"""The server optimizer: exact bits, and state that commits, survives and rolls back with its round."""

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_USAGE, FAILPOINTS_BINARY, wait_until
from tests.support.models import generate_model, save_models
from tests.support.optimizer import ExpectedRound
from tests.support.reference import BFLOAT16, assert_same_tensors, compute_mean, generate_vector

SGD = {"optimizer": "sgd", "updates": "weights", "learning_rate": 0.3, "momentum": 0.8}
NESTEROV = {"optimizer": "nesterov", "updates": "deltas", "learning_rate": 0.7, "momentum": 0.9}
ADAM = {
    "optimizer": "adam",
    "updates": "weights",
    "learning_rate": 0.1,
    "beta1": 0.9,
    "beta2": 0.99,
    "epsilon": 1e-3,
}
WEIGHTS = {1: 3, 2: 1000, 3: 17}


def generate_update(seed):
    extra = {
        "large": generate_vector([seed, 5], 300_001),
        "norm.running_var": generate_vector([seed, 6], 777),
    }
    return generate_model(seed) | extra


class Federation:
    """Runs rounds on a cluster and on the reference."""

    def __init__(self, start_cluster, directory, **options):
        self.directory, self.is_output_f32 = directory, options.get("output_dtype") == "f32"
        self.expected_rounds = {1: ExpectedRound(generate_update(0))}
        save_file(self.expected_rounds[1].result, directory / "model.safetensors")
        self.cluster = start_cluster(directory / "model.safetensors", WEIGHTS, **options)
        self.cluster.run_command("model", "publish", directory / "model.safetensors").expect_success()

    def start_submits(self, round_number, base, options, sites=WEIGHTS):
        updates = {site: generate_update(10 * round_number + site) for site in sites}
        self.paths = save_models(self.directory, updates)
        with np.errstate(all="ignore"):
            self.expected_rounds[round_number] = self.expected_rounds[base].apply_step(
                updates, WEIGHTS, is_output_f32=self.is_output_f32, **options
            )
        return [
            self.cluster.start_submit(
                site, path, round_number, weight=WEIGHTS[site], base=base, updates=options["updates"]
            )
            for site, path in self.paths.items()
        ]

    def check_round(self, round_number, submits=()):
        for submit in submits:
            submit.wait_for_exit().expect_success()
        fetched = load_file(self.cluster.fetch_round(round_number, ".safetensors", site=1))
        assert_same_tensors(fetched, self.expected_rounds[round_number].result)
        return round_number

    def run_round(self, base, options):
        round_number = self.cluster.open_round(base=base, **options)
        return self.check_round(round_number, self.start_submits(round_number, base, options))


@pytest.fixture
def federation(start_cluster, tmp_path):
    return Federation(start_cluster, tmp_path)


@pytest.mark.parametrize(
    "options",
    [{"slices": 2}, {"output_dtype": "f32"}, {"keep_rounds": 1}, {"output_dtype": "f32", "keep_rounds": 1}],
)
def test_steps_equal_the_reference(start_cluster, tmp_path, options):
    federation, base = Federation(start_cluster, tmp_path, **options), 1
    for optimizer in [SGD, ADAM, NESTEROV]:
        for updates in ["weights", "deltas", "weights"]:
            base = federation.run_round(base, optimizer | {"updates": updates})
            arguments = [f"--update={site}={path}" for site, path in federation.paths.items()]
            if "keep_rounds" not in options:
                federation.cluster.run_command("verify", base, *arguments).expect_success()


def test_step_follows_a_last_group_without_sites(federation):
    round_number = federation.cluster.open_round(base=1, pass_size=1, **ADAM)
    federation.cluster.run_command("round", "decline", round_number, site=3).expect_success()
    federation.check_round(round_number, federation.start_submits(round_number, 1, ADAM, [1, 2]))


@pytest.mark.parametrize("dtype", [BFLOAT16, np.float16])
def test_changes_below_half_a_unit_in_the_last_place_accumulate(start_cluster, tmp_path, dtype):
    """One of four sites adds one unit in the last place, and the others return their download."""
    reference, weights = ExpectedRound({"weight": np.ones(100, dtype)}), dict.fromkeys(range(1, 5), 1)
    model_path = save_models(tmp_path, {0: reference.result})[0]
    cluster = start_cluster(model_path, weights, coordinators=1, aggregators=2, slices=2)
    cluster.run_command("model", "publish", model_path).expect_success()
    options = NESTEROV | {"updates": "weights"}
    for base in range(1, 21):
        updates = dict.fromkeys(weights, reference.result)
        updates[1] = {"weight": (reference.result["weight"].view(np.uint16) + 1).view(dtype)}
        reference = reference.apply_step(updates, weights, **options)
        cluster.run_round(save_models(tmp_path, updates), allow_unchanged=True, base=base, **options)
    fetched = load_file(cluster.fetch_round(21, ".safetensors"))
    assert_same_tensors(fetched, reference.result)
    # In exact arithmetic, the 20 steps add 22.55 units.
    assert set(fetched["weight"].view(np.uint16) - np.ones(1, dtype).view(np.uint16)) == {23}


@pytest.mark.parametrize("dtype", [BFLOAT16, np.float16])
def test_rounding_of_a_float32_download_is_not_a_gradient(start_cluster, tmp_path, dtype):
    """One site has a quarter of the weight, and adds one unit in the last place to its rounded download."""
    result, weights = np.ones(100, dtype), {1: 1, 2: 3}
    model_path = save_models(tmp_path, {0: {"weight": result}})[0]
    cluster = start_cluster(model_path, weights, coordinators=1, aggregators=2, slices=2, output_dtype="f32")
    cluster.run_command("model", "publish", model_path).expect_success()
    for base in range(1, 9):
        bits = result.astype(dtype).view(np.uint16)
        paths = save_models(
            tmp_path, {site: {"weight": (bits + (site == 1)).view(dtype)} for site in weights}
        )
        round_number = cluster.run_round(
            paths, weights, allow_unchanged=True, base=base, optimizer="sgd", momentum=0
        )
        result = load_file(cluster.fetch_round(round_number, ".safetensors"))["weight"]
    assert set(result.astype(dtype).view(np.uint16) - np.ones(1, dtype).view(np.uint16)) == {2}


def test_delta_leaves_no_negative_variance(start_cluster, tmp_path):
    def build_tensors(*values):
        return {name: np.float32(values) for name in ("norm.running_mean", "norm.running_var")}

    paths = save_models(tmp_path, {0: build_tensors(1, 1), 1: build_tensors(-0.75, -0.25)})
    cluster = start_cluster(paths[0], [1], coordinators=1, aggregators=2, slices=2)
    cluster.run_command("model", "publish", paths[0]).expect_success()
    for base in (1, 2):
        round_number = cluster.open_round(base=base, min_sites=1, max_staleness=1, **NESTEROV)
        cluster.submit_update(1, paths[1], round_number, base=base).expect_success()
    result = load_file(cluster.fetch_round(3, ".safetensors"))
    assert result["norm.running_mean"].tolist() == [-0.5, 0.5]
    assert result["norm.running_var"].tolist() == [0.25, 0.5]
    cluster.run_command("verify", 3, f"--update=1={paths[1]}").expect_success()


def test_running_statistics_are_the_mean_of_the_sites_values_despite_stale_deltas(start_cluster, tmp_path):
    """Site 1 trains from the oldest valid base, and site 2 from the newest. Each adds 1 to `counter`."""

    def build_tensors(statistic, other):
        statistics = {name: np.full(5, statistic, np.float32) for name in ("running_mean", "running_var")}
        return statistics | {name: np.full(5, other, np.float32) for name in ("counter", "weight")}

    model_path = save_models(tmp_path, {0: build_tensors(8, 0)})[0]
    cluster = start_cluster(model_path, [1, 2], coordinators=1, aggregators=2, slices=3)
    cluster.run_command("model", "publish", model_path).expect_success()
    statistics, options = {1: 8}, {**NESTEROV, "max_staleness": 2, "no_step": "counter"}
    for base in range(1, 8):
        round_number, bases = cluster.open_round(base=base, **options), {1: max(base - 2, 1), 2: base}
        deltas = {site: build_tensors(base + 2 * site - statistics[bases[site]], 1) for site in bases}
        paths = save_models(tmp_path, deltas)
        submits = [cluster.start_submit(site, paths[site], round_number, base=bases[site]) for site in bases]
        for submit in submits:
            submit.wait_for_exit().expect_success()
        result = load_file(cluster.fetch_round(round_number, ".safetensors"))
        statistics[round_number] = base + 3 if base % 3 == 1 else statistics[base]
        expected = build_tensors(statistics[round_number], base)
        assert_same_tensors(result, expected | {"weight": result["weight"]})
        assert (result["weight"] > base).all()
        updates = [f"--update={site}={path}" for site, path in paths.items()]
        cluster.run_command("verify", round_number, *updates).expect_success()
        if base == 2:
            cluster.kill_nodes("coordinator-0")
            cluster.start_nodes("coordinator-0")


def test_no_step_adds_to_the_default_globs(federation):
    round_number = federation.cluster.open_round(base=1, no_step="large", **SGD)
    submits = federation.start_submits(round_number, 1, SGD)
    updates = {site: load_file(path)["large"] for site, path in federation.paths.items()}
    federation.expected_rounds[round_number].result["large"] = compute_mean(updates, WEIGHTS)
    federation.check_round(round_number, submits)


def test_omitted_options_neither_drop_the_optimizer_nor_switch_to_weights(federation):
    cluster, base = federation.cluster, federation.run_round(1, NESTEROV)

    def check_refusals():
        for command in [
            ("round", "open", "--base", base),
            ("schedule", "set", "--every=1h", "--base=latest"),
        ]:
            cluster.run_command(*command).expect_error(EXIT_USAGE, "--optimizer none")
            cluster.run_command(*command, updates="deltas").expect_error(EXIT_USAGE, "--optimizer none")
            for optimizer in ["none", "nesterov"]:
                cluster.run_command(*command, optimizer=optimizer).expect_error(EXIT_USAGE, "takes deltas")

    cluster.run_command("model", "rollback", base).expect_success()
    cluster.run_command("model", "publish", federation.paths[1]).expect_success()
    check_refusals()
    cluster.run_round(federation.paths, optimizer="none", updates="weights")
    live_round = cluster.open_round()
    cluster.run_command("schedule", "set", every="1h", base="latest", **NESTEROV).expect_success()
    check_refusals()
    cluster.run_command("round", "abort", live_round).expect_success()
    cluster.run_command("round", "next", after=live_round, site=1).expect_success()
    cluster.run_command("schedule", "clear").expect_success()
    cluster.run_command("round", "abort", live_round + 1).expect_success()
    check_refusals()


def test_rollback_restores_the_state(federation):
    kept = federation.run_round(1, ADAM)
    federation.run_round(kept, ADAM)
    federation.run_round(kept, ADAM)
    for target in [1, kept]:
        restored = federation.cluster.run_command("model", "rollback", target).expect_success()["round"]
        federation.expected_rounds[restored] = federation.expected_rounds[target]
        federation.check_round(restored)
    federation.cluster.run_command("round", "delete", kept).expect_success()
    federation.run_round(restored, ADAM)


def test_schedule_steps_from_the_latest_round(federation):
    cluster = federation.cluster
    cluster.run_command("schedule", "set", every="1s", **NESTEROV).expect_error(EXIT_USAGE)
    cluster.run_command(
        "schedule", "set", every="1s", cutoff="5m", base="latest", **NESTEROV
    ).expect_success()
    for base in [1, 2, 3]:
        opened = cluster.run_command("round", "next", after=base, site=1).expect_success()
        assert opened["optimizer"]["updates"] == "deltas"
        federation.check_round(opened["round"], federation.start_submits(opened["round"], base, NESTEROV))


@pytest.mark.parametrize("learning_rate", [1e4, 3e38], ids=["float16", "float32"])
def test_overflow_aborts_the_round_and_changes_nothing(federation, learning_rate):
    base, options = federation.run_round(1, SGD), SGD | {"learning_rate": learning_rate}
    round_number = federation.cluster.open_round(base=base, **options)
    for submit in federation.start_submits(round_number, base, options):
        assert "not finite in tensor" in submit.wait_for_exit().expect_error(EXIT_ABORTED)["message"]
    federation.run_round(base, SGD)


def test_state_survives_the_loss_of_each_disk_in_turn(federation):
    cluster, base = federation.cluster, federation.run_round(1, ADAM)
    for node in cluster.list_nodes("aggregator"):
        cluster.wipe_disk(node)
        cluster.start_nodes(node)
        cluster.wait_until_healthy()
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*(set(cluster.list_nodes()) - {"aggregator-0"}))
    federation.run_round(base, ADAM)


def test_damaged_state_enters_no_result(federation):
    base = federation.run_round(1, ADAM)
    paths = list(federation.cluster.get_data_directory("aggregator-1").glob("sums/*moment*"))
    assert paths
    for path in paths:
        with path.open("r+b") as file:
            file.seek(5000)
            file.write(b"\xff" * 8)
    federation.run_round(base, ADAM)


def test_lost_base_aborts_the_round(federation):
    cluster, aggregators = federation.cluster, federation.cluster.list_nodes("aggregator")
    round_number = cluster.open_round(base=1, **SGD)
    cluster.run_command("round", "delete", 1).expect_error(EXIT_REFUSED)
    for node in aggregators:
        cluster.wipe_disk(node)
    cluster.start_nodes(*aggregators)
    assert (
        "base round 1 is lost"
        in cluster.run_command("round", "wait", round_number).expect_error(EXIT_ABORTED)["message"]
    )


def test_owner_and_leader_die_during_the_step(start_cluster, tmp_path):
    """An aggregator with one slice syncs its totals and one replica of totals before any output."""
    federation = Federation(start_cluster, tmp_path, binary=FAILPOINTS_BINARY, slices=4)
    cluster, base = federation.cluster, federation.run_round(1, ADAM)
    cluster.kill_nodes("aggregator-1")
    cluster.start_nodes("aggregator-1", failpoints="aggregator-before-report=3*off->panic")
    round_number = cluster.open_round(base=base, **ADAM)
    submits = federation.start_submits(round_number, base, ADAM)
    wait_until(lambda: cluster.get_pid("aggregator-1") is None, "crash")
    cluster.kill_nodes(cluster.get_leader())
    federation.run_round(federation.check_round(round_number, submits), ADAM)


def test_bad_options_are_refused(federation):
    for options, expected in [
        ({"optimizer": "sgd"}, "needs a base"),
        ({"base": 1, "learning_rate": 0.5}, "needs an optimizer"),
        ({"base": 1, "optimizer": "adam", "momentum": 0.5}, "sgd or nesterov"),
        ({"base": 1, "optimizer": "sgd", "momentum": 1}, "below 1"),
        ({"base": 1, "optimizer": "adam", "epsilon": 1e-60}, "above 0"),
        ({"base": 1, "optimizer": "sgd", "learning_rate": "nan"}, "finite"),
        ({"base": 1, "optimizer": "sgd", "no_step": "["}, "glob"),
        ({"base": 1, "optimizer": "sgd", "no_step": "running_var"}, "matches no tensor"),
        ({"base": 1, "optimizer": "sgd", "no_step": "*moving_mean"}, "matches no tensor"),
        ({"base": 1, "optimizer": "none", "no_step": "large"}, "needs an optimizer"),
        ({"base": 1, "optimizer": "sgd", "max_staleness": 1}, "needs --updates deltas"),
        ({"updates": "deltas", "max_staleness": 1}, "needs --base"),
        ({"base": 1, "updates": "deltas", "max_staleness": 65}, "at most 64"),
    ]:
        error = federation.cluster.run_command("round", "open", **options).expect_error(EXIT_USAGE)
        assert expected in error["message"]
