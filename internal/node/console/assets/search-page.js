// The transaction search. The link holds the filter and the cursor, so the back button returns to the previous page.

import { callMethod } from "./api.js";
import {
  buildLink,
  renderBadge,
  renderCard,
  renderEmpty,
  renderGroupLink,
  renderLabels,
  renderLink,
  renderMuted,
  renderName,
  renderNotice,
  renderTable,
  renderTransactionLink,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";

const PAGE_SIZE = 50;
/** A call scans for at most half a second, and may find nothing. After this many, the operator decides whether to go on. */
const MAX_CALLS_PER_PAGE = 10;
const SECONDS_BY_AGE = new Map([
  ["1m", 60],
  ["10m", 600],
  ["1h", 3600],
  ["6h", 21_600],
  ["24h", 86_400],
  ["48h", 172_800],
  ["7d", 604_800],
]);

/** @type {[name: string, label: string, options?: string[]][]} */
const FILTER_FIELDS = [
  ["id_prefix", "ID prefix"],
  ["label", "Label (name=value)"],
  ["status", "Status", ["open", "held", "committed", "aborted"]],
  [
    "waits_for",
    "Waits for",
    ["message", "sleep", "lock", "reservation", "read", "fetch", "step", "pause", "migration", "verdict", "prepare", "release", "archive"],
  ],
  ["program", "Program"],
  ["error_code", "Error code"],
  ["deployment", "Deployment"],
  ["group", "Home group"],
  ["older_than", "Older than", [...SECONDS_BY_AGE.keys()]],
  ["newer_than", "Newer than", [...SECONDS_BY_AGE.keys()]],
];

/** @param {Record<string, string>} parameters @param {(link: string) => void} navigate */
function renderFilterForm(parameters, navigate) {
  const fields = FILTER_FIELDS.map(([name, label, options]) =>
    createElement(
      "label",
      {},
      label,
      options
        ? createElement(
            "select",
            { name },
            ["", ...options].map((value) => createElement("option", { value, selected: value === parameters[name] }, value || "any")),
          )
        : createElement("input", { name, value: parameters[name], autocomplete: "off", spellcheck: "false" }),
    ),
  );
  const form = createElement(
    "form",
    { class: "card filters" },
    fields,
    createElement(
      "div",
      { class: "actions" },
      createElement("button", { class: "primary", type: "submit" }, "Search"),
      renderLink("transactions", {}, "Clear"),
    ),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const entries = [...new FormData(/** @type {HTMLFormElement} */ (form))];
    navigate(buildLink("transactions", Object.fromEntries(entries.map(([name, value]) => [name, String(value)]))));
  });
  return form;
}

/** @param {string | undefined} label */
function parseLabelFilter(label) {
  if (!label) return {};
  const separatorIndex = label.indexOf("=");
  if (separatorIndex <= 0) throw new Error(`The label is "${label}", expected name=value.`);
  return { [label.slice(0, separatorIndex)]: label.slice(separatorIndex + 1) };
}

/** @param {Record<string, string>} parameters @param {number} referenceTimeMs the time from which ages count */
function buildFilter(parameters, referenceTimeMs) {
  const { id_prefix, label, status, waits_for, program, error_code, deployment, group, older_than, newer_than } = parameters;
  if (group && !/^\s*\d+\s*$/.test(group)) throw new Error(`The home group is "${group}", expected a group number.`);
  const getStartBound = (/** @type {string | undefined} */ age) => {
    const seconds = age ? SECONDS_BY_AGE.get(age) : 0;
    if (seconds === undefined) throw new Error(`The age is "${age}", expected one of ${[...SECONDS_BY_AGE.keys()].join(", ")}.`);
    return seconds && referenceTimeMs * 1e3 - seconds * 1e6;
  };
  return {
    id_prefix,
    program,
    error_code,
    labels: parseLabelFilter(label),
    deployment: deployment?.trim(),
    statuses: status ? [status] : [],
    waits_for: waits_for ? [waits_for] : [],
    groups: group ? [Number(group)] : [],
    started_before_micros: getStartBound(older_than),
    started_after_micros: getStartBound(newer_than),
  };
}

/** Joins short responses into one page. @param {object} filter @param {string | undefined} cursor @param {AbortSignal} signal */
async function fetchPage(filter, cursor, signal) {
  /** @type {TransactionPage[]} */
  const responses = [];
  let remainingCount = PAGE_SIZE;
  do {
    const response = await callMethod("InspectionService/ListTransactions", { filter, cursor, page_size: remainingCount }, signal);
    responses.push(response);
    remainingCount -= response.transactions.length;
    cursor = response.cursor;
  } while (cursor && remainingCount > 0 && responses.length < MAX_CALLS_PER_PAGE);
  return {
    cursor,
    transactions: responses.flatMap((response) => response.transactions),
    unreachableGroups: responses.flatMap((response) => response.unreachable_groups),
    scannedCount: responses.reduce((sum, response) => sum + Number(response.scanned_count), 0),
  };
}

/** @param {import("./main.js").PageContext} context */
export function showSearch({ container, parameters, signal, loadContent, navigate }) {
  // A cursor belongs to one filter, so later pages keep the reference time of the first.
  const referenceTimeMs = Number(parameters.time) || Date.now();
  container.append(
    createElement("h1", {}, "Transactions ", renderMuted("Open ones first, by deadline; then finished ones, latest first.")),
    renderFilterForm(parameters, navigate),
  );
  loadContent(async () => {
    const { transactions, cursor, scannedCount, unreachableGroups } = await fetchPage(
      buildFilter(parameters, referenceTimeMs),
      parameters.cursor,
      signal,
    );
    // The server names an unreachable group only once, although it omits the group from all later pages.
    const omitted = [parameters.omitted, ...unreachableGroups.map(({ group }) => String(group))].filter(Boolean).join(", ");
    const table = renderTable(transactions, [
      ["ID", ({ id }) => renderTransactionLink(id), "text"],
      ["Status", ({ status }) => renderBadge(status)],
      ["Program", ({ program }) => renderName(program)],
      ["Labels", ({ labels }) => renderLabels(labels)],
      ["Waits for / error", ({ waits_for, error_code }) => [...waits_for, error_code].filter(Boolean).join(", ")],
      ["Home", ({ group }) => renderGroupLink(group)],
      ["Started", (row) => formatTime(row.start_time_micros)],
      ["Ended / deadline", (row) => formatTime(row.end_time_micros) || renderMuted(formatTime(row.deadline_micros))],
    ]);
    const pager = createElement(
      "div",
      { class: "actions pager" },
      renderMuted(`${transactions.length} shown, ${formatInteger(scannedCount)} examined`),
      parameters.cursor && renderLink("transactions", { ...parameters, cursor: "", time: "", omitted: "" }, "First page"),
      cursor &&
        createElement(
          "a",
          { rel: "next", href: buildLink("transactions", { ...parameters, cursor, omitted, time: String(referenceTimeMs) }) },
          transactions.length < PAGE_SIZE ? "Continue the search" : "Next page",
        ),
    );
    const emptyText = cursor ? "No match so far." : parameters.cursor ? "No further transaction matches." : "No transaction matches.";
    return {
      isFinal: true,
      content: [
        omitted && renderNotice("warning", `The list is incomplete. Groups that did not answer: ${omitted}. `, unreachableGroups[0]?.error),
        renderCard("", transactions.length > 0 ? table : renderEmpty(emptyText), pager),
      ],
    };
  });
}
