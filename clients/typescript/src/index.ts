// A Node.js client for Reprise. See docs/clients.md.

export { LosslessNumber } from "lossless-json";
export { Client } from "./client.js";
export { type ErrorCode, RepriseError } from "./errors.js";
export type * from "./types.js";
