// Requests and elements. Strings enter the page only as text nodes.

const REQUEST_TIMEOUT_MS = 5000;
/** Of every currency that an account issues. */
const ISSUED_DECIMALS = 6;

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
export class ApiError extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** Posts `requestBody` if it is given. */
export async function fetchJson(path, requestBody) {
  // `fetch` refuses a URL with a user name and password, which a relative one would inherit from the page's.
  const url = new URL(path, location.origin + location.pathname);
  const headers = { "Content-Type": "application/json" };
  const post = requestBody && { method: "POST", headers, body: JSON.stringify(requestBody) };
  const response = await fetch(url, { ...post, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  if (response.ok) return response.json();
  const body = await response.json().catch(() => null);
  if (body?.error?.code) throw new ApiError(body.error);
  throw new Error(response.status === 401 ? "Reload the page and sign in again." : `HTTP status ${response.status}`);
}

/** Returns null if the node refuses a request whose answer only adds detail. */
export const fetchDetail = (path, requestBody) =>
  fetchJson(path, requestBody).catch((error) => (error instanceof ApiError ? null : Promise.reject(error)));

export const getElement = (id) => document.getElementById(id);
export const formatCount = (value) => Math.round(value).toLocaleString("en-US", { signDisplay: "negative" });
export const formatShare = (share) => `${Number((share * 100).toFixed(1))}%`;
export const formatRisk = (risk) => (risk === 0 ? "0" : (risk?.toExponential(1) ?? "not established"));
export const formatTime = (timestampMs) => `${new Date(timestampMs).toLocaleString("sv-SE", { timeZone: "UTC" })} UTC`;

/** Formats a decimal string of minor units without converting it to a floating-point number. */
export function formatAmount(genesis, code, minorUnits) {
  const genesisCurrency = genesis.currencies.find((currency) => currency.code === code);
  const decimals = genesisCurrency?.decimals ?? ISSUED_DECIMALS;
  const [amount, scale] = [BigInt(minorUnits), 10n ** BigInt(decimals)];
  const fraction = decimals > 0 ? `.${String(amount % scale).padStart(decimals, "0")}` : "";
  // The qualifier precedes the code, because a narrow window cuts the issuer off.
  return `${(amount / scale).toLocaleString("en-US")}${fraction} ${genesisCurrency ? "" : "privately issued "}${code}`;
}

export function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children.flat());
  return element;
}

export const createNote = (text) => createElement("p", "note", text);
export const createCode = (text) => createElement("code", "", text);
export const createBadge = (severity, text) => createElement("span", `badge ${severity}`, text);
export const createSummary = (severity, label, text) => createElement("p", "", createBadge(severity, label), " ", text);

/** Shows control, direction and invisible characters as code points, so that they cannot hide or reorder text. */
export function createUserText(text) {
  const formatCodePoint = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
  return createElement("bdi", "", text.replace(/[\p{Control}\p{Format}]/gu, formatCodePoint));
}

export function createField([name, value]) {
  return createElement("div", "", createElement("dt", "", name), createElement("dd", "", value));
}

export const createFields = (fields) => createElement("dl", "fields", fields.map(createField));

export function createTable(headings, rows) {
  const createRow = (tag, cells) =>
    createElement(
      "tr",
      "",
      cells.map((cell) => createElement(tag, "", cell)),
    );
  return createElement(
    "table",
    "",
    createRow("th", headings),
    rows.map((cells) => createRow("td", cells)),
  );
}

/** A link that shows the look-up with `parameters`. */
export function createLookupLink(parameters, ...children) {
  return Object.assign(createElement("a", "", ...children), { href: `#${new URLSearchParams(parameters)}` });
}

/** A link to a transaction id or an address. */
export const createQueryLink = (query, text = query) => createLookupLink({ query }, createCode(text));

/** A link to the payment of `sender` with the id `key`. */
export const createPaymentLink = (sender, key, text = key) => createLookupLink({ query: sender, key }, createCode(text));

export const listOmissionNotes = (count, noun) =>
  count > 0 ? [createNote(`${noun} not shown: ${formatCount(count)}`)] : [];

/** Leaves equal nodes and their containers in place, which preserves text selection, focus and scroll positions. */
function updateChildren(parent, newNodes) {
  let oldNodes = [...parent.childNodes];
  newNodes.forEach((newNode, index) => {
    const [oldNode] = oldNodes;
    const equalIndex = oldNodes.findIndex((node) => node.isEqualNode(newNode));
    if (equalIndex >= 0) {
      oldNodes.slice(0, equalIndex).forEach((node) => node.remove());
      oldNodes = oldNodes.slice(equalIndex + 1);
    } else if (!oldNode || newNodes.slice(index + 1).some((node) => node.isEqualNode(oldNode))) {
      parent.insertBefore(newNode, oldNode ?? null);
    } else {
      if (oldNode.cloneNode().isEqualNode(newNode.cloneNode())) updateChildren(oldNode, [...newNode.childNodes]);
      else oldNode.replaceWith(newNode);
      oldNodes.shift();
    }
  });
  oldNodes.forEach((node) => node.remove());
}

export function setContent(id, ...children) {
  updateChildren(getElement(id), [...createElement("div", "", ...children).childNodes]);
}
