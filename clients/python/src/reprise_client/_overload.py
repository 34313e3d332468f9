"""Paces the retries of refused writes, by the rule of the Go client's refusal_window.go.

This client does not know the group of a write, so a write joins a scope only by being refused.
"""

import asyncio
import heapq
import itertools
import math
import random
import time
from collections.abc import Awaitable, Callable, Hashable

from ._errors import OverloadError
from ._transport import Result

MIN_WINDOW_SIZE = 4
# A refusal without a scope says nothing about other writes, so those take turns in a larger window.
MIN_ROTATION_SIZE = 256
WINDOW_INCREMENT = 128
MAX_GROWTH_RATIO = 0.5
BATCHES_PER_WINDOW = 4
BATCH_INTERVAL_SECONDS = 0.002
MIN_PAUSE_SECONDS = 0.005
MAX_PAUSE_SECONDS = 0.1


class RefusalWindow:
    """Limits the retries in flight in one scope, and admits the oldest write first."""

    def __init__(self, min_size: int, on_idle: Callable[[], object]) -> None:
        self._min_size = min_size
        self._on_idle = on_idle
        self._size: float = min_size
        self._in_flight_count = self._round = self._failure_count = 0
        self._resume_time = 0.0
        # A heap of sequence number, retry time, and the future that receives the round of the attempt.
        self._waiters: list[tuple[int, float, asyncio.Future[int]]] = []
        self._timer: asyncio.TimerHandle | None = None

    def add_refused_write(self, sequence: int, sent_round: int, retry_after_seconds: float) -> asyncio.Future[int]:
        """Halves the window once per round trip. A future that gets its result must be followed by `finish_attempt`."""
        now = time.monotonic()
        if sent_round == self._round:
            backoff = min(MIN_PAUSE_SECONDS * 2.0 ** min(self._failure_count, 16), MAX_PAUSE_SECONDS)
            self._resume_time = now + max(backoff * random.uniform(0.5, 1), retry_after_seconds * random.uniform(1, 1.5))
            self._size = max(min(self._size, self._in_flight_count) / 2, self._min_size)
            self._round += 1
            self._failure_count += 1
        admission: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (sequence, now + retry_after_seconds, admission))
        self._schedule_admission()
        return admission

    def finish_attempt(self, is_refused: bool) -> None:
        self._in_flight_count -= 1
        if not is_refused:
            self._failure_count = 0
            self._size += min(MAX_GROWTH_RATIO, WINDOW_INCREMENT / self._size)
        self._schedule_admission()

    def _schedule_admission(self) -> None:
        if not self._timer:
            due_time = max(self._resume_time, self._waiters[0][1] if self._waiters else 0)
            self._timer = asyncio.get_running_loop().call_later(due_time - time.monotonic(), self._admit_batch)

    def _admit_batch(self) -> None:
        self._timer, now = None, time.monotonic()
        max_in_flight = min(self._size, self._in_flight_count + self._size / BATCHES_PER_WINDOW)
        while self._waiters and self._in_flight_count < max_in_flight and max(self._resume_time, self._waiters[0][1]) <= now:
            admission = heapq.heappop(self._waiters)[2]
            if not admission.cancelled():
                admission.set_result(self._round)
                self._in_flight_count += 1
        self._resume_time = max(self._resume_time, now + BATCH_INTERVAL_SECONDS)
        if self._waiters and self._in_flight_count < self._size:
            self._schedule_admission()
        elif not self._in_flight_count:
            self._on_idle()


class OverloadControl:
    """Has a window for each scope with refused writes."""

    def __init__(self) -> None:
        self._windows: dict[Hashable, RefusalWindow] = {}
        self._sequence = itertools.count()

    async def retry_refusals(self, run_attempt: Callable[[], Awaitable[Result]], kind: str, name: object, deadline: float) -> Result:
        """Repeats `run_attempt` while it raises OverloadError. `name` is the write's program, channel or topic."""
        sequence, window, sent_round = next(self._sequence), None, 0
        while True:
            refusal = None
            try:
                return await run_attempt()
            except OverloadError as error:
                refusal = error
            finally:
                if window:
                    window.finish_attempt(is_refused=refusal is not None)
            if time.monotonic() + refusal.retry_after_seconds >= deadline:
                raise refusal
            previous_window, window = window, self._ensure_window(kind, name, refusal)
            sequence = sequence if refusal.scope else next(self._sequence)
            admission = window.add_refused_write(sequence, sent_round if window is previous_window else 0, refusal.retry_after_seconds)
            try:
                # An attempt that begins just before the deadline would turn the refusal into an unknown outcome.
                async with asyncio.timeout(None if math.isinf(deadline) else deadline - MAX_PAUSE_SECONDS - time.monotonic()):
                    sent_round = await admission
            except (TimeoutError, asyncio.CancelledError) as error:
                if not admission.cancelled():
                    window.finish_attempt(is_refused=True)
                if isinstance(error, TimeoutError):
                    raise refusal from None
                raise

    def _ensure_window(self, kind: str, name: object, refusal: OverloadError) -> RefusalWindow:
        key = (kind, refusal.scope, refusal.groups, name if refusal.scope in (None, "program") else None)
        if key not in self._windows:
            self._windows[key] = RefusalWindow(MIN_WINDOW_SIZE if refusal.scope else MIN_ROTATION_SIZE, lambda: self._windows.pop(key))
        return self._windows[key]
