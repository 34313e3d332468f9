// Routing, sign-in, and the polling of the cluster's status.

import { ClusterHistory } from "./activity.js";
import { CallError, callMethod, hasToken, pollRepeatedly, setToken } from "./api.js";
import { showGroup, showOverview, showReplicas } from "./cluster-pages.js";
import { buildLink, renderBadge, renderEmpty, renderError, renderNotice } from "./components.js";
import { showDeployments } from "./deployments-page.js";
import { createElement, updateContent } from "./dom.js";
import { formatTime } from "./format.js";
import { showSearch } from "./search-page.js";
import { showTransaction } from "./transaction-page.js";

/** @import { Content } from "./dom.js" */
/** @typedef {(status: ClusterStatus, samples: import("./activity.js").Sample[]) => void} ClusterListener */
/**
 * @typedef {object} PageContext
 * @property {Element} container
 * @property {Record<string, string>} parameters the parameters of the page's link
 * @property {AbortSignal} signal aborts when the page is left
 * @property {(link: string) => void} navigate
 * @property {(listener: ClusterListener) => void} watchCluster calls listener with the latest status and each later one
 * @property {(load: () => Promise<{content: Content, isFinal: boolean}>) => void} loadContent appends content, and reloads it until it is final
 */

const STATUS_INTERVAL_MS = 1000;
const STATUS_TIMEOUT_MS = 5000;
const CONTENT_INTERVAL_MS = 2000;
const MAX_ALTERNATIVE_NODE_COUNT = 4;

/** `section` is the page whose navigation link is marked. @type {Map<string, {title: string, section: string, show: (context: PageContext) => void}>} */
const PAGES = new Map([
  ["", { title: "Overview", section: "", show: showOverview }],
  ["group", { title: "Group", section: "replicas", show: showGroup }],
  ["replicas", { title: "Replicas", section: "replicas", show: showReplicas }],
  ["transactions", { title: "Transactions", section: "transactions", show: showSearch }],
  ["transaction", { title: "Transaction", section: "transactions", show: showTransaction }],
  ["deployments", { title: "Deployments", section: "deployments", show: showDeployments }],
]);

/** @param {string} selector an element of index.html */
const getElement = (selector) => /** @type {HTMLElement} */ (document.querySelector(selector));
const main = getElement("main");
const lookupInput = /** @type {HTMLInputElement} */ (getElement("#lookup-id"));
const tokenInput = /** @type {HTMLInputElement} */ (getElement("#token"));

/** A session lasts until the sign-in form appears. */
let session = new AbortController();
let currentPage = new AbortController();
let clusterHistory = new ClusterHistory();
/** @type {ClusterListener | undefined} */
let clusterListener;

/** Forgets the token and everything that was read with it. @param {string} reason */
function showSignIn(reason) {
  session.abort();
  setToken("");
  clusterHistory = new ClusterHistory();
  for (const element of [main, getElement("#health"), getElement("#connection")]) element.replaceChildren();
  updateContent(getElement("#sign-in-error"), reason && renderNotice("bad", reason));
  getElement("#sign-out").hidden = true;
  getElement("#sign-in").hidden = false;
  tokenInput.focus();
}

/** Reports whether `error` is a refusal of the token, and then shows the sign-in form. @param {unknown} error */
function handleRefusal(error) {
  if (!(error instanceof CallError)) return false;
  if (error.code === "unauthenticated") showSignIn(hasToken() ? `The token was refused: ${error.message}.` : "");
  else if (error.code === "permission_denied" && hasToken()) showSignIn(`The token is insufficient: ${error.message}.`);
  else return false;
  return true;
}

/** @param {unknown} error */
function renderConnectionError(error) {
  const { status } = clusterHistory;
  if (!status) return renderError(error);
  const addresses = status.groups
    .flatMap((group) => group.replicas)
    .filter(({ state, address }) => state && address !== location.host)
    .map(({ address }) => address);
  const links = addresses
    .slice(0, MAX_ALTERNATIVE_NODE_COUNT)
    .map((address) => [" ", createElement("a", { href: `${location.protocol}//${address}/console/${location.hash}` }, address)]);
  const notice = renderError(error);
  notice.append(createElement("span", {}, ` The last status is from ${formatTime(status.time_micros)}. Retrying. Other nodes:`, links));
  return notice;
}

