// The look-up form. The URL's fragment holds the look-up, and the result always belongs to the text in the form.

import { describeAccount } from "./account.js";
import { ApiError, createSummary, getElement, setContent } from "./common.js";
import { describePayment } from "./payment.js";
import { cleanQuery, findKeyProblem, findQueryProblem, isAddress } from "./query.js";
import { describeTransaction } from "./transaction.js";

const [queryInput, referenceInput, keyInput] = ["lookup-query", "lookup-reference", "lookup-key"].map(getElement);

/** The submitted look-up, or null. Replaced by a new object whenever an answer in flight becomes obsolete. */
let lookup = null;
/** Null while the node does not answer. */
let genesis = null;

function replaceLookup(request) {
  lookup = request && { query: request.query, filter: request.filter, cache: {} };
  setContent("lookup-result", lookup ? createSummary("", "waiting", "The node has not answered.") : []);
}

function describeError(error, query) {
  if (!(error instanceof ApiError)) return createSummary("error", "error", "The node does not answer.");
  if (error.code === "mistyped_id") {
    const text =
      "This id has a typing error: it nearly matches that of another transaction. Copy it again, and do not pay again.";
    return createSummary("error", "invalid", text);
  }
  if (isAddress(query) && error.message.includes("invalid address")) {
    return createSummary("error", "invalid", "A character of this address is wrong. Copy it again.");
  }
  return createSummary("error", error.code, `No answer: ${error.message}.`);
}

function describeLookup({ query, filter, cache }) {
  if (filter.key) return describePayment(genesis, query, filter.key);
  if (isAddress(query)) return describeAccount(genesis, query, filter, cache);
  return describeTransaction(genesis, query, filter.reference);
}

async function refreshResult() {
  const current = lookup;
  if (current === null || current.isLoading || genesis === null) return;
  current.isLoading = true;
  const elements = await describeLookup(current).catch((error) => describeError(error, current.query));
  current.isLoading = false;
  if (current === lookup) setContent("lookup-result", elements);
}

/** Looks up the text in the form, and returns the look-up, or null if the text is empty or invalid. */
function startLookup(before) {
  const [query, reference, key] = [cleanQuery(queryInput.value), referenceInput.value.trim(), keyInput.value.trim()];
  const problem = (key && findKeyProblem(query, reference, key)) || findQueryProblem(query);
  const filter = Object.fromEntries(Object.entries({ reference, key, before }).filter(([, value]) => value));
  replaceLookup(problem ? null : { query, filter });
  if (problem && (queryInput.value || reference || key))
    setContent("lookup-result", createSummary("error", "invalid", problem));
  refreshResult();
  return lookup;
}

function loadFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  [queryInput.value, referenceInput.value, keyInput.value] = ["query", "reference", "key"].map((name) => parameters.get(name));
  startLookup(parameters.get("before"));
}

/** Reloads the result, given the node's genesis, or removes it if that is null. */
export function updateLookup(currentGenesis) {
  genesis = currentGenesis;
  if (genesis === null && lookup !== null) replaceLookup(lookup);
  refreshResult();
}

getElement("lookup-form").addEventListener("input", () => replaceLookup(null));
getElement("lookup-form").addEventListener("submit", (event) => {
  event.preventDefault();
  // Invalid text stays out of the URL and the browser's history, because it may be a secret.
  const started = startLookup(null);
  const fragment = `#${new URLSearchParams(started ? { query: started.query, ...started.filter } : {})}`;
  if (fragment !== (location.hash || "#")) history.pushState(null, "", fragment);
});
addEventListener("hashchange", () => {
  loadFragment();
  // The new result has replaced the link that had the focus, which may have been far below the form.
  getElement("lookup-result").focus({ preventScroll: true });
  getElement("lookup-form").scrollIntoView({ block: "nearest" });
});
loadFragment();
