"""Every form of update and of fetch target gives the reference's bits."""

import ctypes
import multiprocessing
import os
import subprocess
import sys
from unittest.mock import patch

import ml_dtypes
import numpy as np
import pytest
import safetensors.torch
import torch
from support import SITES, assert_same_tensors, build_model, compute_mean, remove_tied_name, run_round

import shardfold
from shardfold._tensors import has_common_element, load_pickle_checkpoint

PR_SET_DUMPABLE = 4
NOBODY_ID = 65534


def convert_to_arrays(state_dict):
    return {
        name: tensor.view(torch.int16).numpy().view(ml_dtypes.bfloat16)
        if tensor.dtype == torch.bfloat16
        else tensor.numpy()
        for name, tensor in state_dict.items()
    }


def test_state_dicts_arrays_and_files_average_together(cluster, operator, tmp_path):
    states = {site: build_model(seed).state_dict() for seed, site in enumerate(SITES, 1)}
    first, second, third = states.values()
    path = tmp_path / "update.safetensors"
    safetensors.torch.save_file(
        {name: value.contiguous() for name, value in remove_tied_name(third).items()}, path
    )
    updates = dict(zip(SITES, [first, convert_to_arrays(second), path], strict=True))
    round = run_round(cluster, updates)
    expected = compute_mean(states)
    client = cluster.connect_site(1)

    model = build_model(9)
    assert client.fetch_into(model.state_dict()) == round
    assert_same_tensors(model.state_dict(), expected)
    assert model.head.weight is model.embedding.weight

    assert_same_tensors(client.fetch_state_dict(round)[1], remove_tied_name(expected))
    assert client.fetch(tmp_path / "result.safetensors", after=round - 1) == round
    assert_same_tensors(
        safetensors.torch.load_file(tmp_path / "result.safetensors"), remove_tied_name(expected)
    )
    arrays = client.fetch_arrays()[1]
    for name, array in convert_to_arrays(remove_tied_name(expected)).items():
        assert (arrays[name].dtype, arrays[name].tobytes()) == (array.dtype, array.tobytes()), name
    assert operator.verify_round(round, updates)["sites"] == SITES


def test_pickle_checkpoint_is_submitted(operator, tmp_path):
    state = build_model(4).state_dict()
    torch.save(state, tmp_path / "model.pt")
    operator.publish(tmp_path / "model.pt")
    assert_same_tensors(operator.fetch_state_dict()[1], remove_tied_name(state))


def test_pickle_that_is_truncated_during_its_upload_is_an_invalid_file(operator, tmp_path):
    path = tmp_path / "model.pt"
    torch.save(build_model(4).state_dict(), path)
    with pytest.raises(shardfold.InvalidInputError, match=r"model\.pt was truncated"):
        operator.publish(
            path, max_rate=5e4, progress=lambda event: event.transferred_bytes and path.write_bytes(b"")
        )


def test_pickle_that_is_overwritten_before_its_offer_is_an_invalid_file(operator, tmp_path):
    def load_and_overwrite(path):
        loaded = load_pickle_checkpoint(path)
        torch.save(build_model(5).state_dict(), path)
        return loaded

    torch.save(build_model(4).state_dict(), path := tmp_path / "model.pt")
    os.utime(path, (1, 1))
    with (
        patch("shardfold._tensors.load_pickle_checkpoint", load_and_overwrite),
        pytest.raises(shardfold.InvalidInputError, match=r"model\.pt: the file changed"),
    ):
        operator.publish(path)


def test_truncated_pickle_with_a_strided_tensor_kills_no_process(tmp_path):
    program = """if True:
        import resource, sys, shardfold
        from shardfold import _tensors

        def load_and_truncate(path, load_checkpoint=_tensors.load_pickle_checkpoint):
            loaded = load_checkpoint(path)
            path.write_bytes(b"")
            return loaded

        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        _tensors.load_pickle_checkpoint = load_and_truncate
        try:
            _tensors.open_update(sys.argv[1])
        except shardfold.InvalidInputError as error:
            print(error)
    """
    torch.save({"weight": torch.ones(512, 256).T}, path := tmp_path / "model.pt")
    output = subprocess.check_output([sys.executable, "-c", program, path], text=True)
    assert "model.pt was truncated" in output


def test_strided_tensors_of_a_pickle_are_copied_in_blocks(tmp_path):
    values = torch.rand(6, 5, 7, 9)
    state = {
        "permuted": torch.nn.Parameter(values.permute(2, 0, 3, 1)),
        "sliced": values[1:, ::2, 3:4, 2:],
        "expanded": values[2, 1, :, :1].expand(3, 7, 40),
        "windows": values.flatten().unfold(0, 50, 3),
        "narrow": values.bfloat16().transpose(0, 3),
        "mask": (values > 0.5).transpose(1, 2),
    }
    torch.save(state, tmp_path / "model.pt")
    with (
        patch("shardfold._tensors.MAX_MAPPED_READ_BYTES", 100),
        shardfold.LocalCluster(tmp_path / "model.pt", [1], aggregators=2, coordinators=1) as cluster,
    ):
        operator = cluster.connect_operator()
        operator.publish(tmp_path / "model.pt")
        assert_same_tensors(operator.fetch_state_dict()[1], {name: state[name].detach() for name in state})


