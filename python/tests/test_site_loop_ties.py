"""Stored tensors that share memory at a site stay equal under Microscaling."""

import numpy as np
import pytest
from support import SUM_OF_DELTAS, TIMEOUT_SECONDS

import shardfold

pytestmark = pytest.mark.timeout(TIMEOUT_SECONDS)

SHAPE = (45, 70)


def view_tensors(values):
    return {"matrix": values, "transposed": values.T, "rows": values[3:20], "reversed": values[::-1, 5:]}


def copy_tensors(values):
    return {name: view.copy() for name, view in view_tensors(values).items()}


@pytest.fixture(scope="module")
def session_cluster():
    with shardfold.LocalCluster(
        copy_tensors(np.zeros(SHAPE, "f")), [1], aggregators=2, coordinators=1
    ) as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("update_dtype", "error_feedback", "max_error"),
    [("mxfp8", True, 0.07), ("mxfp4", True, 0.4), ("mxfp4", False, 0.4)],
)
def test_overlapping_views_stay_equal(cluster, operator, tmp_path, update_dtype, error_feedback, max_error):
    """Each round follows a restart. A last round in float32 sends all of the residual."""
    base = operator.publish(copy_tensors(np.zeros(SHAPE, "f")), new_layout=True)["round"]
    generator, total = np.random.default_rng(0), np.zeros(SHAPE, "f")
    options = {"state_directory": tmp_path if error_feedback else None, "error_feedback": error_feedback}
    for dtype in (update_dtype, update_dtype, "f32"):
        base = operator.open_round(base=base, min_sites=1, optimizer=SUM_OF_DELTAS, update_dtype=dtype)[
            "round"
        ]
        values = np.zeros(SHAPE, "f")
        change = (generator.normal(size=SHAPE) * 2.0 ** generator.integers(-20, 1, SHAPE)).astype("f")
        with shardfold.SiteLoop(cluster.connect_site(1), view_tensors(values), **options) as loop:
            next(iter(loop))
            values += change
            loop.submit()
        total += change
        result = operator.fetch_arrays(base)[1]
        np.testing.assert_equal(result, copy_tensors(result["matrix"]))
        assert np.linalg.norm(result["matrix"] - total) < max_error * np.linalg.norm(total)
    assert np.allclose(result["matrix"], total, rtol=0, atol=1e-6) == error_feedback


def test_transposed_view_that_is_declared_as_a_tie_is_refused(cluster, operator):
    values, client = np.arange(16, dtype="f").reshape(4, 4), cluster.connect_site(1)
    operator.publish({"encoder": values}, new_layout=True)
    model, tied = {"encoder": values, "decoder": values.T}, {"decoder": "encoder"}
    with pytest.raises(shardfold.LayoutMismatchError, match="different views"):
        client.fetch_into(model, tied=tied)
    with (
        pytest.raises(shardfold.LayoutMismatchError, match="different views"),
        shardfold.SiteLoop(client, model, tied=tied) as loop,
    ):
        loop.load_result()
