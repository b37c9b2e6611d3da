"""Checkpoints whose tensors a library has renamed."""

import numpy as np

from tests.support.command import EXIT_USAGE
from tests.support.known_bugs import check_promise, known_bug
from tests.test_checkpoint_directories import MODEL, publish_model, save_in_order


@known_bug("N161", "a later save whose tensors have other names is not noticed")
def test_later_npz_archive_with_renamed_tensors_is_refused(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    renamed = {f"language_model.{name}": tensor for name, tensor in MODEL.items()}
    save_in_order(directory, {"model.safetensors": MODEL})
    np.savez(directory / "trained.npz", **renamed)
    result = cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1))
    assert result.exit_code in (0, EXIT_USAGE), result
    with check_promise():
        assert result.exit_code == EXIT_USAGE
