// The public methods.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Batcher } from "./batcher.js";
import { type AttemptResult, convertError, RepriseError, WriteAttempts } from "./errors.js";
import { encodeJson } from "./json.js";
import { Lookups } from "./lookups.js";
import { CancellationOrder, waitForActivation } from "./order.js";
import { OverloadControl } from "./overload.js";
import { GroupStream, mergeStreams, type Topology } from "./stream.js";
import { computeBackoffMs, computeDelayMs, Transport } from "./transport.js";
import type {
  CallOptions,
  ClientOptions,
  Message,
  OpenTransaction,
  Outcome,
  OutcomeBatch,
  Publication,
  ReadKey,
  Snapshot,
  StartRequest,
  StreamOptions,
  Transaction,
  WriteResult,
} from "./types.js";

const DEFAULT_TIMEOUT_MS = 60_000;
/** Each long poll occupies a connection. Further waits share look-ups. */
const MAX_LONG_POLLS = 32;
const LONG_POLL_MS = 10_000;
/** The response to the last poll of a wait may arrive this long after the wait's timeout. */
const WAIT_GRACE_MS = 5000;

type WriteKind = "starts" | "sends" | "publications" | "cancellations" | "terminations";

/**
 * A client of one cluster. Concurrent calls are batched, and take effect in any order, except as `cancelTransaction`
 * describes. Each call is retried for `timeoutMs`, by default 60 s, and then rejects with a RepriseError.
 * The type parameter `Result` is not checked.
 */
export class Client {
  readonly #transport: Transport;
  readonly #timeoutMs: number;
  readonly #writes: Partial<Record<WriteKind, Batcher<AttemptResult>>> = {};
  readonly #overloadControl = new OverloadControl();
  readonly #order = new CancellationOrder();
  readonly #lookups: Lookups;
  #longPollCount = 0;

  constructor(options: ClientOptions) {
    this.#transport = new Transport(options);
    this.#timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
    this.#lookups = new Lookups(this.#transport);
  }

  /** Creates a client from the variables REPRISE_URL, REPRISE_CA and REPRISE_TOKEN. */
  static fromEnvironment(): Client {
    const { REPRISE_URL, REPRISE_CA, REPRISE_TOKEN } = process.env;
    const caCertificate = REPRISE_CA ? readFileSync(REPRISE_CA, "utf8") : undefined;
    return new Client({ url: REPRISE_URL || "http://127.0.0.1:7400", caCertificate, token: REPRISE_TOKEN });
  }

  /** Closes the connections. Unfinished calls fail. */
  close(): void {
    this.#transport.close();
  }

  /** Resolves once the start is durable. A repeated ID has no second effect. */
  startTransaction(request: StartRequest, options?: CallOptions): Promise<WriteResult> {
    return this.#submitWrite("starts", request, options);
  }

  /** Sends a message on a channel, and resolves once it is durable. */
  sendMessage(message: Message, options?: CallOptions): Promise<WriteResult> {
    return this.#submitWrite("sends", message, options);
  }

  /** Publishes a message on a topic, and resolves once it is durable. */
  publishMessage(message: Publication, options?: CallOptions): Promise<WriteResult> {
    return this.#submitWrite("publications", message, options);
  }

  /**
   * Resolves once the transaction has aborted. A refusal is "failed_precondition". A cancellation that is undecided at
   * the timeout is "outcome_unknown", with `isCancellationPending` if a node has reported it as durable.
   * It keeps its order with this client's unfinished start of `id`, and its messages with `id` as recipient or in their key.
   */
  cancelTransaction(id: string, options?: CallOptions): Promise<WriteResult> {
    return this.#submitWrite("cancellations", { id }, options);
  }

  /** Aborts an open transaction even if a cancellation is refused. Its outcome lists the `sent_requests`. */
  terminateTransaction(id: string, options?: CallOptions): Promise<WriteResult> {
    return this.#submitWrite("terminations", { id }, options);
  }

