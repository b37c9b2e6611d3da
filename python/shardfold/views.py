"""What calls return. Times are Unix milliseconds."""

from typing import Any, Literal, NotRequired, TypedDict

RoundState = Literal["open", "closed", "committed", "aborted"]
RoundKind = Literal["average", "publish"]
UpdateKind = Literal["weights", "deltas"]
UpdateDtype = Literal["f32", "bf16", "mxfp8", "mxfp4"]
ResultDtype = Literal["f32", "bf16"]
Statistic = Literal["norm", "max_magnitude"]


class Receipt(TypedDict):
    round: int
    is_committed: bool
    weight: int
    digest: str
    update_bytes: int
    bytes_sent: int
    has_optimizer_state: bool
    omitted_files: list[str]
    wire_bytes: int


class TensorSpec(TypedDict):
    """`dtype` has the safetensors spelling. A tensor that is not averaged is copied from the lowest site."""

    name: str
    dtype: str
    shape: list[int]
    is_averaged: bool


class ModelFile(TypedDict):
    """A file of `publish(files=...)`, with the BLAKE3 hash of its content."""

    name: str
    byte_count: int
    digest: str


class ModelDescription(TypedDict):
    """`origin` is the round that introduced the model. `tied` maps each recorded alias to its stored name."""

    origin: int
    tensors: list[TensorSpec]
    frozen: list[TensorSpec]
    tied: dict[str, str]
    metadata: dict[str, str]
    files: list[ModelFile]


class Refusal(TypedDict):
    site: int
    reason: str
    message: str


class Offer(TypedDict):
    site: int
    weight: int
    base: int | None
    norm: float | None
    max_magnitude: float | None


class Outlier(TypedDict):
    """A site whose `statistic` is far from the round's median."""

    site: int
    statistic: Statistic
    value: float
    median: float


class RoundMetrics(TypedDict):
    round: int
    metrics: dict[str, float]


class RoundOutliers(TypedDict):
    round: int
    sites: list[Outlier]


class Quorum(TypedDict):
    """The cutoff is `grace_ms` after `reached_at_ms` at the latest."""

    site_count: int
    grace_ms: int
    reached_at_ms: int | None


class _RoundBase(TypedDict):
    round: int
    state: RoundState
    kind: RoundKind
    opened_at_ms: int
    ended_at_ms: int | None
    is_rollback: bool
    is_pinned: bool
    is_deleted: bool


class RoundView(_RoundBase):
    """A site sees only its own ID in the lists."""

    base: int | None
    optimizer: dict[str, Any] | None
    updates: UpdateKind
    update_dtype: UpdateDtype
    result_dtype: ResultDtype
    max_staleness: int
    stale_bases: list[int]
    may_hold_statistics: bool
    min_sites: int
    quorum: Quorum | None
    first_offer_at_ms: int | None
    cutoff_at_ms: int
    deadline_at_ms: int
    max_overtime_ms: int | None
    invited: list[int]
    offered: list[int]
    offers: list[Offer]
    outliers: list[Outlier]
    accepted: list[int]
    refused: list[Refusal]
    abort_reason: str | None
    is_hidden_from_sites: bool
    metrics: dict[str, float]
    metric_site_counts: dict[str, int]
    evaluation: dict[str, float]
    imported_step_count: int
    learning_rate_step_count: int


class RoundSummary(_RoundBase):
    offered_count: int
    accepted_count: int
    refused_count: int


class Straggler(TypedDict):
    site: int
    lag_ms: int


class PeriodParts(TypedDict):
    download_ms: int
    training_ms: int
    hashing_ms: int
    upload_ms: int


class Period(TypedDict):
    period_ms: int
    before_opening_ms: int
    site_count: int
    mean: PeriodParts
    last_site: int
    last: PeriodParts


class Explanation(TypedDict):
    round: int
    state: RoundState
    elapsed_ms: int
    findings: list[str]
    last_offer_site: int | None
    period: Period | None
    stragglers: list[Straggler]
    aggregators: list[Any]
    received_bytes: int
    resent_bytes: int
    masked_bytes: int


class Verification(TypedDict):
    round: int
    sites: list[int]
    slice_count: int
    result_bytes: int


class SiteInfo(TypedDict):
    site: int
    name: str | None
    max_weight: int | None
    is_revoked: bool
    has_open_invitation: bool
    consecutive_drop_count: int
    version: str | None
    last_contact_at_ms: int | None


class NodeStatus(TypedDict):
    name: str
    role: Literal["coordinator", "aggregator"]
    state: Literal["up", "down", "unknown", "disk_failing", "catching_up", "draining", "drained"]
    version: str | None
    public_address: str
    failure_domain: str
    slice_count: int
    site_ingress_rate: float
    resources: dict[str, Any] | None


class ClusterStatus(TypedDict):
    leader: str | None
    health: Literal["healthy", "degraded", "unknown"]
    healthy: bool
    now_ms: int | None
    settings: dict[str, Any] | None
    schedule: dict[str, Any] | None
    nodes: list[NodeStatus]
    live_round: dict[str, Any] | None
    latest_committed_round: int | None
    latest_commit: RoundSummary | None
    consecutive_abort_count: int
    next_round_at_ms: int | None
    opening_error: dict[str, str] | None
    rounds_until_disk_full: int | None
    under_replicated_slice_count: int | None
    tolerated_failure_count: int | None
    missing_third_copy_round_count: int | None
    outliers: RoundOutliers | None
    latest_metrics: RoundMetrics | None
    evaluations: list[RoundMetrics]
    archives: list[dict[str, Any]]
    warnings: list[str]


class Inclusion(TypedDict):
    """States that a committed round includes a site's update."""

    round: int
    site: int
    weight: int
    update_digest: str
    base: int | None
    committed_at_ms: int
    result_digest: str | None
    vector: dict[str, Any]
    model_digest: str
    update_dtype: NotRequired[str]


class SignedReceipt(TypedDict):
    statement: Inclusion
    signature: str
    ca_certificate: str
    model: dict[str, Any]


class SiteRecord(TypedDict):
    site: int
    is_included: bool
    weight: int | None
    digest: str | None
    base: int | None
    norm: float | None
    max_magnitude: float | None
    reason: str | None
    message: str | None


class RoundRecord(TypedDict):
    round: int
    kind: RoundKind
    state: RoundState
    base: int | None
    is_rollback: bool
    optimizer: dict[str, Any] | None
    updates: UpdateKind
    update_dtype: UpdateDtype
    result_dtype: ResultDtype
    max_staleness: int
    opened_at_ms: int
    cutoff_at_ms: int
    quorum: Quorum | None
    ended_at_ms: int
    abort_reason: str | None
    layout_id: str
    result_digest: str | None
    metrics: dict[str, float]
    metric_site_counts: dict[str, int]
    evaluation: dict[str, float]
    sites: list[SiteRecord]


class ReaderRecord(TypedDict):
    """Who has received the keys of a round. Without `is_complete`, others may have too."""

    round: int
    sites: list[int]
    operators: list[str]
    is_complete: bool


class ActionRecord(TypedDict):
    version: int
    entry: dict[str, int] | None
    time_ms: int
    caller: str
    action: str
    parameters: Any
    error: dict[str, str] | None
