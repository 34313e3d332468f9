// Merges concurrent attempts of one kind into requests.

import { setImmediate } from "node:timers/promises";
import { convertError, RepriseError, RequestTooLargeError } from "./errors.js";
import { computeDelayMs, MAX_TIMER_MS, type Transport } from "./transport.js";

const MAX_BATCHES_IN_FLIGHT = 8;
const MAX_BATCH_ITEMS = 1000;
/** This is above the largest valid write, and below nginx's default limit of 1 MiB. */
const MAX_BATCH_BYTES = 512 << 10;

interface Item<Result> {
  body: string;
  byteCount: number;
  state: "queued" | "sent" | "expired";
  resolve(result: Result): void;
  reject(error: RepriseError): void;
}

/**
 * Sends items as the list `requestField` of `method`, whose response has their results in `responseField`.
 *
 * Invariant: an item whose caller has stopped waiting is not sent afterwards.
 */
export class Batcher<Result> {
  readonly #queue: Item<Result>[] = [];
  #maxBatchBytes = MAX_BATCH_BYTES;
  #senderCount = 0;

  constructor(
    private readonly transport: Transport,
    private readonly method: string,
    private readonly requestField: string,
    private readonly responseField = requestField,
  ) {}

  /** Makes one attempt, and returns the item's result. */
  async submitItem(body: string, deadline: number): Promise<Result> {
    const byteCount = Buffer.byteLength(body);
    if (byteCount > MAX_BATCH_BYTES) {
      throw new RepriseError("invalid_argument", `the request has ${byteCount} bytes, above the limit of ${MAX_BATCH_BYTES}`);
    }
    let timer: NodeJS.Timeout | undefined;
    try {
      return await new Promise((resolve, reject) => {
        const item: Item<Result> = { body, byteCount, state: "queued", resolve, reject };
        const reportTimeout = () => {
          reject(new RepriseError(item.state === "sent" ? "outcome_unknown" : "unavailable", "no response before the timeout"));
          item.state = "expired";
        };
        timer = setTimeout(reportTimeout, computeDelayMs(deadline, MAX_TIMER_MS));
        this.#queue.push(item);
        if (this.#senderCount < MAX_BATCHES_IN_FLIGHT) {
          void this.#drainQueue();
        }
      });
    } finally {
      clearTimeout(timer);
    }
  }

  async #drainQueue(): Promise<void> {
    this.#senderCount++;
    while (this.#queue.length > 0) {
      // The other calls of this iteration of the event loop join the batch.
      await setImmediate();
      await this.#sendBatch(this.#takeBatch());
    }
    this.#senderCount--;
  }

  #takeBatch(): Item<Result>[] {
    let byteCount = 0;
    const endIndex = this.#queue.findIndex((item, index) => {
      byteCount += item.byteCount + 1;
      return index === MAX_BATCH_ITEMS || (index > 0 && byteCount > this.#maxBatchBytes);
    });
    return this.#queue.splice(0, endIndex < 0 ? this.#queue.length : endIndex);
  }

  async #sendBatch(items: Item<Result>[]): Promise<void> {
    const batch = items.filter((item) => item.state !== "expired");
    if (batch.length === 0) {
      return;
    }
    for (const item of batch) {
      item.state = "sent";
    }
    const body = `{"${this.requestField}":[${batch.map((item) => item.body).join(",")}]}`;
    try {
      const results = (await this.transport.callMethod<Record<string, Result[]>>(this.method, body, Infinity))[this.responseField];
      if (results?.length !== batch.length) {
        throw new RepriseError("outcome_unknown", `the response lacks ${batch.length} results in ${this.responseField}`);
      }
      for (const [index, result] of results.entries()) {
        batch[index]?.resolve(result);
      }
    } catch (failure) {
      const error = convertError(failure);
      // The size of the batch or a single item can cause these refusals.
      if (batch.length > 1 && (error.code === "invalid_argument" || error.code === "permission_denied")) {
        if (error instanceof RequestTooLargeError) {
          this.#maxBatchBytes = Math.min(this.#maxBatchBytes, Buffer.byteLength(body) / 2);
        }
        await this.#sendBatch(batch.slice(0, batch.length >> 1));
        await this.#sendBatch(batch.slice(batch.length >> 1));
        return;
      }
      for (const item of batch) {
        item.reject(error);
      }
    }
  }
}
