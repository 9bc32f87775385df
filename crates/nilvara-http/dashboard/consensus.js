// Renders the response of /v1/consensus.

import {
  createBadge,
  createCode,
  createElement,
  createField,
  createFields,
  createNote,
  createSummary,
  createTable,
  formatCount,
  formatRisk,
  formatShare,
  listOmissionNotes,
  setContent,
} from "./common.js";

const MAX_BLOCK_ROWS = 10;
const MAX_RIVAL_ROWS = 5;
const MAX_SIGNER_ROWS = 20;
const QUORUM_SHARE = 2 / 3;

const createShortHash = (hash) => Object.assign(createCode(hash.slice(0, 8)), { title: hash });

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

function createStateBadge(block) {
  // A block above the final one can still be withheld, so no state gets the color of finality.
  if (block.is_contested) return createBadge("warning", "contested");
  if (block.is_committed) return createBadge("", "committed");
  return createBadge("inactive", block.age_seconds === null ? "proposed" : "prepared");
}

function renderBestChain(view, parameters) {
  const blocks = view.blocks.filter((block) => block.is_on_best_chain);
  const delayBound = parameters.delay_bound_ms / 1000;
  const rows = blocks
    .slice(0, MAX_BLOCK_ROWS)
    .reverse()
    .map((block) => {
      const requiredAge = block.is_contested ? 2 * delayBound : delayBound;
      return [
        formatCount(block.height),
        createShortHash(block.hash),
        createMeter(block.is_committed ? "" : "inactive", block.age_seconds ?? 0, requiredAge, 1.25 * requiredAge),
        block.age_seconds === null ? "" : `${block.age_seconds.toFixed(1)} s`,
        formatCount(block.vote_count),
        formatRisk(block.vote_risk),
        createStateBadge(block),
      ];
    });
  const table = createTable(["Height", "Block", "Wait for rivals", "Age", "Votes", "Vote risk", "State"], rows);
  setContent(
    "best-chain",
    rows.length > 0 ? table : createNote("There is no block above the final block."),
    listOmissionNotes(blocks.length - rows.length, "Higher blocks"),
    view.is_in_backoff ? createNote("After a stall, leaders are drawn from the signer table.") : [],
  );
}

function renderRivals(view) {
  const blocks = view.blocks.filter((block) => !block.is_on_best_chain);
  blocks.sort((left, right) => right.vote_count - left.vote_count);
  const rows = blocks
    .slice(0, MAX_RIVAL_ROWS)
    .map((block) => [
      formatCount(block.height),
      createShortHash(block.hash),
      formatCount(block.vote_count),
      createStateBadge(block),
    ]);
  setContent(
    "rivals",
    rows.length > 0 ? createTable(["Height", "Block", "Votes", "State"], rows) : createNote("This node sees none."),
    listOmissionNotes(blocks.length - rows.length, "Blocks with fewer votes"),
  );
}

/** `is_signing` is also false on a healthy node that only lacks a quorum. Such a node is not among the missing signers. */
function describeOwnSigning({ signing, is_signing, miner }) {
  if (is_signing) return "signs";
  const isAvailable = signing.own_weight_share > 0 && !signing.missing_signers.some(({ address }) => address === miner);
  const lacksQuorum = signing.participating_weight_share <= QUORUM_SHARE && !signing.is_key_duplicated;
  return isAvailable && lacksQuorum ? "ready to sign once enough signers are reachable" : "does not sign";
}

function renderSigners(view) {
  const { signing } = view;
  const share = signing.participating_weight_share;
  const ownState = `${formatShare(signing.own_weight_share)} of the weight, ${describeOwnSigning(view)}`;
  setContent(
    "signers",
    createFigure(formatShare(share), "of the weight; finality needs over two thirds"),
    createMeter(share > QUORUM_SHARE ? "success" : "error", share, QUORUM_SHARE, 1),
    createFields([
      ["Signers", `${formatCount(signing.signer_count)} in epoch ${formatCount(signing.epoch)}`],
      ["Largest key", `${formatShare(signing.largest_key_share)} of the weight`],
      ["Signer risk", formatRisk(signing.signer_risk)],
      ["This node", ownState],
    ]),
  );
  const signers = signing.missing_signers;
  const rows = signers
    .slice(0, MAX_SIGNER_ROWS)
    .map((signer) => [formatShare(signer.weight_share), createCode(signer.address)]);
  setContent(
    "missing-signers",
    rows.length > 0 ? createTable(["Weight", "Missing signer"], rows) : [],
    listOmissionNotes(signers.length - rows.length, "Smaller signers"),
  );
}

function renderWarnings({ signing }) {
  const warnings = [];
  if (signing.is_key_duplicated) {
    const text =
      "Another process uses this node's mining key, so the key can sign conflicting blocks. Stop one of them.";
    warnings.push(createSummary("error", "key on two nodes", text));
  }
  if (signing.largest_key_share >= 1 / 3) {
    const text = `One key holds ${formatShare(signing.largest_key_share)} of the weight, and can stop finality alone.`;
    warnings.push(createSummary("warning", "dominant key", text));
  }
  if (signing.reported_weight_share !== null) {
    const text =
      `The node resumes once enough signers have reported to it; ${formatShare(signing.reported_weight_share)} of the ` +
      `weight has.${signing.is_disk_trusted ? "" : " Its own disk is restored, copied or empty, and does not count."}`;
    warnings.push(createSummary("warning", "restarting", text));
  }
  setContent("warnings", warnings);
}

function renderVoteRate(view) {
  const [rate, referenceRate] = [view.measured_vote_rate, Math.max(view.reference_vote_rate, 1)];
  // A block takes a limited number of votes, so the rate falls to 0 without new blocks, whatever the hash rate is.
  if (view.withheld_reason === "insufficient_signers") {
    const caption = "while too few signers are reachable, because miners need new blocks to vote on";
    setContent("vote-rate", createFigure("Unknown", caption));
    return;
  }
  setContent(
    "vote-rate",
    createFigure(formatCount(rate), `votes per second; the usual rate is ${formatCount(referenceRate)}`),
    createMeter(view.withheld_reason === "low_hash_rate" ? "error" : "", rate, referenceRate, 1.5 * referenceRate),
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
  setContent(
    "totals",
    totals.map(([name, value]) => createField([name, formatCount(value)])),
  );
  renderWarnings(view);
  renderBestChain(view, parameters);
  renderRivals(view);
  renderSigners(view);
  renderDelay(view, parameters);
  renderVoteRate(view);
}
