// JSON with exact 64-bit integers.

import { parse, parseNumberAndBigInt, stringify } from "lossless-json";
import { RepriseError } from "./errors.js";

/** Refuses a number that JSON would turn into null, and one that may be a rounded 64-bit integer. */
function checkNumber(name: string, value: unknown): unknown {
  if (typeof value === "number" && (!Number.isFinite(value) || (Math.abs(value) >= 2 ** 53 && Math.abs(value) <= 2 ** 64))) {
    throw new RangeError(`${name} is ${value}, expected a finite number, and a bigint for an integer of 2^53 or more`);
  }
  return value;
}

export function encodeJson(value: unknown): string {
  try {
    return stringify(value, checkNumber) ?? "null";
  } catch (error) {
    throw new RepriseError("invalid_argument", `the request has no JSON encoding: ${error}`);
  }
}

export function decodeJson<Value>(text: string): Value {
  return parse(text, null, parseNumberAndBigInt) as Value;
}
