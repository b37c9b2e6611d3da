"""Holds a history to the promises. Needs no cluster: it regenerates each update from its seed."""

import itertools
import signal
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TypeVar

import numpy as np

from tests.faults.history import (
    FORMAT_VERSION,
    Abort,
    Cutoff,
    Fetch,
    Incident,
    Machine,
    MachineFault,
    MemoryPeak,
    Observation,
    Open,
    Record,
    Repair,
    RevokedAccess,
    Settings,
    SiteFault,
    StoredCopies,
    Submit,
    Verification,
    compute_digest,
)
from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_USAGE
from tests.support.narrowing import narrow_model, round_result
from tests.support.optimizer import ExpectedRound
from tests.support.reference import compute_model_mean, generate_vector

RecordType = TypeVar("RecordType")


@dataclass(frozen=True)
class Violation:
    """`promise` is "P1" to "P5", "access" or "availability"."""

    promise: str
    description: str


def check_history(records: list[Record], clock_skew_seconds: float = 0.0) -> list[Violation]:
    """`clock_skew_seconds` bounds the difference between the clocks of the recording machines."""
    return list(_Checker(records, clock_skew_seconds).find_violations())


def _is_coordinator(node: str) -> bool:
    return node.startswith("coordinator")


class _Checker:
    def __init__(self, records: list[Record], clock_skew_seconds: float):
        self.records = records
        self.clock_skew_seconds = clock_skew_seconds
        (self.settings,) = set(self.select_records(Settings))
        if self.settings.format_version != FORMAT_VERSION:
            raise ValueError(f"history format_version={self.settings.format_version} is not {FORMAT_VERSION}")
        self.opens = {record.round: record for record in self.select_records(Open)}
        # The earliest observation of each round's final state.
        self.outcomes = {
            record.round: record
            for record in sorted(self.select_records(Observation), key=lambda shown: -shown.end)
            if record.state in ("committed", "aborted")
        }
        self.committed = {number for number, shown in self.outcomes.items() if shown.state == "committed"}
        # The reference that readers got, for each round that is already checked.
        self.expected_rounds: dict[int, ExpectedRound] = {}
        self.machine_faults = self.select_records(MachineFault)
        self.machines = {
            node: machine.name for machine in self.select_records(Machine) for node in machine.nodes
        }
        # Each record that proves that its round was committed by its `end`.
        self.commit_proofs = [
            *(shown for shown in self.select_records(Observation) if shown.state == "committed"),
            *(submit for submit in self.select_records(Submit, exit_code=0, until="committed")),
            *self.select_records(Fetch, exit_code=0),
        ]

    def select_records(self, record_type: type[RecordType], **fields: object) -> list[RecordType]:
        return [
            record
            for record in self.records
            if isinstance(record, record_type)
            and all(getattr(record, name) == value for name, value in fields.items())
        ]

    def get_machine(self, node: str) -> str:
        return self.machines.get(node, node)

    def is_before(self, first_time: float, second_time: float) -> bool:
        return first_time + self.clock_skew_seconds < second_time

    def find_violations(self) -> Iterator[Violation]:
        if len(self.opens) != len(self.select_records(Open)):
            yield Violation("P1", "a round number was used twice")
        for _, opened in sorted(self.opens.items()):
            if outcome := self.outcomes.get(opened.round):
                yield from self.check_observations(outcome)
                yield from self.check_site_lists(outcome)
                yield from self.check_answers(outcome)
                yield from self.check_cutoff(outcome)
                yield from self.check_output(opened, outcome)
                yield from self.check_availability(opened, outcome)
            else:
                yield Violation("availability", f"round {opened.round} neither committed nor aborted")
        for fetch in self.select_records(Fetch):
            yield from self.check_fetch(fetch)
        for access in self.select_records(RevokedAccess):
            if access.exit_code != EXIT_REFUSED:
                yield Violation("access", f"{access} was not refused")
        for peak in self.select_records(MemoryPeak):
            if peak.peak_bytes > self.settings.memory_limit_bytes:
                yield Violation("P5", f"{peak} exceeds memory_limit_bytes={self.settings.memory_limit_bytes}")
        for incident in self.select_records(Incident):
            yield Violation("availability", incident.description)

    def check_observations(self, outcome: Observation) -> Iterator[Violation]:
        """An outcome is final once any client has seen it, and only an abort undoes an acceptance."""
        proofs = [outcome, *(proof for proof in self.commit_proofs if proof.round == outcome.round)]
        final_time = min(proof.end for proof in proofs)
        for shown in self.select_records(Observation, round=outcome.round):
            is_final = shown.state in ("committed", "aborted") or self.is_before(final_time, shown.start)
            if is_final and (shown.state, shown.accepted) != (outcome.state, outcome.accepted):
                yield Violation("P1", f"{shown} contradicts {outcome}")
            elif outcome.state == "committed" and not set(shown.accepted) <= set(outcome.accepted):
                yield Violation("P3", f"a site accepted in {shown} is missing from {outcome}")

    def check_site_lists(self, outcome: Observation) -> Iterator[Violation]:
        """A commit lists each site that offered exactly once: as accepted, or as refused with a reason."""
        if outcome.state != "committed":
            return
        refused = {refusal["site"] for refusal in outcome.refused if refusal["reason"]}
        observations = self.select_records(Observation, round=outcome.round)
        offered = {site for shown in observations for site in shown.offered}
        if sorted(outcome.accepted) != sorted(set(outcome.accepted) & offered - refused):
            yield Violation("P3", f"an accepted site is repeated, refused or without an offer in {outcome}")
        for site in sorted(offered - refused - set(outcome.accepted)):
            yield Violation("P5", f"site {site} offered and was dropped without a reason: {outcome}")

    def check_answers(self, outcome: Observation) -> Iterator[Violation]:
        """What each site was told agrees with the round's outcome."""
        submits = self.select_records(Submit, round=outcome.round)
        for submit in submits:
            if submit.exit_code == 0 and outcome.state == "committed":
                is_consistent = submit.site in outcome.accepted
            elif submit.exit_code == 0:
                is_consistent = submit.until == "accepted"
            else:
                is_consistent = submit.exit_code != EXIT_ABORTED or outcome.state == "aborted"
            if not is_consistent:
                yield Violation("P3", f"{submit} contradicts {outcome}")
        if outcome.state == "committed":
            for site in outcome.accepted:
                if not self.list_possible_updates(outcome.round, site):
                    site_submits = [submit for submit in submits if submit.site == site]
                    yield Violation(
                        "P3", f"round {outcome.round} accepted site {site}, whose submits were {site_submits}"
                    )

    def list_possible_updates(self, round_number: int, site: int) -> set[tuple[int, int]]:
        """Returns each (update_seed, weight) of `site` that the result may contain, given its answers."""
        submits = self.select_records(Submit, round=round_number, site=site)
        sent = {(submit.update_seed, submit.weight) for submit in submits}
        confirmed = {(submit.update_seed, submit.weight) for submit in submits if submit.exit_code == 0}
        refused = {
            (submit.update_seed, submit.weight) for submit in submits if submit.exit_code == EXIT_REFUSED
        }
        return set() if len(confirmed) > 1 else (confirmed or sent) - refused

    def check_cutoff(self, outcome: Observation) -> Iterator[Violation]:
        """A site that first submits after the cutoff is refused as `late`."""
        submits = self.select_records(Submit, round=outcome.round)
        for cutoff in self.select_records(Cutoff, round=outcome.round):
            early_sites = {submit.site for submit in submits if not self.is_before(cutoff.end, submit.start)}
            for submit in submits:
                is_late = submit.exit_code == EXIT_REFUSED and submit.message.startswith("late")
                is_refused = is_late or submit.exit_code == EXIT_ABORTED or self.was_killed(submit)
                if submit.site not in early_sites and (submit.site in outcome.accepted or not is_refused):
                    yield Violation("P4", f"{submit} started after {cutoff} and was not refused")

    def check_output(self, opened: Open, outcome: Observation) -> Iterator[Violation]:
        """Every download of a committed round equals the sequential reference."""
        if outcome.state != "committed":
            return
        if len(outcome.accepted) < opened.min_sites or not set(outcome.accepted) <= set(opened.sites):
            yield Violation("P3", f"{outcome} does not satisfy {opened}")
            return
        fetches = self.select_records(Fetch, round=outcome.round, exit_code=0)
        digests = {fetch.digest for fetch in fetches if not fetch.dtype}
        unrounded_digests = {fetch.digest for fetch in fetches if fetch.dtype}
        verifications = self.select_records(Verification, round=outcome.round)
        for problem in (problem for verification in verifications for problem in verification.problems):
            yield Violation("P2", f"round {outcome.round}: {problem}")
        expected_rounds = {} if verifications else dict(self.compute_expected_rounds(outcome))
        if not fetches and not verifications and not self.select_records(Incident):
            yield Violation("availability", f"round {outcome.round} was never downloaded")
        if len(digests) > 1:
            yield Violation("P1", f"readers of round {outcome.round} got {len(digests)} different outputs")
        if digests and expected_rounds and not digests & set(expected_rounds):
            yield Violation("P2", f"round {outcome.round} differs from the reference over {outcome.accepted}")
        for digest in digests & set(expected_rounds):
            self.expected_rounds[outcome.round] = expected_rounds[digest]
            expected = expected_rounds[digest]
            if unrounded_digests - {compute_digest((expected.result | expected.master_weights)["vector"])}:
                yield Violation(
                    "P2", f"the unrounded result of round {outcome.round} differs from the reference"
                )
            for stored in self.select_records(StoredCopies, round=outcome.round):
                yield from self.check_copies(opened, stored, expected_rounds[digest].result["vector"])

    def check_copies(self, opened: Open, stored: StoredCopies, reference: np.ndarray) -> Iterator[Violation]:
        """Each slice has the reference's bytes on two machines, or had them on a disk that is failing."""
        if self.has_multiple_failures(opened.start, stored.end, opened.start, only_disks=True):
            return
        failures = self.list_failures(stored.start, stored.end, opened.start, only_disks=True)
        failing_nodes = {node for node, _, _ in failures if not _is_coordinator(node)}
        remaining_bytes = reference.view(np.uint8)
        for slice_index in itertools.count():
            copies = [
                copy
                for copy in stored.copies
                if copy["slice"] == slice_index
                and copy["digest"] == compute_digest(remaining_bytes[: copy["byte_count"]])
            ]
            holders = {copy["node"] for copy in copies}
            damaged_nodes = {
                node
                for fault in self.machine_faults
                if fault.disk != "intact"
                and (fault.damaged_slices is None or [stored.round, slice_index] in fault.damaged_slices)
                for node in fault.nodes
            }
            if len(set(map(self.get_machine, holders | (failing_nodes & damaged_nodes)))) < 2:
                yield Violation(
                    "P1", f"slice {slice_index} of round {stored.round} has {holders=} at {stored.end}"
                )
            if not copies or not (remaining_bytes := remaining_bytes[copies[0]["byte_count"] :]).size:
                return

    def compute_expected_rounds(self, outcome: Observation) -> Iterator[tuple[str, ExpectedRound]]:
        """Yields each output that the sites' answers allow, with its digest."""
        opened = self.opens[outcome.round]
        base, element_count = (
            self.expected_rounds.get(opened.base),
            opened.element_count or self.settings.element_count,
        )
        if base is None and (opened.step or not opened.sites):
            # The base has a violation of its own.
            return
        possible_updates = [self.list_possible_updates(outcome.round, site) for site in outcome.accepted]
        for choice in itertools.product(*possible_updates):
            updates, weights = {}, {}
            for site, (update_seed, weight) in zip(outcome.accepted, choice, strict=True):
                updates[site] = narrow_model(
                    {"vector": generate_vector([update_seed, site], element_count)}, opened.update_dtype
                )
                weights[site] = weight
            if opened.step:
                reference = base.apply_step(updates, weights, result_dtype=opened.result_dtype, **opened.step)
            elif updates:
                mean = compute_model_mean(updates, weights)
                reference = ExpectedRound(round_result(mean) if opened.result_dtype == "bf16" else mean, mean)
            else:
                reference = base
            yield compute_digest(reference.result["vector"].astype(np.float32)), reference

    def check_fetch(self, fetch: Fetch) -> Iterator[Violation]:
        """A download is a committed round that is not stale, or an error without output."""
        known_rounds = {proof.round for proof in self.commit_proofs if self.is_before(proof.end, fetch.start)}
        latest_round = max(known_rounds, default=0)
        if fetch.exit_code == 0:
            if fetch.digest is None:
                yield Violation("P1", f"{fetch} succeeded without output")
            if fetch.round not in self.opens or fetch.round in set(self.outcomes) - self.committed:
                yield Violation("P1", f"{fetch} returned a round that did not commit")
            if fetch.requested_round is None and fetch.round < latest_round:
                yield Violation("P1", f"{fetch} is stale: round {latest_round} had already committed")
            if fetch.requested_round not in (None, fetch.round):
                yield Violation("P1", f"{fetch} returned another round")
        elif fetch.digest is not None:
            yield Violation("P1", f"{fetch} failed and left an output")
        elif fetch.exit_code > 0:
            round_number = fetch.requested_round or latest_round
            if round_number in known_rounds and self.must_be_readable(round_number, fetch):
                yield Violation("P1", f"{fetch} failed with at most one machine failing")

    def must_be_readable(self, round_number: int, fetch: Fetch) -> bool:
        """Two copies mean that a retained round survives the failure of any one machine."""
        newer_count = sum(
            number > round_number and not self.is_before(fetch.end, opened.start)
            for number, opened in self.opens.items()
        )
        opened_time = self.opens[round_number].start
        return (
            newer_count < self.settings.keep_rounds
            and not self.has_multiple_failures(fetch.start, fetch.end, opened_time, only_disks=False)
            and not self.has_multiple_failures(opened_time, fetch.end, opened_time, only_disks=True)
        )

    def list_failures(
        self, start: float, end: float, written_time: float, only_disks: bool
    ) -> list[tuple[str, float, float]]:
        """Returns the node, start and end of each failure between `start` and `end`.

        An aggregator's corruption since `written_time` counts as a failure until its `Repair`.
        For a round that had three copies, the first node of a fault does not count.
        """
        intervals = []
        for fault in self.machine_faults:
            has_third_copies = written_time < (fault.third_copies_time or 0)
            for node in fault.nodes[has_third_copies:]:
                fault_end = fault.end
                is_latent = fault.disk == "corrupt" and not _is_coordinator(node)
                if is_latent and not self.is_before(fault.end, written_time):
                    repairs = self.select_records(Repair, node=node)
                    fault_end = min(
                        (repair.end for repair in repairs if repair.end > fault.start), default=end
                    )
                is_outside = self.is_before(fault_end, start) or self.is_before(end, fault.start)
                if not is_outside and (fault.disk != "intact" or not only_disks):
                    intervals.append((node, fault.start, fault_end))
        return intervals

    def has_multiple_failures(self, start: float, end: float, written_time: float, only_disks: bool) -> bool:
        """Says whether two of `list_failures` affect different machines of one role at once."""
        intervals = self.list_failures(start, end, written_time, only_disks)
        return any(
            self.get_machine(first_node) != self.get_machine(second_node)
            and _is_coordinator(first_node) == _is_coordinator(second_node)
            and max(first_start, second_start) <= min(first_end, second_end)
            for (first_node, first_start, first_end), (second_node, second_start, second_end) in (
                itertools.combinations(intervals, 2)
            )
        )

    def check_availability(self, opened: Open, outcome: Observation) -> Iterator[Violation]:
        """Unless two disks fail at once, no round aborts and no healthy site is dropped."""
        if self.has_multiple_failures(opened.start, outcome.end, opened.start, only_disks=True):
            return
        submits = self.select_records(Submit, round=outcome.round)
        healthy_sites = {submit.site for submit in submits} - self.list_unhealthy_sites(outcome.round)
        cutoffs = self.select_records(Cutoff, round=outcome.round)
        observations = self.select_records(Observation, round=outcome.round)
        # A submission that overlaps the cutoff may fall on either side of it. One that is killed before its
        # first byte may not have offered.
        on_time_sites = healthy_sites & {
            submit.site
            for submit in submits
            if (
                (submit.bytes_sent > 0 or not self.was_killed(submit))
                and all(self.is_before(submit.end, cutoff.start) for cutoff in cutoffs)
            )
            or any(submit.site in shown.offered for shown in observations)
        }
        if outcome.state == "committed":
            for site in sorted(on_time_sites - set(outcome.accepted)):
                yield Violation("availability", f"healthy site {site} was dropped: {outcome}")
        elif len(on_time_sites) >= opened.min_sites and not self.is_abort_permitted(opened, outcome):
            yield Violation("availability", f"round {outcome.round} aborted: {outcome}")
        for submit in submits:
            is_answer = submit.exit_code in (0, EXIT_REFUSED, EXIT_ABORTED)
            if not is_answer and not self.was_killed(submit) and not self.has_changed_file(submit):
                yield Violation("availability", f"a site got no answer: {submit}")

    def is_abort_permitted(self, opened: Open, outcome: Observation) -> bool:
        """The operator asked for it, or no holder was up while two machines failed for two site timeouts."""
        if self.select_records(Abort, round=outcome.round):
            return True
        failures = self.list_failures(opened.start, outcome.end, opened.start, only_disks=False)
        aggregator_failures = [failure for failure in failures if not _is_coordinator(failure[0])]
        return "no holder" in (outcome.abort_reason or "") and any(
            self.get_machine(first_node) != self.get_machine(second_node)
            and min(first_end, second_end, outcome.end) - max(first_start, second_start, opened.start)
            >= 2 * self.settings.site_timeout_seconds
            for (first_node, first_start, first_end), (second_node, second_start, second_end) in (
                itertools.combinations(aggregator_failures, 2)
            )
        )

    def has_changed_file(self, submit: Submit) -> bool:
        return submit.exit_code == EXIT_USAGE and bool(
            self.select_records(SiteFault, kind="corrupt", round=submit.round, site=submit.site)
        )

    def was_killed(self, submit: Submit) -> bool:
        return submit.exit_code == -signal.SIGKILL and bool(
            self.select_records(SiteFault, round=submit.round, site=submit.site)
        )

    def list_unhealthy_sites(self, round_number: int) -> set[int]:
        """A site that recovers within half of `site_timeout_seconds` still counts as healthy."""
        return {
            fault.site
            for fault in self.select_records(SiteFault, round=round_number)
            if fault.end is None or fault.end - fault.start > self.settings.site_timeout_seconds / 2
        }
