// JSON in which every value is exact or refused.

import { isLosslessNumber, LosslessNumber } from "lossless-json";
import { RepriseError } from "./errors.js";

const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d+(?:\.\d+)?(?:[eE][-+]?\d+)?/g;

/** Refuses a number that JSON would turn into null, and one that may be a rounded 64-bit integer. */
function encodeNumber(name: string, value: number): string {
  const magnitude = Math.abs(value);
  if (!Number.isFinite(value) || (magnitude >= 2 ** 53 && magnitude <= 2 ** 64)) {
    throw new RangeError(`${name} is ${value}, expected a finite number, and a bigint for an integer of 2^53 or more`);
  }
  // The exponent keeps a program from taking the digits for an exact integer.
  return magnitude > 2 ** 64 ? value.toExponential() : String(value);
}

/** Reports whether the enumerable own properties with string keys are all the public data of `value`. */
function isRecord(value: object): boolean {
  const isEnumerable = (key: symbol) => Object.prototype.propertyIsEnumerable.call(value, key);
  if (Object.prototype.toString.call(value) !== "[object Object]" || Object.getOwnPropertySymbols(value).some(isEnumerable)) {
    return false;
  }
  for (let prototype = Object.getPrototypeOf(value); prototype; prototype = Object.getPrototypeOf(prototype)) {
    if (prototype === Object.prototype || (!Object.getPrototypeOf(prototype) && Object.hasOwn(prototype, "isPrototypeOf"))) {
      break; // The second condition holds for the Object.prototype of another realm.
    }
    const hasData = Object.values(Object.getOwnPropertyDescriptors(prototype)).some((property) => typeof property.value !== "function");
    if (hasData || Symbol.iterator in prototype || Object.keys(value).length === 0) {
      return false;
    }
  }
  return true;
}

function encodeObject(name: string, value: object): string {
  if (isLosslessNumber(value)) {
    return new LosslessNumber(value.value).value; // The constructor validates the text.
  }
  // Buffer.toJSON describes the buffer, and Date.toJSON returns null for an invalid date.
  if ("toJSON" in value && typeof value.toJSON === "function" && !ArrayBuffer.isView(value)) {
    const converted = value.toJSON();
    return encodeValue(name, converted === null && "getTime" in value ? Number.NaN : converted);
  }
  if (Array.isArray(value)) {
    return `[${Array.from(value, (element, index) => encodeValue(`${name}[${index}]`, element)).join(",")}]`;
  }
  if (!isRecord(value)) {
    throw new TypeError(`${name} is an instance of ${value.constructor?.name}, expected a plain object, an array or a method toJSON`);
  }
  const members = Object.entries(value).filter(([, member]) => member !== undefined);
  return `{${members.map(([key, member]) => `${JSON.stringify(key)}:${encodeValue(key, member)}`).join(",")}}`;
}

function encodeValue(name: string, value: unknown): string {
  switch (typeof value) {
    case "string":
    case "boolean":
      return JSON.stringify(value);
    case "bigint":
      return String(value);
    case "number":
      return encodeNumber(name, value);
    case "object":
      return value === null ? "null" : encodeObject(name, value);
    default:
      throw new TypeError(`${name} has the type ${typeof value}`);
  }
}

/** Omits the properties that are undefined. */
export function encodeJson(value: unknown): string {
  try {
    return encodeValue("the argument", value);
  } catch (error) {
    throw new RepriseError("invalid_argument", `the request has no JSON encoding: ${error}`);
  }
}

/** Returns a number only if it has the digits of `literal`. */
function decodeNumber(literal: string): bigint | number | LosslessNumber {
  if (!/[.eE]/.test(literal)) {
    return BigInt(literal);
  }
  const value = Number(literal);
  const isExact = literal === String(value) || literal.replace(/e\+?(-?)0*(?=\d)/i, "e$1") === value.toExponential().replace("+", "");
  return isExact ? value : new LosslessNumber(literal);
}

/** Replaces each number by its index, because JSON.parse rounds it. The parser of lossless-json drops a member "__proto__". */
export function decodeJson<Value>(text: string): Value {
  const literals: string[] = [];
  const indexed = text.replace(STRING_OR_NUMBER, (token) => (token[0] === '"' ? token : String(literals.push(token) - 1)));
  return JSON.parse(indexed, (_, value) => (typeof value === "number" ? decodeNumber(literals[value] ?? "") : value));
}
