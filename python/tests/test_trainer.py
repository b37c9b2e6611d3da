"""`ShardfoldCallback` in site processes, against plain PyTorch and against a run without kills.

Site 1 runs the Trainer. Site 2 moves each result away from its update, so a missed load changes the next one.
"""

import signal
import subprocess
import sys
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import peft
import pytest
import torch
import transformers
from safetensors.torch import load_file
from support import CONTEXT, SUM_OF_DELTAS, TIMEOUT_SECONDS, assert_same_tensors, wait_until
from trainer_site import (
    BATCH_SIZE,
    LOCAL_STEPS,
    MAX_STEPS,
    STOP_FILE_NAME,
    ReferenceSite,
    Setup,
    build_base,
    build_model,
    build_trainer,
    launch_site,
    select_shared_tensors,
)

import shardfold
from shardfold.transformers import ShardfoldCallback

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

ROUND_COUNT = 4
OTHER_WEIGHT = 16
KILL_POINTS = [
    ("training", 1),
    ("checkpoint_partial", 2),
    ("update_saved", 2),
    ("checkpoint_complete", 2),
    ("training", 3),
    ("update_saved", 4),
    ("committed", 4),
    ("downloaded", 6),
    ("checkpoint_complete", 7),
    ("downloaded", 7),
    ("finished", 7),
]
MIXED_DTYPES = {"dtype": torch.bfloat16, "cluster_dtype": torch.float32}
NEEDS_CUDA = pytest.mark.skipif(not torch.cuda.device_count(), reason="needs a CUDA device")


