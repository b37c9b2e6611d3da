"""Untrained updates and differenced tensors that `submit` does not detect."""
# ruff: noqa: F811

import numpy as np

from tests.support.command import EXIT_USAGE
from tests.support.known_bugs import check_promise, known_bug
from tests.support.reference import BFLOAT16
from tests.test_unchanged_updates import (
    SUM_OF_DELTAS,
    build_delta,
    build_model,
    expect_unchanged,
    load_as_bfloat16,
    publish_model,  # noqa: F401
    save_model,  # noqa: F401
    submit_alone,
)


@known_bug("N240", "an update is compared only with the latest commit")
def test_initial_model_is_refused_in_a_later_round(publish_model, save_model):
    cluster = publish_model(build_model(0))
    cluster.run_round({site: save_model(build_model(site)) for site in (1, 2)})
    result = submit_alone(cluster, save_model(build_model(0)))
    with check_promise():
        expect_unchanged(result)


@known_bug("N240", "without the site's fetch, a changed counter counts as training")
def test_changed_counter_is_no_training_without_a_fetch(publish_model, save_model):
    cluster = publish_model(build_model(0))
    result = submit_alone(cluster, save_model({**build_model(0), "d_step_count": np.array(8)}))
    with check_promise():
        expect_unchanged(result)


@known_bug("N240", "without the site's fetch, an update is not compared with a float32 result")
def test_rounded_float32_result_is_refused_without_a_fetch(publish_model, save_model):
    cluster = publish_model(build_model(0, BFLOAT16), output_dtype="f32")
    mean = cluster.run_round({site: save_model(build_model(site, BFLOAT16)) for site in (1, 2)})
    result = submit_alone(cluster, save_model(load_as_bfloat16(cluster.fetch_round(mean, ".safetensors"))))
    with check_promise():
        expect_unchanged(result)


@known_bug("N241", "a differenced counter looks like one that was reset")
def test_differenced_counter_is_refused(publish_model, save_model):
    cluster = publish_model(build_delta(8))
    path = save_model(build_delta(0.25, step_count=np.array(2)))
    result = submit_alone(cluster, path, {**SUM_OF_DELTAS, "base": 1}, base=1)
    with check_promise():
        result.expect_error(EXIT_USAGE, '"step_count"')
