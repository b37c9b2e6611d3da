"""The copies of the model that `SiteLoop` keeps: their memory, their files, and the arithmetic on them."""

import json
import multiprocessing
import resource
import time
import zlib
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS

import shardfold
from shardfold._site_loop.passes import Pass
from shardfold._site_loop.updates import UpdateStore

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

OPTIONS = {"optimizer": SUM_OF_DELTAS, "min_sites": 1, "cutoff": "1h", "deadline": "2h"}
ELEMENT_COUNT = 40_000_000


@pytest.fixture(scope="module")
def session_cluster():
    with shardfold.LocalCluster(
        np.zeros(8, np.float32), [1], aggregators=2, coordinators=1, keep_rounds=4
    ) as cluster:
        yield cluster


@pytest.fixture
def client(cluster, operator, request):
    request.addfinalizer(operator.clear_schedule)
    return cluster.connect_site(1)


def start_rounds(operator, model, **options):
    base = operator.publish(model, new_layout=True)["round"]
    operator.set_schedule(0.01, base="latest", **OPTIONS, **options)
    return base


def read_memory_bytes(field):
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(1024 * int(line.split()[1]) for line in lines if line.startswith(f"{field}:"))


def measure_copies(client, state_directory, last_round, low_memory):
    """Returns the loop's peak memory, and the most files that it had at the start of an iteration."""
    vector, file_counts = np.ones(ELEMENT_COUNT, np.float32), []
    initial_bytes = read_memory_bytes("VmRSS")
    with shardfold.SiteLoop(
        client, vector, state_directory=state_directory, last_round=last_round, low_memory=low_memory
    ) as loop:
        for _ in loop:
            # One listing, because a save renames a file.
            paths = list((state_directory / "rank-0-of-1").iterdir())
            file_counts.append(sum(path.match("buffer-*") or path.match("*.tensors") for path in paths))
            vector += 1
            loop.submit()
    return (read_memory_bytes("VmHWM") - initial_bytes) / vector.nbytes, max(file_counts)


@pytest.mark.parametrize(("low_memory", "copy_count"), [(False, 1), (True, 0)])
def test_memory_holds_at_most_one_copy(operator, client, tmp_path, low_memory, copy_count):
    """The transfers' buffers take 60 to 90 MB for any model, which is less than one more copy of this one."""
    base = start_rounds(operator, np.zeros(ELEMENT_COUNT, np.float32), max_staleness=2, update_dtype="bf16")
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        copies, file_count = executor.submit(measure_copies, client, tmp_path, base + 4, low_memory).result()
    assert int(copies) == copy_count
    assert file_count <= 2 + 5
    assert (operator.fetch_arrays(base + 4)[1]["vector"] == 4).all()


@pytest.mark.parametrize("storage", ["memory", "state_directory", "slow save", "low_memory"])
def test_deltas_of_all_float_dtypes_have_the_reference_bits(operator, client, tmp_path, storage, monkeypatch):
    """Each name has the cluster's dtype and the site's."""
    dtypes = {"f16": np.float16, "bf16": ml_dtypes.bfloat16, "f32": np.float32, "f64": np.float64}
    names = ["f16 f16", "f16 f32", "bf16 bf16", "bf16 f64", "f32 f32", "f32 f64"]
    generator, shape = np.random.default_rng(0), (301, 500)
    master = {name: generator.standard_normal(shape).astype(dtypes[name.split()[0]]) for name in names}
    model = {name: np.zeros(shape, dtypes[name.split()[1]], order="F") for name in names}
    base = start_rounds(operator, master, max_staleness=1)
    served, deltas = {base: master}, []
    master = {name: array.astype(np.float32) for name, array in master.items()}
    if storage == "slow save":
        save_update = UpdateStore.save_update
        monkeypatch.setattr(
            UpdateStore, "save_update", lambda *arguments: [time.sleep(0.2), save_update(*arguments)]
        )
    options = {
        "state_directory": None if storage == "memory" else tmp_path,
        "low_memory": storage == "low_memory",
    }
    with shardfold.SiteLoop(client, model, last_round=base + 4, **options) as loop:
        for round in loop:
            delta = {}
            for name, array in model.items():
                start = served[round][name].astype(np.float32)
                for pending in deltas[round - base :]:
                    start = start + pending[name].astype(np.float32)
                np.testing.assert_array_equal(array, start.astype(array.dtype), name, strict=True)
                start = array.astype(np.float32)
                array += generator.standard_normal(shape).astype(array.dtype)
                delta[name] = (array.astype(np.float32) - start).astype(dtypes[name.split()[0]])
                master[name] = master[name] + delta[name].astype(np.float32)
            deltas.append(delta)
            served[base + len(deltas)] = {name: master[name].astype(delta[name].dtype) for name in names}
            loop.submit()
    for name, array in operator.fetch_arrays(base + 4)[1].items():
        np.testing.assert_array_equal(array, served[base + 4][name], name, strict=True)


