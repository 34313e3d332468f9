"""An asyncio client for Reprise. See docs/clients.md."""

from ._client import Client
from ._errors import ErrorCode, RepriseError
from ._types import Audit, CounterChange, CounterKey, Intervention, MapKey, OutcomeBatch, SentRequest, Snapshot, Transaction, WriteResult

__all__ = [
    "Audit",
    "Client",
    "CounterChange",
    "CounterKey",
    "ErrorCode",
    "Intervention",
    "MapKey",
    "OutcomeBatch",
    "RepriseError",
    "SentRequest",
    "Snapshot",
    "Transaction",
    "WriteResult",
]
