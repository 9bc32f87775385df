// Classifies what a user has pasted, and explains what is wrong with it.

const ID_LENGTH = 112;
const ADDRESS_LENGTH = 61;
const IDEMPOTENCY_KEY_PATTERN = /^[ -~]{1,255}$/;

/** Removes what mail programs and spreadsheets add: spaces, line breaks, invisible characters and quotation marks. */
export const cleanQuery = (text) =>
  text
    .replace(/[\s\p{Format}]/gu, "")
    .replace(/^[\p{P}<`]+|[\p{P}>`]+$/gu, "")
    .toLowerCase();

export const isAddress = (query) => query.startsWith("nv1");

function describeLength(subject, query, expectedLength) {
  if (query.length === expectedLength) return null;
  const cause = query.length < expectedLength ? "Part of it is missing" : "It has extra characters";
  return `This looks like ${subject}, but has ${query.length} characters instead of ${expectedLength}. ${cause}: copy it again.`;
}

/** Returns why `key` cannot be looked up together with the cleaned `query` and `reference`, or null if it can. */
export function findKeyProblem(query, reference, key) {
  if (!isAddress(query)) return "A key belongs to one account. Enter the sender's address in the first field.";
  if (reference) return "Enter either a reference or a key.";
  return IDEMPOTENCY_KEY_PATTERN.test(key) ? null : "An idempotency key has 1 to 255 printable ASCII characters.";
}

/** Returns why the cleaned `query` is neither a transaction id nor an address, or null if it has the form of one. */
export function findQueryProblem(query) {
  if (/…|\.\.\./.test(query)) return "This is a shortened id or address. Copy the whole one.";
  if (isAddress(query)) {
    const character = query.slice(3).match(/[^02-9ac-hj-np-z]/u)?.[0];
    if (character) return `An address never contains “${character}” after nv1. Copy it again.`;
    return describeLength("an address", query, ADDRESS_LENGTH);
  }
  if (/^[0-9a-f]{64}$/.test(query)) {
    return `This has 64 characters, like a block hash or a secret key, and was not sent. A transaction id has ${ID_LENGTH}.`;
  }
  if (/^[0-9a-f]{32}$/.test(query)) {
    return "This looks like a payment id, which belongs to one account. Enter the sender's address here, and the id as the key.";
  }
  if (/^[0-9a-f]{24,}$/.test(query)) return describeLength("a transaction id", query, ID_LENGTH);
  if (/[0-9a-f]{24}/.test(query)) {
    return `A transaction id has only digits and the letters a to f, but this has “${query.match(/[^0-9a-f]/u)[0]}”.`;
  }
  return (
    `Enter a transaction id (${ID_LENGTH} digits and letters) or an account's address (it starts with nv1). ` +
    "To find a payment by its reference or its key, enter the account here and that in another field."
  );
}
