"""Expected failures for the open bugs of the Flower connector. README.md lists them."""

from test_flower_strategy import LocalGrid, build_ones, cluster  # noqa: F401

from tests.support.known_bugs import check_promise, known_bug


@known_bug("M19", "without a recorded order, an app that repeats the received names trains another array")
def test_run_without_a_recorded_order_has_that_of_the_published_arrays(cluster):  # noqa: F811
    def increment_first_array(arrays):
        name = next(iter(arrays))
        return {name: arrays[name] + 1}

    cluster.connect_operator().publish(build_ones("encoder", "head"), new_layout=True)
    result = LocalGrid(cluster, increment_first_array).run_strategy({}, 1)
    with check_promise():
        assert result == {"encoder": 2, "head": 1}
