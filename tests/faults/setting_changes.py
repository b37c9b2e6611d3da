"""Changes a setting and attaches a metric during the faults, and checks that confirmed changes last."""

import random
import time

from tests.support.cluster import Cluster


class SettingChanger:
    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        # The last confirmed value, and those of later commands whose outcome is unknown.
        self.possible_counts = {3}
        self.confirmed_evaluations: dict[int, int] = {}

    def change_copy_count(self, generator: random.Random, max_delay_seconds: float) -> None:
        count = 2 if 3 in self.possible_counts else 3
        time.sleep(generator.uniform(0, max_delay_seconds))
        if self.cluster.run_command("settings", "set", copies=count).exit_code == 0:
            self.possible_counts.clear()
        self.possible_counts.add(count)

    def check_copy_count(self) -> None:
        status = self.cluster.wait_for_third_copies()
        count = status["settings"]["copies"]
        assert count in self.possible_counts, f"copies={count}, expected one of {self.possible_counts}"
        assert status["latest_committed_round"] is None or status["tolerated_failure_count"] >= count - 1
        self.possible_counts = {count}

    def attach_metric(self, round_number: int, value: int) -> None:
        """A later value for the same round is higher."""
        if self.cluster.run_command("round", "attach", round_number, metric=f"value={value}").exit_code == 0:
            self.confirmed_evaluations[round_number] = value

    def check_evaluations(self) -> None:
        for round_number, value in self.confirmed_evaluations.items():
            assert self.cluster.show_round(round_number)["evaluation"]["value"] >= value
