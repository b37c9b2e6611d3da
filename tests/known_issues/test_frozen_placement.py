"""Placement of slices whose sizes differ."""

import numpy as np
from safetensors.numpy import save_file

from tests.support.known_bugs import check_promise, known_bug


@known_bug("N24", "a disk that is smaller than the model is charged as if all its slices were frozen ones")
def test_frozen_publish_opens_if_an_even_mix_of_slices_fits(start_cluster, tmp_path):
    path = tmp_path / "model.safetensors"
    save_file({"adapter": np.ones(100_000, np.float32), "base": np.ones(5_000_000, np.float32)}, path)
    cluster = start_cluster(path, [1, 2], aggregators=4, coordinators=1, disk_limit="15MB")
    result = cluster.run_command("model", "publish", path, freeze="base")
    with check_promise():
        assert result.exit_code == 0, result
