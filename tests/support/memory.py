"""Samples the memory of a cluster's aggregators."""

import re
import threading

from tests.support.cluster import Cluster
from tests.support.resources import get_memory_bytes

SAMPLE_INTERVAL_SECONDS = 0.2


def read_code_budget(cluster: Cluster, node: str) -> int:
    """Returns the bytes that the aggregator charged for mapped code when it last started."""
    return int(
        re.findall(r"code_bytes: (\d+)", cluster.get_data_directory(node).with_name("log").read_text())[-1]
    )


class MemoryMonitor:
    """A context manager that keeps each aggregator's largest sample in `peak_bytes`."""

    def __init__(self, cluster: Cluster):
        self._cluster = cluster
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._sample_memory)
        self.peak_bytes = dict.fromkeys(cluster.list_nodes("aggregator"), 0)

    def __enter__(self) -> "MemoryMonitor":
        self._thread.start()
        return self

    def __exit__(self, *_exception: object) -> None:
        self._stopping.set()
        self._thread.join()

    def _sample_memory(self) -> None:
        while True:
            for node in self._cluster.list_nodes("aggregator"):
                if pid := self._cluster.get_pid(node):
                    memory_bytes = get_memory_bytes(pid, self._cluster.get_data_directory(node))
                    self.peak_bytes[node] = max(self.peak_bytes.get(node, 0), memory_bytes)
            if self._stopping.wait(SAMPLE_INTERVAL_SECONDS):
                return
