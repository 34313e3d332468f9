"""Arguments and results. docs/api.md describes their fields."""

from dataclasses import dataclass
from typing import Any, Literal


@dataclass(frozen=True, slots=True)
class CounterKey:
    counter: str
    key: str


@dataclass(frozen=True, slots=True)
class MapKey:
    map: str
    key: str


@dataclass(slots=True)
class Snapshot:
    """Committed values at one timestamp. `entries` omits the map entries that do not exist."""

    amounts: dict[CounterKey, int]
    entries: dict[MapKey, Any]
    timestamp: int


@dataclass(slots=True)
class WriteResult:
    """Acknowledges a durable write. The client's own retry can be the reason for `duplicate`."""

    duplicate: bool
    expired: bool


@dataclass(slots=True)
class SentRequest:
    """A request with effects that its service may have processed."""

    operation: int
    endpoint: str
    idempotency_key: str
    has_reply: bool


@dataclass(slots=True)
class Intervention:
    """A cancellation, a termination or a resolution, with the subject of its caller's token."""

    action: str
    subject: str | None
    time_micros: int
    idempotency_key: str | None


@dataclass(slots=True)
class CounterChange:
    counter: str
    key: str
    delta: int


@dataclass(slots=True)
class Audit:
    program: str
    deployment: str
    input: Any
    counter_changes: list[CounterChange]
    start_time_micros: int


@dataclass(slots=True)
class Transaction:
    """The state of a transaction. `result` is None unless it or a stage has committed, and it has not expired."""

    id: str
    status: Literal["not_found", "open", "committed", "aborted"]
    group: int
    result: Any
    error_code: str | None
    error_message: str | None
    timestamp: int
    expired: bool
    release_pending: bool
    held: bool
    overdue: bool
    cancellation_pending: bool
    sent_requests: list[SentRequest]
    follow_up_id: str | None
    # The outcome of a stage that has continued has a derived id, and that of its transaction here.
    stage_of: str | None
    # The number of that stage, or of the present one. `result` is that of the last committed stage.
    stage: int | None
    audit: Audit | None
    end_time_micros: int | None
    labels: dict[str, str]
    interventions: list[Intervention]


@dataclass(slots=True)
class OutcomeBatch:
    """Consecutive outcomes of one group. `cursors` resumes the streams of all groups after this batch."""

    transactions: list[Transaction]
    cursors: list[int]


def decode_audit(fields: dict[str, Any]) -> Audit:
    changes = [CounterChange(change["counter"], change["key"], change["delta"]) for change in fields["counter_changes"]]
    return Audit(fields.get("program", ""), fields.get("deployment", ""), fields.get("input"), changes, fields["start_time_micros"])


def decode_transaction(fields: dict[str, Any]) -> Transaction:
    side_effects = fields.get("side_effects", {})
    return Transaction(
        id=fields["id"],
        status=fields["status"],
        group=fields["group"],
        result=fields.get("result"),
        error_code=fields.get("error_code"),
        error_message=fields.get("error_message"),
        timestamp=fields.get("timestamp", 0),
        expired=fields.get("expired", False),
        release_pending=fields.get("release_pending", False),
        held=fields.get("held", False),
        overdue=fields.get("overdue", False),
        cancellation_pending=fields.get("cancellation_pending", False),
        sent_requests=[
            SentRequest(request["operation"], request.get("endpoint", ""), request["idempotency_key"], request["has_reply"])
            for request in side_effects.get("sent_requests", ())
        ],
        follow_up_id=side_effects.get("follow_up_id"),
        stage_of=fields.get("stage_of"),
        stage=fields.get("stage"),
        audit=decode_audit(fields["audit"]) if "audit" in fields else None,
        end_time_micros=fields.get("end_time_micros"),
        labels=fields.get("labels", {}),
        interventions=[
            Intervention(item["action"], item.get("subject"), item["time_micros"], item.get("idempotency_key"))
            for item in fields.get("interventions", ())
        ],
    )
