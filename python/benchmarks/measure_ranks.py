"""Times `submit` and `fetch_into` of one site with 1 rank and with several, alternately."""

import argparse
import multiprocessing
import os
import resource
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor

import torch
import torch.distributed as distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

import shardfold

SHAPE = (1920, 2048)


def run_rank(
    client: shardfold.Client, round: int, store_path: str, rank: int, rank_count: int, max_rate: str | None
) -> tuple[float, float, float]:
    """Returns the seconds to submit and to fetch, and the megabytes that both add to the peak memory."""
    torch.set_num_threads(1)
    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=rank_count)
    mesh = init_device_mesh("cpu", (rank_count,))
    part_shape = (SHAPE[0] // rank_count, SHAPE[1])
    torch.manual_seed(round * rank_count + rank)
    parts = {spec["name"]: torch.randn(part_shape) for spec in client.list_tensors()}
    state = {name: DTensor.from_local(part, mesh, [Shard(0)]) for name, part in parts.items()}
    before_kibibytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss

    distributed.barrier()
    started_at = time.monotonic()
    client.submit(state, round, allow_unchanged=True, max_rate=max_rate, progress=False)
    submit_seconds = time.monotonic() - started_at
    for part in parts.values():
        part.zero_()
    distributed.barrier()
    started_at = time.monotonic()
    client.fetch_into(state, round, max_rate=max_rate, progress=False)
    fetch_seconds = time.monotonic() - started_at

    added_kibibytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before_kibibytes
    torch.manual_seed(round * rank_count + rank)
    assert all(torch.equal(part, torch.randn(part_shape)) for part in parts.values())
    return submit_seconds, fetch_seconds, added_kibibytes * 1024 / 1e6


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=500)
    parser.add_argument("--ranks", type=int, default=4, choices=[2, 3, 4, 5, 6, 8, 16])
    parser.add_argument("--aggregators", type=int, default=4)
    parser.add_argument("--max-rate", help="each rank's limit, such as 25MB/s")
    arguments = parser.parse_args()
    os.environ.update(MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="lo")
    tensor_count = max(1, round(arguments.megabytes * 1e6 / (4 * SHAPE[0] * SHAPE[1])))
    model = {f"layer.{index}": torch.empty(SHAPE) for index in range(tensor_count)}
    with shardfold.LocalCluster(model, [1], aggregators=arguments.aggregators, keep_rounds=1) as cluster:
        client = cluster.connect_site(1)
        for rank_count in [1, arguments.ranks] * 3:
            round_number = cluster.connect_operator().open_round(min_sites=1)["round"]
            with (
                tempfile.TemporaryDirectory() as directory,
                ProcessPoolExecutor(rank_count, multiprocessing.get_context("spawn")) as executor,
            ):
                common = (client, round_number, f"{directory}/store")
                futures = [
                    executor.submit(run_rank, *common, rank, rank_count, arguments.max_rate)
                    for rank in range(rank_count)
                ]
                submit, fetch, memory = map(max, zip(*(future.result() for future in futures), strict=True))
            print(f"{rank_count} ranks: submit {submit:.2f} s, fetch {fetch:.2f} s, {memory:.0f} MB added")


if __name__ == "__main__":
    run_benchmark()
