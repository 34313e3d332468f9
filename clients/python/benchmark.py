"""Settles freight contracts, checks every outcome and balance, and prints the client's CPU time. See docs/clients.md."""

import argparse
import asyncio
import time
import uuid
from contextlib import aclosing

from reprise_client import Client, CounterKey

ACCOUNT_COUNT = 16
DEPOSIT_AMOUNT = 2**53 + 1


async def run_benchmark(client: Client, prefix: str, contract_count: int, concurrency: int) -> None:
    shippers = [f"{prefix}-shipper-{index}" for index in range(ACCOUNT_COUNT)]
    carrier = f"{prefix}-carrier"
    for shipper in shippers:
        await client.start_transaction(shipper, "deposit", {"account": shipper, "amount": DEPOSIT_AMOUNT})
    await asyncio.gather(*map(client.wait_for_outcome, shippers))
    expected_balances = dict.fromkeys(shippers, DEPOSIT_AMOUNT) | {carrier: 0}
    unsettled = {f"{prefix}-contract-{index}": shippers[index % ACCOUNT_COUNT] for index in range(contract_count)}
    unstarted = iter(list(unsettled.items()))

    async def submit_contracts() -> None:
        for id, shipper in unstarted:
            terms = {"shipper": shipper, "carrier": carrier, "lane": "CNSHA-NLRTM", "base": 90_000, "fuel_litres": 300, "escrow": 160_000}
            await client.start_transaction(id, "settle", terms)
            await client.send_message("proof", "proofs", id, sender=carrier)

    async with aclosing(client.stream_outcomes(from_latest=True)) as batches, asyncio.TaskGroup() as tasks:
        await anext(batches)
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        for _ in range(concurrency):
            tasks.create_task(submit_contracts())
        while unsettled:
            for outcome in (await anext(batches)).transactions:
                if not outcome.id.startswith(f"{prefix}-contract-"):
                    continue
                if outcome.status != "committed" or outcome.id not in unsettled:
                    raise RuntimeError(f"expected one commit per contract, got {outcome}")
                expected_balances[unsettled.pop(outcome.id)] -= outcome.result["payout"]
                expected_balances[carrier] += outcome.result["payout"]
    seconds, cpu_seconds = time.monotonic() - start_time, time.process_time() - start_cpu_time

    snapshot = await client.read_snapshot(CounterKey("accounts", account) for account in expected_balances)
    balances = {counter_key.key: amount for counter_key, amount in snapshot.amounts.items()}
    if balances != expected_balances:
        raise RuntimeError(f"the balances are {balances}, expected {expected_balances}")
    print(f"{contract_count / seconds:.0f} contracts/s, {cpu_seconds / contract_count * 1e6:.0f} us of client CPU per contract")


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--contracts", type=int, default=20_000)
    parser.add_argument("--concurrency", type=int, default=1000)
    parser.add_argument("--prefix", default=uuid.uuid4().hex[:8], help="an unused prefix for IDs and accounts")
    arguments = parser.parse_args()
    if min(arguments.contracts, arguments.concurrency) < 1:
        parser.error("--contracts and --concurrency must be positive")
    async with Client.from_environment() as client:
        await run_benchmark(client, arguments.prefix, arguments.contracts, arguments.concurrency)


if __name__ == "__main__":
    asyncio.run(main())
