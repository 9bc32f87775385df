// Verifies webhooks with the scheme's own library, and appends each to a file before it acknowledges it.
// Arguments: the secret, the descriptor of a listening socket, and that file.

import { appendFileSync } from "node:fs";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Webhook } from "standardwebhooks";
import type { components } from "./schema.js";

const [secret, descriptor, outputFile] = process.argv.slice(2);

createServer(async (request, response) => {
  const [body, headers] = [await text(request).catch(() => ""), request.headers as Record<string, string>];
  if (body) {
    const message = new Webhook(secret).verify(body, headers) as components["schemas"]["WebhookMessage"];
    const record = { gateway: request.url, id: headers["webhook-id"], events: message.data.events };
    appendFileSync(outputFile, JSON.stringify(record) + "\n");
  }
  response.end();
}).listen({ fd: Number(descriptor) });
