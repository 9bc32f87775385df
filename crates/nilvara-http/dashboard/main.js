// Polls the node. A failed poll removes every earlier answer from the page.

import {
  REASONS, createCode, createSummary, createUserText, fetchJson, formatCount, getElement, setContent,
} from "./common.js";
import { renderConsensus } from "./consensus.js";
import { describeQuery } from "./lookup.js";

const POLL_INTERVAL_MS = 1000;

/** The response of /v1/network, or null while the node does not answer. */
let network = null;
/** Replaced by a new object whenever an answer in flight becomes obsolete. */
let lookup = { query: "" };

function renderState(severity, title, ...detail) {
  getElement("state").className = severity;
  setContent("state-title", title);
  setContent("state-detail", detail);
  document.title = `${title} · Nilvara`;
}

function renderFinality(view) {
  const reason = view.withheld_reason;
  if (view.signing.is_halted) {
    renderState("error", "Finality is halted", "Two commit certificates conflict. Do not act on this network's outcomes.");
  } else if (reason !== null) {
    renderState("warning", "Finality is withheld", `${REASONS[reason]} New transfers stay pending. `, createCode(reason));
  } else {
    const detail = `Block ${formatCount(view.final_height)} is final: `;
    renderState("success", "Finality is advancing", detail, createCode(view.final_hash));
  }
}

function resetLookup(query) {
  lookup = { query };
  setContent("lookup-result", query === "" ? [] : createSummary("", "waiting", "The node has not answered."));
}

async function refreshLookup() {
  const current = lookup;
  if (current.query === "" || current.isLoading || network === null) return;
  current.isLoading = true;
  const elements = await describeQuery(network.genesis, current.query);
  current.isLoading = false;
  if (current === lookup) setContent("lookup-result", elements);
}

function discardAnswers(severity, title, detail) {
  renderState(severity, title, detail);
  getElement("consensus").hidden = true;
  resetLookup(lookup.query);
}

async function pollNode() {
  try {
    const view = await fetchJson("v1/consensus");
    if (network?.network_id !== view.network_id) network = await fetchJson("v1/network");
    const shortId = createCode(network.network_id.slice(0, 16));
    setContent("network", createUserText(network.genesis.name), " · ", shortId, ` · v${network.software_version}`);
    renderFinality(view);
    renderConsensus(view, network.genesis.parameters);
    getElement("consensus").hidden = false;
    refreshLookup();
  } catch (error) {
    network = null;
    discardAnswers("error", "The node is unreachable", `Its state is unknown. Retrying every second. (${error.message})`);
  }
  setTimeout(pollNode, POLL_INTERVAL_MS);
}

getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  resetLookup(getElement("lookup-query").value.trim());
  refreshLookup();
});
// A browser suspends the timers of a background tab, so its content is outdated when it returns.
document.addEventListener("visibilitychange", () => document.hidden || discardAnswers("", "Connecting", ""));
pollNode();
