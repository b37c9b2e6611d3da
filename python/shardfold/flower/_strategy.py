"""The ServerApp's side."""

import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from copy import copy
from logging import INFO, WARNING
from typing import Any, cast

from flwr.app import Array, ArrayRecord, ConfigRecord, Message, MessageType, MetricRecord, RecordDict
from flwr.common import log
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAvg, Result

from shardfold._site_loop.rounds import check_result_kind, is_downloadable
from shardfold._tensors import FilePath
from shardfold._ties import check_ties, index_specs
from shardfold.client import Operator
from shardfold.errors import AbortedError, ShardfoldError, build_argument_error
from shardfold.flower._grid import observe_grid
from shardfold.flower._mean_privacy import MeanPrivacy, build_exposure_error, build_message_error
from shardfold.flower._records import (
    ORDER_KEY,
    OUTAGE_TIMEOUT,
    RECORD_KEY,
    build_resumed_names,
    collect_data,
    convert_record,
    encode_stored_names,
    fetch_record,
    find_stored_names,
    has_evident_order,
    read_stored_names,
    view_record,
)
from shardfold.flower._wrappers import (
    RunSettings,
    inspect_callers,
    install_end_observer,
    register_end_callback,
)
from shardfold.optimizer import Optimizer
from shardfold.views import ModelDescription, RoundView

# The metric of a published round whose arrays a wrapper has passed only to `configure_evaluate`.
EVALUATION_MARK = "is_flower_evaluation"


def _end_round(operator: Operator, round: int, is_hidden: bool) -> None:
    """Aborts a live `round`, which would block the next, and deletes a mean that has no noise."""
    with suppress(ShardfoldError):
        operator.abort_round(round)
    if is_hidden:
        with suppress(ShardfoldError):
            operator.delete_round(round)


def _build_order_error() -> ShardfoldError:
    return build_argument_error(
        "initial_arrays is empty, the cluster's model records no order of the arrays, and the nodes' "
        "replies show none; pass array_names= to the strategy, with the names in the app's order"
    )


def _has_moments(view: RoundView) -> bool:
    algorithm = view["optimizer"]["algorithm"] if view["optimizer"] else {}
    return any(constants.get("momentum") != 0 for constants in algorithm.values())


