"""The outcome stream."""

import asyncio
import time
from collections.abc import AsyncGenerator
from typing import Any

from ._errors import RepriseError
from ._transport import Transport, encode_json
from ._types import OutcomeBatch, decode_transaction


class GroupStream:
    """Reads the batches of one group, and reconnects at the last cursor."""

    def __init__(self, transport: Transport, request: dict[str, Any], timeout: float) -> None:
        self._transport = transport
        self._request = request
        self._timeout = timeout
        self._messages: AsyncGenerator[Any, None] | None = None

    async def read_batch(self) -> Any:
        batch = await self._transport.retry_query(self._read_message, time.monotonic() + self._timeout)
        self._request.update(cursor=batch["cursor"], from_latest=False)
        return batch

    async def close(self) -> None:
        if self._messages:
            await self._messages.aclose()

    async def _read_message(self) -> Any:
        self._messages = self._messages or self._transport.stream_messages("StreamOutcomes", encode_json(self._request))
        try:
            return await anext(self._messages)
        except RepriseError:
            self._messages = None
            raise


async def merge_streams(streams: list[GroupStream]) -> AsyncGenerator[OutcomeBatch, None]:
    """Reads at most one batch per group ahead of the consumer. The cursors cover only the batches that it has yielded."""
    reads = [asyncio.create_task(stream.read_batch()) for stream in streams]
    try:
        # The first batch of each group is empty.
        cursors = [batch["cursor"] for batch in await asyncio.gather(*reads)]
        yield OutcomeBatch([], cursors.copy())
        reads = [asyncio.create_task(stream.read_batch()) for stream in streams]
        while True:
            await asyncio.wait(reads, return_when=asyncio.FIRST_COMPLETED)
            for group, stream in enumerate(streams):
                if not reads[group].done():
                    continue
                batch = reads[group].result()
                reads[group] = asyncio.create_task(stream.read_batch())
                if batch["transactions"] or batch["cursor"] != cursors[group]:
                    cursors[group] = batch["cursor"]
                    yield OutcomeBatch([decode_transaction(fields) for fields in batch["transactions"]], cursors.copy())
    finally:
        for read in reads:
            read.cancel()
        await asyncio.gather(*reads, return_exceptions=True)
        for stream in streams:
            await stream.close()
