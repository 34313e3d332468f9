"""The public methods."""

import asyncio
import math
import os
import time
from collections.abc import AsyncGenerator, Callable, Iterable, Mapping, Sequence
from contextlib import aclosing
from dataclasses import asdict
from typing import Any, Self

from ._batcher import Batcher
from ._errors import RepriseError, WriteAttempts
from ._json import encode_json
from ._lookups import Lookups
from ._order import CancellationOrder, wait_for_activation
from ._overload import OverloadControl
from ._stream import GroupStream, merge_streams
from ._transport import Transport, compute_backoff
from ._types import CounterKey, MapKey, OutcomeBatch, Snapshot, Transaction, WriteResult, decode_transaction

ABORT_KINDS = ("cancellations", "terminations")
# Each long poll occupies a connection. Further waits share look-ups.
MAX_LONG_POLLS = 32
LONG_POLL_SECONDS = 10.0
# The response to the last poll of a wait may arrive this long after the wait's timeout.
WAIT_GRACE_SECONDS = 5.0
PAYLOAD_FIELDS = ("input", "payload")
# The default of those fields. None is sent as null, which a program refuses for a number.
ABSENT = object()


class Client:
    """A client of the cluster at `url`, which is the address of a node or a load balancer. It belongs to one event loop.

    Concurrent calls are batched, and take effect in any order, except as `cancel_transaction` describes. Each call is retried
    for `timeout_ms`, and then raises a RepriseError. A write whose task is cancelled may still take effect.

    `ca_file` replaces the system's certificate authorities. If `token` is a function, it is called for each request.
    """

    def __init__(
        self,
        url: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        token: str | Callable[[], str] | None = None,
        timeout_ms: float = 60_000,
    ) -> None:
        self._transport = Transport(url, ca_file, token)
        self._timeout_ms = timeout_ms
        self._writes = {kind: Batcher(self._transport, "Submit", kind, kind) for kind in ("starts", "sends", "publications", *ABORT_KINDS)}
        self._overload_control = OverloadControl()
        self._order = CancellationOrder()
        self._lookups = Lookups(self._transport)
        self._long_polls = asyncio.Semaphore(MAX_LONG_POLLS)

    @classmethod
    def from_environment(cls) -> Self:
        """Creates a client from the variables REPRISE_URL, REPRISE_CA and REPRISE_TOKEN."""
        return cls(os.getenv("REPRISE_URL") or "http://127.0.0.1:7400", ca_file=os.getenv("REPRISE_CA"), token=os.getenv("REPRISE_TOKEN"))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Closes the connections. Unfinished calls fail."""
        await self._transport.close()

    async def start_transaction(
        self,
        id: str,
        program: str,
        input: object = ABSENT,
        *,
        deadline_ms: int = 0,
        labels: Mapping[str, str] | None = None,
        timeout_ms: float | None = None,
    ) -> WriteResult:
        """Starts `program`, and returns once the start is durable. A repeated `id` has no second effect."""
        request = {"id": id, "program": program, "input": input, "deadline_ms": deadline_ms, "labels": dict(labels) if labels else None}
        return await self._submit_write("starts", request, timeout_ms)

    async def send_message(
        self,
        id: str,
        name: str,
        key: str | Sequence[str] = (),
        payload: object = ABSENT,
        *,
        sender: str = "",
        attributes: Mapping[str, str] | None = None,
        ttl_ms: int | None = None,
        consumers: int | None = None,
        recipient: str | None = None,
        timeout_ms: float | None = None,
    ) -> WriteResult:
        """Sends a message on the channel `name`, to `key` or the transaction `recipient`, and returns once it is durable."""
        message = build_message(id, name, key, payload, sender, attributes, ttl_ms)
        return await self._submit_write("sends", message | {"consumers": consumers, "recipient": recipient}, timeout_ms)

    async def publish_message(
        self,
        id: str,
        name: str,
        key: str | Sequence[str],
        payload: object = ABSENT,
        *,
        sender: str = "",
        attributes: Mapping[str, str] | None = None,
        ttl_ms: int | None = None,
        timeout_ms: float | None = None,
    ) -> WriteResult:
        """Publishes a message on `key` of the topic `name`, and returns once it is durable."""
        return await self._submit_write("publications", build_message(id, name, key, payload, sender, attributes, ttl_ms), timeout_ms)

    async def cancel_transaction(self, id: str, *, timeout_ms: float | None = None) -> WriteResult:
        """Returns once the transaction has aborted.

        A refusal raises "failed_precondition". A cancellation that is undecided at the timeout raises "outcome_unknown",
        with `is_cancellation_pending` if a node has reported it as durable.

        It keeps its order with this client's unfinished start of `id`, and its messages with `id` as recipient or in their key.
        """
        return await self._submit_write("cancellations", {"id": id}, timeout_ms)

    async def terminate_transaction(self, id: str, *, timeout_ms: float | None = None) -> WriteResult:
        """Aborts an open transaction even if a cancellation is refused. Its outcome lists the `sent_requests`."""
        return await self._submit_write("terminations", {"id": id}, timeout_ms)

    async def lookup_transaction(self, id: str, *, timeout_ms: float | None = None) -> Transaction:
        """Returns the current state. An unknown `id` has the status "not_found"."""
        return await self._look_up_in_group(id, None, timeout_ms)

    async def wait_for_outcome(self, id: str, *, timeout_ms: float = math.inf) -> Transaction:
        """Returns the transaction once it has ended, or with the status "open" after `timeout_ms`. An unknown `id` raises "not_found"."""
        end_time = time.monotonic() + timeout_ms / 1000
        poll_count = 0
        group = None
        while True:
            if self._long_polls.locked():
                await asyncio.sleep(min(compute_backoff(poll_count), end_time - time.monotonic()))
            transaction = await self._poll_transaction(id, group, max(end_time - time.monotonic(), 0.001))
            if transaction.status == "not_found":
                raise RepriseError("not_found", f"no transaction has the ID {id!r}")
            if transaction.status != "open" or time.monotonic() >= end_time:
                return transaction
            poll_count += 1
            group = transaction.group

    async def read_snapshot(self, keys: Iterable[CounterKey | MapKey], *, timeout_ms: float | None = None) -> Snapshot:
        """Reads committed counters and map entries at one timestamp, also across groups."""
        keys = list(keys)
        response = await self._run_query("Read", {"keys": [asdict(key) for key in keys]}, timeout_ms)
        snapshot = Snapshot({}, {}, response["timestamp"])
        for key, fields in zip(keys, response["values"], strict=True):
            if isinstance(key, CounterKey):
                snapshot.amounts[key] = fields["amount"]
            elif "value" in fields:
                snapshot.entries[key] = fields["value"]
        return snapshot

    async def stream_outcomes(
        self, *, cursors: Sequence[int] | None = None, from_latest: bool = False, include_audit: bool = False
    ) -> AsyncGenerator[OutcomeBatch, None]:
        """Yields each outcome of every group once, from the `cursors` of a batch, from now on, or by default from the beginning.

        The first batch is empty. With `from_latest`, the stream has every transaction that is started after that batch.
        """
        if cursors and from_latest:
            raise RepriseError("invalid_argument", "cursors must be empty with from_latest")
        topology = await self._run_query("GetTopology", {}, None)
        known_count = len(topology["groups"])
        if cursors and not topology.get("initial_group_count", known_count) <= len(cursors) <= known_count:
            raise RepriseError("invalid_argument", f"cursors has {len(cursors)} entries for {known_count} groups")
        first_cursors = cursors or [0] * topology.get("shard_map", {}).get("group_count", known_count)

        def open_stream(group: int) -> GroupStream:
            request = {"group": group, "include_audit": include_audit, "follows_added_groups": True}
            request["fails_if_retired"] = bool(cursors) or group >= len(first_cursors)
            if group < len(first_cursors):
                request.update(cursor=first_cursors[group], from_latest=from_latest)
            return GroupStream(self._transport, request, self._timeout_ms / 1000)

        async with aclosing(merge_streams(len(first_cursors), open_stream)) as batches:
            async for batch in batches:
                yield batch

    def _compute_deadline(self, timeout_ms: float | None) -> float:
        return time.monotonic() + (self._timeout_ms if timeout_ms is None else timeout_ms) / 1000

    async def _run_query(self, method: str, request: object, timeout_ms: float | None) -> Any:
        body, deadline = encode_json(request), self._compute_deadline(timeout_ms)
        return await self._transport.retry_query(lambda: self._transport.call_method(method, body, deadline), deadline)

    async def _look_up_in_group(self, id: str, group: int | None, timeout_ms: float | None) -> Transaction:
        return decode_transaction(await self._lookups.fetch_transaction(id, group, self._compute_deadline(timeout_ms)))

    async def _poll_transaction(self, id: str, group: int | None, remaining_seconds: float) -> Transaction:
        timeout_ms = min(self._timeout_ms, (remaining_seconds + WAIT_GRACE_SECONDS) * 1000)
        if self._long_polls.locked():
            return await self._look_up_in_group(id, group, timeout_ms)
        poll_ms = math.ceil(min(remaining_seconds * 1000, LONG_POLL_SECONDS * 1000, timeout_ms / 2))
        try:
            async with self._long_polls:
                return decode_transaction(await self._run_query("Wait", {"id": id, "timeout_ms": poll_ms}, timeout_ms))
        except RepriseError as error:
            if error.code != "unauthenticated":
                raise
        # A node ends a long poll when its token expires. A look-up shows at once whether there is a valid one.
        return await self._look_up_in_group(id, group, timeout_ms)

    async def _submit_write(self, kind: str, request: dict[str, object], timeout_ms: float | None) -> WriteResult:
        body = encode_json({name: value for name, value in request.items() if value is not (ABSENT if name in PAYLOAD_FIELDS else None)})
        deadline = self._compute_deadline(timeout_ms)
        attempts = WriteAttempts(is_abort=kind in ABORT_KINDS)
        phases = self._order.add_write(list_named_ids(kind, request), is_cancellation=kind == "cancellations")

        async def run_attempt() -> WriteResult:
            try:
                result = await self._writes[kind].submit_item(body, deadline)
                attempts.check_result(result)
            except RepriseError as error:
                attempts.record_failure(error)
                if attempts.was_pending:
                    self._order.remove_write(phases)
                raise
            return WriteResult(attempts.is_duplicate(result), result.get("expired", False))

        name = request.get("program") or request.get("name")
        try:
            await wait_for_activation(phases, deadline)
            return await self._transport.retry_call(
                lambda: self._overload_control.retry_refusals(run_attempt, kind, name, deadline), deadline
            )
        except RepriseError as error:
            raise attempts.get_final_error(error) from None
        finally:
            self._order.remove_write(phases)


def list_named_ids(kind: str, request: dict[str, object]) -> list[str]:
    """Returns the transaction IDs whose cancellations keep their order with the write. The server rejects values of other types."""
    key = request["id"] if kind in ("starts", "cancellations") else request.get("key") or request.get("recipient")
    return [part for part in (key if isinstance(key, list) else [key]) if isinstance(part, str)]


def build_message(
    id: str, name: str, key: str | Sequence[str], payload: object, sender: str, attributes: Mapping[str, str] | None, ttl_ms: int | None
) -> dict[str, object]:
    return {
        "id": id,
        "name": name,
        "key": key if isinstance(key, str) else list(key),
        "payload": payload,
        "sender": sender,
        "attributes": dict(attributes) if attributes else None,
        "ttl_ms": ttl_ms,
    }
