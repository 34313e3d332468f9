"""Keeps a cancellation in order with the writes that name its transaction, by the rule of the Go client's cancellation_order.go."""

import asyncio
import math
import time
from collections.abc import Iterable
from dataclasses import dataclass, field

from ._errors import RepriseError


@dataclass(slots=True, eq=False)
class Phase:
    """Consecutive writes that name one ID, and are either all cancellations or none."""

    id: str
    is_cancellation: bool
    write_count: int = 0
    # This is None once no earlier phase of the other kind is left.
    activation: asyncio.Event | None = None


@dataclass(slots=True)
class CancellationOrder:
    _phases: dict[str, list[Phase]] = field(default_factory=dict)

    def add_write(self, ids: Iterable[str], is_cancellation: bool) -> list[Phase]:
        """Returns the write's phases, which must be passed to `remove_write`."""
        joined = []
        for id in ids:
            phases = self._phases.setdefault(id, [])
            if not phases or phases[-1].is_cancellation != is_cancellation:
                phases.append(Phase(id, is_cancellation, activation=asyncio.Event() if phases else None))
            phases[-1].write_count += 1
            joined.append(phases[-1])
        return joined

    def remove_write(self, joined: list[Phase]) -> None:
        """Empties `joined`, so a repeated call has no effect."""
        while joined:
            removed = joined.pop()
            removed.write_count -= 1
            if removed.write_count:
                continue
            phases = self._phases[removed.id]
            phases.remove(removed)
            if not phases:
                del self._phases[removed.id]
            for phase in phases:
                if phase.is_cancellation != phases[0].is_cancellation:
                    break
                if phase.activation:
                    phase.activation.set()
                    phase.activation = None


async def wait_for_activation(joined: list[Phase], deadline: float) -> None:
    for phase in joined:
        if phase.activation:
            try:
                await asyncio.wait_for(phase.activation.wait(), None if math.isinf(deadline) else deadline - time.monotonic())
            except TimeoutError:
                raise RepriseError("unavailable", "an earlier write of this client for the same transaction is unfinished") from None
