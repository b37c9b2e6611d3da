"""The metadata of a published file."""

from tests.support.known_bugs import check_promise, known_bug
from tests.test_publishing import publish_other_metadata


@known_bug("N180", "a publish without --new-layout keeps the model's metadata")
def test_published_file_keeps_its_metadata(start_cluster, tmp_path):
    _, metadata = publish_other_metadata(start_cluster, tmp_path)
    with check_promise():
        assert metadata["alpha"] == "32"
