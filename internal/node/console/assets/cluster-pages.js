// The pages that show the cluster's status: the overview, one group, and all replicas.

import {
  renderBadge,
  renderCard,
  renderEmpty,
  renderGroupLink,
  renderHash,
  renderLink,
  renderMuted,
  renderNotice,
  renderTable,
} from "./components.js";
import { createElement, updateContent } from "./dom.js";
import { formatBytes, formatDuration, formatInteger, formatLatency, formatRate, markLowerBound, sumIntegers } from "./format.js";
import { Plot } from "./plot.js";

/** @import { Metrics, Sample } from "./activity.js" */
/** @import { Content } from "./dom.js" */
/** @import { PageContext } from "./main.js" */

/** Up to this many groups, the overview also lists every replica. */
const MAX_EXPANDED_GROUP_COUNT = 2;
const MAX_OVERVIEW_PROBLEM_COUNT = 8;

/** @typedef {"open_transaction_count" | "held_transaction_count"} CountField */

/** @param {GroupReport} group */
const hasLeader = (group) => group.leader_slot !== undefined;

/** Without a leader, the replicas that answer may be arbitrarily far behind. @param {GroupReport[]} groups @param {CountField} field */
function formatTransactionCount(groups, field) {
  const counts = groups.filter(hasLeader).flatMap((group) => group[field] ?? []);
  return counts.length > 0 ? markLowerBound(formatInteger(sumIntegers(counts)), counts.length < groups.length) : "–";
}

/** Only a leader knows the end of the log. @param {GroupReport} group @param {Int64} lag @param {boolean} isPartial */
const formatLag = (group, lag, isPartial) => (hasLeader(group) ? markLowerBound(formatInteger(lag), isPartial) : "–");

/** Terms and indexes begin at 1, so 0 means that no replica has reported one. @param {Int64} position */
const formatLogPosition = (position) => (position ? formatInteger(position) : "–");

/** @param {ReplicaReport} replica */
function listReplicaProblems({ error, state, skipped }) {
  const skipText = skipped && `Commits do not wait for its replay (${skipped.reason.replace("_", " ")}): ${skipped.detail ?? ""}`;
  return [error, state?.unready_cause, skipText, ...(state?.alarms ?? []).map((alarm) => `Alarm (${alarm.kind}): ${alarm.text}`)].filter(
    (text) => text !== undefined,
  );
}

/** @param {GroupReport[]} groups @param {Metrics} metrics */
function renderTotals(groups, metrics) {
  const replicas = groups.flatMap((group) => group.replicas);
  /** @type {(status: string, field: CountField) => Content} */
  const renderCount = (status, field) =>
    renderLink(
      "transactions",
      { status, group: groups.length === 1 ? String(groups[0]?.group) : "" },
      formatTransactionCount(groups, field),
    );
  /** @type {Record<string, Content>} */
  const totals = {
    "Groups with a leader": `${groups.filter(hasLeader).length} / ${groups.length}`,
    "Replicas ready": `${replicas.filter(({ state }) => state && !state.unready_cause).length} / ${replicas.length}`,
    "Open transactions": renderCount("open", "open_transaction_count"),
    "Held transactions": renderCount("held", "held_transaction_count"),
    "Commits per second": formatRate(metrics.commits, metrics.isPartial),
    "Outcome latency, p99": formatLatency(metrics.outcomeP99),
  };
  return createElement(
    "div",
    { class: "totals" },
    Object.entries(totals).map(([label, value]) =>
      createElement("div", { class: "card" }, renderMuted(label), createElement("b", {}, value)),
    ),
  );
}

/** @param {GroupReport[]} groups @param {number} maxCount */
function renderProblems(groups, maxCount) {
  const items = groups
    .toSorted((a, b) => Number(b.health === "unavailable") - Number(a.health === "unavailable"))
    .flatMap((group) =>
      group.problems.map((problem) =>
        renderNotice(group.health === "unavailable" ? "bad" : "warning", renderGroupLink(group.group), ": ", problem),
      ),
    );
  return createElement(
    "div",
    { class: "problems" },
    items.slice(0, maxCount),
    items.length > maxCount && createElement("p", {}, renderLink("replicas", { problems: "only" }, `Show all ${items.length} problems`)),
  );
}

/** @param {GroupReport} group @param {ReplicaReport} replica */
function renderSlot(group, replica) {
  const problems = listReplicaProblems(replica);
  const tone = !replica.state ? "bad" : problems.length > 0 ? "warning" : "good";
  const title = [`Slot ${replica.slot}, ${replica.address}, ${replica.state?.role ?? "unreachable"}`, ...problems].join(": ");
  return createElement(
    "span",
    { class: `slot ${tone} ${group.leader_slot === replica.slot ? "leader" : ""}`, title, role: "img", "aria-label": title },
    { bad: "×", warning: "!", good: String(replica.slot) }[tone],
  );
}

/** @param {GroupReport} group */
function renderHashAgreement({ replicas }) {
  const hashes = replicas.flatMap((replica) => replica.state_hash ?? []);
  if (new Set(hashes).size > 1) return createElement("span", { class: "badge bad" }, "differs");
  return hashes.length > 0 ? [renderHash(hashes[0]), renderMuted(` ${hashes.length}/${replicas.length}`)] : "–";
}

