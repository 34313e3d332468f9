// tests/clients runs this while one group has no majority. The variables list finished transactions.

import assert from "node:assert/strict";
import { Client } from "@gendry-freight/reprise-client";

const { FAILED_GROUP_IDS = "", HEALTHY_GROUP_IDS = "" } = process.env;
const client = Client.fromEnvironment();
const waitForAll = (ids: string) => ids.split(" ").map(async (id) => (await client.waitForOutcome(id)).status);

const failing = Promise.race(waitForAll(FAILED_GROUP_IDS)).catch(String);
const healthy = Promise.all(waitForAll(HEALTHY_GROUP_IDS)).then((statuses) => [...new Set(statuses)]);
assert.deepEqual(await Promise.race([failing, healthy]), ["committed"]);
client.close();
