"""Later saves that `submit DIR` does not notice."""

from tests.support.command import EXIT_USAGE
from tests.support.known_bugs import check_promise, known_bug
from tests.test_checkpoint_directories import MODEL, publish_model, save_beside_later_distcp


@known_bug("N117", "a later .distcp save with the tensors at its top level and an optimizer is not noticed")
def test_later_distcp_save_with_flat_keys_and_an_optimizer_is_refused(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    key_paths = [*((name,) for name in MODEL), ("optimizer", "param_groups", "0", "lr")]
    save_beside_later_distcp(directory, MODEL, key_paths)
    result = cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1))
    assert result.exit_code in (0, EXIT_USAGE), result
    with check_promise():
        assert result.exit_code == EXIT_USAGE
