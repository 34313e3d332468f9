// The outcome stream.

import { convertError } from "./errors.js";
import { encodeJson } from "./json.js";
import type { Transport } from "./transport.js";
import type { Outcome, OutcomeBatch } from "./types.js";

interface GroupBatch<Result> {
  transactions: Outcome<Result>[];
  cursor: bigint;
  group_count?: bigint;
  is_final?: boolean;
}

export interface Topology {
  groups: unknown[];
  initial_group_count?: bigint;
  shard_map?: { group_count: bigint };
}

/** Reads the batches of one group, and reconnects at the last cursor. */
export class GroupStream<Result> {
  readonly #controller = new AbortController();
  #messages: AsyncGenerator<GroupBatch<Result>, never> | undefined;
  #isFirstMessage = true;
  /** The time since the last batch that was not the empty first one of its connection. */
  #stalledMs = 0;

  constructor(
    private readonly transport: Transport,
    private readonly request: { group: number; cursor: bigint; from_latest: boolean; include_audit: boolean; fails_if_retired: boolean },
    private readonly timeoutMs: number,
  ) {}

  async readBatch(): Promise<GroupBatch<Result>> {
    const startTime = performance.now() - this.#stalledMs;
    const retryRead = (retryStartTime: number) =>
      this.transport.retryQuery(() => this.#readMessage(), retryStartTime + this.timeoutMs, this.#controller.signal);
    // A node ends a stream when its token expires. With a valid one, the first batch of the next stream arrives at once.
    const batch = await retryRead(startTime).catch((error) =>
      convertError(error).code === "unauthenticated" ? retryRead(performance.now()) : Promise.reject(error),
    );
    this.#stalledMs = this.#isFirstMessage ? performance.now() - startTime : 0;
    this.request.cursor = batch.cursor;
    this.request.from_latest = false;
    this.request.fails_if_retired = true;
    return batch;
  }

  close(): void {
    this.#controller.abort();
  }

  async #readMessage(): Promise<GroupBatch<Result>> {
    this.#isFirstMessage = !this.#messages;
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
export async function* mergeStreams<Result>(
  groupCount: number,
  openStream: (group: number) => GroupStream<Result>,
): AsyncGenerator<OutcomeBatch<Result>, void> {
  const streams = Array.from({ length: groupCount }, (_, group) => openStream(group));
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
    const firstBatches = await Promise.all(streams.map((stream) => stream.readBatch()));
    const cursors = firstBatches.map((batch) => batch.cursor);
    yield { transactions: [], cursors: [...cursors] };
    for (const [group, stream] of streams.entries()) {
      if (!firstBatches[group]?.is_final) {
        startRead(stream, group);
      }
    }
    for (;;) {
      const { group, stream, batch } = await Promise.race(reads.values());
      if (batch.is_final) {
        reads.delete(group);
      } else {
        startRead(stream, group);
      }
      while (streams.length < (batch.group_count ?? 0)) {
        const added = openStream(streams.length);
        startRead(added, streams.length);
        streams.push(added);
        cursors.push(0n);
      }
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
