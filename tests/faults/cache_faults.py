"""An HTTP cache that dies, slows down and corrupts its entries, while the operator lists and removes it."""

import contextlib
import random
import threading

from tests.support.cache import Cache
from tests.support.cluster import Cluster
from tests.support.disks import flip_bits


def run_faulty_cache(cluster: Cluster, seed: int, stopping: threading.Event) -> None:
    generator = random.Random(f"{seed}/cache")
    with contextlib.closing(Cache(cluster)) as cache:
        faults = [
            cache.kill_process,
            lambda: cache.start_process("limit_rate 50k;"),
            lambda: flip_bits(cache.directory / "objects", generator, 0.5),
            lambda: cluster.run_command("cache", "remove", cache.url),
        ]
        while not stopping.is_set():
            cache.start_process()
            cluster.run_command("cache", "add", cache.url)
            stopping.wait(generator.uniform(1, 4))
            generator.choice(faults)()
            stopping.wait(generator.uniform(0, 2))
        assert cache.list_requested_paths(), "no reader has used the cache"
