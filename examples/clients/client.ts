// A minimal client of the JSON API, which docs/api.md describes.

import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { parse, parseNumberAndBigInt, stringify } from "lossless-json";

const WAIT_TIMEOUT_MS = 10_000n;
/** Exceeds WAIT_TIMEOUT_MS, so that a node ends a wait before the client does. */
const ATTEMPT_TIMEOUT_MS = 15_000;
const RETRY_TIMEOUT_MS = 60_000;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2_000;

/** The errors of a connection that a node's restart can cause. Others, such as an untrusted certificate, persist. */
const TRANSIENT_ERROR_CODES = new Set(["ABORT_ERR", "ECONNREFUSED", "ECONNRESET", "EHOSTUNREACH", "EPIPE", "ETIMEDOUT"]);

export interface ClientOptions {
  /** The scheme, host and port of any node. */
  baseUrl: string;
  /** The PEM certificate of the cluster's certificate authority. */
  caCertificate?: string | undefined;
  token?: string | undefined;
}

export interface StartRequest {
  id: string;
  program: string;
  input: object;
  deadline_ms?: bigint;
}

export interface Message {
  id: string;
  name: string;
  key: string | string[];
  sender: string;
  payload?: object;
}

/** An expired outcome is past the cluster's retention period, and has no result. */
export type Outcome<Result> =
  | { status: "committed"; expired?: undefined; result: Result; timestamp: bigint }
  | { status: "committed"; expired: true; timestamp: bigint }
  | { status: "aborted"; expired?: true; error_code: string; error_message?: string };

/** The response to a call had an HTTP status other than 200. */
export class ResponseError extends Error {
  readonly status: number;

  constructor(method: string, status: number, body: string) {
    super(`${method} failed with HTTP status ${status}: ${body.trim()}`);
    this.status = status;
  }
}

function isTransient(error: unknown): boolean {
  if (error instanceof ResponseError) {
    return error.status === 429 || error.status >= 500;
  }
  return error instanceof Error && "code" in error && TRANSIENT_ERROR_CODES.has(String(error.code));
}

/** Every integer in a response is a bigint, because a number is exact only up to 2^53. */
export class Client {
  readonly #options: ClientOptions;

  constructor(options: ClientOptions) {
    this.#options = options;
  }

  async startTransaction(request: StartRequest): Promise<void> {
    await this.callMethod("Start", request);
  }

  async sendMessage(message: Message): Promise<void> {
    await this.callMethod("Send", message);
  }

  /** Resolves when the transaction has finished, however long that takes. */
  async waitForOutcome<Result>(id: string): Promise<Outcome<Result>> {
    for (;;) {
      const state = await this.callMethod<Outcome<Result> | { status: "open" }>("Wait", { id, timeout_ms: WAIT_TIMEOUT_MS });
      if (state.status !== "open") {
        return state;
      }
    }
  }

  /** Reads the keys of a counter as one snapshot. */
  async readCounters(counter: string, keys: string[]): Promise<bigint[]> {
    const snapshot = await this.callMethod<{ values: { amount: bigint }[] }>("Read", { keys: keys.map((key) => ({ counter, key })) });
    return snapshot.values.map((value) => value.amount);
  }

  /**
   * Calls a method of RepriseService. Every attempt sends the same body, and so the same ID, which makes a write take
   * effect at most once. A write that throws after a retry may have taken effect: repeat it later with the same ID.
   */
  async callMethod<Response>(method: string, request: object): Promise<Response> {
    const body = stringify(request);
    const deadline = performance.now() + RETRY_TIMEOUT_MS;
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      try {
        return parse(await this.#postBody(method, body), null, parseNumberAndBigInt) as Response;
      } catch (error) {
        if (!isTransient(error) || performance.now() >= deadline) {
          throw error;
        }
      }
      await sleep(backoffMs * (0.5 + Math.random() / 2));
    }
  }

  async #postBody(method: string, body: string | undefined): Promise<string> {
    const { baseUrl, caCertificate, token } = this.#options;
    const url = new URL(`/reprise.v1.RepriseService/${method}`, baseUrl);
    // Node's fetch has no option for a certificate authority.
    const request = (url.protocol === "https:" ? https : http).request(url, {
      method: "POST",
      headers: { "Content-Type": "application/json", ...(token ? { Authorization: `Bearer ${token}` } : {}) },
      ca: caCertificate,
      signal: AbortSignal.timeout(ATTEMPT_TIMEOUT_MS),
    });
    const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
      request.on("response", resolve).on("error", reject).end(body);
    });
    const responseBody = await text(response);
    if (response.statusCode !== 200) {
      throw new ResponseError(method, response.statusCode ?? 0, responseBody);
    }
    return responseBody;
  }
}
