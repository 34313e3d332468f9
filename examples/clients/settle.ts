// Settles one freight contract. docs/clients.md describes the argument and the environment variables.

import { Client } from "@gendry-freight/reprise-client";

/** 2^53 + 1, the smallest integer that a JavaScript number cannot hold. */
const DEPOSIT_AMOUNT = 9_007_199_254_740_993n;

async function waitForResult<Result>(client: Client, id: string): Promise<Result> {
  const outcome = await client.waitForOutcome<Result>(id);
  if (outcome.status === "aborted") {
    throw new Error(`transaction ${id} aborted with ${outcome.error_code}: ${outcome.error_message ?? ""}`);
  }
  if (outcome.expired) {
    throw new Error(`transaction ${id} committed, but its result is past the retention period`);
  }
  return outcome.result;
}

/** Every ID derives from contractId, so a second run continues the first one and pays nothing twice. */
async function settleContract(client: Client, contractId: string): Promise<void> {
  const shipper = `shipper-${contractId}`;
  const carrier = `carrier-${contractId}`;
  const depositId = `deposit-${contractId}`;
  await client.startTransaction({ id: depositId, program: "deposit", input: { account: shipper, amount: DEPOSIT_AMOUNT } });
  await waitForResult(client, depositId);

  const contract = { shipper, carrier, lane: "CNSHA-NLRTM", base: 90_000n, fuel_litres: 300n, escrow: 160_000n };
  await client.startTransaction({ id: contractId, program: "settle", input: contract });
  await client.sendMessage({ id: `proof-${contractId}`, name: "proofs", key: contractId, sender: carrier });
  const receipt = await waitForResult<{ payout: bigint }>(client, contractId);

  const snapshot = await client.readSnapshot([shipper, carrier].map((key) => ({ counter: "accounts", key })));
  const [shipperBalance, carrierBalance] = snapshot.values;
  console.log(`payout: ${receipt.payout}\n${shipper}: ${shipperBalance}\n${carrier}: ${carrierBalance}`);
}

try {
  const [contractId, ...otherArguments] = process.argv.slice(2);
  if (!contractId || otherArguments.length > 0) {
    throw new Error("expected one argument, CONTRACT_ID");
  }
  await settleContract(Client.fromEnvironment(), contractId);
} catch (error) {
  console.error(`settle: ${error instanceof Error ? error.message : error}`);
  process.exitCode = 1;
}
