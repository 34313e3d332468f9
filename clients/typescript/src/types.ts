// Arguments and results. Requests and responses have the field names of docs/api.md. Every integer in a response is a bigint.

export interface CallOptions {
  /** How long the call is retried. */
  timeoutMs?: number | undefined;
}

export interface ClientOptions extends CallOptions {
  /** The address of a node or a load balancer, such as https://reprise.example:7400. */
  url: string;
  /** PEM certificates that replace the system's certificate authorities. */
  caCertificate?: string | undefined;
  /** A function is called for each request. */
  token?: string | (() => string) | undefined;
}

export interface StartRequest {
  id: string;
  program: string;
  input?: unknown;
  deadline_ms?: number | bigint;
  labels?: Readonly<Record<string, string>>;
}

export interface Publication {
  id: string;
  name: string;
  key: string | readonly string[];
  sender?: string;
  payload?: unknown;
  attributes?: Readonly<Record<string, string>>;
  ttl_ms?: number | bigint;
}

export interface Message extends Omit<Publication, "key"> {
  key?: Publication["key"];
  /** Instead of `key`: the ID of the only transaction that can receive the message. It is refused once that has ended. */
  recipient?: string;
  consumers?: number;
}

/** Acknowledges a durable write. The client's own retry can be the reason for `duplicate`. */
export interface WriteResult {
  duplicate: boolean;
  expired: boolean;
}

/** A request with effects that its service may have processed. */
export interface SentRequest {
  operation: bigint;
  endpoint?: string;
  idempotency_key: string;
  has_reply: boolean;
}

export interface Audit {
  program?: string;
  deployment?: string;
  input?: unknown;
  counter_changes: { counter: string; key: string; delta: bigint }[];
  start_time_micros: bigint;
}

/** A cancellation, a termination or a resolution, with the subject of its caller's token. */
export interface Intervention {
  action: string;
  subject?: string;
  time_micros: bigint;
  idempotency_key?: string;
}

interface OutcomeFields {
  id: string;
  group: bigint;
  timestamp: bigint;
  side_effects?: { sent_requests: SentRequest[]; follow_up_id?: string };
  audit?: Audit;
  end_time_micros: bigint;
  labels?: Record<string, string>;
  interventions?: Intervention[];
  /** The outcome of a stage that has continued has a derived `id`, and that of its transaction here. */
  stage_of?: string;
  /** The number of that stage, or of the one that has aborted. */
  stage?: bigint;
}

/** An expired outcome is past the cluster's retention period, and has no result. */
export type Outcome<Result = unknown> = OutcomeFields &
  (
    | { status: "committed"; expired?: undefined; result: Result }
    | { status: "committed"; expired: true }
    | {
        status: "aborted";
        expired?: true;
        error_code: string;
        error_message?: string;
        release_pending: boolean;
        /** That of the last committed stage. */
        result?: unknown;
      }
  );

export interface OpenTransaction {
  id: string;
  status: "open";
  group: bigint;
  held?: boolean;
  overdue?: boolean;
  /** The number of the present stage. `result` is that of the previous one. */
  stage?: bigint;
  result?: unknown;
  cancellation_pending?: boolean;
}

export type Transaction<Result = unknown> = Outcome<Result> | OpenTransaction | { id: string; status: "not_found" };

export type ReadKey = { counter: string; key: string } | { map: string; key: string };

/** A counter is a bigint. A map entry is its value, or undefined if it does not exist. */
export type ReadValue<Key> = Key extends { counter: string } ? bigint : unknown;

export interface Snapshot<Keys extends readonly ReadKey[]> {
  values: { [Index in keyof Keys]: ReadValue<Keys[Index]> };
  timestamp: bigint;
}

export interface StreamOptions {
  /** The cursors of the last batch that was processed. */
  cursors?: readonly bigint[] | undefined;
  fromLatest?: boolean;
  includeAudit?: boolean;
}

/** Consecutive outcomes of one group. `cursors` resumes the streams of all groups after this batch. */
export interface OutcomeBatch<Result = unknown> {
  transactions: Outcome<Result>[];
  cursors: bigint[];
}
