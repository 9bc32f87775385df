// The look-up form. The URL's fragment holds the look-up, and the result always belongs to the text in the form.

import { describeAccount } from "./account.js";
import { ApiError, createSummary, getElement, setContent } from "./common.js";
import { cleanQuery, findQueryProblem, isAddress } from "./query.js";
import { describeTransaction } from "./transaction.js";

const [queryInput, referenceInput] = ["lookup-query", "lookup-reference"].map(getElement);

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

async function refreshResult() {
  const current = lookup;
  if (current === null || current.isLoading || genesis === null) return;
  const { query, filter, cache } = current;
  current.isLoading = true;
  const answer = isAddress(query)
    ? describeAccount(genesis, query, filter, cache)
    : describeTransaction(genesis, query, filter.reference);
  const elements = await answer.catch((error) => describeError(error, query));
  current.isLoading = false;
  if (current === lookup) setContent("lookup-result", elements);
}

/** Looks up the text in the form, and returns the look-up, or null if the text is empty or invalid. */
function startLookup(before) {
  const [query, reference] = [cleanQuery(queryInput.value), referenceInput.value.trim()];
  const problem = findQueryProblem(query);
  replaceLookup(problem ? null : { query, filter: { ...(reference && { reference }), ...(before && { before }) } });
  if (problem && (queryInput.value || reference))
    setContent("lookup-result", createSummary("error", "invalid", problem));
  refreshResult();
  return lookup;
}

function loadFragment() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  [queryInput.value, referenceInput.value] = [parameters.get("query"), parameters.get("reference")];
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
addEventListener("hashchange", loadFragment);
loadFragment();
