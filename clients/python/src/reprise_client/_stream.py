"""The outcome stream."""

import asyncio
import time
from collections.abc import AsyncGenerator, Callable
from typing import Any

from ._errors import RepriseError
from ._json import encode_json
from ._transport import Transport
from ._types import OutcomeBatch, decode_transaction


class GroupStream:
    """Reads the batches of one group, and reconnects at the last cursor."""

    def __init__(self, transport: Transport, request: dict[str, Any], timeout: float) -> None:
        self._transport = transport
        self._request = request
        self._timeout = self._remaining_timeout = timeout
        self._is_first_message = True
        self._messages: AsyncGenerator[Any, None] | None = None

    async def read_batch(self) -> Any:
        deadline = time.monotonic() + self._remaining_timeout
        try:
            batch = await self._transport.retry_query(self._read_message, deadline)
        except RepriseError as error:
            if error.code != "unauthenticated":
                raise
            # A node ends a stream when its token expires. With a valid one, the first batch of the next stream arrives at once.
            batch = await self._transport.retry_query(self._read_message, time.monotonic() + self._timeout)
        # The first batch of a connection is empty, so it does not show that the next one can be read.
        self._remaining_timeout = deadline - time.monotonic() if self._is_first_message else self._timeout
        self._request.update(cursor=batch["cursor"], from_latest=False, fails_if_retired=True)
        return batch

    async def close(self) -> None:
        if self._messages:
            await self._messages.aclose()

    async def _read_message(self) -> Any:
        self._is_first_message = self._messages is None
        self._messages = self._messages or self._transport.stream_messages("StreamOutcomes", encode_json(self._request))
        try:
            return await anext(self._messages)
        except RepriseError:
            self._messages = None
            raise


async def merge_streams(group_count: int, open_stream: Callable[[int], GroupStream]) -> AsyncGenerator[OutcomeBatch, None]:
    """Reads at most one batch per group ahead of the consumer. The cursors cover only the batches that it has yielded."""
    streams = [open_stream(group) for group in range(group_count)]
    reads = {group: asyncio.create_task(stream.read_batch()) for group, stream in enumerate(streams)}
    try:
        # The first batch of each group is empty, so the loop yields none of them again.
        cursors = [batch["cursor"] for batch in await asyncio.gather(*reads.values())]
        yield OutcomeBatch([], cursors.copy())
        while True:
            await asyncio.wait(reads.values(), return_when=asyncio.FIRST_COMPLETED)
            for group in [group for group, read in reads.items() if read.done()]:
                batch = reads.pop(group).result()
                if not batch.get("is_final"):
                    reads[group] = asyncio.create_task(streams[group].read_batch())
                for added_group in range(len(streams), batch.get("group_count", 0)):
                    streams.append(open_stream(added_group))
                    cursors.append(0)
                    reads[added_group] = asyncio.create_task(streams[added_group].read_batch())
                if batch["transactions"] or batch["cursor"] != cursors[group]:
                    cursors[group] = batch["cursor"]
                    yield OutcomeBatch([decode_transaction(fields) for fields in batch["transactions"]], cursors.copy())
    finally:
        for read in reads.values():
            read.cancel()
        await asyncio.gather(*reads.values(), return_exceptions=True)
        for stream in streams:
            await stream.close()
