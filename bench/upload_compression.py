"""Times rounds of real training updates on limited links, with compression over the time without it.

    python -m bench.upload_compression DIRECTORY...

Each directory has `base.safetensors`, and the float32 weights trained from it as `site_*.safetensors`.
The kernel limits the links inside a private network, so it needs root and nftables. Times run from the start
of the `submit` processes to their exit. docs/compression.md has the figures.
"""

import argparse
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import load_file

from tests.support.cluster import Cluster


def load_vector(path: Path, megabyte_count: float) -> NDArray[np.float32]:
    """Repeats the tensors. Blocks are encoded independently, so the repetition does not compress."""
    tensors = [tensor.ravel() for _, tensor in sorted(load_file(path).items())]
    return np.resize(np.concatenate(tensors), int(megabyte_count * 250_000))


def measure_round(cluster: Cluster, paths: dict[int, Path], flags: list[object]) -> tuple[float, int]:
    """Returns the seconds and the wire bytes."""
    round_number, started_at = cluster.open_round(base=1), time.monotonic()
    submits = [
        cluster.start_command("submit", path, *flags, site=site, round=round_number, base=1)
        for site, path in paths.items()
    ]
    for submit in submits:
        submit.child.wait()
    seconds = time.monotonic() - started_at
    return seconds, sum(submit.wait_for_exit().expect_success()["wire_bytes"] for submit in submits)


def measure_cases(arguments: argparse.Namespace, data_directory: Path, cluster: Cluster) -> None:
    directory = cluster.directory.parent
    base, base_path = (
        load_vector(data_directory / "base.safetensors", arguments.megabytes),
        directory / "base.f32",
    )
    base.tofile(base_path)
    weights, deltas = {}, {}
    for site, path in enumerate(sorted(data_directory.glob("site_*.safetensors"))):
        weights[site], deltas[site] = directory / f"weights-{site}.f32", directory / f"deltas-{site}.f32"
        vector = load_vector(path, arguments.megabytes)
        vector.tofile(weights[site])
        (vector - base).tofile(deltas[site])
    cluster.create(base_path, weights, aggregators=arguments.aggregators, keep_rounds=2)
    cluster.run_command("model", "publish", base_path).expect_success()
    cluster.run_command("round", "pin", 1).expect_success()
    assert cluster.network is not None
    for site in weights if arguments.uplink_mbit else []:
        cluster.network.limit_uplink(f"site-{site}", arguments.uplink_mbit)
    for node in cluster.list_nodes("aggregator") if arguments.ingress_mbit else []:
        cluster.network.limit_ingress(cluster.get_listen_ports(node), arguments.ingress_mbit)

    cases: dict[str, tuple[dict[int, Path], list[object]]] = {
        "raw": (weights, ["--no-compression"]),
        "weights": (weights, []),
        "weights with the base": (weights, ["--reference", base_path]),
        "deltas": (deltas, []),
    }
    samples = [
        {name: measure_round(cluster, *case) for name, case in cases.items()}
        for _ in range(arguments.repetitions)
    ]
    raw_seconds = statistics.median(sample["raw"][0] for sample in samples)
    for name in cases:
        times = sorted(sample[name][0] / raw_seconds for sample in samples)
        size = statistics.median(sample[name][1] / sample["raw"][1] for sample in samples)
        summary = f"{statistics.median(times):.3f} ({times[0]:.3f} to {times[-1]:.3f}) of {raw_seconds:.3f} s"
        print(f"{data_directory.name:14} {name:22} size {size:.3f}, time {summary}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directories", type=Path, nargs="+")
    parser.add_argument("--megabytes", type=float, default=100)
    parser.add_argument("--aggregators", type=int, default=2)
    parser.add_argument("--uplink-mbit", type=float, default=100, help="of each site; 0 is no limit")
    parser.add_argument("--ingress-mbit", type=float, default=0, help="of each aggregator")
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--directory", default="/var/tmp", help="a directory on the disk to use")
    arguments = parser.parse_args()
    for data_directory in arguments.data_directories:
        with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
            cluster = Cluster(Path(directory, "cluster"), isolated=True)
            try:
                measure_cases(arguments, data_directory, cluster)
            finally:
                cluster.close()


if __name__ == "__main__":
    main()
