"""Batches look-ups so that an unavailable group fails no others."""

from collections import defaultdict
from typing import Any

from ._batcher import Batcher
from ._errors import RepriseError
from ._json import encode_json
from ._transport import Transport


class Lookups:
    """Has one Batcher per group, and one for the IDs whose group is unknown."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._batchers: dict[int | None, Batcher] = defaultdict(lambda: Batcher(transport, "Lookup", "ids", "transactions"))

    async def fetch_transaction(self, id: str, group: int | None, deadline: float) -> Any:
        """Retries until `deadline`. `group` is that of the last answer for `id`, if there is one."""
        body = encode_json(id)

        async def run_attempt() -> Any:
            nonlocal group
            fields = await self._batchers[group].submit_item(body, deadline)
            group = fields["group"]
            if fields["status"] == "unavailable":
                raise RepriseError("unavailable", f"group {group} is unavailable")
            return fields

        return await self._transport.retry_query(run_attempt, deadline)
