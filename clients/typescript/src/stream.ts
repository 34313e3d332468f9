// The outcome stream.

import { encodeJson } from "./json.js";
import type { Transport } from "./transport.js";
import type { Outcome, OutcomeBatch } from "./types.js";

interface GroupBatch<Result> {
  transactions: Outcome<Result>[];
  cursor: bigint;
}

/** Reads the batches of one group, and reconnects at the last cursor. */
export class GroupStream<Result> {
  readonly #controller = new AbortController();
  #messages: AsyncGenerator<GroupBatch<Result>, never> | undefined;

  constructor(
    private readonly transport: Transport,
    private readonly request: { group: number; cursor: bigint; from_latest: boolean; include_audit: boolean },
    private readonly timeoutMs: number,
  ) {}

  async readBatch(): Promise<GroupBatch<Result>> {
    const batch = await this.transport.retryQuery(() => this.#readMessage(), performance.now() + this.timeoutMs, this.#controller.signal);
    this.request.cursor = batch.cursor;
    this.request.from_latest = false;
    return batch;
  }

  close(): void {
    this.#controller.abort();
  }

  async #readMessage(): Promise<GroupBatch<Result>> {
    this.#messages ??= this.transport.streamMessages("StreamOutcomes", encodeJson(this.request), this.#controller.signal);
    try {
      return (await this.#messages.next()).value;
    } catch (error) {
      this.#messages = undefined;
      throw error;
    }
  }
}

/** Reads at most one batch per group ahead of the consumer. The cursors cover only the batches that it has yielded. */
export async function* mergeStreams<Result>(streams: GroupStream<Result>[]): AsyncGenerator<OutcomeBatch<Result>, void> {
  // Promise.race prefers the oldest entry, so no group starves another.
  const reads = new Map<number, Promise<{ group: number; stream: GroupStream<Result>; batch: GroupBatch<Result> }>>();
  const startRead = (stream: GroupStream<Result>, group: number) => {
    const read = stream.readBatch().then((batch) => ({ group, stream, batch }));
    // A read can fail while the consumer runs. The next Promise.race reports that.
    read.catch(() => {});
    reads.delete(group);
    reads.set(group, read);
  };
  try {
    // The first batch of each group is empty.
    const cursors = await Promise.all(streams.map(async (stream) => (await stream.readBatch()).cursor));
    yield { transactions: [], cursors: [...cursors] };
    streams.forEach(startRead);
    for (;;) {
      const { group, stream, batch } = await Promise.race(reads.values());
      startRead(stream, group);
      if (batch.transactions.length > 0 || batch.cursor !== cursors[group]) {
        cursors[group] = batch.cursor;
        yield { transactions: batch.transactions, cursors: [...cursors] };
      }
    }
  } finally {
    for (const stream of streams) {
      stream.close();
    }
  }
}
