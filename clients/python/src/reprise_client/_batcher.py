"""Merges concurrent attempts of one kind into requests."""

import asyncio
import math
import time
from collections import deque
from dataclasses import dataclass
from typing import Any

from ._errors import RepriseError, RequestTooLargeError
from ._transport import Transport

MAX_BATCHES_IN_FLIGHT = 8
MAX_BATCH_ITEMS = 1000
# This is above the largest valid write, and below nginx's default limit of 1 MiB.
MAX_BATCH_BYTES = 512 << 10


@dataclass(slots=True)
class Item:
    body: bytes
    result: asyncio.Future[Any]
    is_sent: bool = False

    def set_error(self, error: RepriseError) -> None:
        if not self.result.done():
            # Each caller gets a copy, because raising an exception extends its traceback.
            self.result.set_exception(RepriseError(error.code, error.message))

    def report_timeout(self) -> None:
        self.set_error(RepriseError("outcome_unknown" if self.is_sent else "unavailable", "no response before the timeout"))


class Batcher:
    """Sends items as the list `request_field` of `method`, whose response has their results in `response_field`.

    Invariant: an item whose caller has stopped waiting is not sent afterwards.
    """

    def __init__(self, transport: Transport, method: str, request_field: str, response_field: str) -> None:
        self._transport = transport
        self._method = method
        self._request_field = request_field.encode()
        self._response_field = response_field
        self._max_batch_bytes = MAX_BATCH_BYTES
        self._queue: deque[Item] = deque()
        self._senders: set[asyncio.Task[Any] | None] = set()

    async def submit_item(self, body: bytes, deadline: float) -> Any:
        """Makes one attempt, and returns the item's result."""
        if len(body) > MAX_BATCH_BYTES:
            raise RepriseError("invalid_argument", f"the request has {len(body)} bytes, above the limit of {MAX_BATCH_BYTES}")
        loop = asyncio.get_running_loop()
        item = Item(body, loop.create_future())
        self._queue.append(item)
        if len(self._senders) < MAX_BATCHES_IN_FLIGHT:
            self._senders.add(loop.create_task(self._drain_queue()))
        timer = loop.call_later(deadline - time.monotonic(), item.report_timeout)
        try:
            return await item.result
        finally:
            timer.cancel()

    async def _drain_queue(self) -> None:
        try:
            while self._queue:
                await self._send_batch(self._take_batch())
        finally:
            # A done callback would run later, and an item that arrived meanwhile could be left without a sender.
            self._senders.discard(asyncio.current_task())

    def _take_batch(self) -> list[Item]:
        batch: list[Item] = []
        byte_count = 0
        while self._queue and len(batch) < MAX_BATCH_ITEMS:
            byte_count += len(self._queue[0].body) + 1
            if batch and byte_count > self._max_batch_bytes:
                break
            batch.append(self._queue.popleft())
        return batch

    async def _send_batch(self, batch: list[Item]) -> None:
        batch = [item for item in batch if not item.result.done()]
        if not batch:
            return
        for item in batch:
            item.is_sent = True
        body = b'{"%b":[%b]}' % (self._request_field, b",".join(item.body for item in batch))
        try:
            response = await self._transport.call_method(self._method, body, math.inf)
            results = response.get(self._response_field) if isinstance(response, dict) else None
            if not isinstance(results, list) or len(results) != len(batch):
                raise RepriseError("outcome_unknown", f"the response lacks {len(batch)} results in {self._response_field}")
        except RepriseError as error:
            # The size of the batch or a single item can cause these refusals.
            if len(batch) > 1 and error.code in ("invalid_argument", "permission_denied"):
                if isinstance(error, RequestTooLargeError):
                    self._max_batch_bytes = min(self._max_batch_bytes, len(body) // 2)
                await self._send_batch(batch[: len(batch) // 2])
                await self._send_batch(batch[len(batch) // 2 :])
            else:
                for item in batch:
                    item.set_error(error)
            return
        for item, result in zip(batch, results, strict=True):
            if not item.result.done():
                item.result.set_result(result)
