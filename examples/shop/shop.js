// A shop that sells one thing. Usage: node shop.js ADDRESS WEBHOOK_SECRET_FILE ORDERS_FOLDER
import { Client, Verifier } from "@larchmont/sdk";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { Webhook, WebhookVerificationError } from "standardwebhooks";
import { load, store } from "./store.js";

const PRICE = "1250";
const BODY_BYTES_MAX = 8192;

const [address, secretFile, ordersFolder] = process.argv.slice(2);
const { LARCHMONT_NODE, LARCHMONT_NETWORK, PORT = 8421 } = process.env;

const client = new Client({ nodes: LARCHMONT_NODE.split(",") });
const verifier = new Verifier(load(LARCHMONT_NETWORK));
const webhook = new Webhook(readFileSync(secretFile, "utf8").trim());

const isReference = (reference) => /^[0-9a-f]{32}$/.test(reference);
const orderFile = (reference) => join(ordersFolder, `${reference}.json`);
const findOrder = (reference) => (isReference(reference) ? load(orderFile(reference)) : undefined);

/** The customer puts the order's reference into the transfer, which is how the two are matched. */
function openOrder() {
  const order = { reference: randomBytes(16).toString("hex"), payee: address, amount: PRICE, state: "open" };
  store(orderFile(order.reference), order);
  return order;
}

/** Deliveries can repeat, so this must be safe to repeat. If it throws, the event is delivered again. */
async function hear(event) {
  if (event.type !== "transfer.received") return;
  const receipt = await client.receipt(event.data.id, verifier);
  const { payee, amount, reference } = receipt.transfer;
  const order = findOrder(reference);
  if (order?.receipt?.id === receipt.id) return;
  if (order?.state !== "open" || receipt.outcome !== "applied" || payee !== order.payee || amount !== order.amount) {
    console.log(`transfer ${receipt.id} of ${amount} pays for no open order`);
    return;
  }
  store(orderFile(reference), { ...order, state: "paid", receipt });
  console.log(`order ${reference} is paid: ship it`);
}

async function answer(request) {
  const route = `${request.method} ${request.url}`;
  if (route === "GET /") return [200, { selling: "a larch seedling", price: PRICE, buy: "POST /orders" }];
  if (route === "POST /orders") return [201, openOrder()];
  if (route === "POST /webhooks") {
    if (!(request.headers["content-length"] <= BODY_BYTES_MAX)) return [413, { error: "that is no webhook" }];
    await hear(webhook.verify(await text(request), request.headers));
    return [200, {}];
  }
  const order = findOrder(route.replace("GET /orders/", ""));
  return order ? [200, order] : [404, { error: "not found" }];
}

createServer(async (request, response) => {
  const [status, body] = await answer(request).catch((error) => {
    console.error(error.message);
    return [error instanceof WebhookVerificationError ? 401 : 503, { error: "not taken" }];
  });
  response.writeHead(status, { "Content-Type": "application/json" }).end(JSON.stringify(body));
}).listen(PORT, "127.0.0.1", () => console.log(`the shop is open at http://127.0.0.1:${PORT}`));