def test_overlap_of_strided_views_agrees_with_numpy():
    generator, memory = np.random.default_rng(1), np.zeros(720, np.uint8)

    def build_view():
        array = memory.view(generator.choice(["u1", "f2", "f4"]))
        array = array.reshape(generator.choice([2, 3, 6]), -1, generator.choice([1, 5, 6]))
        starts = generator.integers(array.shape)
        steps = generator.choice([-2, -1, 1, 2, 3], 3)
        return array[tuple(slice(start, None, step) for start, step in zip(starts, steps, strict=True))].T

    for _ in range(5000):
        first, second = build_view(), build_view()
        assert has_common_element(first, second) == np.shares_memory(first, second)


def test_pickle_is_read_by_a_process_that_has_dropped_its_privileges(operator, tmp_path):
    def publish_without_privileges():
        # The new user cannot open the file or the profile.
        tensors = load_pickle_checkpoint(path)
        operator.describe_model()
        ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, 0)
        os.setuid(os.getuid() or NOBODY_ID)
        with patch("shardfold._tensors.load_pickle_checkpoint", return_value=tensors):
            operator.publish(path)

    path = tmp_path / "model.pt"
    torch.save(build_model(4).state_dict(), path)
    process = multiprocessing.get_context("fork").Process(target=publish_without_privileges)
    process.start()
    process.join()
    assert process.exitcode == 0


def test_pickle_from_before_pytorch_1_6_is_refused(operator, tmp_path):
    """PyTorch cannot load this format with `weights_only=True`."""
    torch.save(build_model(4).state_dict(), tmp_path / "old.pt", _use_new_zipfile_serialization=False)
    with pytest.raises(shardfold.InvalidInputError, match=r"old\.pt.*zipfile"):
        operator.publish(tmp_path / "old.pt")


def test_pickle_with_more_than_tensors_is_refused(operator, tmp_path):
    torch.save(build_model(4), tmp_path / "module.pt")
    with pytest.raises(shardfold.InvalidInputError, match=r"module\.pt.*weights_only=True"):
        operator.publish(tmp_path / "module.pt")
    optimizer = {"state": {0: {"momentum_buffer": torch.zeros(3)}}, "param_groups": []}
    nested = {"model": build_model(4).state_dict(), "optimizer": optimizer, "epoch": 3}
    torch.save(nested, tmp_path / "nested.pt")
    with pytest.raises(shardfold.InvalidInputError, match=r"nested\.pt', weights_only=True\)\['model'\]$"):
        operator.publish(tmp_path / "nested.pt")


def test_model_that_stores_a_tied_tensor_twice_takes_a_live_state_dict():
    like = {name: tensor.clone() for name, tensor in build_model(0).state_dict().items()}
    states = {site: build_model(site).state_dict() for site in (1, 2)}
    with shardfold.LocalCluster(like, [1, 2], aggregators=2, coordinators=1) as cluster:
        run_round(cluster, states)
        model = build_model(9)
        cluster.connect_site(1).fetch_into(model.state_dict())
        assert_same_tensors(model.state_dict(), compute_mean(states))
        assert_same_tensors(cluster.connect_site(1).fetch_state_dict()[1], compute_mean(states))


def test_copy_of_a_tied_tensor_is_written_if_the_model_records_the_tie(operator):
    operator.publish(build_model(1).state_dict())
    target = {name: tensor.clone() for name, tensor in build_model(2).state_dict().items()}
    operator.fetch_into(target)
    assert_same_tensors(target, build_model(1).state_dict())
    with pytest.raises(shardfold.LayoutMismatchError, match=r"head\.weight"):
        operator.publish({**target, "head.weight": target["head.weight"] + 1})