/** @param {GroupReport[]} groups @param {Sample | undefined} sample */
function renderGroups(groups, sample) {
  return renderCard(
    ["Groups ", renderMuted("The filled slot is the leader.")],
    renderTable(groups, [
      ["Group", (group) => renderGroupLink(group.group)],
      ["Health", (group) => renderBadge(group.health)],
      ["Replicas", (group) => group.replicas.map((replica) => renderSlot(group, replica))],
      ["State hash", renderHashAgreement],
      ["Term", (group) => formatLogPosition(group.term), "number"],
      [
        "Highest lag",
        (group) =>
          formatLag(
            group,
            Math.max(...group.replicas.map(({ lag }) => Number(lag))),
            group.replicas.some(({ state }) => !state),
          ),
        "number",
      ],
      ["Open", (group) => formatTransactionCount([group], "open_transaction_count"), "number"],
      ["Commits/s", (group) => formatRate(sample?.groups[group.group]?.commits), "number"],
      ["p99", (group) => formatLatency(sample?.groups[group.group]?.outcomeP99), "number"],
    ]),
  );
}

/** @param {GroupReport} group @param {ClusterStatus} status */
function renderReplicas(group, status) {
  const indexes = `term ${formatLogPosition(group.term)} · commit index ${formatLogPosition(group.commit_index)} · hashes at index ${formatLogPosition(group.state_hash_index)}`;
  return renderCard(
    [renderGroupLink(group.group), " ", renderBadge(group.health), " ", renderMuted(indexes)],
    renderTable(group.replicas, [
      ["Slot", ({ slot }) => String(slot)],
      ["Address", ({ address }) => createElement("code", {}, address)],
      ["Role", ({ state }) => renderBadge(state?.role ?? "unreachable")],
      ["Lag", ({ state, lag }) => state && formatLag(group, lag, false), "number"],
      ["State hash", (replica) => renderHash(replica.state_hash)],
      ["State size", ({ state }) => state && (state.applied_index ? formatBytes(state.state_bytes) : "–"), "number"],
      ["Disk free", ({ state }) => state?.disk && formatBytes(state.disk.available_bytes), "number"],
      [
        "Uptime",
        ({ state }) => !!state?.start_time_micros && formatDuration(Number(status.time_micros) - Number(state.start_time_micros)),
        "number",
      ],
      ["Version", ({ state }) => createElement("span", { class: "version", title: state?.version }, state?.version)],
      ["Safe to stop", (replica) => (replica.safe_to_stop ? "yes" : "no")],
      ["Alarms", (replica) => listReplicaProblems(replica).map((text) => createElement("div", { class: "problem" }, text)), "text"],
    ]),
  );
}

/** Shows the whole cluster if `groupNumber` is undefined. @param {PageContext} context @param {number | undefined} groupNumber */
function showActivity({ container, signal, watchCluster }, groupNumber) {
  const plots = [
    new Plot(
      "Transactions per second",
      [
        ["Commits", "commits", "good"],
        ["Starts", "starts", "accent"],
        ["Aborts", "aborts", "bad"],
        ["Refused", "overloads", "warning"],
      ],
      formatRate,
      signal,
    ),
    new Plot(
      "Outcome latency",
      [
        ["p50", "outcomeP50", "accent"],
        ["p99", "outcomeP99", "warning"],
      ],
      formatLatency,
      signal,
    ),
    new Plot(
      "Log commit latency",
      [
        ["p50", "logP50", "accent"],
        ["p99", "logP99", "warning"],
      ],
      formatLatency,
      signal,
    ),
  ];
  const [top, bottom] = [createElement("div", {}, renderEmpty("Loading…")), createElement("div", {})];
  const plotRow = createElement(
    "div",
    { class: "plots", hidden: true },
    plots.map((plot) => plot.element),
  );
  container.append(top, plotRow, bottom);
  watchCluster((status, samples) => {
    const isOverview = groupNumber === undefined;
    const groups = status.groups.filter((group) => isOverview || group.group === groupNumber);
    if (groups.length === 0)
      return updateContent(top, renderEmpty(`There is no such group; expected a number from 0 to ${status.groups.at(-1)?.group}.`));
    const points = samples.map((sample) => ({
      timeMicros: sample.timeMicros,
      metrics: isOverview ? sample.cluster : (sample.groups[groupNumber] ?? {}),
    }));
    updateContent(
      top,
      createElement("h1", {}, isOverview ? "Overview " : `Group ${groupNumber} `, renderMuted("cluster ", status.cluster_id)),
      renderProblems(groups, isOverview ? MAX_OVERVIEW_PROBLEM_COUNT : Infinity),
      renderTotals(groups, points.at(-1)?.metrics ?? {}),
    );
    updateContent(
      bottom,
      groups.length > 1 && renderGroups(groups, samples.at(-1)),
      groups.length <= MAX_EXPANDED_GROUP_COUNT && groups.map((group) => renderReplicas(group, status)),
    );
    plotRow.removeAttribute("hidden");
    for (const plot of plots) plot.setPoints(points);
  });
}

/** @param {PageContext} context */
export const showOverview = (context) => showActivity(context, undefined);

/** @param {PageContext} context */
export const showGroup = (context) => showActivity(context, Number(context.parameters.number));

/** @param {PageContext} context */
export function showReplicas({ container, parameters, watchCluster }) {
  const isFiltered = parameters.problems === "only";
  watchCluster((status) => {
    const groups = status.groups.filter((group) => !isFiltered || group.health !== "healthy");
    updateContent(
      container,
      createElement(
        "h1",
        {},
        "Replicas ",
        renderMuted(
          renderLink("replicas", { problems: isFiltered ? "" : "only" }, isFiltered ? "Show all groups" : "Show only groups with problems"),
        ),
      ),
      groups.length === 0 && renderEmpty("No group has a problem."),
      groups.map((group) => [renderProblems([group], Infinity), renderReplicas(group, status)]),
    );
  });
}
