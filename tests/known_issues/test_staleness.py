"""Deltas from earlier bases."""

import numpy as np
from safetensors.numpy import load_file

from tests.support.known_bugs import check_promise, known_bug
from tests.support.models import save_models
from tests.test_optimizer import NESTEROV


@known_bug("M12", "stale deltas move a running statistic beyond every site's value")
def test_running_mean_stays_between_the_base_and_the_value_of_the_site(start_cluster, tmp_path):
    """Both times, the site trained from 1 to 0.25."""
    models = {index: {"norm.running_mean": np.float32([value])} for index, value in enumerate((1, -0.75))}
    paths = save_models(tmp_path, models)
    cluster = start_cluster(paths[0], [1], coordinators=1, aggregators=2, slices=1)
    cluster.run_command("model", "publish", paths[0]).expect_success()
    for base in (1, 2):
        round_number = cluster.open_round(base=base, min_sites=1, max_staleness=1, **NESTEROV)
        cluster.submit_update(1, paths[1], round_number, base=1).expect_success()
    (running_mean,) = load_file(cluster.fetch_round(3, ".safetensors"))["norm.running_mean"]
    with check_promise():
        assert 0.25 <= running_mean <= 1
