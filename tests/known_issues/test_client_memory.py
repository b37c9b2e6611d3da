"""The memory bound of the clients."""

from tests.support.known_bugs import check_promise, known_bug
from tests.test_client_memory import MEMORY_LIMIT_BYTES, measure_expert_peaks


@known_bug("N848", "a client needs about 1.5 kB for each tensor")
def test_model_of_250000_tensors_fits_the_bound(start_cluster, tmp_path):
    peaks = measure_expert_peaks(start_cluster, tmp_path, 250_000)
    with check_promise():
        assert max(peaks) < MEMORY_LIMIT_BYTES
