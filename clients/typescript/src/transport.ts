// Connect calls with JSON over HTTP/1.1, the classification of their failures, and retries.

import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { TLSSocket } from "node:tls";
import { convertError, type ErrorCode, OverloadError, RepriseError, RequestTooLargeError } from "./errors.js";
import { decodeJson } from "./json.js";
import type { ClientOptions } from "./types.js";

/** An attempt ends after this time without data. On a slow link, it may take longer in all. */
const ATTEMPT_TIMEOUT_MS = 15_000;
const MIN_BACKOFF_MS = 20;
const MAX_BACKOFF_MS = 1000;
/** setTimeout fires at once for a longer delay. */
export const MAX_TIMER_MS = 2 ** 31 - 1;
const FRAME_HEADER_BYTES = 5;
const END_OF_STREAM_FLAG = 2;

const CONNECT_CODES = new Map<string, ErrorCode>([
  ["invalid_argument", "invalid_argument"],
  ["unauthenticated", "unauthenticated"],
  ["permission_denied", "permission_denied"],
  ["not_found", "not_found"],
  ["failed_precondition", "failed_precondition"],
  ["data_loss", "data_loss"],
  ["unavailable", "unavailable"],
  ["deadline_exceeded", "archive_unavailable"],
  ["resource_exhausted", "overloaded"],
  ["internal", "internal"],
]);

interface ConnectError {
  code: string;
  message?: string;
  details?: { type: string }[];
}

export function computeBackoffMs(attemptCount: number): number {
  return Math.min(MIN_BACKOFF_MS * 2 ** attemptCount, MAX_BACKOFF_MS) * (0.5 + Math.random() / 2);
}

/** Returns the delay of a timer that fires at `deadline`, or after `maxDelayMs`. */
export function computeDelayMs(deadline: number, maxDelayMs: number): number {
  return Math.ceil(Math.max(0, Math.min(maxDelayMs, deadline - performance.now())));
}

function decodeConnectError(fields: ConnectError): RepriseError {
  return new RepriseError(CONNECT_CODES.get(fields.code) ?? "outcome_unknown", fields.message ?? "");
}

/** Trusts a Connect code only with a node's detail, because a proxy can answer 503 after it has forwarded the request. */
function decodeHttpError(status: number, body: string): RepriseError {
  try {
    const fields: ConnectError = JSON.parse(body);
    if (fields.details?.some((detail) => detail.type === "reprise.v1.Error")) {
      return decodeConnectError(fields);
    }
  } catch {
    // A proxy's body need not be JSON.
  }
  const detail = `HTTP status ${status}: ${body.slice(0, 500).trim()}`;
  if (status === 413) {
    return new RequestTooLargeError("invalid_argument", detail);
  }
  if (status === 401 || status === 403) {
    return new RepriseError(status === 401 ? "unauthenticated" : "permission_denied", detail);
  }
  return new RepriseError([301, 302, 307, 308, 400, 404, 405, 415, 431].includes(status) ? "invalid_argument" : "outcome_unknown", detail);
}

/** Yields each complete frame with its header. */
async function* splitFrames(source: AsyncIterable<Buffer>): AsyncGenerator<Buffer> {
  let chunks: Buffer[] = [];
  let missingBytes = FRAME_HEADER_BYTES;
  for await (const chunk of source) {
    chunks.push(chunk);
    missingBytes -= chunk.length;
    if (missingBytes > 0) {
      continue;
    }
    let buffer = Buffer.concat(chunks);
    for (;;) {
      const frameBytes = FRAME_HEADER_BYTES + (buffer.length < FRAME_HEADER_BYTES ? 0 : buffer.readUInt32BE(1));
      missingBytes = frameBytes - buffer.length;
      if (missingBytes > 0) {
        break;
      }
      yield buffer.subarray(0, frameBytes);
      buffer = buffer.subarray(frameBytes);
    }
    chunks = [buffer];
  }
}

/** Calls RepriseService at one address. Every deadline is a value of performance.now. */
export class Transport {
  readonly #serviceUrl: string;
  readonly #token: ClientOptions["token"];
  readonly #isSecure: boolean;
  readonly #agent: http.Agent;
  #isClosed = false;

  constructor({ url, caCertificate, token }: ClientOptions) {
    const protocol = URL.canParse(url) && new URL(url).protocol;
    if (protocol !== "http:" && protocol !== "https:") {
      throw new RepriseError("invalid_argument", `url is "${url}", expected http://HOST:PORT or https://HOST:PORT`);
    }
    this.#isSecure = protocol === "https:";
    if (!this.#isSecure && (token || caCertificate)) {
      throw new RepriseError("invalid_argument", `token and caCertificate require https, but url is "${url}"`);
    }
    this.#serviceUrl = `${url.replace(/\/$/, "")}/reprise.v1.RepriseService/`;
    this.#token = token;
    // Node's fetch has no option for a certificate authority.
    this.#agent = this.#isSecure ? new https.Agent({ keepAlive: true, ca: caCertificate }) : new http.Agent({ keepAlive: true });
  }