def test_untied_target_is_refused_rather_than_left_stale():
    state = build_model(1).state_dict()
    target = {name: tensor.clone() for name, tensor in build_model(2).state_dict().items()}
    with shardfold.LocalCluster(remove_tied_name(state), [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        operator.publish(state)
        with pytest.raises(shardfold.LayoutMismatchError, match=r"head\.weight.*tied=") as error:
            operator.fetch_into(target)
        assert not hasattr(error.value, "__notes__")
        for tied in ({"head.weight": "absent"}, {"absent": "embedding.weight"}):
            with pytest.raises(shardfold.InvalidInputError, match="absent"):
                operator.fetch_into(target, tied=tied)
        assert_same_tensors(target, build_model(2).state_dict())
        operator.fetch_into(target, tied={"head.weight": "embedding.weight"})
        assert_same_tensors(target, state)


def test_target_with_one_name_of_a_stale_tie_is_refused(tmp_path):
    """The file has both tensors, and the metadata of the time when they were tied."""
    path, target = tmp_path / "model.safetensors", {"wte": torch.zeros(4)}
    safetensors.torch.save_file({"head": torch.ones(4), "wte": torch.ones(4)}, path, {"head": "wte"})
    with shardfold.LocalCluster(path, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        operator.publish(path)
        operator.fetch_into(target)
        safetensors.torch.save_file(
            {"head": torch.full([4], 5.0), "wte": torch.ones(4)}, path, {"head": "wte"}
        )
        for options in ({}, {"freeze": "wte"}):
            operator.publish(path, **options)
            with pytest.raises(shardfold.LayoutMismatchError, match=r"head.*wte.*pass each"):
                operator.fetch_into(target, skip_frozen=True)
            assert target["wte"].tolist() == [1] * 4


def test_tensor_with_a_freed_storage_is_refused(operator):
    state = {**build_model(1).state_dict(), "projection.bias": torch.zeros(204)[1:]}
    state["projection.bias"].untyped_storage().resize_(0)
    with pytest.raises(shardfold.InvalidInputError, match=r"projection\.bias.*materialize"):
        operator.publish(state)


def build_strided_array(generator, shape, dtype):
    """Returns a view with permuted, reversed and stepped dimensions, and the array that it views."""
    order = generator.permutation(len(shape))
    steps = generator.choice([1, 1, -1, 2, -3], len(shape))
    base = generator.standard_normal([shape[axis] * abs(steps[axis]) for axis in order]).astype(dtype)
    return base.transpose(np.argsort(order))[tuple(slice(None, None, step) for step in steps)], base


def test_arrays_with_any_strides_are_read_and_written_in_place():
    generator = np.random.default_rng(1)
    specs = {
        f"tensor{index}": (
            generator.integers(1, 24, index % 4 + 1),
            [np.float32, np.float16, np.int64][index % 3],
        )
        for index in range(60)
    }
    sources = {name: build_strided_array(generator, *spec)[0] for name, spec in specs.items()}
    targets = {name: build_strided_array(generator, *spec) for name, spec in specs.items()}
    with shardfold.LocalCluster(sources, [1], aggregators=2, coordinators=1) as cluster:
        operator = cluster.connect_operator()
        operator.publish(sources)
        for _, base in targets.values():
            base[...] = 100
        operator.fetch_into({name: view for name, (view, _) in targets.items()})
        contiguous = operator.fetch_arrays()[1]
    for name, (view, base) in targets.items():
        np.testing.assert_array_equal(contiguous[name], sources[name])
        np.testing.assert_array_equal(view, sources[name])
        assert np.count_nonzero(base == 100) == base.size - view.size


@pytest.mark.parametrize(
    ("tensor", "message"),
    [
        (torch.zeros(203).to_sparse(), "dense"),
        (torch.zeros(203, device="meta"), "dense"),
        (torch.zeros(1).expand(203), "share memory"),
        (np.frombuffer(bytes(812), np.float32), "read-only"),
        (np.zeros(203, ">f4"), "little-endian"),
        (np.zeros(203, object), "unsupported dtype"),
        (np.zeros(203, np.float64), "F64"),
        (np.zeros(204, np.float32), "204"),
        ([0.0] * 203, "has type list"),
    ],
)
def test_unusable_target_is_refused_by_name(operator, tensor, message):
    operator.publish(build_model(1).state_dict())
    with pytest.raises(shardfold.InvalidInputError, match=rf"projection\.bias.*{message}"):
        operator.fetch_into({**build_model(2).state_dict(), "projection.bias": tensor})


def test_fetch_invalidates_a_pending_backward_pass(operator):
    operator.publish(build_model(1).state_dict())
    model = build_model(2)
    loss = (model.projection.weight**2).sum()
    operator.fetch_into(model.state_dict())
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()


MEMORY_SCRIPT = """
import resource, sys
import numpy as np
import shardfold

def get_peak_bytes():
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024

arrays = {"contiguous": np.full(50_000_000, 2, "f4"), "transposed": np.full((500, 100_000), 3, "f4").T}
with shardfold.LocalCluster(arrays, [1], aggregators=2, coordinators=1) as cluster:
    operator = cluster.connect_operator()
    before_bytes = get_peak_bytes()
    operator.publish(arrays)
    for array in arrays.values():
        array[...] = 0
    operator.fetch_into(arrays)
    print(get_peak_bytes() - before_bytes)
assert [(array.min(), array.max()) for array in arrays.values()] == [(2, 2), (3, 3)]
assert "torch" not in sys.modules
"""


def test_upload_and_fetch_copy_neither_of_two_200_mb_tensors():
    # The launcher is a small process, because a child inherits its parent's `ru_maxrss`.
    command = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-c", MEMORY_SCRIPT]
    assert int(subprocess.check_output(command)) < 150e6
