"""tests/clients runs these tests with the installed package, and provides the cluster, its proxy and the bank."""

import asyncio
import itertools
import json
import math
import os
import random
import unittest
from collections.abc import Awaitable
from contextlib import aclosing
from decimal import Decimal
from typing import Any
from unittest.mock import patch

import aiohttp

from reprise_client import Client, CounterChange, CounterKey, ErrorCode, MapKey, RepriseError, Transaction, WriteResult
from reprise_client._json import decode_json

MAX_INT64 = 2**63 - 1


async def call_bank(method: str, path: str) -> str:
    async with aiohttp.request(method, os.environ["BANK_URL"] + path) as response:
        return await response.text()


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.client = await self.enterAsyncContext(Client.from_environment())

    def create_client(self, **options: Any) -> Client:
        defaults: dict[str, Any] = {
            "url": os.environ["NODE_URL"],
            "ca_file": os.environ["REPRISE_CA"],
            "token": lambda: os.environ["REPRISE_TOKEN"],
        }
        client = Client(**(defaults | options))
        self.addAsyncCleanup(client.close)
        return client

    def create_faulty_client(self, fault: str) -> Client:
        return self.create_client(url=f"{os.environ['REPRISE_URL']}/{fault}")

    async def require_error(self, call: Awaitable[object], expected_code: ErrorCode) -> RepriseError:
        with self.assertRaises(RepriseError) as caught:
            await call
        self.assertEqual(caught.exception.code, expected_code, caught.exception)
        return caught.exception

    async def wait_for_result(self, id: str) -> Any:
        outcome = await self.client.wait_for_outcome(id)
        self.assertEqual(outcome.status, "committed", outcome)
        return outcome.result

    async def test_keeps_values_exact_on_a_node_with_tls(self) -> None:
        direct = self.create_client(token=f"\ufeff{os.environ['REPRISE_TOKEN']}\r\n")
        id, record = "py-exact", {"amount": MAX_INT64, "text": 'é"\n😀'}
        await direct.start_transaction(id, "store", record)
        self.assertEqual(await self.wait_for_result(id), record)
        snapshot = await direct.read_snapshot([CounterKey("accounts", id), MapKey("records", id), MapKey("records", "")])
        self.assertEqual(snapshot.amounts, {CounterKey("accounts", id): MAX_INT64})
        self.assertEqual(snapshot.entries, {MapKey("records", id): record})
        self.assertEqual(await direct.start_transaction(id, "store", record), WriteResult(duplicate=True, expired=False))
        await self.require_error(direct.start_transaction(id, "store", record | {"amount": MAX_INT64 - 1}), "conflict")

    async def test_keeps_the_digits_of_random_numbers(self) -> None:
        generator = random.Random(1)
        literals = ["81234567890123.49", "19.90", "5.0", "-0.0", "1E-400", "0.1"]
        for _ in range(200):
            integer = generator.randrange(-(10**25), 10**25) // 10 ** generator.randrange(25)
            literals += [str(integer), f"{integer}.{generator.randrange(100):02}", repr(generator.uniform(1, 10**9))]
        await self.client.start_transaction("py-digits", "describe", list(map(Decimal, literals)))
        values, text = await self.wait_for_result("py-digits")
        self.assertEqual(text, f"[{','.join(literals)}]")
        self.assertEqual(list(map(str, values)), literals)
        self.assertEqual(values[:2], [Decimal("81234567890123.49"), 19.9])
        await self.client.start_transaction("py-digits-again", "describe", values)
        self.assertEqual((await self.wait_for_result("py-digits-again"))[1], text)

    async def test_refuses_values_without_a_json_form(self) -> None:
        for value in ({None: 1}, {True: 1}, {1.5: 1}, {1: 1, "1": 2}, {1}, Decimal("NaN"), [math.inf], object()):
            await self.require_error(self.client.start_transaction("py-no-form", "describe", value), "invalid_argument")
        await self.require_error(self.client.send_message("py-none", "amounts", "k", None), "invalid_argument")
        await self.client.start_transaction("py-forms", "describe", {7: (None, True, False, 0.5, "\x00")})
        self.assertEqual(json.loads((await self.wait_for_result("py-forms"))[1]), {"7": [None, True, False, 0.5, "\x00"]})

    async def test_waits_and_streams_continue_with_the_next_token(self) -> None:
        valid = os.environ["REPRISE_TOKEN"]
        await self.client.start_transaction("py-rotated", "store")
        waiter = self.create_client(token=itertools.chain(["expired"], itertools.repeat(valid)).__next__)
        self.assertEqual((await waiter.wait_for_outcome("py-rotated")).status, "committed")
        reader = self.create_client(token=itertools.chain([valid, "expired"], itertools.repeat(valid)).__next__)
        async with aclosing(reader.stream_outcomes()) as batches:
            self.assertEqual(len((await anext(batches)).cursors), 2)
        await self.require_error(self.create_client(token=lambda: "expired").wait_for_outcome("py-rotated"), "unauthenticated")

    async def test_receives_responses_that_take_longer_than_the_attempt_timeout(self) -> None:
        slow, record = self.create_faulty_client("slow-link"), {"amount": 0, "text": "x" * 30_000}
        async with asyncio.timeout(120), aclosing(slow.stream_outcomes(from_latest=True)) as batches:
            await anext(batches)
            await self.client.start_transaction("py-slow", "store", record)
            await self.wait_for_result("py-slow")
            with patch("reprise_client._transport.ATTEMPT_TIMEOUT_SECONDS", 1):
                lookup = asyncio.create_task(slow.lookup_transaction("py-slow"))
                while record not in [outcome.result for outcome in (await anext(batches)).transactions]:
                    pass
                self.assertEqual((await lookup).result, record)

    async def test_resumption_at_zero_cursors_reports_a_retired_group(self) -> None:
        retired = self.create_faulty_client("retire-groups")
        await self.require_error(anext(retired.stream_outcomes(cursors=[0, 0])), "failed_precondition")
        async with aclosing(retired.stream_outcomes()) as batches:
            await anext(batches)

    async def test_reports_a_batch_that_never_decodes(self) -> None:
        broken = self.create_client(url=f"{os.environ['REPRISE_URL']}/break-stream", timeout_ms=5000)
        async with aclosing(broken.stream_outcomes()) as batches:
            await anext(batches)
            await self.require_error(anext(batches), "unavailable")

    def test_decodes_long_integers(self) -> None:
        self.assertEqual(decode_json(b"[1%b]" % (b"0" * 5000)), [10**5000])

    async def test_reports_refusals(self) -> None:
        id = "py-refused"
        await self.require_error(self.create_client(token="wrong").start_transaction(id, "store"), "unauthenticated")
        await self.require_error(self.create_client(ca_file=None).start_transaction(id, "store"), "unauthenticated")
        unreachable = self.create_client(url=os.environ["UNUSED_URL"], token=["token"].pop)
        # The token function fails in the retry. The refused connection before it must not make the outcome unknown.
        await self.require_error(unreachable.start_transaction(id, "store"), "unauthenticated")
        await self.require_error(self.create_client(url=os.environ["UNUSED_URL"], timeout_ms=200).wait_for_outcome(id), "unavailable")
        for record in ({"amount": math.nan}, {"text": "\ud800"}, {"text": b""}):
            await self.require_error(self.client.start_transaction(id, "store", record), "invalid_argument")
        with self.assertRaisesRegex(RepriseError, "require https"):
            self.create_client(url=os.environ["NODE_URL"].replace("https", "http"))
        await self.require_error(self.client.wait_for_outcome(id), "not_found")
        await self.require_error(self.client.cancel_transaction(id), "not_found")

    async def test_delivers_messages_to_more_waits_than_long_polls(self) -> None:
        ids = [f"py-waiter-{index}" for index in range(50)]
        await asyncio.gather(*(self.client.start_transaction(id, "receive", "py") for id in [*ids, "py-receiver"]))
        self.assertEqual((await self.client.wait_for_outcome("py-receiver", timeout_ms=50)).status, "open")
        results = asyncio.gather(*map(self.wait_for_result, ids))
        await self.client.send_message("m", "amounts", "py-receiver", -MAX_INT64 - 1)
        await self.require_error(self.client.wait_for_outcome("py-unknown"), "not_found")
        self.assertEqual(await self.wait_for_result("py-receiver"), -MAX_INT64 - 1)
        await self.client.publish_message("m", "prices", ("py", "fuel"), 7, attributes={"grade": "a"})
        self.assertEqual(await results, [7] * len(ids))

    async def test_splits_a_refused_batch(self) -> None:
        limited = self.create_faulty_client("limit-size")
        ids = [f"py-split-{index}" for index in range(40)]
        await asyncio.gather(
            *(limited.start_transaction(id, "store", {"text": "é" * 500}) for id in ids),
            self.require_error(limited.start_transaction("py-large", "store", {"text": "x" * 9000}), "invalid_argument"),
        )
        await asyncio.gather(*map(self.wait_for_result, ids))
        invalid_lookup = self.require_error(self.client.lookup_transaction(""), "invalid_argument")
        transaction, _ = await asyncio.gather(self.client.lookup_transaction("py-large"), invalid_lookup)
        self.assertEqual(transaction.status, "not_found")

    async def test_retries_after_a_lost_response(self) -> None:
        lossy = self.create_faulty_client("lose-response")
        self.assertTrue((await lossy.start_transaction("py-lost", "store", {"amount": 5})).duplicate)
        await self.require_error(lossy.start_transaction("py-lost", "store", {"amount": 6}), "conflict")

    async def test_keeps_an_unknown_outcome_unknown(self) -> None:
        await self.require_error(self.create_faulty_client("refuse-retry").start_transaction("py-retry", "store"), "outcome_unknown")
        await self.wait_for_result("py-retry")
        stalled = self.create_faulty_client("withhold-response")
        await self.require_error(stalled.start_transaction("py-timeout", "store", timeout_ms=1000), "outcome_unknown")
        start = asyncio.create_task(stalled.start_transaction("py-closed", "store"))
        while (await self.client.lookup_transaction("py-closed")).status == "not_found":
            pass
        await stalled.close()
        await self.require_error(start, "outcome_unknown")
        await self.require_error(stalled.start_transaction("py-unsent", "store"), "unavailable")

    async def test_cancels_a_waiting_transaction(self) -> None:
        id = "py-cancelled"
        await self.client.start_transaction(id, "receive", "unused", labels={"shipper": "acme"})
        await self.client.cancel_transaction(id)
        outcome = await self.client.wait_for_outcome(id)
        self.assertEqual((outcome.error_code, outcome.labels), ("cancelled", {"shipper": "acme"}))
        self.assertEqual([(item.action, item.subject) for item in outcome.interventions], [("cancel", "local-cluster")])
        self.assertTrue((await self.client.cancel_transaction(id)).duplicate)

    async def test_keeps_the_order_of_a_cancellation_and_the_writes_of_its_transaction(self) -> None:
        async def race_writes(id: str, is_message_first: bool) -> str:
            start = self.client.start_transaction(id, "receive", "unused")
            send, cancel = self.client.send_message("m", "amounts", id, 1), self.client.cancel_transaction(id)
            await asyncio.gather(start, *((send, cancel) if is_message_first else (cancel, send)), return_exceptions=True)
            return (await self.client.wait_for_outcome(id)).status

        statuses = await asyncio.gather(*(race_writes(f"py-ordered-{index}", index % 2 == 0) for index in range(20)))
        self.assertEqual(statuses, ["committed", "aborted"] * 10)

    async def test_paces_refused_starts_and_no_others(self) -> None:
        client = self.create_faulty_client("overload")
        ids = [f"blocked-{index}" for index in range(100)] + [f"paced-{index}" for index in range(4000)]
        await asyncio.gather(*(client.start_transaction(id, "store") for id in ids))
        await self.require_error(client.start_transaction("postponed", "store"), "overloaded")

    async def test_reports_a_pending_cancellation_its_refusal_and_the_sent_request(self) -> None:
        id = "py-payment"
        await self.client.start_transaction(id, "pay")
        idempotency_key = await call_bank("GET", f"/keys/{id}")
        # A node reports a pending cancellation after 5 s, and later on an overloaded machine.
        is_pending, timeout_ms = False, 7000
        while not is_pending:
            error = await self.require_error(self.client.cancel_transaction(id, timeout_ms=timeout_ms), "outcome_unknown")
            is_pending, timeout_ms = error.is_cancellation_pending, 2 * timeout_ms
        self.assertTrue((await self.client.lookup_transaction(id)).cancellation_pending)
        await call_bank("POST", f"/replies/{id}")
        await self.require_error(self.client.cancel_transaction(id), "failed_precondition")
        # The client cannot tell a lost response from a delayed request, which could cancel a later stage.
        await self.require_error(self.create_faulty_client("lose-response").cancel_transaction(id), "outcome_unknown")
        await self.client.start_transaction("py-committed", "store")
        await self.wait_for_result("py-committed")
        await self.require_error(self.create_faulty_client("lose-response").cancel_transaction("py-committed"), "failed_precondition")
        await self.client.terminate_transaction(id)
        outcome = await self.client.wait_for_outcome(id)
        self.assertEqual(outcome.error_code, "terminated")
        self.assertEqual([(request.endpoint, request.idempotency_key) for request in outcome.sent_requests], [("bank", idempotency_key)])

    async def test_resumes_the_stream_after_each_batch(self) -> None:
        outcomes: list[Transaction] = []

        async def read_batch(cursors: list[int]) -> list[int]:
            async with aclosing(self.client.stream_outcomes(cursors=cursors, from_latest=not cursors, include_audit=True)) as batches:
                while True:
                    batch = await anext(batches)
                    matches = [outcome for outcome in batch.transactions if outcome.id.startswith("py-streamed")]
                    outcomes.extend(matches)
                    if matches or not cursors:
                        return batch.cursors

        cursors = await read_batch([])
        ids = [f"py-streamed-{index}" for index in range(8)]
        await asyncio.gather(*(self.client.start_transaction(id, "store", {"amount": MAX_INT64}) for id in ids))
        await asyncio.gather(*map(self.wait_for_result, ids))
        while len(outcomes) < len(ids):
            cursors = await read_batch(cursors)
        self.assertEqual(sorted(outcome.id for outcome in outcomes), ids)
        self.assertEqual({outcome.group for outcome in outcomes}, {0, 1})
        assert outcomes[0].audit
        self.assertEqual(outcomes[0].audit.counter_changes, [CounterChange("accounts", outcomes[0].id, MAX_INT64)])
        await self.require_error(read_batch([0]), "invalid_argument")
        await self.require_error(read_batch([0, MAX_INT64]), "failed_precondition")


if __name__ == "__main__":
    unittest.main()
