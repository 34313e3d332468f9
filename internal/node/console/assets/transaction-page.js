// One transaction: what it waits for and holds, its timeline and its attestations.

import { CallError, callMethod } from "./api.js";
import {
  renderBadge,
  renderCard,
  renderEmpty,
  renderFields,
  renderGroupLink,
  renderHash,
  renderLabels,
  renderLink,
  renderMuted,
  renderName,
  renderNotice,
  renderPayload,
  renderTable,
  renderTransactionLink,
} from "./components.js";
import { createElement } from "./dom.js";
import { formatDuration, formatInteger, formatJSON, formatTime } from "./format.js";

/** @param {Int64} micros */
function renderTimeWithAge(micros) {
  const age = Date.now() * 1e3 - Number(micros);
  return !!micros && [formatTime(micros), " ", renderMuted(age < 0 ? `in ${formatDuration(age)}` : `${formatDuration(age)} ago`)];
}

/** @param {FetchProgress} fetch */
function renderFetch(fetch) {
  return renderFields({
    Endpoint: [renderName(fetch.endpoint), renderMuted(` ${fetch.in_flight_count} requests in flight, ${fetch.queued_count} queued`)],
    Request: fetch.body && createElement("pre", {}, fetch.body),
    "Idempotency key": fetch.idempotency_key && renderName(fetch.idempotency_key),
    "May be processed": fetch.may_be_processed && "yes",
    "Waits for an operator": fetch.hold_cause && createElement("div", { class: "problem" }, fetch.hold_cause),
    "Failed attempts": formatInteger(fetch.failed_attempt_count),
    "Last error": fetch.last_error && [
      createElement("div", { class: "problem" }, fetch.last_error),
      formatTime(fetch.last_error_time_micros),
    ],
  });
}

/** @param {TransactionWait["unmatched_messages"][number]} message */
function renderUnmatchedMessage({ id, key, reason, payload, expiry_time_micros, has_default_ttl }) {
  return createElement(
    "div",
    { class: "message" },
    renderFields({
      Message: [renderName(id), renderMuted(` on ${key.kind} ${key.name}${formatJSON(key.key)}`)],
      Reason: reason && createElement("b", {}, reason),
      Sender: renderName(key.sender),
      Attributes:
        key.attributes.length > 0 &&
        key.attributes.map(({ name, value }) => createElement("div", {}, renderName(name), " = ", renderName(value))),
      Payload: renderPayload(payload),
      Expires: [
        renderTimeWithAge(expiry_time_micros),
        has_default_ttl && renderMuted(", or later while its key names an open transaction"),
      ],
    }),
  );
}

/** @param {TransactionWait} wait */
function renderWait(wait) {
  return renderCard(
    ["Waits for ", renderBadge(wait.kind)],
    createElement("p", {}, wait.description),
    wait.unreachable_groups.length > 0 && renderNotice("warning", `Groups that did not answer: ${wait.unreachable_groups.join(", ")}.`),
    renderFields({
      Timeout: renderTimeWithAge(wait.timeout_time_micros),
      "Timeout awaits": wait.unconfirmed_groups.length > 0 && wait.unconfirmed_groups.map((group) => [renderGroupLink(group), " "]),
      "Earlier waiters": wait.preceding_waiter_count > 0 && formatInteger(wait.preceding_waiter_count),
      "Blocked by":
        wait.blockers.length > 0 &&
        wait.blockers.map(({ id, number, group, mode }) =>
          createElement("div", {}, id ? renderTransactionLink(id) : `transaction ${number} of group ${group}`, " ", renderBadge(mode)),
        ),
    }),
    wait.fetch && renderFetch(wait.fetch),
    wait.unmatched_messages.length > 0 && [
      createElement("h3", {}, wait.has_more_unmatched_messages ? "The oldest unmatched messages; there are more" : "Unmatched messages"),
      wait.unmatched_messages.map(renderUnmatchedMessage),
    ],
  );
}

/** The events of kind "choice" correspond to `choices`, in order. @param {TransactionDescription} description */
function renderTimeline({ timeline, choices }) {
  let choiceIndex = 0;
  return createElement(
    "ol",
    { class: "timeline" },
    timeline.map((event) => {
      const choice = event.kind === "choice" ? choices[choiceIndex++] : undefined;
      return createElement(
        "li",
        { "data-kind": event.kind, class: event.scheduled && "scheduled" },
        createElement(
          "div",
          { class: "event" },
          createElement("b", {}, choice ? `choice: ${choice.kind}` : event.kind.replace("_", " ")),
          choice && renderBadge(choice.status),
          event.scheduled && renderBadge("scheduled"),
          !!event.time_micros && createElement("time", {}, formatTime(event.time_micros)),
        ),
        createElement("div", {}, event.description),
        renderPayload(choice?.value),
      );
    }),
  );
}

/** @param {TransactionDescription} description */
function renderAttestations({ attestations, hash }) {
  if (attestations.length === 0)
    return renderEmpty(hash ? "No attestation is recorded." : "Replicas attest a transaction once its program has ended.");
  return renderTable(attestations, [
    ["Replica", ({ slot }) => `Slot ${slot}`],
    ["State", ({ state }) => renderBadge(state)],
    ["Detail", ({ detail }) => detail, "text"],
  ]);
}

