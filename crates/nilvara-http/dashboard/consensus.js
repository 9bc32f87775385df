// Renders the response of /v1/consensus.

import {
  createBadge, createCode, createElement, createField, createFields, createNote, createTable, formatCount, formatRisk,
  formatShare, setContent,
} from "./common.js";

const MAX_BLOCK_ROWS = 10;
const MAX_RIVAL_ROWS = 5;
const QUORUM_SHARE = 2 / 3;

const createShortHash = (hash) => Object.assign(createCode(hash.slice(0, 8)), { title: hash });
const computeLead = (block) => block.support - block.rival_support;
const listOmissionNotes = (count, noun) => (count > 0 ? [createNote(`${noun} not shown: ${formatCount(count)}`)] : []);

/** A bar from 0 to `maximum`, with a mark at `threshold` unless that is null. */
function createMeter(severity, value, threshold, maximum) {
  const formatOffset = (position) => formatShare(Math.min(Math.max(position / maximum, 0), 1));
  const [bar, mark] = ["meter-value", "meter-threshold"].map((className) => createElement("div", className));
  bar.style.width = formatOffset(value);
  mark.style.left = formatOffset(threshold);
  mark.hidden = threshold === null;
  return createElement("div", `meter ${severity}`, bar, mark);
}

function createFigure(value, caption) {
  return createElement("p", "", createElement("span", "figure", value), " ", createElement("span", "note", caption));
}

function renderBestChain(view) {
  const blocks = view.blocks.filter((block) => block.is_on_best_chain);
  const shownBlocks = blocks.slice(0, MAX_BLOCK_ROWS).reverse();
  const maximum = 1.05 * Math.max(1, ...shownBlocks.flatMap((block) => [computeLead(block), block.required_margin]));
  const rows = shownBlocks.map((block) => {
    // Both sides of a partition confirm blocks, so a confirmed block does not get the color of finality.
    const [severity, state] = block.confirmed_after_seconds === null ? ["inactive", "pending"] : ["", "confirmed"];
    return [
      formatCount(block.height),
      createShortHash(block.hash),
      createMeter(severity, computeLead(block), block.required_margin, maximum),
      formatCount(computeLead(block)),
      block.required_margin === null ? "unknown" : formatCount(block.required_margin),
      `${block.age_seconds.toFixed(1)} s`,
      createBadge(severity, state),
    ];
  });
  const table = createTable(["Height", "Block", "Votes", "Lead", "Required", "Age", "State"], rows);
  setContent(
    "best-chain",
    rows.length > 0 ? table : createNote("There is no block above the final block."),
    listOmissionNotes(blocks.length - rows.length, "Higher blocks"),
  );
}

/** Returns the first block and the length of each branch that leaves the best chain, by descending support. */
function listRivalBranches(blocks) {
  const branchesByHash = new Map();
  for (const block of blocks.filter((block) => !block.is_on_best_chain)) {
    const branch = branchesByHash.get(block.parent_hash) ?? { first: block };
    branch.length = block.height - branch.first.height + 1;
    branchesByHash.set(block.hash, branch);
  }
  return [...new Set(branchesByHash.values())].sort((left, right) => right.first.support - left.first.support);
}

function renderRivals(view) {
  const branches = listRivalBranches(view.blocks);
  const rows = branches.slice(0, MAX_RIVAL_ROWS).map(({ first, length }) => [
    formatCount(first.height),
    createShortHash(first.hash),
    ...[length, first.support, -computeLead(first)].map(formatCount),
  ]);
  const table = createTable(["Height", "Block", "Length", "Votes", "Behind by"], rows);
  setContent(
    "rivals",
    rows.length > 0 ? table : createNote("This node sees none."),
    listOmissionNotes(branches.length - rows.length, "Smaller branches"),
  );
}

function renderSigners({ signing, is_signing }) {
  const share = signing.participating_weight_share;
  const ownState = `${formatShare(signing.own_weight_share)} of the weight, ${is_signing ? "may sign" : "cannot sign"}`;
  setContent(
    "signers",
    createFigure(formatShare(share), "of the weight; finality needs over two thirds"),
    createMeter(share > QUORUM_SHARE ? "success" : "error", share, QUORUM_SHARE, 1),
    createFields([
      ["Signers", `${formatCount(signing.signer_count)} in epoch ${formatCount(signing.epoch)}`],
      ["Signer risk", formatRisk(signing.signer_risk)],
      ["This node", ownState],
    ]),
  );
}

function renderDelay({ signing }, parameters) {
  const [delay, bound] = [signing.measured_delay_seconds, parameters.delay_bound_ms / 1000];
  setContent(
    "delay",
    delay === null
      ? createFigure("Unknown", "while too few signers are reachable")
      : createFigure(`${delay.toFixed(2)} s`, `from two thirds of the weight; the bound is ${bound} s`),
    createMeter(delay <= bound ? "success" : "error", delay ?? 0, bound, 1.5 * bound),
    createFields([["Late weight", formatShare(signing.late_weight_share)]]),
  );
}

export function renderConsensus(view, parameters) {
  const totals = [
    ["Final height", view.final_height],
    ["Blocks not final", view.tip_height - view.final_height],
    ["Pending transactions", view.pending_transaction_count],
    ["Peers", view.peers.length],
  ];
  setContent("totals", totals.map(([name, value]) => createField([name, formatCount(value)])));
  renderBestChain(view);
  renderRivals(view);
  renderSigners(view);
  renderDelay(view, parameters);
}
