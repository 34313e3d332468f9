// Batches look-ups so that an unavailable group fails no others.

import { Batcher } from "./batcher.js";
import { RepriseError } from "./errors.js";
import { encodeJson } from "./json.js";
import type { Transport } from "./transport.js";
import type { Transaction } from "./types.js";

type Answer = Transaction | { status: "unavailable"; group: bigint };

/** Has one Batcher per group, and one for the IDs whose group is unknown. */
export class Lookups {
  readonly #batchers = new Map<bigint | undefined, Batcher<Answer>>();

  constructor(private readonly transport: Transport) {}

  /** Retries until `deadline`. `lastGroup` is that of the last answer for `id`, if there is one. */
  fetchTransaction(id: string, lastGroup: bigint | undefined, deadline: number): Promise<Transaction> {
    const body = encodeJson(id);
    let group = lastGroup;
    return this.transport.retryQuery(async () => {
      const batcher = this.#batchers.get(group) ?? new Batcher<Answer>(this.transport, "Lookup", "ids", "transactions");
      this.#batchers.set(group, batcher);
      const answer = await batcher.submitItem(body, deadline);
      group = "group" in answer ? answer.group : undefined;
      if (answer.status === "unavailable") {
        throw new RepriseError("unavailable", `group ${group} is unavailable`);
      }
      return answer;
    }, deadline);
  }
}
