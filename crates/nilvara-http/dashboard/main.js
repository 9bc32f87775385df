// Polls the node. A failed poll removes every earlier answer from the page.

import { REASONS, createCode, createUserText, fetchJson, formatCount, getElement, setContent } from "./common.js";
import { renderConsensus } from "./consensus.js";
import { updateLookup } from "./lookup.js";

const POLL_INTERVAL_MS = 1000;

/** The response of /v1/network, or null while the node does not answer. */
let network = null;

function renderState(severity, title, ...detail) {
  getElement("state").className = severity;
  setContent("state-title", title);
  setContent("state-detail", detail);
  document.title = `${title} · ${location.host} · Nilvara`;
}

function renderFinality(view) {
  const reason = view.withheld_reason;
  if (view.signing.is_halted) {
    const detail = `Two certificates conflict. Act on no outcome from height ${formatCount(view.conflict_height)} on.`;
    renderState("error", "Finality is halted", detail);
  } else if (reason !== null) {
    renderState(
      "warning",
      "Finality is withheld",
      `${REASONS[reason]} New transfers stay pending. `,
      createCode(reason),
    );
  } else {
    const detail = `Block ${formatCount(view.final_height)} is final: `;
    renderState("success", "Finality is advancing", detail, createCode(view.final_hash));
  }
}

function discardAnswers(severity, title, detail) {
  renderState(severity, title, detail);
  getElement("consensus").hidden = true;
  updateLookup(null);
}

async function pollNode() {
  try {
    const view = await fetchJson("v1/consensus");
    if (network?.network_id !== view.network_id) {
      updateLookup(null);
      network = await fetchJson("v1/network");
    }
    const shortId = createCode(network.network_id.slice(0, 16));
    setContent("network", createUserText(network.genesis.name), " · ", shortId, ` · v${network.software_version}`);
    setContent("node", `Node ${location.host} · mining key `, createCode(view.miner));
    renderFinality(view);
    renderConsensus(view, network.genesis.parameters);
    getElement("consensus").hidden = false;
    updateLookup(network.genesis);
  } catch (error) {
    network = null;
    discardAnswers(
      "error",
      "The node is unreachable",
      `Its state is unknown. Retrying every second. (${error.message})`,
    );
  }
  setTimeout(pollNode, POLL_INTERVAL_MS);
}

// A browser suspends the timers of a background tab, so its content is outdated when it returns.
document.addEventListener("visibilitychange", () => document.hidden || discardAnswers("", "Connecting", ""));
pollNode();
