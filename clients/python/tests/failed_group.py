"""tests/clients runs this while one group has no majority. The variables list finished transactions."""

import asyncio
import os

from reprise_client import Client


async def check_waits() -> None:
    async with Client.from_environment() as client:
        failing = [asyncio.create_task(client.wait_for_outcome(id)) for id in os.environ["FAILED_GROUP_IDS"].split()]
        healthy = [asyncio.create_task(client.wait_for_outcome(id)) for id in os.environ["HEALTHY_GROUP_IDS"].split()]
        assert {outcome.status for outcome in await asyncio.gather(*healthy)} == {"committed"}
        assert not any(task.done() for task in failing)
        for task in failing:
            task.cancel()


asyncio.run(check_waits())
