// tests/clients runs these tests with the installed package, and provides the cluster, its proxy and the bank.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { describe, test } from "node:test";
import { Client, type ClientOptions, LosslessNumber, type Outcome, RepriseError, type StreamOptions } from "@gendry-freight/reprise-client";

const { REPRISE_URL = "", REPRISE_CA = "", REPRISE_TOKEN = "", NODE_URL = "", UNUSED_URL = "", BANK_URL = "" } = process.env;
const MAX_INT64 = 2n ** 63n - 1n;
const client = Client.fromEnvironment();

function createClient(options: Partial<ClientOptions>): Client {
  return new Client({ url: NODE_URL, caCertificate: readFileSync(REPRISE_CA, "utf8"), token: () => REPRISE_TOKEN, ...options });
}

const createFaultyClient = (fault: string) => createClient({ url: `${REPRISE_URL}/${fault}` });
const createIds = (name: string, length: number) => Array.from({ length }, (_, index) => `ts-${name}-${index}`);
const startStore = (sender: Client, id: string, input: unknown = {}) => sender.startTransaction({ id, program: "store", input });

async function waitForResult(id: string): Promise<unknown> {
  const outcome = await client.waitForOutcome(id);
  assert(outcome.status === "committed" && !outcome.expired);
  return outcome.result;
}

async function startPayment(id: string): Promise<string> {
  await client.startTransaction({ id, program: "pay" });
  return (await fetch(`${BANK_URL}/keys/${id}`)).text();
}

