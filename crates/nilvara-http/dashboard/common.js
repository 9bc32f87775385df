// Requests and elements. Strings enter the page only as text nodes.

const REQUEST_TIMEOUT_MS = 3000;

export const REASONS = {
  awaiting_block: "The next block has not arrived.",
  awaiting_certificate: "The block waits for the signers' certificate.",
  awaiting_votes: "The block is certified, and waits for votes and for the delay bound to pass without a rival.",
  rival_votes: "A rival block has appeared, so the node waits longer.",
  delay_exceeded: "Signers' messages arrive later than the delay bound. Check the network.",
  insufficient_signers: "A third or more of the signer weight is unreachable or does not sign.",
  low_hash_rate: "Far fewer votes arrive than usual. Miners have stopped, or this node is cut off from them.",
  syncing: "This node has no proof yet that it has caught up with the network.",
  halted: "This node has seen conflicting certificates, and has stopped.",
};

/** An error response of the API, as opposed to no response. */
export class ApiError extends Error {}

export async function fetchJson(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const body = await response.json();
  if (!response.ok) throw new ApiError(body.error.message);
  return body;
}

export const getElement = (id) => document.getElementById(id);
export const formatCount = (value) => Math.round(value).toLocaleString("en-US", { signDisplay: "negative" });
export const formatShare = (share) => `${Number((share * 100).toFixed(1))}%`;
export const formatRisk = (risk) => (risk === 0 ? "0" : (risk?.toExponential(1) ?? "not established"));

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children.flat());
  return element;
}

export const createNote = (text) => createElement("p", "note", text);
export const createCode = (text) => createElement("code", "", text);
export const createBadge = (severity, text) => createElement("span", `badge ${severity}`, text);
export const createSummary = (severity, label, text) => createElement("p", "", createBadge(severity, label), " ", text);

/** Shows control and direction characters as code points, so that they cannot hide or reorder text. */
export function createUserText(text) {
  const formatCodePoint = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return createElement("bdi", "", text.replace(/[\p{Control}\p{Bidi_Control}]/gu, formatCodePoint));
}

export function createField([name, value]) {
  return createElement("div", "", createElement("dt", "", name), createElement("dd", "", value));
}

export const createFields = (fields) => createElement("dl", "fields", fields.map(createField));

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), rows.map((cells) => createRow("td", cells)));
}

/** Leaves equal content in place, which preserves the user's text selection. */
export function setContent(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode();
  replacement.append(...children.flat());
  if (!element.isEqualNode(replacement)) element.replaceChildren(...replacement.childNodes);
}
