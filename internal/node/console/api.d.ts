// The JSON encoding of the fields of proto/reprise/v1 that the console uses. Empty strings are absent.

/** An integer is a bigint exactly if a number could not hold it. */
type Int64 = number | bigint;

interface JSON {
  rawJSON?(text: string): unknown;
  parse(text: string, reviver: (key: string, value: unknown, context: { source: string }) => unknown): unknown;
}

interface Activity {
  start_count: Int64;
  commit_count: Int64;
  abort_count: Int64;
  overload_count: Int64;
  outcome_latency?: LatencyHistogram;
  log_commit_latency?: LatencyHistogram;
}
interface LatencyHistogram {
  counts: Int64[];
}
interface ClusterStatus {
  cluster_id: string;
  health: string;
  time_micros: Int64;
  activity_epoch: Int64;
  activity?: Activity;
  bucket_bounds_micros: number[];
  groups: GroupReport[];
}
interface GroupReport {
  group: number;
  health: string;
  problems: string[];
  leader_slot?: number;
  term: Int64;
  commit_index: Int64;
  open_transaction_count?: Int64;
  held_transaction_count?: Int64;
  state_hash_index: Int64;
  activity?: Activity;
  replicas: ReplicaReport[];
}
interface ReplicaReport {
  slot: number;
  address: string;
  error?: string;
  state?: ReplicaState;
  lag: Int64;
  state_hash?: string;
  safe_to_stop: boolean;
  skipped?: { reason: string; detail?: string };
}
interface ReplicaState {
  version?: string;
  start_time_micros: Int64;
  role: string;
  applied_index: Int64;
  alarms: { kind: string; text: string }[];
  unready_cause?: string;
  state_bytes: Int64;
  disk?: { data_directory_bytes: Int64; available_bytes: Int64 };
}
interface DeploymentStatus {
  id: string;
  programs: string[];
  state: string;
  activation_time_micros: Int64;
  open_transaction_count: Int64;
  held_transaction_count: Int64;
  groups: { group: number; state: string }[];
}
interface TransactionSummary {
  overdue?: boolean;
  labels?: Record<string, string>;
  id: string;
  status: string;
  group: number;
  program?: string;
  deployment?: string;
  start_time_micros: Int64;
  deadline_micros: Int64;
  end_time_micros: Int64;
  error_code?: string;
  waits_for: string[];
}
interface TransactionPage {
  transactions: TransactionSummary[];
  cursor?: string;
  scanned_count: Int64;
  unreachable_groups: { group: number; error: string }[];
}
interface TransactionDescription {
  summary: TransactionSummary;
  deployment_paused: boolean;
  cancellation_disabled: boolean;
  cancellation_request_time_micros?: Int64;
  abort_waits: string[];
  timer_lag_micros?: Int64;
  protected: boolean;
  sent_requests: { operation: number; endpoint: string; idempotency_key: string; has_reply: boolean }[];
  follow_up_program?: string;
  follow_up_id?: string;
  stage?: number;
  stage_of?: string;
  previous_stage_id?: string;
  interventions?: { action: string; subject?: string; time_micros: Int64; idempotency_key?: string }[];
  diagnostic?: string;
  input?: unknown;
  result?: unknown;
  error_message?: string;
  timestamp: Int64;
  release_pending: boolean;
  details_expired: boolean;
  waits: TransactionWait[];
  choices: RecordedChoice[];
  effects: string[];
  participants: { group: number; error?: string; holds: { description: string }[] }[];
  attestations: { slot: number; state: string; detail?: string }[];
  hash?: string;
  timeline: TimelineEvent[];
}
interface ObjectKey {
  kind: string;
  name: string;
  key: string[];
  sender?: string;
  attributes: { name: string; value?: string }[];
}
interface TransactionWait {
  kind: string;
  description: string;
  timeout_time_micros: Int64;
  unreachable_groups: number[];
  unconfirmed_groups: number[];
  blockers: { id?: string; group: number; number: Int64; mode: string }[];
  preceding_waiter_count: number;
  unmatched_messages: {
    key: ObjectKey;
    id?: string;
    payload?: unknown;
    expiry_time_micros: Int64;
    has_default_ttl: boolean;
    reason?: string;
  }[];
  has_more_unmatched_messages: boolean;
  fetch?: FetchProgress;
}
interface FetchProgress {
  endpoint: string;
  body?: string;
  idempotency_key?: string;
  may_be_processed: boolean;
  hold_cause?: string;
  failed_attempt_count: number;
  last_error?: string;
  last_error_time_micros: Int64;
  in_flight_count: number;
  queued_count: number;
}
interface RecordedChoice {
  operation: number;
  kind: string;
  status: string;
  value?: unknown;
}
interface TimelineEvent {
  kind: string;
  description: string;
  time_micros: Int64;
  scheduled: boolean;
}

/** The methods that the console calls, with their responses. None of them changes anything. */
interface Responses {
  "MonitoringService/GetClusterStatus": ClusterStatus;
  "RepriseService/GetTopology": { groups: object[] };
  "AdminService/ListDeployments": { deployments: DeploymentStatus[] };
  "InspectionService/ListTransactions": TransactionPage;
  "InspectionService/DescribeTransaction": TransactionDescription;
}
