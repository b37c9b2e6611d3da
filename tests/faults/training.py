"""The operator's work between rounds: model changes, rollbacks, optimizers and revocations."""

import random
import signal
import time
from collections.abc import Callable
from pathlib import Path

from tests.faults.history import RevokedAccess
from tests.faults.recorder import Recorder
from tests.support.command import Process
from tests.support.recovery import LostPeriod, save_coordinators, wait_for_stored_heads

_OPTIMIZERS = [
    {"optimizer": "sgd", "learning_rate": 1.0, "momentum": 0.5},
    {"optimizer": "nesterov", "learning_rate": 0.7, "momentum": 0.9},
    {"optimizer": "adam", "learning_rate": 0.01, "beta1": 0.9, "beta2": 0.99, "epsilon": 0.001},
]
# No round invites the sites from this ID on.
_FIRST_REVOKED_SITE = 5000


class Trainer:
    def __init__(self, recorder: Recorder, committed_rounds: list[int]):
        self.recorder = recorder
        self.cluster = recorder.cluster
        self.committed_rounds = committed_rounds
        self._model_origin = 0
        self._has_used_optimizer = False
        self._revoked_profiles: list[Path] = []
        self._lost_element_count = 0
        self._lost_period: LostPeriod | None = None

    def prepare_round(self, generator: random.Random) -> dict[str, object]:
        """Returns the next round's options."""
        if generator.random() < 0.5:
            self._revoke_identities(self._add_identities())
        # The last three commits stay kept while a rollback and the next round commit.
        bases = [number for number in self.committed_rounds[-3:] if number >= self._model_origin]
        if (draw := generator.random()) < 0.3 or not bases:
            self._model_origin = self._change_model(generator)
        elif draw < 0.45:
            self._record_commit(self.recorder.roll_back_model(generator.choice(bases)))
        if generator.random() < 0.2:
            return self._get_mean_options()
        self._has_used_optimizer = True
        step = generator.choice(_OPTIMIZERS) | {"updates": generator.choice(["weights", "deltas"])}
        return {"base": self.committed_rounds[-1], "step": step}

    def lose_changes(self, generator: random.Random) -> dict[str, object]:
        """Changes the model and revokes identities, and restores the coordinators with only stale nodes."""
        cluster, element_count = self.cluster, self.recorder.element_count
        site = self._add_identities()
        snapshots = save_coordinators(cluster)

        def stop_aggregators(publish: Process) -> None:
            """They have seen the round open, and miss its commit."""
            publish.wait_for_bytes_sent(1)
            publish.send_signal(signal.SIGSTOP)
            aggregators = cluster.list_nodes("aggregator")
            wait_for_stored_heads(cluster, aggregators, self.recorder.last_round + 1, has_ended=False)
            self._lost_period = LostPeriod(cluster, snapshots)
            publish.send_signal(signal.SIGCONT)

        self._model_origin = (
            self._change_model(generator, stop_aggregators, max_rate=f"{element_count}B/s") + 1
        )
        self._revoke_identities(site)
        self._lost_period.restore_without_current_nodes()
        self._lost_element_count, self.recorder.element_count = self.recorder.element_count, element_count
        for profile in self._revoked_profiles[-2:]:
            cluster.run_command("renew", profile=profile).expect_success()
        return self._get_mean_options()

    def recover_changes(self) -> None:
        self._lost_period.recover_with_current_nodes()
        if self.committed_rounds[-1] < self._model_origin:
            self.recorder.element_count = self._lost_element_count

    def record_revoked_access(self) -> None:
        for profile in self._revoked_profiles:
            result = self.cluster.run_command("round", "list", profile=profile)
            self.recorder.history.add_record(RevokedAccess(profile.stem, result.exit_code, time.time()))

    def _get_mean_options(self) -> dict[str, object]:
        return {"optimizer": "none", "updates": "weights"} if self._has_used_optimizer else {}

    def _change_model(
        self, generator: random.Random, interrupt: Callable[[Process], None] | None = None, **options: object
    ) -> int:
        self.recorder.element_count += generator.choice([0, -1001, 1001])
        slice_count = generator.randint(5, 40)
        number = self.recorder.publish_model(
            generator.getrandbits(32), interrupt, slices=slice_count, **options
        )
        self._record_commit(number)
        return number

    def _record_commit(self, round_number: int) -> None:
        self.committed_rounds.append(round_number)
        self.recorder.show_round(round_number)
        self.recorder.fetch_round(None, round_number)

    def _add_identities(self) -> int:
        """Adds a site, and an operator that is named after it."""
        site = _FIRST_REVOKED_SITE + len(self._revoked_profiles)
        self.cluster.run_command("site", "add", site).expect_success()
        path = self._get_operator_profile(site)
        self.cluster.run_command("operator", "add", path.stem, output=path).expect_success()
        return site

    def _revoke_identities(self, site: int) -> None:
        path = self._get_operator_profile(site)
        self.cluster.run_command("site", "revoke", site).expect_success()
        self.cluster.run_command("operator", "revoke", path.stem).expect_success()
        self._revoked_profiles += [self.cluster.get_profile(site), path]

    def _get_operator_profile(self, site: int) -> Path:
        return self.cluster.directory / f"operator-{site}.toml"