@pytest.fixture(scope="module")
def session_cluster():
    """Each test publishes its own model."""
    with shardfold.LocalCluster(np.zeros(8, np.float32), [1, 2], aggregators=2, coordinators=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def launcher():
    """One process imports the libraries, which takes longer than a site's whole training."""
    with ProcessPoolExecutor(1, CONTEXT) as executor:
        yield executor


def build_offset(tensors, seed):
    generator = torch.Generator().manual_seed(seed)
    return {
        name: (0.05 * torch.randn(tensors[name].shape, generator=generator)).to(tensors[name].dtype)
        for name in sorted(tensors)
    }


def compute_result(base, seed, weight, trained):
    offset = build_offset(base, seed)
    return {
        name: (
            (weight * trained[name].double() + OTHER_WEIGHT * (base[name] + offset[name]).double())
            / (weight + OTHER_WEIGHT)
        ).to(base[name].dtype)
        for name in base
    }


class Federation:
    def __init__(self, cluster, launcher, setup, directory, **round_options):
        self.operator, self._cluster, self._launcher = cluster.connect_operator(), cluster, launcher
        self.setup, self.directory, self._round_options = setup, directory, round_options
        build_base(setup, 2).save_pretrained(directory / "base")
        initial = select_shared_tensors(
            build_model(replace(setup, dtype=setup.cluster_dtype or setup.dtype), 0)
        )
        self.round = self.operator.publish(initial, new_layout=True)["round"]

    def start_site(self, kill_points=()):
        """The result is that of a run after one kill at each point."""

        def run_site():
            for point in (*kill_points, None):
                arguments = self.setup, self._cluster.get_site_profile(1), self.directory, point
                exit_code = self._launcher.submit(launch_site, *arguments).result()
                assert exit_code == (-signal.SIGKILL if point else 0), point

        self._site = ThreadPoolExecutor(1).submit(run_site)

    def open_round(self, **options):
        return self.operator.open_round(
            **{
                "base": self.round,
                "optimizer": "none",
                "updates": None if "optimizer" in self._round_options else "weights",
                **self._round_options,
                **options,
            },
        )["round"]

    def wait_for_site(self, condition):
        wait_until(lambda: self._site.done() or condition())
        assert condition(), f"the site has ended with {self._site.result()}"

    def finish_round(self, round, seed, awaits_site=True):
        """Submits site 2's update, and returns the result."""
        base, client = self.fetch_result(), self._cluster.connect_site(2)
        kind = client.get_round(round)["updates"]
        update = build_offset(base, seed)
        if kind == "weights":
            update = {name: base[name] + update[name] for name in base}
        if awaits_site:
            self.wait_for_offer(round)
        client.submit(update, round, weight=OTHER_WEIGHT, base=self.round, updates=kind)
        self.round = round
        return self.fetch_result()

    def wait_for_offer(self, round):
        client = self._cluster.connect_site(1)
        self.wait_for_site(lambda: client.get_round(round)["offered"])

    @contextmanager
    def pause_site(self, step):
        path = self.directory / f"pause-{step}"
        self.wait_for_site(path.exists)
        yield
        path.unlink()

    def run_round(self, seed, **options):
        return self.finish_round(self.open_round(**options), seed)

    def fetch_result(self, round=None):
        return self.operator.fetch_state_dict(round or self.round)[1]

    def check_final_model(self, step=MAX_STEPS):
        """The site's `save_model` must have written the last round, bit for bit."""
        self._site.result()
        assert torch.load(self.directory / "outcome.pt") == {"round": self.round, "step": step}
        [path] = self.directory.glob("final/*.safetensors")
        saved, expected = load_file(path), self.fetch_result()
        for name in expected:
            assert_same_tensors({name: saved[name]}, {name: expected[name].to(self.setup.dtype)})


@pytest.fixture
def create_federation(cluster, launcher, tmp_path):
    def create(setup, **round_options):
        directories.append(tmp_path / str(len(directories)))
        directories[-1].mkdir()
        return Federation(cluster, launcher, setup, directories[-1], **round_options)

    directories = []
    yield create
    for directory in directories:
        (directory / STOP_FILE_NAME).touch()


def check_round(federation, reference, seed, **options):
    """The reference starts from the cluster's base, so that rounding errors do not add up."""
    base = federation.fetch_result()
    result = federation.run_round(seed, **options)
    check_result(federation, reference, result, compute_result(base, seed, *reference.train_round(base)))
    return result


def check_result(federation, reference, result, expected):
    # A step changes a weight by up to 0.02.
    tolerance = 2e-5 if federation.setup.dtype == torch.float32 else 8e-4
    torch.testing.assert_close(
        result, expected, rtol=2 * torch.finfo(federation.setup.dtype).eps, atol=tolerance
    )
    metrics = federation.operator.get_round(federation.round)["metrics"]
    assert metrics == {"loss": pytest.approx(reference.losses[-1], rel=tolerance)}


@pytest.mark.parametrize(
    "setup",
    [
        pytest.param(Setup(), id="plain"),
        pytest.param(Setup(accumulation_steps=2), id="accumulation"),
        pytest.param(Setup(dtype=torch.bfloat16), id="bf16"),
        pytest.param(Setup(has_adapter=True), id="lora"),
        pytest.param(Setup(rank_count=2, accumulation_steps=2), id="ddp"),
        pytest.param(Setup("fsdp2", 2, accumulation_steps=2), id="fsdp2"),
        pytest.param(Setup("fsdp2", 2, has_adapter=True), id="fsdp2-lora"),
        pytest.param(
            Setup(
                "fsdp2",
                2,
                has_adapter=True,
                arguments={"fsdp_config": {"version": 2, "activation_checkpointing": True}},
            ),
            id="fsdp2-lora-checkpointing",
        ),
        pytest.param(Setup("fsdp2", 2, has_unused_layer=True), id="fsdp2-unused"),
        pytest.param(Setup("zero1", 2), id="zero1"),
        pytest.param(Setup("zero2", 2, accumulation_steps=2), id="zero2"),
        pytest.param(Setup("zero2", 2, dtype=torch.bfloat16), id="zero2-bf16"),
        pytest.param(Setup("zero3", 2, accumulation_steps=2), id="zero3"),
        pytest.param(Setup("zero3", 2, dtype=torch.bfloat16), id="zero3-bf16"),
        pytest.param(Setup("zero3", 2, has_adapter=True), id="zero3-lora"),
        pytest.param(Setup("zero1", 2, **MIXED_DTYPES), id="zero1-masters"),
        pytest.param(Setup("zero2", 2, has_adapter=True, **MIXED_DTYPES), id="zero2-masters-lora"),
        pytest.param(Setup("zero3", 2, **MIXED_DTYPES), id="zero3-masters"),
        pytest.param(
            Setup("zero2", device="cuda", **MIXED_DTYPES), id="cuda-zero2-masters", marks=NEEDS_CUDA
        ),
        pytest.param(Setup(device="cuda"), id="cuda", marks=NEEDS_CUDA),
        pytest.param(Setup("fsdp2", device="cuda"), id="cuda-fsdp2", marks=NEEDS_CUDA),
        pytest.param(Setup("zero3", device="cuda"), id="cuda-zero3", marks=NEEDS_CUDA),
    ],
)
def test_restarted_site_trains_like_one_plain_process(create_federation, setup):
    federation, reference = create_federation(setup), ReferenceSite(setup)
    federation.start_site([("training", 3)])
    for seed in range(ROUND_COUNT):
        check_round(federation, reference, seed)
    federation.check_final_model()


@pytest.mark.parametrize(
    ("setup", "round_options", "kill_points"),
    [
        pytest.param(Setup(accumulation_steps=2), {}, KILL_POINTS, id="weights"),
        pytest.param(
            Setup(), {"optimizer": SUM_OF_DELTAS, "update_dtype": "mxfp4"}, KILL_POINTS, id="narrow"
        ),
        pytest.param(
            Setup("zero2", 2, **MIXED_DTYPES),
            {"optimizer": SUM_OF_DELTAS, "update_dtype": "mxfp8"},
            KILL_POINTS[6:7],
            id="zero2-masters",
        ),
        pytest.param(Setup(rank_count=2), {}, KILL_POINTS[2::3], id="ddp"),
        pytest.param(Setup("fsdp2", 2), {"optimizer": SUM_OF_DELTAS}, KILL_POINTS[3::3], id="fsdp2"),
        pytest.param(
            Setup("zero3", 2),
            {"optimizer": SUM_OF_DELTAS, "update_dtype": "mxfp8"},
            KILL_POINTS[5:7],
            id="zero3",
        ),
    ],
)
def test_kills_do_not_change_a_bit(create_federation, setup, round_options, kill_points):
    results = []
    for points in ([], kill_points):
        federation = create_federation(replace(setup, is_random=True), **round_options)
        federation.start_site(points)
        results.append([federation.run_round(seed) for seed in range(ROUND_COUNT)])
        federation.check_final_model()
    torch.testing.assert_close(*results, rtol=0, atol=0)


def test_update_outlasts_an_abort_and_training_follows_a_rollback(create_federation):
    federation, reference = create_federation(Setup(pause_steps=(5,))), ReferenceSite(Setup())
    operator, first_round = federation.operator, federation.round
    federation.start_site()
    federation.wait_for_offer(round := federation.open_round())
    operator.abort_round(round)
    check_round(federation, reference, 0)

    second_round, federation.round = federation.round, operator.roll_back(first_round)["round"]
    check_round(federation, reference, 1)

    round = federation.open_round()
    with federation.pause_site(5):
        reference.train_round(federation.fetch_result())
        operator.abort_round(round)
        federation.round = operator.roll_back(second_round)["round"]
    check_round(federation, reference, 2)
    federation.check_final_model()


def test_site_that_joins_late_and_misses_a_round_keeps_its_optimizer(create_federation):
    federation, reference = create_federation(Setup(pause_steps=(3,))), ReferenceSite(Setup())
    federation.finish_round(federation.open_round(sites=[2], min_sites=1), 0, awaits_site=False)
    federation.start_site()
    check_round(federation, reference, 1)

    round = federation.open_round(min_sites=1, quorum=1, grace=0)
    with federation.pause_site(3):
        reference.train_round(federation.fetch_result())
        federation.finish_round(round, 2, awaits_site=False)
    for seed in (3, 4):
        check_round(federation, reference, seed)
    federation.check_final_model()


def test_stale_iterations_start_from_the_base_plus_the_pending_delta(create_federation):
    federation = create_federation(Setup(), optimizer=SUM_OF_DELTAS, max_staleness=1)
    reference, deltas, stale_count = ReferenceSite(Setup()), {}, 0
    federation.start_site([("update_saved", 4), ("training", 5)])
    for seed in range(ROUND_COUNT):
        base, round = federation.fetch_result(), federation.open_round()
        if seed + 1 < ROUND_COUNT:
            # The site has trained its next update before this round commits.
            pattern = f"_shardfold/local-state-{seed + 2}/.complete-*"
            federation.wait_for_site(lambda pattern=pattern: list(federation.directory.glob(pattern)))
        result = federation.finish_round(round, seed)
        [offer] = (offer for offer in federation.operator.get_round(round)["offers"] if offer["site"] == 1)
        start = federation.fetch_result(offer["base"])
        for delta in (deltas[earlier] for earlier in deltas if earlier > offer["base"]):
            start, stale_count = {name: start[name] + delta[name] for name in start}, stale_count + 1
        weight, trained = reference.train_round(start)
        deltas[round] = {name: trained[name] - start[name] for name in start}
        expected = compute_result(
            base, seed, weight, {name: base[name] + deltas[round][name] for name in base}
        )
        check_result(federation, reference, result, expected)
    assert stale_count == ROUND_COUNT - 1
    federation.check_final_model()


def test_site_ends_at_last_round_also_after_a_restart(create_federation):
    federation = create_federation(Setup())
    federation.setup = Setup(options={"last_round": federation.round + 1})
    federation.start_site([("finished", 2)])
    check_round(federation, ReferenceSite(Setup()), 0)
    federation.check_final_model(step=2)


def test_site_without_checkpoints_keeps_its_optimizer_through_the_rounds(create_federation):
    federation, reference = (
        create_federation(Setup(options={"save_checkpoints": False})),
        ReferenceSite(Setup()),
    )
    federation.start_site()
    for seed in range(ROUND_COUNT):
        check_round(federation, reference, seed)
    federation.check_final_model()
    assert not list(federation.directory.rglob("checkpoint-*"))


def test_restart_with_another_rank_count_reshards_the_optimizer(create_federation):
    federation, reference = create_federation(Setup()), ReferenceSite(Setup())
    for seed, rank_count in enumerate([2, 4, 1]):
        federation.setup = Setup("fsdp2", rank_count, options={"last_round": federation.round + 1})
        federation.start_site()
        check_round(federation, reference, seed)
        federation.check_final_model(step=LOCAL_STEPS * (seed + 1))


def test_fsdp1_is_refused_by_name(create_federation, cluster, launcher):
    directory = create_federation(Setup()).directory
    arguments = Setup("fsdp1"), cluster.get_site_profile(1), directory
    assert launcher.submit(launch_site, *arguments).result() == 1
    assert "does not support FSDP1" in (directory / "error").read_text()


class StopCallback(transformers.TrainerCallback):
    def __init__(self, error=None):
        self._error = error

    def on_evaluate(self, args, state, control, **objects):
        if self._error:
            raise self._error
        control.should_training_stop = True


def test_stop_by_an_evaluation_submits_the_steps_so_far(create_federation, cluster):
    setup = Setup(arguments={"eval_strategy": "steps", "eval_steps": 1, "save_only_model": True})
    federation = create_federation(setup)
    round, trainer = federation.open_round(sites=[1], min_sites=1), build_trainer(setup, federation.directory)
    callback = ShardfoldCallback(cluster.connect_site(1), local_steps=5, weight=1234)
    trainer.add_callback(callback)
    trainer.add_callback(StopCallback())
    assert callback.train(trainer).global_step == 1
    assert (callback.round, [receipt["round"] for receipt in callback.receipts]) == (round, [round])
    assert federation.operator.get_round(round)["offers"][0]["weight"] == 1234
    assert_same_tensors(select_shared_tensors(trainer.model), federation.fetch_result(round))
    assert list(federation.directory.glob("_shardfold/*/checkpoint-1/optimizer.pt"))
    assert (trainer.args.output_dir, trainer.args.save_only_model) == (str(federation.directory), True)


class StepCallback(transformers.TrainerCallback):
    def __init__(self, step, action):
        self._step, self._action = step, action

    def on_step_end(self, args, state, control, **objects):
        if state.global_step == self._step:
            self._action(control)


def train_alone(federation, cluster, *callbacks, prepare=lambda trainer: None, **arguments):
    """Returns the step at the end, and the weight of each update."""
    trainer = build_trainer(Setup(arguments=arguments), federation.directory)
    for other in callbacks:
        trainer.add_callback(other)
    prepare(trainer)
    callback = ShardfoldCallback(cluster.connect_site(1), local_steps=LOCAL_STEPS)
    step = callback.train(trainer).global_step
    assert_same_tensors(select_shared_tensors(trainer.model), federation.fetch_result(callback.round))
    views = [federation.operator.get_round(receipt["round"]) for receipt in callback.receipts]
    return step, [view["offers"][0]["weight"] // BATCH_SIZE for view in views]


@pytest.fixture
def scheduled_federation(create_federation, operator):
    federation = create_federation(Setup())
    operator.set_schedule(0.01, [1], base="latest", min_sites=1, optimizer="none", updates="weights")
    yield federation
    operator.clear_schedule()


@pytest.mark.parametrize(
    ("stop_callback", "eval_steps", "expected_counts"),
    [
        pytest.param(StopCallback(), 2, [2], id="evaluation-after-update"),
        pytest.param(StopCallback(), 3, [2, 1], id="evaluation"),
        pytest.param(
            StepCallback(3, lambda control: setattr(control, "should_training_stop", True)),
            9,
            [2, 1],
            id="step",
        ),
    ],
)
def test_restart_after_a_stop_takes_no_step(
    scheduled_federation, cluster, stop_callback, eval_steps, expected_counts
):
    federation, step = scheduled_federation, sum(expected_counts)
    arguments = {"eval_strategy": "steps", "eval_steps": eval_steps}
    assert train_alone(federation, cluster, stop_callback, **arguments) == (step, expected_counts)
    assert train_alone(federation, cluster, stop_callback, **arguments) == (step, [])
    [path] = federation.directory.glob("_shardfold/local-state-*/stopped")
    path.unlink()
    assert train_alone(federation, cluster, max_steps=4) == (4, [4 - step])


def test_restart_after_sigterm_continues(scheduled_federation, cluster):
    def request_checkpoint(trainer):
        [manager] = (
            item.jit_manager for item in trainer.callback_handler.callbacks if hasattr(item, "jit_manager")
        )
        trainer.add_callback(StepCallback(2, lambda _: setattr(manager, "is_checkpoint_requested", True)))

    step, counts = train_alone(
        scheduled_federation, cluster, prepare=request_checkpoint, enable_jit_checkpoint=True
    )
    assert step == sum(counts) < MAX_STEPS
    assert train_alone(scheduled_federation, cluster)[0] == MAX_STEPS


@pytest.mark.parametrize(("schedule", "expected_counts"), [("constant", [1, 2, 1]), ("linear", [3, 1])])
def test_continued_run_submits_at_the_multiples_of_local_steps(
    scheduled_federation, cluster, schedule, expected_counts
):
    """After the linear schedule, step 4 has the learning rate 0."""
    federation, arguments = scheduled_federation, {"lr_scheduler_type": schedule}
    assert train_alone(federation, cluster, max_steps=3, **arguments) == (3, [2, 1])
    assert train_alone(federation, cluster, **arguments) == (MAX_STEPS, expected_counts)


def test_diverged_training_raises_an_error_and_offers_nothing(create_federation, cluster):
    federation = create_federation(Setup(arguments={"learning_rate": 1e30}))
    round, trainer = federation.open_round(), build_trainer(federation.setup, federation.directory)
    with pytest.raises(shardfold.InvalidValueError):
        ShardfoldCallback(cluster.connect_site(1), local_steps=4).train(trainer)
    assert not federation.operator.get_round(round)["offered"]


def test_exception_ends_the_threads_and_restores_the_trainer(create_federation, cluster):
    setup = Setup(arguments={"eval_strategy": "steps", "eval_steps": 1})
    federation, threads = create_federation(setup), set(threading.enumerate())
    federation.open_round()
    trainer, callback = (
        build_trainer(setup, federation.directory),
        ShardfoldCallback(cluster.connect_site(1), local_steps=2),
    )
    trainer.add_callback(StopCallback(InterruptedError()))
    with pytest.raises(InterruptedError):
        callback.train(trainer)
    assert not [thread for thread in set(threading.enumerate()) - threads if not thread.daemon]
    assert callback not in trainer.callback_handler.callbacks and "training_step" not in vars(trainer)

    trainer.add_callback(callback)
    with pytest.raises(shardfold.InvalidInputError, match=r"call callback\.train\(trainer\)"):
        trainer.train()


@pytest.mark.parametrize(("frozen_part", "has_private_adapter"), [("lora_A", False), (None, True)])
def test_variant_of_the_lora_recipe_resumes(create_federation, cluster, frozen_part, has_private_adapter):
    def run_site(directory, round_count):
        trainer = build_trainer(setup, directory)
        model, options = trainer.model, {"last_round": federation.round + round_count}
        if has_private_adapter:
            model.add_adapter("private", peft.LoraConfig(init_lora_weights=False))
            options["model"] = lambda: peft.get_peft_model_state_dict(model, save_embedding_layers=False)
        for name, parameter in model.named_parameters():
            parameter.requires_grad &= frozen_part not in name.split(".")
        federation.open_round(sites=[1], min_sites=1, base=options["last_round"] - 1)
        ShardfoldCallback(cluster.connect_site(1), local_steps=LOCAL_STEPS, **options).train(trainer)
        return select_shared_tensors(model)

    setup = Setup(has_adapter=True)
    federation, reference = create_federation(setup), ReferenceSite(setup, frozen_part)
    expected = federation.fetch_result()
    federation.round = federation.operator.publish(
        expected, freeze=f"*{frozen_part}*" if frozen_part else ()
    )["round"]
    for round_count in (1, 2):
        _, expected = reference.train_round(expected)
        torch.testing.assert_close(run_site(federation.directory, round_count), expected)


@pytest.mark.parametrize(
    ("name", "value"),
    [("load_best_model_at_end", True), ("auto_find_batch_size", True), ("optim", "schedule_free_adamw")],
)
def test_unsupported_training_argument_is_refused_by_name(create_federation, cluster, name, value):
    trainer = build_trainer(Setup(), create_federation(Setup()).directory)
    setattr(trainer.args, name, value)
    with pytest.raises(shardfold.InvalidInputError, match=f"does not support {name}={value!r}: "):
        ShardfoldCallback(cluster.get_site_profile(1), local_steps=1).train(trainer)


@pytest.mark.parametrize(
    "options",
    [{"local_steps": 0}, {"local_steps": 2.5}, {"weight": 0}, {"resize": print}, {"last_rounds": 3}],
)
def test_invalid_argument_is_refused_before_the_training(cluster, options):
    with pytest.raises((shardfold.InvalidInputError, TypeError), match=next(iter(options))):
        ShardfoldCallback(cluster.get_site_profile(1), **{"local_steps": 1, **options})


def test_package_imports_neither_transformers_nor_torch():
    script = "import sys, shardfold; assert not {'transformers', 'torch'} & sys.modules.keys()"
    subprocess.run([sys.executable, "-c", script], check=True)
