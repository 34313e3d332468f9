// Paces the retries of refused writes, by the rule of the Go client's refusal_window.go.
// This client does not know the group of a write, so a write joins a scope only by being refused.

import { OverloadError } from "./errors.js";
import { computeDelayMs, MAX_TIMER_MS } from "./transport.js";

const MIN_WINDOW_SIZE = 4;
/** A refusal without a scope says nothing about other writes, so those take turns in a larger window. */
const MIN_ROTATION_SIZE = 256;
const WINDOW_INCREMENT = 128;
const MAX_GROWTH_RATIO = 0.5;
const BATCHES_PER_WINDOW = 4;
const BATCH_INTERVAL_MS = 2;
const MIN_PAUSE_MS = 5;
const MAX_PAUSE_MS = 100;

interface Waiter {
  sequence: number;
  retryTime: number;
  isExpired: boolean;
  admit(round: number): void;
}

/** Limits the retries in flight in one scope, and admits the oldest write first. */
class RefusalWindow {
  /** In ascending order of sequence number. */
  readonly #waiters: Waiter[] = [];
  #size = 0;
  #inFlightCount = 0;
  #round = 0;
  #failureCount = 0;
  #resumeTime = 0;
  #isScheduled = false;

  constructor(private readonly onIdle: () => void) {}

  /** Halves the window once per round trip. The refused attempt must still count as in flight. */
  recordRefusal(refusal: OverloadError, sentRound: number): void {
    if (sentRound === this.#round) {
      const backoffMs = Math.min(MIN_PAUSE_MS * 2 ** this.#failureCount++, MAX_PAUSE_MS);
      const jitter = Math.random() / 2;
      this.#resumeTime = performance.now() + Math.max(backoffMs * (0.5 + jitter), refusal.retryAfterMs * (1 + jitter));
      this.#size = Math.max(Math.min(this.#size, this.#inFlightCount) / 2, refusal.scope ? MIN_WINDOW_SIZE : MIN_ROTATION_SIZE);
      this.#round++;
    }
  }

  /** Resolves with the round of the next attempt, which finishAttempt must follow, or rejects with `refusal` at `deadline`. */
  waitForAdmission(sequence: number, refusal: OverloadError, deadline: number): Promise<number> {
    return new Promise((resolve, reject) => {
      const expireWaiter = () => {
        waiter.isExpired = true;
        reject(refusal);
      };
      const timer = setTimeout(expireWaiter, computeDelayMs(deadline, MAX_TIMER_MS));
      const admit = (round: number) => {
        clearTimeout(timer);
        resolve(round);
      };
      const waiter = { sequence, retryTime: performance.now() + refusal.retryAfterMs, isExpired: false, admit };
      this.#waiters.splice(this.#countOlderWaiters(sequence), 0, waiter);
      this.#scheduleAdmission();
    });
  }

  finishAttempt(isRefused: boolean): void {
    this.#inFlightCount--;
    if (!isRefused) {
      this.#failureCount = 0;
      this.#size += Math.min(MAX_GROWTH_RATIO, WINDOW_INCREMENT / this.#size);
    }
    this.#scheduleAdmission();
  }

  #countOlderWaiters(sequence: number): number {
    let [low, high] = [0, this.#waiters.length];
    while (low < high) {
      const middle = (low + high) >> 1;
      [low, high] = (this.#waiters[middle]?.sequence ?? Infinity) < sequence ? [middle + 1, high] : [low, middle];
    }
    return low;
  }

  #scheduleAdmission(): void {
    if (!this.#isScheduled) {
      this.#isScheduled = true;
      setTimeout(() => this.#admitBatch(), computeDelayMs(Math.max(this.#resumeTime, this.#waiters[0]?.retryTime ?? 0), MAX_TIMER_MS));
    }
  }

  #admitBatch(): void {
    this.#isScheduled = false;
    const now = performance.now();
    const maxInFlight = Math.min(this.#size, this.#inFlightCount + this.#size / BATCHES_PER_WINDOW);
    let removedCount = 0;
    for (const waiter of this.#waiters) {
      if (this.#inFlightCount >= maxInFlight || Math.max(this.#resumeTime, waiter.retryTime) > now) {
        break;
      }
      removedCount++;
      if (!waiter.isExpired) {
        waiter.admit(this.#round);
        this.#inFlightCount++;
      }
    }
    this.#waiters.splice(0, removedCount);
    this.#resumeTime = Math.max(this.#resumeTime, now + BATCH_INTERVAL_MS);
    if (this.#waiters.length > 0 && this.#inFlightCount < this.#size) {
      this.#scheduleAdmission();
    } else if (this.#inFlightCount === 0) {
      this.onIdle();
    }
  }
}

/** Has a window for each scope with refused writes. */
export class OverloadControl {
  readonly #windows = new Map<string, RefusalWindow>();
  #nextSequence = 0;

  /** Repeats `runAttempt` while it throws OverloadError. `name` is the write's program, channel or topic. */
  async retryRefusals<Result>(runAttempt: () => Promise<Result>, kind: string, name: string, deadline: number): Promise<Result> {
    let sequence = this.#nextSequence++;
    let window: RefusalWindow | undefined;
    for (let sentRound = 0; ;) {
      try {
        const result = await runAttempt();
        window?.finishAttempt(false);
        return result;
      } catch (error) {
        if (!(error instanceof OverloadError) || performance.now() + error.retryAfterMs >= deadline) {
          window?.finishAttempt(error instanceof OverloadError);
          throw error;
        }
        const previousWindow = window;
        window = this.#ensureWindow(kind, name, error);
        window.recordRefusal(error, window === previousWindow ? sentRound : 0);
        previousWindow?.finishAttempt(true);
        sequence = error.scope ? sequence : this.#nextSequence++;
        // An attempt that begins just before the deadline would turn the refusal into an unknown outcome.
        sentRound = await window.waitForAdmission(sequence, error, deadline - MAX_PAUSE_MS);
      }
    }
  }

  #ensureWindow(kind: string, name: string, { scope, groups }: OverloadError): RefusalWindow {
    const key = [kind, scope, groups, !scope || scope === "program" ? name : ""].join();
    const window = this.#windows.get(key) ?? new RefusalWindow(() => this.#windows.delete(key));
    this.#windows.set(key, window);
    return window;
  }
}
