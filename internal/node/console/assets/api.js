// Calls to the node that served the page.

const CALL_TIMEOUT_MS = 15_000;

/** The token exists only in this variable and in the Authorization header. */
let token = "";

/** @param {string} value */
export function setToken(value) {
  token = value;
}

export function hasToken() {
  return token !== "";
}

/** A failed call. `code` is a Connect error code, or "unreachable" if there was no answer. */
export class CallError extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/**
 * Parses integers outside the exact range of a number as bigint. Any other number whose text would change becomes raw JSON;
 * only payloads have such numbers.
 * @param {string} text
 */
function parseExactJSON(text) {
  return JSON.parse(text, (_, value, /** @type {{source: string}} */ context) => {
    if (typeof value !== "number") return value;
    if (!Number.isSafeInteger(value) && /^-?\d+$/.test(context.source)) return BigInt(context.source);
    return String(value) === context.source ? value : JSON.rawJSON?.(context.source);
  });
}

/**
 * @template {keyof Responses} Method
 * @param {Method} method @param {object} request @param {AbortSignal} signal
 * @returns {Promise<Responses[Method]>}
 */
export async function callMethod(method, request, signal, timeoutMs = CALL_TIMEOUT_MS) {
  let response, text;
  try {
    response = await fetch(`../reprise.v1.${method}`, {
      method: "POST",
      headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
      body: JSON.stringify(request),
      // A client certificate or cookie must not replace the token.
      credentials: "omit",
      signal: AbortSignal.any([signal, AbortSignal.timeout(timeoutMs)]),
    });
    text = await response.text();
  } catch {
    signal.throwIfAborted();
    throw new CallError("unreachable", `The node ${location.host} does not answer.`);
  }
  if (response.ok) return /** @type {Responses[Method]} */ (parseExactJSON(text));
  const failure = response.headers.get("Content-Type")?.startsWith("application/json") ? JSON.parse(text) : {};
  throw new CallError(failure.code ?? "unknown", failure.message ?? `HTTP status ${response.status}`);
}

/**
 * Calls `refresh` until it returns false or `signal` aborts. Calls never overlap, and a hidden tab makes none after the first.
 * @param {() => Promise<boolean>} refresh @param {number} intervalMs @param {AbortSignal} signal
 */
export async function pollRepeatedly(refresh, intervalMs, signal) {
  while (!signal.aborted && (await refresh())) {
    do await new Promise((resolve) => setTimeout(resolve, intervalMs));
    while (document.hidden && !signal.aborted);
  }
}
