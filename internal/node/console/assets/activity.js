// Rates and latency quantiles, from the differences of consecutive cluster statuses.

/** @typedef {"starts" | "commits" | "aborts" | "overloads" | "outcomeP50" | "outcomeP99" | "logP50" | "logP99"} Metric */
/** Rates are per second, and latencies in microseconds. Partial metrics lack some groups. @typedef {{[Name in Metric]?: number | undefined} & {isPartial?: boolean}} Metrics */
/** A sample without metrics is a gap in the plots. @typedef {{timeMicros: number, cluster: Metrics, groups: Metrics[]}} Sample */

const MAX_SAMPLE_COUNT = 600;
/** A longer interval, as after a hidden tab or an outage, is a gap instead of an average. */
const MAX_INTERVAL_SECONDS = 10;

/** @param {Int64} later @param {Int64} earlier */
const subtractCounts = (later, earlier) => Number(BigInt(later) - BigInt(earlier));

/**
 * Interpolates linearly inside a bucket. The unbounded last bucket counts as its lower bound.
 * @param {LatencyHistogram | undefined} later @param {LatencyHistogram | undefined} earlier @param {number[]} bounds @param {number} quantile
 */
function estimateQuantile(later, earlier, bounds, quantile) {
  const counts = (later?.counts ?? []).map((count, index) => subtractCounts(count, earlier?.counts[index] ?? 0));
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    const lowerBound = bounds[index - 1] ?? 0;
    if (count > 0 && rank <= count) return lowerBound + (((bounds[index] ?? lowerBound) - lowerBound) * rank) / count;
    rank -= count;
  }
  return undefined;
}

/** @param {Activity | undefined} later @param {Activity | undefined} earlier @param {number[]} bounds @param {number} seconds @returns {Metrics} */
function computeMetrics(later, earlier, bounds, seconds) {
  if (!later || !earlier) return {};
  return {
    starts: subtractCounts(later.start_count, earlier.start_count) / seconds,
    commits: subtractCounts(later.commit_count, earlier.commit_count) / seconds,
    aborts: subtractCounts(later.abort_count, earlier.abort_count) / seconds,
    overloads: subtractCounts(later.overload_count, earlier.overload_count) / seconds,
    outcomeP50: estimateQuantile(later.outcome_latency, earlier.outcome_latency, bounds, 0.5),
    outcomeP99: estimateQuantile(later.outcome_latency, earlier.outcome_latency, bounds, 0.99),
    logP50: estimateQuantile(later.log_commit_latency, earlier.log_commit_latency, bounds, 0.5),
    logP99: estimateQuantile(later.log_commit_latency, earlier.log_commit_latency, bounds, 0.99),
  };
}

/**
 * Only a leader counts transactions, so an interval's activity is known only if the leaders at both ends have reported at both ends.
 * @param {GroupReport} later @param {GroupReport | undefined} earlier
 */
function isActivityKnown(later, earlier) {
  return [later.leader_slot, earlier?.leader_slot].every(
    (slot) => slot !== undefined && later.replicas[slot]?.state && earlier?.replicas[slot]?.state,
  );
}

/** The latest status, and the samples in strictly increasing order of time. */
export class ClusterHistory {
  /** @type {ClusterStatus | undefined} */
  status;
  /** @type {Sample[]} */
  samples = [];

  /** @param {ClusterStatus} status */
  addStatus(status) {
    const [previous, timeMicros] = [this.status, Number(status.time_micros)];
    this.status = status;
    if (!previous) return;
    const seconds = subtractCounts(status.time_micros, previous.time_micros) / 1e6;
    /** @type {Sample} */
    const sample = { timeMicros, cluster: {}, groups: [] };
    if (status.activity_epoch === previous.activity_epoch && seconds > 0 && seconds <= MAX_INTERVAL_SECONDS) {
      const bounds = status.bucket_bounds_micros;
      // A status omits the retired groups.
      const earlier = status.groups.map(({ group }) => previous.groups.find((other) => other.group === group));
      const isKnown = status.groups.map((group, index) => isActivityKnown(group, earlier[index]));
      if (isKnown.includes(true))
        sample.cluster = { ...computeMetrics(status.activity, previous.activity, bounds, seconds), isPartial: isKnown.includes(false) };
      for (const [index, group] of status.groups.entries())
        sample.groups[group.group] = isKnown[index] ? computeMetrics(group.activity, earlier[index]?.activity, bounds, seconds) : {};
    }
    // The node's clock can step backwards.
    this.samples = [...this.samples.filter((earlier) => earlier.timeMicros < timeMicros), sample].slice(-MAX_SAMPLE_COUNT);
  }
}
