"""Connect calls with JSON over HTTP/1.1, the classification of their failures, and retries."""

import asyncio
import json
import math
import os
import random
import ssl
import struct
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any, TypeVar
from urllib.parse import urlsplit

import aiohttp

from ._errors import ErrorCode, OverloadError, RepriseError, RequestTooLargeError
from ._json import decode_json

ATTEMPT_TIMEOUT_SECONDS = 15.0
MIN_BACKOFF_SECONDS = 0.02
MAX_BACKOFF_SECONDS = 1.0
FRAME_HEADER = struct.Struct(">BI")
END_OF_STREAM_FLAG = 2

CONNECT_CODES: dict[str, ErrorCode] = {
    "invalid_argument": "invalid_argument",
    "unauthenticated": "unauthenticated",
    "permission_denied": "permission_denied",
    "not_found": "not_found",
    "failed_precondition": "failed_precondition",
    "data_loss": "data_loss",
    "unavailable": "unavailable",
    "deadline_exceeded": "archive_unavailable",
    "resource_exhausted": "overloaded",
    "internal": "internal",
}

Result = TypeVar("Result")


def compute_backoff(attempt_count: int) -> float:
    return min(MIN_BACKOFF_SECONDS * 2.0 ** min(attempt_count, 16), MAX_BACKOFF_SECONDS) * random.uniform(0.5, 1)


def decode_connect_error(fields: dict[str, Any]) -> RepriseError:
    return RepriseError(CONNECT_CODES.get(fields["code"], "outcome_unknown"), fields.get("message", ""))


def decode_http_error(status: int, body: bytes) -> RepriseError:
    """Trusts a Connect code only with a node's detail, because a proxy can answer 503 after it has forwarded the request."""
    try:
        fields = json.loads(body)
        if any(detail["type"] == "reprise.v1.Error" for detail in fields["details"]):
            return decode_connect_error(fields)
    except (ValueError, LookupError, TypeError):
        pass
    message = f"HTTP status {status}: {body[:500].decode(errors='replace').strip()}"
    if status == 413:
        return RequestTooLargeError("invalid_argument", message)
    if status in (401, 403):
        return RepriseError("unauthenticated" if status == 401 else "permission_denied", message)
    return RepriseError("invalid_argument" if status in (301, 302, 307, 308, 400, 404, 405, 415, 431) else "outcome_unknown", message)


@asynccontextmanager
async def limit_attempt(deadline: float) -> AsyncIterator[None]:
    """Ends an attempt at its timeout or at `deadline`, and converts its failure to a RepriseError."""
    try:
        async with asyncio.timeout(min(ATTEMPT_TIMEOUT_SECONDS, deadline - time.monotonic())):
            yield
    except aiohttp.ClientConnectorCertificateError as error:
        raise RepriseError("unauthenticated", str(error)) from error
    except aiohttp.ClientConnectorError as error:
        raise RepriseError("unavailable", str(error)) from error
    except (aiohttp.ClientError, OSError, EOFError, ValueError) as error:
        raise RepriseError("outcome_unknown", f"no valid response: {type(error).__name__} {error}") from error


async def read_bytes(response: aiohttp.ClientResponse, byte_count: int | None = None, deadline: float = math.inf) -> bytes:
    """Reads `byte_count` bytes, or else the whole body. The attempt timeout applies to each chunk, because the link may be slow."""
    data = bytearray()
    while byte_count is None or len(data) < byte_count:
        async with limit_attempt(deadline):
            chunk = await (response.content.readany() if byte_count is None else response.content.read(byte_count - len(data)))
            if not chunk and byte_count is not None:
                raise EOFError(f"the response ended after {len(data)} of {byte_count} bytes")
        if not chunk:
            break
        data += chunk
    return bytes(data)


def decode_response(data: bytes) -> Any:
    try:
        return decode_json(data)
    except ValueError as error:
        raise RepriseError("outcome_unknown", f"no valid response: {error}") from error


class Transport:
    """Calls RepriseService at one address. Every deadline is a value of time.monotonic."""

    def __init__(self, url: str, ca_file: str | os.PathLike[str] | None, token: str | Callable[[], str] | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise RepriseError("invalid_argument", f"url is {url!r}, expected http://HOST:PORT or https://HOST:PORT")
        if parts.scheme == "http" and (token or ca_file):
            raise RepriseError("invalid_argument", f"token and ca_file require https, but url is {url!r}")
        self._service_url = url.rstrip("/") + "/reprise.v1.RepriseService/"
        self._token = token
        # Without a connection limit, streams and long polls cannot block writes.
        connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca_file) if ca_file else True)
        self._session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())

    async def close(self) -> None:
        await self._session.close()

    async def call_method(self, method: str, body: bytes, deadline: float) -> Any:
        async with limit_attempt(deadline):
            response = await self._post_body(method, "application/json", body)
        async with response:
            return decode_response(await read_bytes(response, deadline=deadline))

    async def stream_messages(self, method: str, body: bytes) -> AsyncGenerator[Any, None]:
        """Yields messages until it raises a RepriseError."""
        async with limit_attempt(math.inf):
            response = await self._post_body(method, "application/connect+json", FRAME_HEADER.pack(0, len(body)) + body)
        async with response:
            while True:
                flags, byte_count = FRAME_HEADER.unpack(await read_bytes(response, FRAME_HEADER.size))
                message = decode_response(await read_bytes(response, byte_count))
                if flags & END_OF_STREAM_FLAG:
                    raise decode_connect_error(message.get("error", {"code": "unavailable", "message": "the node ended the stream"}))
                yield message

    async def retry_call(self, run_attempt: Callable[[], Awaitable[Result]], deadline: float) -> Result:
        """Repeats `run_attempt` after transient failures, until `deadline` or until the transport is closed."""
        attempt_count = 0
        while True:
            try:
                return await run_attempt()
            except RepriseError as error:
                backoff = compute_backoff(attempt_count)
                is_transient = error.code in ("unavailable", "overloaded", "outcome_unknown") and not isinstance(error, OverloadError)
                # An attempt that begins just before the deadline would turn a refusal into an unknown outcome.
                if not is_transient or self._session.closed or time.monotonic() + 2 * backoff >= deadline:
                    raise
            await asyncio.sleep(backoff)
            attempt_count += 1

    async def retry_query(self, run_attempt: Callable[[], Awaitable[Result]], deadline: float) -> Result:
        """Is `retry_call` for a call without effects, for which a missing response means "unavailable"."""
        try:
            return await self.retry_call(run_attempt, deadline)
        except RepriseError as error:
            if error.code == "outcome_unknown":
                raise RepriseError("unavailable", error.message) from error
            raise

    def _get_authorization(self) -> dict[str, str]:
        try:
            token = self._token() if callable(self._token) else self._token
        except Exception as error:
            raise RepriseError("unauthenticated", f"the token function failed: {error}") from error
        if not token:
            return {}
        token = token.removeprefix("\ufeff").strip()
        if not (token.isascii() and token.isprintable()):
            raise RepriseError("unauthenticated", "token must be one line of printable ASCII")
        return {"Authorization": f"Bearer {token}"}

    async def _post_body(self, method: str, content_type: str, body: bytes) -> aiohttp.ClientResponse:
        if self._session.closed:
            raise RepriseError("unavailable", "the client is closed")
        headers = {"Content-Type": content_type, "Accept-Encoding": "identity", "Reprise-Partial-Lookup": "1", **self._get_authorization()}
        response = await self._session.post(self._service_url + method, data=body, headers=headers, allow_redirects=False)
        if response.status != 200:
            async with response:
                raise decode_http_error(response.status, await response.read())
        return response
