"""P3: an offer names one update, even when another has the same transfer checksum."""

import numpy as np

from tests.support.command import EXIT_REFUSED

# The first and third 32-bit words of XXH3's default secret, which key one accumulator in two stripes.
SECRET_WORDS = (0x396CFEB8, 0x2C81017C)


def test_updates_with_equal_checksums_are_distinguished(start_cluster, tmp_path):
    """XXH3 multiplies odd words by even words XOR the secret. Where that is 0, two sign flips cancel."""
    first = np.ones(1024, np.float32)
    first.view(np.uint32)[[0, 16]] = SECRET_WORDS
    second = first.copy()
    second[[1, 17]] *= -1
    first_path, second_path = tmp_path / "first.npy", tmp_path / "second.npy"
    np.save(first_path, first)
    np.save(second_path, second)
    cluster = start_cluster(first_path, [1, 2], slices=1)
    round_number = cluster.run_round({1: first_path, 2: first_path})

    assert (
        cluster.submit_update(1, second_path, round_number).expect_error(EXIT_REFUSED)["error"] == "conflict"
    )
    updates = ["--update", f"1={second_path}", "--update", f"2={first_path}"]
    message = cluster.run_command("verify", round_number, *updates).expect_error(1)["message"]
    assert "not the one offered" in message and "site 1" in message
