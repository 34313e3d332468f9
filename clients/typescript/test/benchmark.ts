// Settles freight contracts, checks every outcome and balance, and prints the client's CPU time. See docs/clients.md.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { parseArgs } from "node:util";
import { Client } from "@gendry-freight/reprise-client";

const ACCOUNT_COUNT = 16;
const DEPOSIT_AMOUNT = 2n ** 53n + 1n;

async function runBenchmark(client: Client, prefix: string, contractCount: number, concurrency: number): Promise<void> {
  const getShipper = (index: number) => `${prefix}-shipper-${index % ACCOUNT_COUNT}`;
  const shippers = Array.from({ length: ACCOUNT_COUNT }, (_, index) => getShipper(index));
  const carrier = `${prefix}-carrier`;
  for (const shipper of shippers) {
    await client.startTransaction({ id: shipper, program: "deposit", input: { account: shipper, amount: DEPOSIT_AMOUNT } });
  }
  await Promise.all(shippers.map((shipper) => client.waitForOutcome(shipper)));
  const expectedBalances = new Map(shippers.map((shipper) => [shipper, DEPOSIT_AMOUNT]));
  const addAmount = (account: string, amount: bigint) => expectedBalances.set(account, (expectedBalances.get(account) ?? 0n) + amount);
  const unsettled = new Map(Array.from({ length: contractCount }, (_, index) => [`${prefix}-contract-${index}`, getShipper(index)]));
  const unstarted = [...unsettled].values();

  async function submitContracts(): Promise<void> {
    for (const [id, shipper] of unstarted) {
      const input = { shipper, carrier, lane: "CNSHA-NLRTM", base: 90_000, fuel_litres: 300, escrow: 160_000 };
      await client.startTransaction({ id, program: "settle", input });
      await client.sendMessage({ id: "proof", name: "proofs", key: id, sender: carrier });
    }
  }

  const batches = client.streamOutcomes<{ payout: bigint }>({ fromLatest: true });
  async function checkOutcomes(): Promise<void> {
    for await (const batch of batches) {
      for (const outcome of batch.transactions.filter(({ id }) => id.startsWith(`${prefix}-contract-`))) {
        const shipper = unsettled.get(outcome.id);
        assert(shipper && outcome.status === "committed" && !outcome.expired, `expected one commit of ${outcome.id}`);
        unsettled.delete(outcome.id);
        addAmount(shipper, -outcome.result.payout);
        addAmount(carrier, outcome.result.payout);
      }
      if (unsettled.size === 0) {
        return;
      }
    }
  }

  await batches.next();
  const startTime = performance.now();
  const startUsage = process.cpuUsage();
  await Promise.all([checkOutcomes(), ...Array.from({ length: concurrency }, submitContracts)]);
  const seconds = (performance.now() - startTime) / 1000;
  const { user, system } = process.cpuUsage(startUsage);

  const snapshot = await client.readSnapshot([...expectedBalances.keys()].map((key) => ({ counter: "accounts", key })));
  assert.deepEqual(snapshot.values, [...expectedBalances.values()]);
  const cpuMicros = Math.round((user + system) / contractCount);
  console.log(`${Math.round(contractCount / seconds)} contracts/s, ${cpuMicros} us of client CPU per contract`);
}

const { values } = parseArgs({ options: { contracts: { type: "string" }, concurrency: { type: "string" }, prefix: { type: "string" } } });
const contractCount = Number(values.contracts ?? 20_000);
const concurrency = Number(values.concurrency ?? 1000);
assert(contractCount >= 1 && concurrency >= 1, "--contracts and --concurrency must be positive");
await runBenchmark(Client.fromEnvironment(), values.prefix ?? randomUUID().slice(0, 8), contractCount, concurrency);
