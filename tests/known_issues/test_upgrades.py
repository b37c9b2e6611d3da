"""Data that an earlier release has damaged."""

import pytest
from safetensors.numpy import load_file

from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until
from tests.test_compatibility import prepare_stored_cluster, stored_cluster  # noqa: F401


@known_bug("K4", "a round keeps the wrong model of a 0.2.0 recovery if the slice counts are equal")
@pytest.mark.parametrize("stored_cluster", ["0.2.0-renamed-upgraded"], indirect=True)
def test_upgrade_repairs_a_wrong_model_with_the_same_slice_count(stored_cluster):  # noqa: F811
    """Round 2 renamed the tensor, and `recover --skip-silent` skipped it. Round 3 averaged `original`.

    The merge of the two logs then gave round 3 the model of round 2, and snapshots have replaced that entry.
    """
    cluster = prepare_stored_cluster(stored_cluster)
    names = poll_until(
        lambda: list(load_file(cluster.fetch_round(3, ".safetensors"))), ["original"].__eq__, 5
    )
    with check_promise():
        assert names == ["original"]
