// The list of deployments.

import { callMethod } from "./api.js";
import { renderBadge, renderCard, renderEmpty, renderHash, renderLink, renderTable } from "./components.js";
import { createElement } from "./dom.js";
import { formatInteger, formatTime } from "./format.js";

/** @param {DeploymentStatus} deployment */
function describeGroupStates({ groups }) {
  return [...new Set(groups.map(({ state }) => state))]
    .map((state) => `${groups.filter((group) => group.state === state).length} ${state}`)
    .join(", ");
}

/** @param {import("./main.js").PageContext} context */
export function showDeployments({ container, signal, loadContent }) {
  container.append(createElement("h1", {}, "Deployments"));
  loadContent(async () => {
    const { deployments } = await callMethod("AdminService/ListDeployments", {}, signal);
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
    return { content: renderCard("", content), isFinal: false };
  });
}
