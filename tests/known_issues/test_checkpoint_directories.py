"""Checkpoints whose tensors a library has renamed."""

from safetensors.numpy import save_file

from tests.support.command import EXIT_USAGE
from tests.support.known_bugs import check_promise, known_bug
from tests.test_checkpoint_directories import MODEL, publish_model, save_in_order


@known_bug("N160", "fetch --skip-frozen deletes frozen tensors that its output has under other names")
def test_skip_frozen_deletes_no_renamed_frozen_tensor(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL, freeze="embed"), tmp_path / "site"
    directory.mkdir()
    save_file({name.replace("embed", "wte"): MODEL[name] for name in MODEL}, directory / "model.safetensors")
    result = cluster.run_command("fetch", directory, "--skip-frozen")
    assert result.exit_code in (0, EXIT_USAGE), result
    with check_promise():
        assert result.exit_code == EXIT_USAGE


@known_bug("N161", "a later save whose tensors have other names is not noticed")
def test_later_save_with_renamed_tensors_is_refused(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    renamed = {f"_orig_mod.{name}": tensor for name, tensor in MODEL.items()}
    save_in_order(directory, {"model.safetensors": MODEL, "state/model.safetensors": renamed})
    result = cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1))
    assert result.exit_code in (0, EXIT_USAGE), result
    with check_promise():
        assert result.exit_code == EXIT_USAGE