def test_checksum_of_a_saved_update_is_the_crc32_of_its_bytes(operator, client, tmp_path):
    """Earlier releases computed it in one piece. A pass combines those of its chunks and tensors."""
    model = {name: np.zeros(size, np.float32) for name, size in [("a", 200_001), ("b", 0), ("c", 70_000)]}
    base = operator.publish(model, new_layout=True)["round"]
    operator.abort_round(operator.open_round(base=base, max_staleness=1, **OPTIONS)["round"])
    with suppress(InterruptedError), shardfold.SiteLoop(client, model, state_directory=tmp_path) as loop:
        next(iter(loop))
        for array in model.values():
            array += np.arange(array.size)
        loop.submit()
        raise InterruptedError
    line, _, values = (tmp_path / "rank-0-of-1/1.tensors").read_bytes().partition(b"\n")
    assert values == b"".join(array.tobytes() for array in model.values())
    header = json.loads((tmp_path / "rank-0-of-1/1.json").read_text())
    assert header["tensor_checksums"] == [zlib.crc32(line + b"\n"), zlib.crc32(values)]


@pytest.mark.parametrize("max_staleness", [0, 1])
def test_submit_that_is_interrupted_after_its_pass_can_be_repeated(
    operator, client, tmp_path, monkeypatch, max_staleness
):
    """With staleness, the first pass has replaced the start with the delta."""
    vector, run_jobs = np.full(8, 5, np.float32), Pass.run_jobs

    def interrupt_pass(*arguments, **options):
        run_jobs(*arguments, **options)
        raise KeyboardInterrupt

    base = start_rounds(operator, vector, max_staleness=max_staleness)
    with shardfold.SiteLoop(client, vector, state_directory=tmp_path, last_round=base + 1) as loop:
        for _ in loop:
            vector += 2
            with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
                patch.setattr(Pass, "run_jobs", interrupt_pass)
                loop.submit()
            loop.submit()
    assert operator.fetch_arrays(base + 1)[1]["vector"].tolist() == [7] * 8


def start_without_disk_space(client, state_directory):
    vector = np.ones(100_000, np.float32)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))
    with (
        pytest.raises(shardfold.InvalidInputError, match=f"{state_directory}.*too large"),
        shardfold.SiteLoop(client, vector, state_directory=state_directory) as loop,
    ):
        next(iter(loop))
    return set(vector)


def test_download_without_disk_space_leaves_the_model_unchanged(operator, client, tmp_path):
    start_rounds(operator, np.zeros(100_000, np.float32))
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        assert executor.submit(start_without_disk_space, client, tmp_path).result() == {1}
    assert [path.name for path in tmp_path.glob("*/*")] == ["lock"]


def test_start_deletes_the_buffers_of_killed_runs(operator, client, tmp_path):
    start_rounds(operator, np.zeros(8, np.float32))
    paths = [tmp_path / name / "buffer-9" for name in ("rank-0-of-1", "rank-1-of-2")]
    for path in paths:
        path.parent.mkdir()
        path.touch()
    with shardfold.SiteLoop(client, np.zeros(8, np.float32), state_directory=tmp_path):
        assert not any(path.exists() for path in paths)


def test_low_memory_needs_a_state_directory(client):
    with pytest.raises(shardfold.InvalidInputError, match="needs a state_directory"):
        shardfold.SiteLoop(client, np.zeros(8, np.float32), low_memory=True)
