// Values as text.

const INTEGER_FORMAT = new Intl.NumberFormat("en-US");
const ROUNDED_FORMAT = new Intl.NumberFormat("en-US", {
  maximumSignificantDigits: 3,
  maximumFractionDigits: 0,
  .../** @type {object} */ ({ roundingPriority: "morePrecision" }),
});

/** @param {Int64} value */
export const formatInteger = (value) => INTEGER_FORMAT.format(value);

/** Keeps all integer digits, and at least three significant digits. @param {number | undefined} value */
export const formatRounded = (value) => (value === undefined ? "–" : ROUNDED_FORMAT.format(value));

/** A sum that lacks some groups is a lower bound. @param {string} text @param {boolean | undefined} isPartial */
export const markLowerBound = (text, isPartial) => (isPartial ? `≥ ${text}` : text);

/** @param {number | undefined} rate @param {boolean} [isPartial] */
export const formatRate = (rate, isPartial) => markLowerBound(formatRounded(rate), isPartial);

/** @param {number | undefined} micros */
export function formatLatency(micros) {
  if (micros === undefined) return "–";
  return micros < 1e6 ? `${formatRounded(micros / 1e3)} ms` : `${formatRounded(micros / 1e6)} s`;
}

/** @param {Int64} byteCount */
export function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, Number(byteCount))) / 10));
  return `${formatRounded(Number(byteCount) / 1024 ** exponent)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

/** @param {number} micros */
export function formatDuration(micros) {
  const seconds = Math.floor(Math.abs(micros) / 1e6);
  if (seconds < 60) return formatLatency(Math.abs(micros));
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  if (seconds < 86400) return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
  return `${Math.floor(seconds / 86400)} d ${Math.floor(seconds / 3600) % 24} h`;
}

/** Zero stands for an unknown time. @param {Int64} micros */
export function formatTime(micros) {
  if (!micros) return "";
  const time = new Date(Number(micros) / 1e3);
  return Number.isNaN(time.getTime()) ? `${micros} µs` : time.toISOString().replace("T", " ").replace("Z", " UTC");
}

/** @param {unknown} value @param {number} [indentation] */
export function formatJSON(value, indentation) {
  return JSON.stringify(value, (_, item) => (typeof item === "bigint" ? JSON.rawJSON?.(String(item)) : item), indentation);
}

/** @param {Int64[]} values */
export const sumIntegers = (values) => values.reduce((/** @type {bigint} */ sum, value) => sum + BigInt(value), 0n);