class ShardfoldFedAvg(FedAvg):
    """`FedAvg` whose arrays are averaged by a shardfold cluster. Other arguments are those of `FedAvg`.

    `profile` is the operator's profile and defaults to `SHARDFOLD_PROFILE`. A round with fewer than
    `min_sites` accepted sites aborts and leaves the model unchanged. With `fetch_results=False` the ServerApp
    downloads nothing, and `evaluate_fn` and the result get empty arrays. `rounds` maps each Flower round that
    committed to the cluster's record of it. `tied` maps the name of each copy of a tied tensor to the name
    that the cluster's model stores, unless the model's metadata does. `array_names` are the names of the
    arrays in the app's order, for a run with empty initial arrays.

    A wrapper or subclass may add noise to a mean, so sites can then read only the arrays that it passes on,
    which costs one publish in each round. `expose_means=True` declares that it adds none.

    `default_timeout` is each round's cutoff in seconds, under a loop that is no `start` with a `timeout`.
    """

    def __init__(
        self,
        *arguments: Any,
        profile: FilePath | None = None,
        min_sites: int = 2,
        fetch_results: bool = True,
        tied: Mapping[str, str] | None = None,
        array_names: Sequence[str] | None = None,
        expose_means: bool = False,
        default_timeout: float = 3600.0,
        **options: Any,
    ) -> None:
        super().__init__(*arguments, **options)
        install_end_observer()
        self.operator = Operator(profile)
        # For the calls of a run that has reached the cluster.
        self._waiting_operator = Operator(profile, connect_timeout=OUTAGE_TIMEOUT)
        self.min_sites = min_sites
        self.fetch_results = fetch_results
        self.expose_means = expose_means
        self.default_timeout = default_timeout
        self.tied = dict(tied or {})
        self.array_names = None if array_names is None else list(array_names)
        self.rounds: dict[int, RoundView] = {}
        self._site_by_node: dict[int, int] = {}
        self._open_round: int | None = None
        # A wrapper strategy can skip `aggregate_train` and does not call `start`, so every later step
        # closes this stack, as does the interpreter's exit.
        self._round_cleanup = ExitStack()
        weakref.finalize(self, self._round_cleanup.close)
        # The committed round that holds the global model, and that model as the ServerApp last saw it.
        self._base: int | None = None
        self._base_arrays: dict[str, Array] = {}
        self._stored_names: dict[str, str] = {}
        self._declared_ties: dict[str, str] = {}
        self._is_order_presumed = False
        self._repeat_round: Callable[[], list[Message]] = list
        self._adds_noise = False
        # The frozen arrays of the last mean, before a wrapper added noise to them.
        self._frozen_arrays: dict[str, Array] = {}
        # Set under a wrapper or subclass whose effect on the mean is unknown.
        self._privacy: MeanPrivacy | None = None
        # The run, while the latest round may have other arrays that a wrapper evaluates.
        self._evaluated_run: RunSettings | None = None
        self._evaluation_cleanup = ExitStack()
        # Set while another strategy's `start` runs, which may call no later method of this one.
        self._wrapper_grid: Grid | None = None

    def start(self, *arguments: Any, **options: Any) -> Result:
        """Runs `FedAvg.start`. `timeout` is each round's cutoff, and its deadline is twice that.

        Empty `initial_arrays` continue from the cluster's latest committed round.
        """
        with self._evaluation_cleanup, self._round_cleanup:
            result = super().start(*arguments, **options)
            self._finish_run(result)
            return result

    def _finish_run(self, result: Result) -> None:
        with self._evaluation_cleanup, self._round_cleanup:
            self._publish_result(result.arrays, is_final=True)

    def build_optimizer(self, server_round: int) -> Optimizer | None:
        """Returns the step that the cluster applies in `server_round`. `None` commits the mean."""
        return None

    def _cut_off_when_decided(self, pending_nodes: set[int]) -> None:
        """Sites reply after acceptance, which needs the cutoff if another site failed before its offer."""
        if self._open_round is None:
            return
        view = self._waiting_operator.get_round(self._open_round)
        pending_sites = {self._site_by_node.get(node) for node in pending_nodes}
        if view["state"] == "open" and pending_sites <= set(view["offered"]):
            self._waiting_operator.cut_off_round(self._open_round)

    def _set_base(self, round: int, arrays: ArrayRecord) -> None:
        self._base = round
        self._base_arrays = {name: copy(array) for name, array in arrays.items()}

    def _publish_if_changed(self, arrays: ArrayRecord, is_evaluation: bool = False) -> int:
        """Returns the committed round that holds `arrays`."""
        view = None if self._base is None else self._waiting_operator.get_round(self._base)
        if view and collect_data(arrays) == collect_data(self._base_arrays):
            if is_downloadable(view) and self._base != self._open_round:
                return view["round"]
        elif view and _has_moments(view):
            raise build_argument_error(
                f"a wrapper changed the result of round {self._base}, and publishing that would discard the "
                "optimizer's state; use ShardfoldFedAvg, or make the change in the ClientApp"
            )
        if self._privacy:
            self._privacy.check_publication(arrays)
        if is_evaluation:
            self._check_retention()
        if not arrays:
            self._wait_for_live_round()
        model = self._waiting_operator.describe_model()
        check_ties(self.tied, arrays or self.tied, model)
        tied = self._declared_ties = model["tied"] | self.tied
        if arrays:
            if self._base is None and self.array_names not in (None, list(arrays)):
                raise build_argument_error(f"initial_arrays has the names {list(arrays)}, not array_names")
            # Only the initial arrays show the ties, because noise makes the copies differ.
            if self._base is None or list(arrays) != list(self._stored_names):
                self._stored_names = find_stored_names(arrays, model, tied)
                self._is_order_presumed = False
            stored = view_record(arrays, self._stored_names, arrays if self._adds_noise else tied)
            base = self._publish_arrays(stored, model, is_evaluation)
        else:
            self._stored_names = build_resumed_names(model, self.tied)
            self._is_order_presumed = self.array_names is None and read_stored_names(model) is None
            if self.array_names is not None:
                self._select_names(self.array_names, model)
            base = self._find_latest_visible_round()
        self._set_base(base, arrays)
        if self._privacy and view and view["is_hidden_from_sites"]:
            _end_round(self._waiting_operator, view["round"], is_hidden=True)
        return base

    def _check_retention(self) -> None:
        """The last round to train from must outlast a hidden mean and the arrays of an evaluation."""
        keep_rounds = (self._waiting_operator.get_status()["settings"] or {}).get("keep_rounds")
        required_count = 3 if self._privacy else 2
        if keep_rounds is not None and keep_rounds < required_count:
            raise build_argument_error(
                f"a wrapper evaluates other arrays than the global ones, and with keep_rounds={keep_rounds} "
                f"their publish deletes those; run `shardfold settings set --keep-rounds {required_count}`"
            )

    def _check_read_access(self) -> None:
        """A published mean includes no site, and no round invites the nodes that evaluate it."""
        settings = self._waiting_operator.get_status()["settings"] or {}
        if self.fraction_evaluate > 0 and settings.get("read_access") == "contributors":
            raise build_argument_error(
                "with read_access=contributors, no node may evaluate the arrays that a wrapper or "
                "subclass passes on; pass fraction_evaluate=0, or run `shardfold settings set --read-access "
                "all`"
            )

    def _publish_result(self, arrays: ArrayRecord | None, is_final: bool) -> None:
        """Makes the run's global `arrays` the latest round, unless a wrapper may yet add noise to them."""
        privacy, result = self._privacy, convert_record(arrays, self._base_arrays)
        if self._base is None or arrays is None or result is None:
            return
        if not privacy:
            # A wrapper that adds or casts arrays undoes that before the next round.
            if collect_data(result) == collect_data(arrays):
                self._publish_if_changed(result)
            return
        privacy.result_data = collect_data(result)
        if privacy.is_result_private():
            if is_final:
                log(WARNING, "The result is not published: a wrapper changes the arrays for the nodes")
        elif is_final or not privacy.is_mean(result):
            self._publish_if_changed(result)

    def _check_messages(self, messages: list[Message]) -> None:
        """A wrapper that begins to replace arrays in a later round has had the mean published."""
        if privacy := self._privacy:
            privacy.record_messages(messages, self.arrayrecord_key, set(self._stored_names))
            if self._base and privacy.are_messages_changed and privacy.is_mean(self._base_arrays):
                self._waiting_operator.hide_round(self._base)
                raise build_message_error()

    def _observe_evaluation(self, grid: Grid) -> None:
        """Checks the next messages on `grid`, and publishes the run's result after their replies."""

        def check_messages(messages: list[Message]) -> None:
            self._check_messages([message for message in messages if RECORD_KEY in message.content])
            finish_when_replied({message.metadata.dst_node_id for message in messages})

        def finish_when_replied(pending_nodes: set[int]) -> None:
            if not pending_nodes and not (run := inspect_callers()).is_in_method:
                self._evaluated_run = self._evaluated_run if run.arrays is None else run
                self._finish_evaluation()

        self._evaluation_cleanup.enter_context(observe_grid(grid, check_messages, finish_when_replied))

    def _finish_evaluation(self) -> None:
        self._evaluation_cleanup.close()
        run, self._evaluated_run = self._evaluated_run, None
        if run:
            self._publish_result(run.arrays, run.is_last_round)

    def _is_wrapped(self, run: RunSettings) -> bool:
        """Returns whether any code but Flower's loop and this package's handles the arrays of a run."""
        return run.outer_strategy is not self or any(
            getattr(getattr(self, name), "__func__", None) is not getattr(ShardfoldFedAvg, name)
            for name in ("configure_train", "aggregate_train", "configure_evaluate")
        )

    def _wait_for_live_round(self) -> None:
        """The round of a killed ServerApp can still commit, and is then the one to continue."""
        for item in self._waiting_operator.list_rounds():
            if item["state"] in ("open", "closed") and item["round"] != self._open_round:
                log(INFO, "Waiting for the end of shardfold round %d", item["round"])
                with suppress(AbortedError):
                    self._waiting_operator.wait_for_round(item["round"])

    def _select_names(self, names: list[str], model: ModelDescription) -> None:
        """Like initial arrays, `names` can omit frozen tensors and tied names."""
        known = {name: name for name in index_specs(model)} | self._stored_names | self._declared_ties
        missing = {spec["name"] for spec in model["tensors"]} - {known.get(name) for name in names}
        differences = sorted(missing | (set(names) - known.keys()))
        if differences or len(set(names)) < len(names):
            raise build_argument_error(
                f"array_names must have each updated tensor of the cluster's model once, and otherwise only "
                f"frozen or tied names, but differs in {differences[:8] or 'a repeated name'}"
            )
        self._stored_names = {name: known[name] for name in names}

    def _adopt_order(self, reports: list[Mapping[str, Any]]) -> None:
        """A reply in the order of its message shows nothing: the app may read by position and copy names."""
        report = next((report for report in reports if not report.get("is-echo")), None)
        if report is None:
            self._round_cleanup.close()
            raise _build_order_error()
        self._stored_names = dict(zip(report["names"], report["stored-names"], strict=True))

    def _publish_arrays(self, stored: Mapping[str, Any], model: ModelDescription, is_evaluation: bool) -> int:
        """Also records the order of the arrays, if a resumed run would otherwise not know it."""
        resumed_names = build_resumed_names(model, self.tied)
        is_same_order = list(resumed_names.items()) == list(self._stored_names.items())
        is_trusted = read_stored_names(model) or has_evident_order(resumed_names)
        is_known = self._base is not None or is_trusted
        omitted_names = {spec["name"] for spec in model["frozen"]} - stored.keys()
        metadata = {}
        # A change of the metadata needs the frozen tensors. They are fetched only if a resumed run would
        # otherwise trust another order.
        if not (is_same_order and is_known) and (not omitted_names or is_trusted):
            metadata[ORDER_KEY] = encode_stored_names(self._stored_names, model)
            if omitted_names:
                _, latest = self._waiting_operator.fetch_arrays(progress=False)
                stored = {**stored, **{name: latest[name] for name in omitted_names}}
        change = {"is_new_layout": False, "freeze_globs": [], "copy_globs": [], "metadata": metadata}
        metrics = {EVALUATION_MARK: 1} if is_evaluation else None
        return self._waiting_operator._upload(
            stored, None, False, "publish", metrics=metrics, change=change, until="committed"
        )["round"]

    def _find_latest_visible_round(self) -> int:
        """An interrupted ServerApp can leave a hidden mean without noise, or arrays for an evaluation."""
        trained_bases = set()
        for round in sorted((item["round"] for item in self._waiting_operator.list_rounds()), reverse=True):
            view = self._waiting_operator.get_round(round)
            trained_bases.add(view["base"])
            if not is_downloadable(view):
                continue
            # The metrics of a mean are those of its sites.
            is_evaluation = view["kind"] != "average" and EVALUATION_MARK in view["metrics"]
            if not is_evaluation or round in trained_bases:
                check_result_kind(view)
                return round
            log(WARNING, "Skipping shardfold round %d: a wrapper has only evaluated its arrays", round)
        raise build_argument_error(
            "initial_arrays is empty and the cluster has no committed round to train from"
        )

    def _finish_round(self, arrays: ArrayRecord) -> None:
        """Publishes a mean to which a wrapper has added noise, and only then deletes the original."""
        with self._round_cleanup:
            if self._open_round is None:
                return
            if self._base == self._open_round:
                # This is the record that `evaluate_fn` and the result get.
                for name in self._frozen_arrays.keys() & arrays.keys():
                    arrays[name] = self._frozen_arrays[name]
                self._publish_if_changed(arrays)
            _end_round(self._waiting_operator, self._open_round, self._adds_noise)

    def _identify_sites(self, nodes: set[int], grid: Grid, timeout_seconds: float) -> None:
        """Asks new nodes for their site IDs. Flower's node IDs are random."""
        content = RecordDict({RECORD_KEY: ConfigRecord()})
        # A mod runs only for a message type that the ClientApp handles.
        queries = [Message(content, node, MessageType.TRAIN) for node in nodes - self._site_by_node.keys()]
        for reply in grid.send_and_receive(queries, timeout=timeout_seconds) if queries else []:
            node = reply.metadata.src_node_id
            if not reply.has_error() and RECORD_KEY in reply.content:
                self._site_by_node[node] = int(cast(str, reply.content[RECORD_KEY]["site"]))
            else:
                reason = reply.error.reason if reply.has_error() else "its reply has no site ID"
                log(WARNING, "Node %d needs the offload_arrays mod and a site profile: %s", node, reason)

    def _build_settings(self, arrays: ArrayRecord, is_evaluation: bool = False) -> ConfigRecord:
        return ConfigRecord(
            {
                "base": self._publish_if_changed(arrays, is_evaluation),
                "names": list(self._stored_names),
                "stored-names": list(self._stored_names.values()),
                "declared-names": list(self._declared_ties),
                "is-order-presumed": self._is_order_presumed,
                "arrays-key": self.arrayrecord_key,
                "weight-key": self.weighted_by_key,
            }
        )

    def configure_train(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        """Publishes `arrays` unless the cluster has them, and opens a round for the sampled nodes' sites."""
        if server_round == 1:
            self._base = self._privacy = None
        self._evaluation_cleanup.close()
        self._finish_round(arrays)
        run = inspect_callers()
        self._wrapper_grid = None if run.adds_noise or run.outer_strategy in (None, self) else grid
        if self._wrapper_grid is not None:
            register_end_callback(self._finish_run)
        if run.adds_noise and not self.fetch_results:
            raise build_argument_error("fetch_results=False leaves the wrapper no mean to add noise to")
        self._adds_noise = run.adds_noise
        if server_round == 1:
            self.operator.get_status()  # Fails after the default timeout if the cluster is unreachable.
        if run.adds_noise and self.build_optimizer(server_round):
            raise build_argument_error("the wrapper's noise is calibrated for a mean, not an optimizer step")
        if not run.adds_noise and not self.expose_means and self._is_wrapped(run):
            if not self.fetch_results:
                raise build_exposure_error("with fetch_results=False, sites must read each round")
            if self.build_optimizer(server_round):
                raise build_exposure_error("with a server optimizer, sites must read each round")
            self._privacy = self._privacy or MeanPrivacy()
            self._privacy.record_argument(arrays, run.arrays)
        if server_round == 1 and (run.adds_noise or self._privacy):
            self._check_read_access()
        messages = list(super().configure_train(server_round, ArrayRecord(), config, grid))
        contents = {message.metadata.dst_node_id: message.content for message in messages}
        if not messages:
            return []
        return self._start_round(
            server_round, arrays, contents, grid, run.timeout_seconds or self.default_timeout
        )

    def _start_round(
        self,
        server_round: int,
        arrays: ArrayRecord,
        contents: Mapping[int, RecordDict],
        grid: Grid,
        timeout_seconds: float,
    ) -> list[Message]:
        """Opens a round for the nodes of `contents`, and returns their messages."""
        settings = self._build_settings(arrays)
        if self._is_order_presumed:
            self._repeat_round = lambda: list(
                grid.send_and_receive(
                    self._start_round(server_round, arrays, contents, grid, timeout_seconds),
                    timeout=timeout_seconds,
                )
            )
        self._identify_sites(set(contents), grid, timeout_seconds)
        message_by_site: dict[int, Message] = {}
        valid_sites = {info["site"] for info in self._waiting_operator.list_sites() if not info["is_revoked"]}
        for node, content in contents.items():
            site, message = self._site_by_node.get(node), Message(content, node, MessageType.TRAIN)
            if site is not None and site not in valid_sites:
                log(WARNING, "Node %d is left out: site %d is revoked or not in the cluster", node, site)
            elif site is not None and message_by_site.setdefault(site, message) is not message:
                log(WARNING, "Node %d is left out: another node has the profile of site %d", node, site)
        if len(message_by_site) < self.min_sites:
            log(WARNING, "Skipping the round: %d sites, min_sites=%d", len(message_by_site), self.min_sites)
            return []
        round = settings["round"] = self._waiting_operator.open_round(
            message_by_site,
            cutoff=timeout_seconds,
            deadline=2 * timeout_seconds,
            min_sites=self.min_sites,
            base=self._base,
            optimizer=self.build_optimizer(server_round) or "none",
            updates="weights",
        )["round"]
        self._open_round = round
        self._round_cleanup.callback(setattr, self, "_open_round", None)
        self._round_cleanup.callback(_end_round, self.operator, round, self._adds_noise)
        self._round_cleanup.enter_context(
            observe_grid(grid, self._check_messages, self._cut_off_when_decided)
        )
        if self._adds_noise or self._privacy:
            self._waiting_operator.hide_round(round)
        for message in message_by_site.values():
            message.content[RECORD_KEY] = settings
        return list(message_by_site.values())

    def aggregate_train(
        self, server_round: int, replies: Iterable[Message]
    ) -> tuple[ArrayRecord | None, MetricRecord | None]:
        """Waits for the commit. The cluster's accepted list decides whose metrics count."""
        if self._open_round is None:
            return None, None
        valid_replies, _ = self._check_and_log_replies(replies, is_train=True)
        self._cut_off_when_decided(set())
        reordered_replies = [reply for reply in valid_replies if RECORD_KEY in reply.content]
        self._is_order_presumed &= not valid_replies
        if reordered_replies:
            self._adopt_order([reply.content.config_records[RECORD_KEY] for reply in reordered_replies])
        # A wrapper's noise is calibrated for a mean of all the replies that it has seen.
        if reordered_replies and (self._adds_noise or len(reordered_replies) == len(valid_replies)):
            log(WARNING, "Repeating the round with the arrays in the order of the replies")
            self._round_cleanup.close()
            replies = self._repeat_round()
            if self._adds_noise and sum(not reply.has_error() for reply in replies) < len(valid_replies):
                return None, None
            return ShardfoldFedAvg.aggregate_train(self, server_round, replies)
        with ExitStack() as cleanup:
            cleanup.enter_context(self._round_cleanup)
            try:
                view = self._waiting_operator.wait_for_round(self._open_round)
            except AbortedError as error:
                log(WARNING, "The model is unchanged: shardfold %s", error)
                return None, None
            arrays = ArrayRecord()
            if self.fetch_results:
                arrays = fetch_record(self._waiting_operator, view["round"], self._stored_names)
            if self._adds_noise:
                frozen = self._waiting_operator.describe_model(view["round"])["frozen"]
                frozen_names = {spec["name"] for spec in frozen}
                self._frozen_arrays = {
                    name: arrays[name] for name in arrays if self._stored_names[name] in frozen_names
                }
                cleanup.pop_all()
        self.rounds[server_round] = view
        log(INFO, "shardfold round %d committed with %d sites", view["round"], len(view["accepted"]))
        self._set_base(view["round"], arrays)
        if self._privacy:
            self._privacy.mean_data = collect_data(arrays)
        if self._wrapper_grid is not None:
            self._observe_evaluation(self._wrapper_grid)
        accepted_sites = set(view["accepted"])
        contents = [
            reply.content
            for reply in valid_replies
            if self._site_by_node[reply.metadata.src_node_id] in accepted_sites
        ]
        return arrays, self.train_metrics_aggr_fn(contents, self.weighted_by_key) if contents else None

    def configure_evaluate(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        """Tells the sampled nodes which round to fetch."""
        self._evaluation_cleanup.close()
        self._finish_round(arrays)
        run = inspect_callers()
        run = run._replace(arrays=arrays) if run.arrays is None else run
        messages = list(super().configure_evaluate(server_round, ArrayRecord(), config, grid))
        self._evaluated_run = run if messages else None
        if not messages:
            self._publish_result(run.arrays, run.is_last_round)
        else:
            global_arrays = convert_record(run.arrays, arrays) or arrays
            settings = self._build_settings(arrays, collect_data(global_arrays) != collect_data(arrays))
            if self._is_order_presumed and not has_evident_order(self._stored_names):
                if self.fraction_train == 0:
                    raise _build_order_error()
                log(WARNING, "Skipping the evaluation: no node has replied with the order of the arrays")
                return []
            for message in messages:
                message.content[RECORD_KEY] = settings
            if self._is_wrapped(run):
                self._observe_evaluation(grid)
        return messages

    def aggregate_evaluate(self, server_round: int, replies: Iterable[Message]) -> MetricRecord | None:
        """Makes the global model the latest round again, if the nodes have evaluated other arrays."""
        self._finish_evaluation()
        return super().aggregate_evaluate(server_round, replies)
