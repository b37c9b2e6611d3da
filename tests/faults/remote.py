"""Records one machine's share of a history, against a cluster whose faults something else injects."""

import random
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from tests.faults.harness import MIN_SITES
from tests.faults.history import HistoryWriter, Settings
from tests.faults.recorder import Recorder
from tests.support.cluster import Cluster


@dataclass(frozen=True)
class Share:
    """This machine runs `sites`, and as the operator opens the rounds if `invited_sites` is not empty."""

    sites: list[int]
    invited_sites: list[int]
    last_round: int
    pass_size: int | None
    upload_seconds: float


def record_share(profile_directory: Path, history_path: Path, settings: Settings, share: Share) -> None:
    """`profile_directory` has `operator.toml` and `sites/ID.toml`. The cluster must have had no round."""
    history = HistoryWriter(history_path)
    history.add_record(settings)
    recorder = Recorder(Cluster(profile_directory), history, settings.element_count)
    with ThreadPoolExecutor(len(share.sites) + 1) as executor:
        futures = [executor.submit(_run_site, recorder, site, share) for site in share.sites]
        if share.invited_sites:
            futures.append(executor.submit(_run_operator, recorder, share))
    for future in futures:
        future.result()


def _run_operator(recorder: Recorder, share: Share) -> None:
    while recorder.last_round < share.last_round:
        round_number = recorder.open_round(share.invited_sites, MIN_SITES, pass_size=share.pass_size)
        recorder.wait_for_outcome(round_number)
        recorder.show_round(round_number)


def _run_site(recorder: Recorder, site: int, share: Share) -> None:
    generator = random.Random(site)
    round_number = 0
    while round_number < share.last_round:
        round_number = recorder.wait_for_next_round(site, round_number)
        max_rate = f"{int(4 * recorder.element_count / share.upload_seconds * generator.uniform(1, 4))}B/s"
        update_seed, weight = generator.getrandbits(32), generator.randint(1, 4096)
        with recorder.submit_update(round_number, site, update_seed, weight, "committed", max_rate=max_rate):
            pass
        recorder.fetch_round(site, None)