  /** Returns the current state. An unknown `id` has the status "not_found". */
  async lookupTransaction<Result = unknown>(id: string, options?: CallOptions): Promise<Transaction<Result>> {
    return (await this.#lookups.fetchTransaction(id, undefined, this.#computeDeadline(options))) as Transaction<Result>;
  }

  /** Returns the transaction once it has ended, or with the status "open" after `timeoutMs`. An unknown `id` fails with "not_found". */
  waitForOutcome<Result = unknown>(id: string): Promise<Outcome<Result>>;
  waitForOutcome<Result = unknown>(id: string, options: CallOptions): Promise<Outcome<Result> | OpenTransaction>;
  async waitForOutcome(id: string, { timeoutMs = Infinity }: CallOptions = {}): Promise<Outcome | OpenTransaction> {
    const endTime = performance.now() + timeoutMs;
    let group: bigint | undefined;
    for (let pollCount = 0; ; pollCount++) {
      if (this.#longPollCount >= MAX_LONG_POLLS) {
        await sleep(computeDelayMs(endTime, computeBackoffMs(pollCount)));
      }
      const transaction = await this.#pollTransaction(id, group, Math.max(endTime - performance.now(), 1));
      if (transaction.status === "not_found") {
        throw new RepriseError("not_found", `no transaction has the ID "${id}"`);
      }
      if (transaction.status !== "open" || performance.now() >= endTime) {
        return transaction;
      }
      group = transaction.group;
    }
  }

  /** Reads committed counters and map entries at one timestamp, also across groups. The values are in the order of `keys`. */
  async readSnapshot<const Keys extends readonly ReadKey[]>(keys: Keys, options?: CallOptions): Promise<Snapshot<Keys>> {
    type Response = { values: { amount: bigint; value?: unknown }[]; timestamp: bigint };
    const isCounter = keys.map((key) => "counter" in key && Boolean(key.counter));
    const response = await this.#runQuery<Response>("Read", { keys }, options);
    const values = response.values.map((fields, index) => (isCounter[index] ? fields.amount : fields.value));
    return { values: values as Snapshot<Keys>["values"], timestamp: response.timestamp };
  }

  /**
   * Yields each outcome of every group once, from the `cursors` of a batch, from now on, or by default from the beginning.
   * The first batch is empty. With `fromLatest`, the stream has every transaction that is started after that batch.
   */
  async *streamOutcomes<Result = unknown>(options: StreamOptions = {}): AsyncGenerator<OutcomeBatch<Result>, void> {
    const { cursors = [], fromLatest = false, includeAudit = false } = options;
    if (cursors.length > 0 && fromLatest) {
      throw new RepriseError("invalid_argument", "cursors must be empty with fromLatest");
    }
    const topology = await this.#runQuery<Topology>("GetTopology", {});
    const knownCount = topology.groups.length;
    if (cursors.length > 0 && (cursors.length < (topology.initial_group_count ?? knownCount) || cursors.length > knownCount)) {
      throw new RepriseError("invalid_argument", `cursors has ${cursors.length} entries for ${knownCount} groups`);
    }
    const groupCount = cursors.length || Number(topology.shard_map?.group_count ?? knownCount);
    yield* mergeStreams(groupCount, (group) => {
      const position = { cursor: cursors[group] ?? 0n, from_latest: fromLatest && group < groupCount };
      const failsIfRetired = group >= groupCount || cursors.length > 0;
      const request = { group, ...position, include_audit: includeAudit, follows_added_groups: true, fails_if_retired: failsIfRetired };
      return new GroupStream<Result>(this.#transport, request, this.#timeoutMs);
    });
  }

  #computeDeadline(options?: CallOptions): number {
    return performance.now() + (options?.timeoutMs ?? this.#timeoutMs);
  }

  #runQuery<Response>(method: string, request: object, options?: CallOptions): Promise<Response> {
    const body = encodeJson(request);
    const deadline = this.#computeDeadline(options);
    return this.#transport.retryQuery(() => this.#transport.callMethod(method, body, deadline), deadline);
  }

  async #pollTransaction(id: string, group: bigint | undefined, remainingMs: number): Promise<Transaction> {
    const timeoutMs = Math.min(this.#timeoutMs, remainingMs + WAIT_GRACE_MS);
    if (this.#longPollCount >= MAX_LONG_POLLS) {
      return this.#lookups.fetchTransaction(id, group, this.#computeDeadline({ timeoutMs }));
    }
    this.#longPollCount++;
    try {
      return await this.#runQuery("Wait", { id, timeout_ms: Math.ceil(Math.min(remainingMs, LONG_POLL_MS, timeoutMs / 2)) }, { timeoutMs });
    } catch (error) {
      if (convertError(error).code !== "unauthenticated") {
        throw error;
      }
    } finally {
      this.#longPollCount--;
    }
    // A node ends a long poll when its token expires. A look-up shows at once whether there is a valid one.
    return this.#lookups.fetchTransaction(id, group, this.#computeDeadline({ timeoutMs }));
  }

  async #submitWrite(
    kind: WriteKind,
    request: { id: string; program?: string; name?: string; key?: unknown; recipient?: unknown },
    options?: CallOptions,
  ): Promise<WriteResult> {
    const body = encodeJson(request);
    const deadline = this.#computeDeadline(options);
    const attempts = new WriteAttempts(kind === "cancellations" || kind === "terminations");
    const ids = kind === "starts" || kind === "cancellations" ? [request.id] : [request.key, request.recipient].flat();
    const phases = this.#order.addWrite(
      ids.filter((id) => typeof id === "string"),
      kind === "cancellations",
    );
    const runAttempt = async () => {
      try {
        this.#writes[kind] ??= new Batcher(this.#transport, "Submit", kind);
        const result = await this.#writes[kind].submitItem(body, deadline);
        attempts.checkResult(result);
        return { duplicate: attempts.isDuplicate(result), expired: result.expired ?? false };
      } catch (error) {
        attempts.recordFailure(convertError(error));
        if (attempts.wasPending) {
          this.#order.removeWrite(phases);
        }
        throw error;
      }
    };
    const name = request.program ?? request.name ?? "";
    try {
      for (const { waiters } of phases) {
        if (waiters) {
          await waitForActivation(waiters, deadline);
        }
      }
      return await this.#transport.retryCall(() => this.#overloadControl.retryRefusals(runAttempt, kind, name, deadline), deadline);
    } catch (error) {
      throw attempts.getFinalError(convertError(error));
    } finally {
      this.#order.removeWrite(phases);
    }
  }
}
