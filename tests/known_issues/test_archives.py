"""Training that continues from an archive."""
# ruff: noqa: F811

from tests.support.known_bugs import check_promise, known_bug
from tests.support.object_store import BUCKET
from tests.support.reference import assert_same_tensors
from tests.test_archive import create_cluster, store  # noqa: F401
from tests.test_narrow_results import Federation, fetch_tensors
from tests.test_optimizer import SGD


@known_bug("N482", "a BF16 result is restored unrounded")
def test_restored_round_serves_the_archived_bf16_result(create_cluster, tmp_path):
    federation = Federation(create_cluster, tmp_path)
    cluster, archived = federation.cluster, federation.run_round(1, SGD)
    url = cluster.run_command("archive", f"s3://{BUCKET}/rounded").expect_success()["url"]
    restored = cluster.run_command("model", "publish", url).expect_success()["round"]
    assert_same_tensors(fetch_tensors(cluster, restored, dtype="f32"), federation.get_unrounded(archived))
    served = fetch_tensors(cluster, restored)
    with check_promise():
        assert_same_tensors(served, federation.expected_rounds[archived].result)