  close(): void {
    this.#isClosed = true;
    this.#agent.destroy();
  }

  async callMethod<Response>(method: string, body: string, deadline: number): Promise<Response> {
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), computeDelayMs(deadline, MAX_TIMER_MS));
    try {
      return decodeJson(await text(await this.#postBody(method, "application/json", body, controller.signal)));
    } finally {
      clearTimeout(timer);
    }
  }

  /** Yields messages until it throws. */
  async *streamMessages<Response>(method: string, body: string, signal: AbortSignal): AsyncGenerator<Response, never> {
    const request = Buffer.concat([Buffer.alloc(FRAME_HEADER_BYTES), Buffer.from(body)]);
    request.writeUInt32BE(request.length - FRAME_HEADER_BYTES, 1);
    for await (const frame of splitFrames(await this.#postBody(method, "application/connect+json", request, signal))) {
      const message = decodeJson<Response & { error?: ConnectError }>(frame.toString("utf8", FRAME_HEADER_BYTES));
      if (!(frame.readUInt8() & END_OF_STREAM_FLAG)) {
        yield message as Response;
      } else if (message.error) {
        throw decodeConnectError(message.error);
      }
    }
    throw new RepriseError("unavailable", "the node ended the stream");
  }

  /** Repeats `runAttempt` after transient failures, until `deadline`, `signal` or the closing of the transport. */
  async retryCall<Result>(runAttempt: () => Promise<Result>, deadline: number, signal?: AbortSignal): Promise<Result> {
    for (let attemptCount = 0; ; attemptCount++) {
      try {
        return await runAttempt();
      } catch (failure) {
        const error = convertError(failure);
        const backoffMs = computeBackoffMs(attemptCount);
        const isTransient = ["unavailable", "overloaded", "outcome_unknown"].includes(error.code) && !(error instanceof OverloadError);
        // An attempt that begins just before the deadline would turn a refusal into an unknown outcome.
        if (!isTransient || this.#isClosed || signal?.aborted || performance.now() + 2 * backoffMs >= deadline) {
          throw error;
        }
        await sleep(backoffMs);
      }
    }
  }

  /** Is retryCall for a call without effects, for which a missing response means "unavailable". */
  async retryQuery<Result>(runAttempt: () => Promise<Result>, deadline: number, signal?: AbortSignal): Promise<Result> {
    try {
      return await this.retryCall(runAttempt, deadline, signal);
    } catch (failure) {
      const error = convertError(failure);
      throw error.code === "outcome_unknown" ? new RepriseError("unavailable", error.detail) : error;
    }
  }

  #getAuthorization(): http.OutgoingHttpHeaders {
    try {
      const token = (typeof this.#token === "function" ? this.#token() : this.#token)?.trim() ?? "";
      http.validateHeaderValue("Authorization", token);
      return token ? { Authorization: `Bearer ${token}` } : {};
    } catch (error) {
      throw new RepriseError("unauthenticated", `no valid token: ${error}`);
    }
  }

  async #postBody(method: string, contentType: string, body: string | Buffer, signal: AbortSignal): Promise<http.IncomingMessage> {
    if (this.#isClosed) {
      throw new RepriseError("unavailable", "the client is closed");
    }
    const headers = { "Content-Type": contentType, "Reprise-Partial-Lookup": "1", ...this.#getAuthorization() };
    const options = { method: "POST", headers, agent: this.#agent, signal, timeout: ATTEMPT_TIMEOUT_MS };
    const request = (this.#isSecure ? https : http).request(this.#serviceUrl + method, options);
    request.on("timeout", () => request.destroy(new Error(`no data for ${ATTEMPT_TIMEOUT_MS} ms`)));
    let isConnected = false;
    request.on("socket", (socket) => {
      isConnected = !socket.connecting;
      if (!isConnected) {
        socket.once(this.#isSecure ? "secureConnect" : "connect", () => {
          isConnected = true;
        });
      }
    });
    const response = await new Promise<http.IncomingMessage>((resolve, reject) => {
      request.on("response", resolve).on("error", (error: NodeJS.ErrnoException) => {
        const code = request.socket instanceof TLSSocket && request.socket.authorizationError ? "unauthenticated" : "unavailable";
        reject(isConnected ? error : new RepriseError(code, `no connection: ${error.message || error.code}`));
      });
      request.end(body);
    });
    if (response.statusCode !== 200) {
      throw decodeHttpError(response.statusCode ?? 0, await text(response));
    }
    return response;
  }
}
