"""Later saves that `submit DIR` does not search for, or takes for a part of the checkpoint."""

from tests.support.command import EXIT_USAGE
from tests.support.known_bugs import check_promise, known_bug
from tests.test_checkpoint_directories import MODEL, VECTOR, publish_model, save_in_order


def check_submit_is_refused(cluster, directory):
    result = cluster.submit_update(1, directory, cluster.open_round([1], min_sites=1))
    assert result.exit_code in (0, EXIT_USAGE), result
    with check_promise():
        assert result.exit_code == EXIT_USAGE


@known_bug("N135", "a later adapter without a model card looks like a further adapter of the earlier save")
def test_adapter_that_is_saved_after_a_peft_save_is_refused(start_cluster, tmp_path):
    adapter, directory = {"base_model.model.lora_A.weight": VECTOR}, tmp_path / "site"
    cluster = publish_model(start_cluster, tmp_path, adapter)
    names = [
        "README.md",
        "adapter_model.safetensors",
        "adapter_config.json",
        "trained/adapter_model.safetensors",
    ]
    save_in_order(directory, dict.fromkeys(names, adapter))
    check_submit_is_refused(cluster, directory)


@known_bug("N121", "the search ends after 20,000 entries below the third level")
def test_later_save_below_a_large_data_set_is_refused(start_cluster, tmp_path):
    cluster, directory = publish_model(start_cluster, tmp_path, MODEL), tmp_path / "site"
    images = "data/train/images/0"
    save_in_order(directory, dict.fromkeys(["model.safetensors", f"{images}/run/model.safetensors"], MODEL))
    for index in range(20_001):
        (directory / images / f"{index}.png").touch()
    check_submit_is_refused(cluster, directory)
