// The list of deployments.

import { CallError, callMethod } from "./api.js";
import { renderBadge, renderCard, renderEmpty, renderHash, renderLink, renderNotice, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";

/** @param {DeploymentStatus} deployment */
function describeGroupStates({ groups }) {
  return [...new Set(groups.map(({ state }) => state))]
    .map((state) => `${groups.filter((group) => group.state === state).length} ${state}`)
    .join(", ");
}

/** Lists the deployments of all groups or, while one is unavailable, of one that answers. @param {AbortSignal} signal */
async function listDeployments(signal) {
  try {
    return { ...(await callMethod("AdminService/ListDeployments", {}, signal)), warning: "" };
  } catch (error) {
    if (!(error instanceof CallError && error.code === "unavailable")) throw error;
    const { groups } = await callMethod("RepriseService/GetTopology", {}, signal);
    const lists = groups.map(async (_, group) => ({
      ...(await callMethod("AdminService/ListDeployments", { group }, signal)),
      warning: `The states and counts are those of group ${group} only: ${error.message}`,
    }));
    return Promise.any(lists).catch(() => Promise.reject(error));
  }
}

/** @param {import("./main.js").PageContext} context */
export function showDeployments({ container, signal, loadContent }) {
  container.append(createElement("h1", {}, "Deployments"));
  loadContent(async () => {
    const { deployments, warning } = await listDeployments(signal);
    const content =
      deployments.length === 0
        ? renderEmpty("There is no deployment. Create one with: reprise deploy DIRECTORY")
        : renderTable(deployments, [
            ["ID", ({ id }) => renderLink("transactions", { deployment: id }, renderHash(id))],
            ["State", ({ state }) => renderBadge(state)],
            [
              "Programs",
              ({ programs }) => programs.map((program, index) => [index > 0 && ", ", renderLink("transactions", { program }, program)]),
              "text",
            ],
            ["Groups", describeGroupStates],
            [
              "Open",
              ({ id, open_transaction_count }) =>
                renderLink("transactions", { deployment: id, status: "open" }, formatInteger(open_transaction_count)),
              "number",
            ],
            [
              "Held",
              ({ id, held_transaction_count }) =>
                renderLink("transactions", { deployment: id, status: "held" }, formatInteger(held_transaction_count)),
              "number",
            ],
            ["Activated", (deployment) => formatTime(deployment.activation_time_micros)],
          ]);
    return { content: [warning !== "" && renderNotice("bad", warning), renderCard("", content)], isFinal: false };
  });
}