/** @param {TransactionDescription} description */
function renderDescription(description) {
  const { summary, participants, effects } = description;
  const qualifier = summary.status === "committed" ? "" : summary.status === "aborted" ? " (discarded)" : " (tentative)";
  const holds = participants.flatMap(({ group, error, holds }) =>
    (error ? [`Unknown, because the group did not answer: ${error}`] : holds.map((hold) => hold.description)).map((text) => ({
      group,
      text,
    })),
  );
  const fields = renderFields({
    Status: renderBadge(summary.status),
    Error: summary.error_code && [renderName(summary.error_code), " ", description.error_message],
    Program: renderName(summary.program),
    Labels: renderLabels(summary.labels),
    Deployment: summary.deployment && [
      renderLink("deployments", {}, renderHash(summary.deployment)),
      " ",
      description.deployment_paused && renderBadge("paused"),
    ],
    Home: renderGroupLink(summary.group),
    Started: formatTime(summary.start_time_micros),
    Deadline: summary.deadline_micros || summary.end_time_micros ? renderTimeWithAge(summary.deadline_micros) : "none",
    "Timer clock": !!description.timer_lag_micros && `${formatDuration(Number(description.timer_lag_micros))} behind after a restore`,
    Ended: formatTime(summary.end_time_micros),
    Duration:
      !!summary.start_time_micros &&
      !!summary.end_time_micros &&
      formatDuration(Number(summary.end_time_micros) - Number(summary.start_time_micros)),
    Timestamp: !!description.timestamp && createElement("code", {}, String(description.timestamp)),
    Cancellation: description.cancellation_disabled
      ? "disabled by the program"
      : description.cancellation_request_time_micros
        ? `pending since ${formatTime(description.cancellation_request_time_micros)}`
        : description.protected && "refused, because a request with effects may have been processed",
    "Abort waits for": description.abort_waits.join("; "),
    "On abort, starts": description.follow_up_program && renderName(description.follow_up_program),
    "Follow-up": description.follow_up_id && renderTransactionLink(description.follow_up_id),
    Stage: description.stage ? String(description.stage) : undefined,
    "Stage of": description.stage_of && renderTransactionLink(description.stage_of),
    "Previous stage": description.previous_stage_id && renderTransactionLink(description.previous_stage_id),
    Hash: description.hash && createElement("code", {}, description.hash),
  });
  return [
    description.details_expired && renderNotice("warning", "The retention period has passed, so only the outcome remains."),
    summary.overdue && renderNotice("warning", "A request with effects keeps the transaction open after its deadline."),
    description.release_pending && renderNotice("warning", "The abort was reported before every participant had confirmed its release."),
    createElement(
      "div",
      { class: "columns" },
      renderCard("Summary", fields),
      createElement(
        "div",
        {},
        description.waits.map(renderWait),
        description.diagnostic && renderCard("Diagnostic", createElement("pre", { tabindex: 0 }, description.diagnostic)),
        description.sent_requests.length > 0 &&
          renderCard(
            "Requests with effects",
            renderTable(description.sent_requests, [
              ["Endpoint", ({ endpoint }) => (endpoint ? renderName(endpoint) : "unknown")],
              ["Idempotency key", ({ idempotency_key }) => createElement("code", {}, idempotency_key)],
              ["State", ({ has_reply }) => (has_reply ? "processed" : "may have been processed")],
            ]),
          ),
        description.interventions &&
          renderCard(
            "Interventions",
            renderTable(description.interventions, [
              ["Time", ({ time_micros }) => formatTime(time_micros)],
              ["Action", ({ action }) => renderBadge(action)],
              ["Subject", ({ subject }) => renderName(subject) || renderMuted("unknown"), "text"],
              ["Idempotency key", ({ idempotency_key }) => renderHash(idempotency_key)],
            ]),
          ),
        holds.length > 0 &&
          renderCard(
            "Holds",
            renderTable(holds, [
              ["Group", ({ group }) => renderGroupLink(group)],
              ["Hold", ({ text }) => text, "text"],
            ]),
          ),
        renderCard(
          ["Timeline ", renderMuted("In causal order. A time is when the home group recorded the event.")],
          renderTimeline(description),
        ),
        !description.details_expired && renderCard("Attestations", renderAttestations(description)),
      ),
      createElement(
        "div",
        {},
        description.input !== undefined && renderCard("Input", renderPayload(description.input)),
        description.result !== undefined && renderCard(`Result${qualifier}`, renderPayload(description.result)),
        effects.length > 0 &&
          renderCard(
            `Effects${qualifier}`,
            createElement(
              "ul",
              {},
              effects.map((effect) => createElement("li", {}, effect)),
            ),
          ),
      ),
    ),
  ];
}

/** @param {import("./main.js").PageContext} context */
export function showTransaction({ container, parameters: { id = "" }, signal, loadContent }) {
  const heading = createElement("h1", {}, "Transaction ", renderName(id));
  container.append(heading);
  // An ID may have spaces at its ends, but more often they come from copying it.
  let candidateIds = new Set([id, id.trim() || id]);
  loadContent(async () => {
    for (const candidateId of candidateIds) {
      try {
        const description = await callMethod("InspectionService/DescribeTransaction", { id: candidateId }, signal);
        if (candidateIds.size > 1) heading.replaceWith(createElement("h1", {}, "Transaction ", renderName(candidateId)));
        candidateIds = new Set([candidateId]);
        return { content: renderDescription(description), isFinal: ["committed", "aborted"].includes(description.summary.status) };
      } catch (error) {
        if (!(error instanceof CallError && error.code === "not_found")) throw error;
      }
    }
    const searchLink = renderLink("transactions", { id_prefix: id }, "Search for IDs with this prefix");
    return { content: renderCard("", createElement("p", { class: "empty" }, "No transaction has this ID. ", searchLink)), isFinal: false };
  });
}
