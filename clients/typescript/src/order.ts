// Keeps a cancellation in order with the writes that name its transaction, by the rule of the Go client's cancellation_order.go.

import { RepriseError } from "./errors.js";
import { computeDelayMs, MAX_TIMER_MS } from "./transport.js";

/** Consecutive writes that name one ID, and are either all cancellations or none. */
interface Phase {
  readonly id: string;
  readonly isCancellation: boolean;
  writeCount: number;
  /** The callbacks of the blocked writes. It is undefined once no earlier phase of the other kind is left. */
  waiters: Set<() => void> | undefined;
}

export class CancellationOrder {
  readonly #phases = new Map<string, Phase[]>();

  /** Returns the write's phases, which must be passed to `removeWrite`. */
  addWrite(ids: readonly string[], isCancellation: boolean): Phase[] {
    return ids.map((id) => {
      const phases = this.#phases.get(id) ?? [];
      let last = phases.at(-1);
      if (last?.isCancellation !== isCancellation) {
        last = { id, isCancellation, writeCount: 0, waiters: last && new Set() };
        phases.push(last);
        this.#phases.set(id, phases);
      }
      last.writeCount++;
      return last;
    });
  }

  /** Empties `joined`, so a repeated call has no effect. */
  removeWrite(joined: Phase[]): void {
    for (const removed of joined.splice(0)) {
      if (--removed.writeCount === 0) {
        this.#removePhase(removed);
      }
    }
  }

  #removePhase(removed: Phase): void {
    const phases = this.#phases.get(removed.id) ?? [];
    phases.splice(phases.indexOf(removed), 1);
    if (phases.length === 0) {
      this.#phases.delete(removed.id);
    }
    for (const phase of phases) {
      if (phase.isCancellation !== phases[0]?.isCancellation) {
        break;
      }
      for (const resume of phase.waiters ?? []) {
        resume();
      }
      phase.waiters = undefined;
    }
  }
}

/** Resolves once the phase with these `waiters` is active, and rejects at `deadline`. */
export function waitForActivation(waiters: Set<() => void>, deadline: number): Promise<void> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(
      () => {
        waiters.delete(resume);
        reject(new RepriseError("unavailable", "an earlier write of this client for the same transaction is unfinished"));
      },
      computeDelayMs(deadline, MAX_TIMER_MS),
    );
    const resume = () => {
      clearTimeout(timer);
      resolve();
    };
    waiters.add(resume);
  });
}
