// Errors, and the rules that combine the errors of a write's attempts.

/** These codes prove that an attempt had no effect. A code of a later release does not. */
const REFUSAL_CODES = [
  "invalid_argument",
  "unauthenticated",
  "permission_denied",
  "not_found",
  "failed_precondition",
  "conflict",
  "already_used",
  "data_loss",
  "unavailable",
  "overloaded",
] as const;

export type ErrorCode = (typeof REFUSAL_CODES)[number] | "archive_unavailable" | "outcome_unknown" | "internal";

/** The failure of a call. A write had no effect unless `code` is "outcome_unknown". */
export class RepriseError extends Error {
  override name = "RepriseError";

  constructor(
    readonly code: ErrorCode,
    readonly detail: string,
    /** A cancellation is durable, and the cluster decides it without a further call. */
    readonly isCancellationPending = false,
  ) {
    super(`${code}: ${detail}`);
  }
}

/** The response had the HTTP status 413. */
export class RequestTooLargeError extends RepriseError {}

/** Treats any failure that has not been classified as a lost response. */
export function convertError(error: unknown): RepriseError {
  return error instanceof RepriseError ? error : new RepriseError("outcome_unknown", `no valid response: ${error}`);
}

/** An element of the response to Submit. */
export interface AttemptResult {
  duplicate: boolean;
  expired?: boolean;
  was_cancelled?: boolean;
  error?: AttemptError;
}

interface AttemptError {
  code: ErrorCode;
  message?: string;
  caused_abort?: boolean;
  cancellation_pending?: boolean;
  began_cancellation?: boolean;
  may_cancel_later?: boolean;
  retry_after_ms?: bigint;
  scope?: string;
  refusing_group?: bigint;
  destination_group?: bigint;
}

/** A group has refused one write of a batch. Only OverloadControl retries it. */
export class OverloadError extends RepriseError {
  readonly scope: string | undefined;
  readonly groups: string;
  readonly retryAfterMs: number;

  constructor(fields: AttemptError) {
    super("overloaded", fields.message ?? "");
    this.scope = fields.scope;
    this.groups = `${fields.refusing_group}/${fields.destination_group}`;
    this.retryAfterMs = Number(fields.retry_after_ms ?? 0);
  }
}

/**
 * Summarizes the attempts of one write.
 *
 * Invariant: once an attempt may have taken effect, the write ends in success, in "outcome_unknown", or in an error that
 * holds for every attempt. Any other refusal covers only its own attempt.
 */
export class WriteAttempts {
  #mayHaveApplied = false;
  #causedAbort = false;
  wasPending = false;
  #beganCancellation = false;
  /** An attempt that got no answer from a leader may arrive in a later stage, after the last one was refused. */
  #mayArriveLater = false;
  #isLastAttemptPending = false;
  #mayCancelLater = false;

  constructor(private readonly isAbort: boolean) {}

  recordFailure(error: RepriseError): void {
    const isRefusal = REFUSAL_CODES.some((code) => code === error.code);
    this.#mayHaveApplied ||= !isRefusal;
    this.#mayArriveLater ||= !isRefusal && (!this.#isLastAttemptPending || this.#mayCancelLater);
    this.#isLastAttemptPending = false;
  }

  /** Throws the error of a result, if there is one, and records its flags. */
  checkResult({ error }: AttemptResult): void {
    if (error) {
      this.#causedAbort ||= error.caused_abort === true;
      this.#isLastAttemptPending = error.cancellation_pending === true;
      this.wasPending ||= this.#isLastAttemptPending;
      this.#mayCancelLater = error.may_cancel_later === true;
      this.#beganCancellation ||= error.began_cancellation === true;
      throw error.code === "overloaded" ? new OverloadError(error) : new RepriseError(error.code, error.message ?? "");
    }
  }

  /** A cancellation is no duplicate if one of its own attempts has aborted the transaction. */
  isDuplicate(result: AttemptResult): boolean {
    return result.duplicate && !this.#causedAbort && !(this.#beganCancellation && result.was_cancelled);
  }

  getFinalError(lastError: RepriseError): RepriseError {
    const { code } = lastError;
    if (!this.#mayHaveApplied || code === "conflict" || code === "already_used") {
      return lastError;
    }
    if (this.isAbort && code === "failed_precondition") {
      const detail = `an unanswered attempt may still cancel a later stage; the last attempt was refused: ${lastError.detail}`;
      return this.#mayArriveLater && this.#mayCancelLater ? new RepriseError("outcome_unknown", detail) : lastError;
    }
    const detail = `the write may have taken effect; retry with the same ID: ${lastError.detail}`;
    return new RepriseError("outcome_unknown", detail, this.wasPending && !this.#causedAbort);
  }
}
