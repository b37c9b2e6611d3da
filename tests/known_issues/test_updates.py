"""Mistakes of a site that `submit` does not detect."""

import numpy as np

from tests.support.known_bugs import check_promise, known_bug
from tests.test_unchanged_updates import (
    SUM_OF_DELTAS,
    build_model,
    publish_model,  # noqa: F401
    save_model,  # noqa: F401
    submit_alone,
)


@known_bug("N240", "an untrained commit that the site has forgotten is averaged in")
def test_commit_before_the_six_known_rounds_is_refused(publish_model, save_model):  # noqa: F811
    cluster = publish_model(build_model(0))
    means = [
        cluster.run_round({site: save_model(build_model(site + seed)) for site in (1, 2)})
        for seed in range(9)
    ]
    result = submit_alone(cluster, cluster.fetch_round(means[0], ".safetensors"))
    with check_promise():
        assert result.last_line.get("error") == "unchanged_update"


@known_bug("N240", "a changed counter hides that an update equals a deleted commit")
def test_deleted_commit_with_another_counter_is_refused(publish_model, save_model):  # noqa: F811
    cluster = publish_model(build_model(0))
    submit_alone(cluster, save_model(build_model(1))).expect_success()
    cluster.run_command("round", "delete", 1).expect_success()
    result = submit_alone(cluster, save_model({**build_model(0), "d_step_count": np.array(8)}))
    with check_promise():
        assert result.last_line.get("error") == "unchanged_update"


@known_bug("N241", "a copied tensor is compared only with the first 16 MiB of the base")
def test_differenced_tensor_that_starts_with_many_zeros_is_refused(publish_model, save_model):  # noqa: F811
    table = np.zeros(1 << 20, np.int64)
    base = {"table": np.append(table, 1), "weight": np.ones(8, np.float32)}
    cluster, path = publish_model(base, slices=16), save_model({**base, "table": np.append(table, 0)})
    result = submit_alone(cluster, path, {**SUM_OF_DELTAS, "base": 1}, base=1)
    with check_promise():
        assert result.last_line.get("error") == "invalid_value"


@known_bug("N241", "only the largest counter is compared with the base")
def test_any_counter_below_its_base_is_refused(publish_model, save_model):  # noqa: F811
    base = {"new_count": np.array(10), "old_count": np.array(300), "weight": np.ones(8, np.float32)}
    cluster = publish_model(base)
    path = save_model({**base, "new_count": np.array(50), "old_count": np.array(40)})
    result = submit_alone(cluster, path, {**SUM_OF_DELTAS, "base": 1}, base=1)
    with check_promise():
        assert result.last_line.get("error") == "invalid_value"
