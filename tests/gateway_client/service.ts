// A payment service that follows docs/gateway.md. It pays until its standard input closes, and then reconciles.
// Arguments: the token, the recipient, and for each gateway a file with its current URL. Prints one JSON record per line.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import createClient, { type Client } from "openapi-fetch";
import type { components, paths } from "./schema.js";

type Schemas = components["schemas"];
type Result<T> = { data?: T; error?: Schemas["ErrorResponse"]; response: Response };

const [token, recipient, ...urlFiles] = process.argv.slice(2);
const ORDER_INTERVAL_MS = 100;
const query = { wait: "2s" };

function printRecord(record: object): void {
  console.log(JSON.stringify(record));
}

/** Repeats the request on alternating gateways until it returns 200. */
async function repeatRequest<T>(gatewayIndex: number, send: (client: Client<paths>) => Promise<Result<T>>): Promise<T> {
  for (; ; gatewayIndex++) {
    const baseUrl = readFileSync(urlFiles[gatewayIndex % urlFiles.length], "utf8");
    const client = createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${token}` } });
    const result = await send(client).catch(() => undefined);
    if (result?.response.status === 200) return result.data!;
    if (result?.error?.error.retryable === false) throw new Error(JSON.stringify(result.error));
    printRecord({ retry: result?.response.status ?? "disconnected" });
    await sleep(500);
  }
}

/** Sends each order to both gateways at once. Some orders exceed the balance, and some race with their cancellation.
 * Returns the height of the outcome. */
async function processOrder(index: number): Promise<number> {
  const key = `order/${index}`;
  const amount = index % 10 === 3 ? 2n ** 63n : index === 0 ? 2n ** 53n + 1n : BigInt(index);
  const body = { recipient, asset: "USD", amount: amount.toString(), reference: key };
  const header = { "Idempotency-Key": key };
  const requests = [0, 1].map((gatewayIndex) =>
    repeatRequest(gatewayIndex, (client) => client.POST("/v1/payments", { params: { header, query }, body })),
  );
  if (index % 10 === 7) {
    const params = { path: { key }, query };
    requests.push(repeatRequest(index, (client) => client.POST("/v1/payments/{key}/cancel", { params })));
  }
  const answers: Schemas["Payment"][] = await Promise.all(requests);
  printRecord({ key, amount: body.amount, answers });
  return answers[0].position!.height;
}

const getBalances = () => repeatRequest(0, (client) => client.GET("/v1/balances"));
const opening = await getBalances();
const orders: Promise<number>[] = [];
const timer = setInterval(() => orders.push(processOrder(orders.length)), ORDER_INTERVAL_MS);
await new Promise((resolve) => process.stdin.on("end", resolve).resume());
clearInterval(timer);
const lastHeight = Math.max(...(await Promise.all(orders)));

// Each gateway reads all events up to the closing balances.
let closing = opening;
while (closing.height < lastHeight) closing = await getBalances();
for (const gatewayIndex of [0, 1]) {
  const events: Schemas["Event"][] = [];
  for (let cursor = opening.cursor, hasMore = true; hasMore; ) {
    const params = { query: { cursor, to_height: closing.height, ...query } };
    const page = await repeatRequest(gatewayIndex, (client) => client.GET("/v1/events", { params }));
    events.push(...page.events);
    [cursor, hasMore] = [page.next_cursor, page.has_more];
  }
  printRecord({ opening, closing, events });
}
