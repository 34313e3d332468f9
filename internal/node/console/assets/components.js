// The elements that several pages share.

import { CallError } from "./api.js";
import { createElement } from "./dom.js";
import { formatJSON } from "./format.js";

/** @import { Content } from "./dom.js" */

const TONE_BY_STATE = new Map(
  Object.entries({
    good: ["healthy", "committed", "attested", "active", "ok"],
    warning: ["degraded", "held", "paused", "partial", "abstained", "candidate", "learner", "waiting", "starting", "rejected"],
    bad: ["unavailable", "unreachable", "aborted", "dissented"],
    accent: ["leader", "open", "draining"],
  }).flatMap(([tone, states]) => states.map((state) => /** @type {const} */ ([state, tone]))),
);

/** @param {string} state */
export const renderBadge = (state) => createElement("span", { class: `badge ${TONE_BY_STATE.get(state) ?? ""}` }, state);

/** @param {Content[]} content */
export const renderMuted = (...content) => createElement("span", { class: "muted" }, ...content);

/** Isolates the direction of a user's text from its surroundings. @param {string | undefined} text */
export const renderName = (text) => text && createElement("bdi", { class: "name" }, text);

/** @param {Record<string, string> | undefined} labels */
export const renderLabels = (labels) =>
  labels && Object.entries(labels).map(([name, value]) => createElement("div", {}, renderName(name), "=", renderName(value)));

/** @param {string | undefined} hash */
export const renderHash = (hash) => hash && createElement("code", { title: hash }, hash.slice(0, 16));

/** @param {unknown} value */
export const renderPayload = (value) => value !== undefined && createElement("pre", { tabindex: 0 }, formatJSON(value, 2));

/** Parameters are in the fragment, which the browser sends to no server. @param {string} page @param {Record<string, string>} parameters */
export function buildLink(page, parameters = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value !== "")).toString();
  return `#/${page}${query && "?"}${query}`;
}

/** @param {string} page @param {Record<string, string>} parameters @param {Content} content */
export const renderLink = (page, parameters, content) => createElement("a", { href: buildLink(page, parameters) }, content);

/** @param {string} id */
export const renderTransactionLink = (id) => renderLink("transaction", { id }, renderName(id));

/** @param {number} group */
export const renderGroupLink = (group) => renderLink("group", { number: String(group) }, `Group\u00a0${group}`);

/** @param {Content} title @param {Content[]} content */
export const renderCard = (title, ...content) =>
  createElement("section", { class: "card" }, title && createElement("h2", {}, title), ...content);

/** @param {"bad" | "warning"} tone @param {Content[]} content */
export const renderNotice = (tone, ...content) => createElement("p", { class: `notice ${tone}` }, ...content);

/** @param {string} text */
export const renderEmpty = (text) => createElement("p", { class: "empty" }, text);

/** @param {unknown} error */
export function renderError(error) {
  return renderNotice(
    "bad",
    error instanceof CallError && error.code !== "unreachable" && `The request failed (${error.code}): `,
    error instanceof Error ? error.message : String(error),
  );
}

/** Omits the fields without content. @param {Record<string, Content>} fields */
export function renderFields(fields) {
  return createElement(
    "dl",
    {},
    Object.entries(fields).map(([name, value]) => value && [createElement("dt", {}, name), createElement("dd", {}, value)]),
  );
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {[title: string, renderCell: (row: Row) => Content, className?: "number" | "text"][]} columns
 */
export function renderTable(rows, columns) {
  const header = createElement(
    "tr",
    {},
    columns.map(([title, , className]) => createElement("th", { scope: "col", class: className }, title)),
  );
  const body = rows.map((row) =>
    createElement(
      "tr",
      {},
      columns.map(([, renderCell, className]) => createElement("td", { class: className }, renderCell(row))),
    ),
  );
  return createElement(
    "div",
    { class: "table" },
    createElement("table", {}, createElement("thead", {}, header), createElement("tbody", {}, body)),
  );
}