describe("Client", { concurrency: true }, () => {
  test("paces refused starts and no others", async () => {
    const sender = createFaultyClient("overload");
    await Promise.all([...createIds("blocked", 100), ...createIds("paced", 4000)].map((id) => startStore(sender, id)));
    await assert.rejects(startStore(sender, "postponed"), { code: "overloaded" });
  });

  test("keeps values exact on a node with TLS", async () => {
    const direct = createClient({ token: `\ufeff${REPRISE_TOKEN}\r\n` });
    const id = "ts-exact";
    const input = { amount: MAX_INT64, text: 'é"\n😀' };
    await startStore(direct, id, input);
    assert.deepEqual(await waitForResult(id), input);
    const snapshot = await direct.readSnapshot([
      { counter: "accounts", key: id },
      { map: "records", key: id },
      { map: "records", key: "" },
    ]);
    assert.deepEqual(snapshot.values, [MAX_INT64, input, undefined]);
    assert.equal(snapshot.values[0] + 1n, 2n ** 63n);
    assert.deepEqual(await startStore(direct, id, input), { duplicate: true, expired: false });
    await assert.rejects(startStore(direct, id, { ...input, amount: MAX_INT64 - 1n }), { code: "conflict" });
  });

  async function describeInput(id: string, input: unknown): Promise<[unknown, string]> {
    await client.startTransaction({ id, program: "describe", input });
    return (await waitForResult(id)) as [unknown, string];
  }

  test("keeps the digits of random numbers", async () => {
    const literals = ["81234567890123.49", "19.90", "5.0", "-0.0", "1e-400", "0.1"];
    for (let index = 0, state = 1n; index < 200; index++) {
      state = (state * 6364136223846793005n + 1n) % 10n ** 25n;
      const integer = state / (-10n) ** BigInt(index % 25);
      literals.push(`${integer}`, `${integer}.${(state / 7n) % 100n}`, `${Number(state) / 1e17}`);
    }
    const numbers = literals.map((literal) => new LosslessNumber(literal));
    const [values, text] = await describeInput("ts-digits", numbers);
    assert.equal(text, `[${literals}]`);
    assert.equal(`[${values}]`, text);
    assert.equal((values as unknown[])[5], 0.1);
    assert.equal((await describeInput("ts-digits-again", values))[1], text);
  });

  test("refuses values without a JSON form", async () => {
    class Money {
      currency = "EUR";
      get cents() {
        return 70;
      }
    }
    const collections = [new Map([["port", 70]]), new Set([70]), new Uint8Array(1), Buffer.from("a"), [undefined], new Array(1)];
    const objects = [new Date(NaN), /a/, new Error("a"), Promise.resolve(1), Object(1), new Money(), Object.create({ a: 1 })];
    for (const value of [...collections, ...objects, () => 1, Symbol(), { [Symbol()]: 1 }, { toJSON: () => NaN }]) {
      await assert.rejects(describeInput("ts-no-form", { value }), { code: "invalid_argument", message: /no JSON encoding/ });
    }
    await assert.rejects(client.sendMessage({ id: "ts-null", name: "amounts", key: "k", payload: null }), { code: "invalid_argument" });
    const unusual = JSON.parse('{"__proto__":{"isLosslessNumber":true,"toJSON":"1 \\\\\\"2"}}');
    assert.deepEqual((await describeInput("ts-unusual", unusual))[0], unusual);
    class Leg {
      port = 70;
      note = undefined;
    }
    assert.equal((await describeInput("ts-forms", [new Leg(), new Date(0), 1e20]))[1], '[{"port":70},"1970-01-01T00:00:00.000Z",1e+20]');
  });

  test("continues waits and streams with the next token", async () => {
    const createRotatingClient = (...tokens: string[]) => createClient({ token: () => tokens.shift() ?? REPRISE_TOKEN });
    await startStore(client, "ts-rotated");
    assert.equal((await createRotatingClient("expired").waitForOutcome("ts-rotated")).status, "committed");
    const batches = createRotatingClient(REPRISE_TOKEN, "expired").streamOutcomes();
    assert.equal((await batches.next()).value?.cursors.length, 2);
    await batches.return();
    await assert.rejects(createClient({ token: () => "expired" }).waitForOutcome("ts-rotated"), { code: "unauthenticated" });
  });

  test("reports a retired group to a resumption at zero cursors", async () => {
    const retired = createFaultyClient("retire-groups");
    await assert.rejects(retired.streamOutcomes({ cursors: [0n, 0n] }).next(), { code: "failed_precondition" });
    const batches = retired.streamOutcomes();
    await batches.next();
    await batches.return();
  });

  test("reports a batch that never decodes", async () => {
    const batches = createClient({ url: `${REPRISE_URL}/break-stream`, timeoutMs: 5000 }).streamOutcomes();
    await batches.next();
    await assert.rejects(batches.next(), { code: "unavailable" });
  });

  test("reports refusals", async () => {
    const id = "ts-refused";
    await assert.rejects(startStore(createClient({ token: "wrong" }), id), { code: "unauthenticated" });
    await assert.rejects(startStore(createClient({ caCertificate: undefined }), id), { code: "unauthenticated" });
    // The token function fails in the retry. The refused connection before it must not make the outcome unknown.
    const tokens = ["token"];
    const unreachable = createClient({ url: UNUSED_URL, token: () => tokens.pop() ?? assert.fail("no token is left") });
    await assert.rejects(startStore(unreachable, id), { code: "unauthenticated" });
    await assert.rejects(createClient({ url: UNUSED_URL, timeoutMs: 200 }).waitForOutcome(id), { code: "unavailable" });
    for (const amount of [2 ** 53, NaN]) {
      await assert.rejects(startStore(client, id, { amount }), { code: "invalid_argument", message: /bigint/ });
    }
    assert.throws(() => createClient({ url: NODE_URL.replace("https", "http") }), { code: "invalid_argument" });
    await assert.rejects(client.waitForOutcome(id), { code: "not_found" });
    await assert.rejects(client.cancelTransaction(id), { code: "not_found" });
  });

  test("delivers messages to more waits than long polls", async () => {
    const ids = createIds("waiter", 50);
    await Promise.all([...ids, "ts-receiver"].map((id) => client.startTransaction({ id, program: "receive", input: "ts" })));
    assert.equal((await client.waitForOutcome("ts-receiver", { timeoutMs: 50 })).status, "open");
    const results = Promise.all(ids.map(waitForResult));
    await assert.rejects(client.waitForOutcome("ts-unknown"), { code: "not_found" });
    await client.sendMessage({ id: "m", name: "amounts", key: "ts-receiver", payload: -MAX_INT64 - 1n });
    assert.equal(await waitForResult("ts-receiver"), -MAX_INT64 - 1n);
    await client.publishMessage({ id: "m", name: "prices", key: ["ts", "fuel"], payload: 7, attributes: { grade: "a" } });
    assert.deepEqual(await results, Array(ids.length).fill(7n));
  });

  test("splits a refused batch", async () => {
    const limited = createFaultyClient("limit-size");
    const ids = createIds("split", 40);
    await Promise.all([
      ...ids.map((id) => startStore(limited, id, { text: "é".repeat(500) })),
      assert.rejects(startStore(limited, "ts-large", { text: "x".repeat(9000) }), { code: "invalid_argument", message: /413/ }),
      assert.rejects(startStore(limited, "ts-surrogate", { text: "\ud800" }), { code: "invalid_argument" }),
    ]);
    await Promise.all(ids.map(waitForResult));
    const invalidLookup = assert.rejects(client.lookupTransaction(""), { code: "invalid_argument" });
    assert.equal((await client.lookupTransaction("ts-large")).status, "not_found");
    await invalidLookup;
  });

  test("retries after a lost response", async () => {
    const lossy = createFaultyClient("lose-response");
    assert((await startStore(lossy, "ts-lost", { amount: 5 })).duplicate);
    await assert.rejects(startStore(lossy, "ts-lost", { amount: 6 }), { code: "conflict" });
  });

  test("keeps an unknown outcome unknown", async () => {
    await assert.rejects(startStore(createFaultyClient("refuse-retry"), "ts-retry"), { code: "outcome_unknown" });
    await waitForResult("ts-retry");
    const stalled = createFaultyClient("withhold-response");
    await assert.rejects(stalled.startTransaction({ id: "ts-timeout", program: "store" }, { timeoutMs: 3000 }), {
      code: "outcome_unknown",
    });
    const failure = assert.rejects(startStore(stalled, "ts-closed"), { code: "outcome_unknown" });
    while ((await client.lookupTransaction("ts-closed")).status === "not_found") {}
    stalled.close();
    await failure;
    await assert.rejects(startStore(stalled, "ts-unsent"), { code: "unavailable" });
  });

  test("cancels a waiting transaction", async () => {
    const id = "ts-cancelled";
    await client.startTransaction({ id, program: "receive", input: "unused", labels: { shipper: "acme" } });
    await client.cancelTransaction(id);
    const outcome = await client.waitForOutcome(id);
    assert(outcome.status === "aborted" && outcome.error_code === "cancelled");
    assert.deepEqual({ ...outcome.labels }, { shipper: "acme" });
    assert.equal(outcome.interventions?.map(({ action, subject }) => `${action} by ${subject}`).join(), "cancel by local-cluster");
    assert((await client.cancelTransaction(id)).duplicate);
  });

  test("keeps the order of a cancellation and the writes of its transaction", async () => {
    const raceWrites = async (id: string, index: number) => {
      const send = () => client.sendMessage({ id: "m", name: "amounts", key: id, payload: 1 });
      const cancel = () => client.cancelTransaction(id);
      const start = client.startTransaction({ id, program: "receive", input: "unused" });
      await Promise.allSettled([start, ...(index % 2 === 0 ? [send(), cancel()] : [cancel(), send()])]);
      assert.equal((await client.waitForOutcome(id)).status, index % 2 === 0 ? "committed" : "aborted");
    };
    await Promise.all(createIds("ordered", 20).map(raceWrites));
  });

  test("reports a pending cancellation, its refusal and the sent request", async () => {
    const id = "ts-payment";
    const idempotencyKey = await startPayment(id);
    // A node reports a pending cancellation after 5 s, and later on an overloaded machine.
    for (let isPending = false, timeoutMs = 7000; !isPending; timeoutMs *= 2) {
      const error: unknown = await client.cancelTransaction(id, { timeoutMs }).catch((error) => error);
      assert(error instanceof RepriseError && error.code === "outcome_unknown");
      isPending = error.isCancellationPending;
    }
    const state = await client.lookupTransaction(id);
    assert(state.status === "open" && state.cancellation_pending);
    await fetch(`${BANK_URL}/replies/${id}`, { method: "POST" });
    await assert.rejects(client.cancelTransaction(id), { code: "failed_precondition" });
    // The client cannot tell a lost response from a delayed request, which could cancel a later stage.
    await assert.rejects(createFaultyClient("lose-response").cancelTransaction(id), { code: "outcome_unknown" });
    await startStore(client, "ts-committed");
    await waitForResult("ts-committed");
    await assert.rejects(createFaultyClient("lose-response").cancelTransaction("ts-committed"), { code: "failed_precondition" });
    await client.terminateTransaction(id);
    const outcome = await client.waitForOutcome(id);
    assert(outcome.status === "aborted" && outcome.error_code === "terminated");
    const requests = outcome.side_effects?.sent_requests.map((request) => [request.endpoint, request.idempotency_key]);
    assert.deepEqual(requests, [["bank", idempotencyKey]]);
  });

  test("resumes the stream after each batch", async () => {
    const outcomes: Outcome[] = [];
    async function readBatch(options: StreamOptions): Promise<bigint[]> {
      for await (const batch of client.streamOutcomes(options)) {
        const matches = batch.transactions.filter(({ id }) => id.startsWith("ts-streamed"));
        outcomes.push(...matches);
        if (options.fromLatest || matches.length > 0) {
          return batch.cursors;
        }
      }
      assert.fail("the stream ended");
    }
    let cursors = await readBatch({ fromLatest: true });
    const ids = createIds("streamed", 8);
    await Promise.all(ids.map((id) => startStore(client, id, { amount: MAX_INT64 }).then(() => waitForResult(id))));
    while (outcomes.length < ids.length) {
      cursors = await readBatch({ cursors, includeAudit: true });
    }
    assert.deepEqual(outcomes.map(({ id }) => id).sort(), ids);
    assert.deepEqual(new Set(outcomes.map(({ group }) => group)), new Set([0n, 1n]));
    assert.equal(outcomes[0]?.audit?.counter_changes[0]?.delta, MAX_INT64);
    await assert.rejects(readBatch({ cursors: [0n] }), { code: "invalid_argument" });
    await assert.rejects(readBatch({ cursors: [0n, MAX_INT64] }), { code: "failed_precondition" });
  });

  test("continues the stream after the final batch of a drained group", async (context) => {
    const encodeFrame = (batch: object) => {
      const frame = Buffer.from(`#####${JSON.stringify({ transactions: [], group_count: 2, ...batch })}`);
      frame.writeUIntBE(frame.length - 5, 0, 5);
      return frame;
    };
    let writeLaterBatch = () => {};
    const server = createServer(async (request, response) => {
      const [body] = await once(request, "data");
      if (request.url?.endsWith("GetTopology")) {
        response.end(JSON.stringify({ groups: [{}, {}] }));
      } else if (JSON.parse(body.subarray(5)).group === 1) {
        response.write(
          Buffer.concat([encodeFrame({ cursor: 0 }), encodeFrame({ cursor: 1, is_final: true, transactions: [{ id: "a" }] })]),
        );
      } else {
        response.write(encodeFrame({ cursor: 0 }));
        writeLaterBatch = () => response.write(encodeFrame({ cursor: 1, transactions: [{ id: "b" }] }));
      }
    }).listen(0, "127.0.0.1");
    await once(server, "listening");
    context.after(() => server.close().closeAllConnections());
    const ids: string[] = [];
    for await (const batch of new Client({ url: `http://127.0.0.1:${(server.address() as AddressInfo).port}` }).streamOutcomes()) {
      ids.push(...batch.transactions.map(({ id }) => id));
      if (ids.length === 1) {
        writeLaterBatch();
      } else if (ids.length === 2) {
        break;
      }
    }
    assert.deepEqual(ids, ["a", "b"]);
  });
});