/** @param {AbortSignal} signal */
async function refreshStatus(signal) {
  let status;
  try {
    status = await callMethod("MonitoringService/GetClusterStatus", {}, signal, STATUS_TIMEOUT_MS);
  } catch (error) {
    if (signal.aborted || handleRefusal(error)) return false;
    updateContent(getElement("#connection"), renderConnectionError(error));
  }
  updateContent(getElement("#health"), renderBadge(status?.health ?? "unreachable"));
  main.classList.toggle("stale", !status);
  if (status) {
    updateContent(getElement("#connection"));
    clusterHistory.addStatus(status);
    clusterListener?.(status, clusterHistory.samples);
  }
  return true;
}

/** Keeps the last content, in gray, below an error. @param {Parameters<PageContext["loadContent"]>[0]} load @param {AbortSignal} signal */
function loadContent(load, signal) {
  const [errorArea, contentArea] = [
    createElement("div", { role: "alert" }),
    createElement("div", { "aria-busy": "true" }, renderEmpty("Loading…")),
  ];
  main.append(errorArea, contentArea);
  const refreshContent = async () => {
    try {
      const { content, isFinal } = await load();
      updateContent(errorArea);
      updateContent(contentArea, content);
      contentArea.classList.remove("stale");
      return !isFinal;
    } catch (error) {
      if (signal.aborted || handleRefusal(error)) return false;
      updateContent(errorArea, renderError(error));
      contentArea.classList.add("stale");
      if (contentArea.hasAttribute("aria-busy")) updateContent(contentArea);
      return error instanceof CallError && error.code !== "invalid_argument";
    } finally {
      contentArea.removeAttribute("aria-busy");
    }
  };
  void pollRepeatedly(refreshContent, CONTENT_INTERVAL_MS, signal);
}

/** Reloads the page if it is shown already. @param {string} link */
function navigate(link) {
  if (location.hash === link) showPage();
  else location.hash = link;
}

function showPage() {
  currentPage.abort();
  currentPage = new AbortController();
  clusterListener = undefined;
  if (session.signal.aborted) return;
  const signal = AbortSignal.any([session.signal, currentPage.signal]);
  const [, name = "", query = ""] = /^#?\/?([^?]*)\??(.*)$/.exec(location.hash) ?? [];
  const page = PAGES.get(name);
  document.title = `${page?.title ?? "Not found"} · Reprise`;
  for (const link of document.querySelectorAll("nav a"))
    link.ariaCurrent = page && link.getAttribute("href") === buildLink(page.section) ? "page" : null;
  main.replaceChildren(page ? "" : renderEmpty("There is no such page."));
  page?.show({
    container: main,
    parameters: Object.fromEntries(new URLSearchParams(query)),
    signal,
    navigate,
    loadContent: (load) => loadContent(load, signal),
    watchCluster: (listener) => {
      clusterListener = listener;
      if (clusterHistory.status) listener(clusterHistory.status, clusterHistory.samples);
    },
  });
}

function startSession() {
  session = new AbortController();
  const { signal } = session;
  getElement("#sign-in").hidden = true;
  getElement("#sign-out").hidden = !hasToken();
  showPage();
  void pollRepeatedly(() => refreshStatus(signal), STATUS_INTERVAL_MS, signal);
}

function addEventListeners() {
  addEventListener("hashchange", () => {
    showPage();
    main.focus({ preventScroll: true });
    scrollTo(0, 0);
  });
  addEventListener("keydown", (event) => {
    if (event.key !== "/" || event.ctrlKey || event.metaKey || document.activeElement?.matches("input, select")) return;
    event.preventDefault();
    lookupInput.focus();
  });
  getElement("#lookup").onsubmit = (event) => {
    event.preventDefault();
    navigate(buildLink("transaction", { id: lookupInput.value }));
    lookupInput.value = "";
  };
  getElement("#sign-in").onsubmit = (event) => {
    event.preventDefault();
    const token = tokenInput.value.trim();
    tokenInput.value = "";
    if (!/^[\w.-]+$/.test(token)) return showSignIn('This is not a token: expected only letters, digits, ".", "-" and "_".');
    setToken(token);
    startSession();
  };
  getElement("#sign-out").onclick = () => showSignIn("");
  getElement("#theme").onclick = () => {
    const { dataset } = document.documentElement;
    const isDark = dataset.theme ? dataset.theme === "dark" : matchMedia("(prefers-color-scheme: dark)").matches;
    dataset.theme = isDark ? "light" : "dark";
  };
}

if (JSON.rawJSON) {
  addEventListeners();
  startSession();
} else {
  updateContent(
    main,
    renderNotice("bad", "This browser lacks JSON.rawJSON, without which 64-bit integers would be rounded. Use a newer browser."),
  );
}
