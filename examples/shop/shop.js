// A shop that holds no key. Usage: node shop.js ADDRESS WEBHOOK_SECRET_FILE ORDERS_FOLDER
import { Client, grantId, NoValidatorsError, paidTowards, requestLink } from "@larchmont/sdk";
import { createHash, randomBytes } from "node:crypto";
import { readFileSync, rmSync, statSync } from "node:fs";
import { readdir } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { Webhook, WebhookVerificationError } from "standardwebhooks";
import { catalogue } from "./catalogue.js";
import { readNetwork } from "./network.js";
import { frontPage, orderPage, SHOP_NAME } from "./pages.js";
import { checkpointAt, load, store } from "./store.js";

const BODY_BYTES_MAX = 65_536; // Anyone can send us a long bundle, and a webhook that is refused holds up all later ones.
const REREAD_MS = 5000;
const RECEIPT_WAIT_MS = 10_000; // A webhook must be answered within 15 s.
const HEIGHT_WAIT_MS = 2000;
const RETRY_MS = 5000;
const HOLD_LEFT_MS_MIN = 86_400_000; // After its deadline a hold is the customer's again, so it must leave time to capture.

const [address, secretFile, ordersFolder] = process.argv.slice(2);
const { LARCHMONT_NODE, LARCHMONT_NETWORK, LARCHMONT_CHECKPOINT, LARCHMONT_WALLET, PORT = 3000 } = process.env;

let client, networkFile, networkStamp, beacon, sequence, keepingUp;
await connect();
// While a secret is being replaced, the file has both.
const secrets = readFileSync(secretFile, "utf8")
  .replace(/\s/g, "")
  .split(/(?=whsec_)/);
const webhooks = secrets.map((secret) => new Webhook(secret));

function verify(body, headers, [webhook, ...others] = webhooks) {
  try {
    return webhook.verify(body, headers);
  } catch (error) {
    if (others.length === 0) throw error;
    return verify(body, headers, others);
  }
}

/** Only a network file with the current beacon genesis proves a receipt. It may come late, or replace a deserted one. */
async function connect() {
  const { ino, size, mtimeMs, ctimeMs } = statSync(LARCHMONT_NETWORK);
  const stamp = [ino, size, mtimeMs, ctimeMs].join();
  if (stamp === networkStamp) return void setTimeout(reconnect, REREAD_MS);
  const { network, chainId } = await readNetwork(LARCHMONT_NETWORK);
  const named = JSON.stringify(network.handoff?.beacon);
  if (!beacon || (named && named !== beacon)) takeUp(network, chainId, named);
  networkStamp = stamp;
  setTimeout(reconnect, REREAD_MS);
}

function takeUp(network, chainId, named) {
  const checkpoint = checkpointAt(LARCHMONT_CHECKPOINT || join(ordersFolder, "checkpoint.json"));
  const next = new Client({ nodes: LARCHMONT_NODE.split(","), network, chainId, checkpoint });
  if (beacon && ((network.sequence ?? 0) < sequence || chainId !== client.verifier.chainId)) {
    return console.error(
      "the network file is another chain's, or older than the one in use; put the current one back, or restart if this is it",
    );
  }
  keepingUp?.abort();
  [client, networkFile, beacon, sequence, keepingUp] = [
    next,
    network,
    named,
    network.sequence ?? 0,
    new AbortController(),
  ];
  void client.keepUp(keepingUp.signal);
}

async function reconnect() {
  try {
    await connect();
  } catch (error) {
    console.error(error.message); // The file may be half written.
    setTimeout(reconnect, REREAD_MS);
  }
}

const isReference = (reference) => /^[0-9a-f]{32}$/.test(reference);
const orderFile = (reference) => join(ordersFolder, `${reference}.json`);
const findOrder = (reference) => (isReference(reference) ? load(orderFile(reference)) : undefined);

/** The customer puts the order's reference into the transfer, which is how the two are matched. */
async function openOrder(item) {
  // With a checkpoint that is too old, the shop would take the money and never ship. Validators that are yet to come only delay it.
  await client.verifier.ready().catch((error) => {
    if (!(error instanceof NoValidatorsError)) throw error;
  });
  const sale = { reference: randomBytes(16).toString("hex"), payee: address };
  const order = { ...item.ask(sale, Date.now()), state: "open" };
  // Its payment can only be in a later block. A date would not do, since our clock may be fast and a node may lie.
  const height = await client.provedHeight(AbortSignal.timeout(HEIGHT_WAIT_MS));
  // That block's date tells a wallet how far back to look for an earlier payment.
  const request = client.request({ ...order, label: SHOP_NAME, issuedMs: client.provedTimeMs });
  Object.assign(order, { request, link: LARCHMONT_WALLET && requestLink(LARCHMONT_WALLET, request), height });
  store(orderFile(order.reference), order);
  return order;
}

/** Takes a feed's entry or a receipt's transfer. A bundle may pay others too, or have several customers share the price. */
const paysFor = (order, paid, outcome) => outcome === "applied" && paidTowards(order, paid) >= BigInt(order.amount);

const postponedFolder = join(ordersFolder, "postponed");

/**
 * An event is delivered again until this returns, and all later ones wait. So one that cannot be dealt with now,
 * as when the nodes have pruned its receipt, is put on the disk for {@link retryPostponed}.
 */
async function hear({ type, data }) {
  if (type !== "transfer.received" && type !== "bundle.applied") return;
  try {
    await fulfil(data, AbortSignal.timeout(RECEIPT_WAIT_MS));
  } catch (error) {
    store(join(postponedFolder, `${createHash("sha256").update(JSON.stringify(data)).digest("hex")}.json`), data);
    console.error(`order ${data.reference} is postponed; if its payment is old, name an archive: ${error.message}`);
  }
}

async function retryPostponed() {
  const names = await readdir(postponedFolder).catch(() => []); // There is none yet, or no file can be opened just now.
  for (const name of names.filter((name) => name.endsWith(".json"))) {
    try {
      await fulfil(load(join(postponedFolder, name)));
      rmSync(join(postponedFolder, name));
    } catch {
      // It stays for the next round.
    }
  }
  setTimeout(retryPostponed, RETRY_MS);
}

/**
 * This must be safe to repeat from any point. An order goes from open, to paid, to shipped, and each step is on
 * the disk before the next begins.
 */
async function fulfil(data, signal) {
  for (const { kind, grant } of data.steps ?? [])
    if (kind === "revoke") await noteRevocation(data.id, grant.reference, signal);
  let order = findOrder(data.reference);
  // Anyone can send dust, so a transfer costs nothing more unless it matches an order.
  if (order?.state === "open" && paysFor(order, data, data.outcome)) {
    // The receipt is the shop's evidence, and makes a stolen webhook secret worthless.
    const receipt = await client.receipt(data.id, client.verifier, signal);
    order = findOrder(data.reference); // Another delivery may have come meanwhile.
    if (order.state === "open" && paysFor(order, receipt.transfer, receipt.outcome)) {
      const lapsed = order.holdUntilMs < Date.now() + HOLD_LEFT_MS_MIN;
      order = { ...order, state: lapsed ? "lapsed" : "paid", shipped: false, receipt };
      store(orderFile(order.reference), order);
    }
  }
  if (order?.state !== "paid" || order.receipt.id !== data.id) {
    console.log(`transfer ${data.id} pays for no open order`);
  } else if (!order.shipped) {
    ship(order);
    store(orderFile(order.reference), { ...order, shipped: true });
  }
  cancelIfRevoked(data.reference);
}

let checking = false;

/**
 * For a customer who says that they have paid: an open order may only mean that the webhook is late. A search is fresh
 * and whole, or it throws, so an order that is still open after this had not been paid when it was asked.
 */
async function checkOrder({ reference, request, height = 0 }) {
  if (checking) throw new Error("another order is being checked"); // It reads blocks, and anyone can ask.
  checking = true;
  try {
    // The nodes' indexes find a payment at once, even if the order is older than their history. They cannot prove that there is none.
    for (const { receipt } of await client.paymentsOf(request).catch(() => [])) {
      await fulfil(
        { ...receipt.transfer, id: receipt.id, outcome: receipt.outcome },
        AbortSignal.timeout(RECEIPT_WAIT_MS),
      );
    }
    if (findOrder(reference).state === "open" && request?.includes(client.verifier.chainId) === false) {
      throw new Error(`order ${reference} is from before a relaunch; look for its payment on the old chain`);
    }
    await fulfilAfter(reference, height);
    return findOrder(reference);
  } finally {
    checking = false;
  }
}

async function fulfilAfter(reference, height) {
  for (let cursor = `${height + 1}-0`; cursor !== undefined && findOrder(reference).state === "open";) {
    const found = await client.search(address, { reference, cursor, limit: 1000 });
    for (const entry of found) await fulfil(entry, AbortSignal.timeout(RECEIPT_WAIT_MS));
    cursor = found[999]?.cursor;
  }
}

/** A crash just after this makes it run again, so a warehouse must take the reference as its idempotency key. */
function ship(order) {
  console.log(`order ${order.reference} is paid: ship it`);
}

const revocationFile = (id) => join(ordersFolder, "revoked", `${id}.json`);

/**
 * A customer cancels by revoking the grant, whose reference is its order's. Bills under it are declined from then on.
 * The order's payment may be postponed, and only that says who the customer is. So the revocation is kept by itself.
 */
async function noteRevocation(id, reference, signal) {
  const asked = findOrder(reference)?.grant;
  if (!asked) return;
  const receipt = await client.receipt(id, client.verifier, signal);
  for (const { kind, from, grant } of receipt.outcome === "applied" ? (receipt.transfer.bundle?.steps ?? []) : [])
    if (kind === "revoke" && grantId(from, grant) === grantId(from, asked))
      store(revocationFile(grantId(from, grant)), receipt);
  cancelIfRevoked(reference);
}

function cancelIfRevoked(reference) {
  const order = findOrder(reference);
  const opening = order?.receipt?.transfer.bundle?.steps.find(({ kind }) => kind === "grant");
  if (opening && !order.cancelled && load(revocationFile(grantId(opening.from, opening.grant))))
    store(orderFile(reference), { ...order, cancelled: true });
}

/** Returns a status, a body and any further headers. A body that is a string is a page, and any other is JSON. */
async function answer(request) {
  const [path, query] = request.url.split("?");
  const route = `${request.method} ${path}`;
  const isBrowser = request.headers.accept?.includes("text/html");
  if (route === "GET /")
    return [
      200,
      isBrowser ? frontPage(networkFile, address) : { items: [...catalogue.keys()], buy: "POST /orders?item=ITEM" },
    ];
  if (route === "POST /orders") {
    const item = catalogue.get(new URLSearchParams(query).get("item") ?? "seedling");
    if (!item) return [404, { error: "no such item" }];
    const order = await openOrder(item);
    return [isBrowser ? 303 : 201, order, { Location: `/orders/${order.reference}` }];
  }
  if (route === "POST /webhooks") {
    if (!(request.headers["content-length"] <= BODY_BYTES_MAX)) return [413, { error: "that is no webhook" }];
    await hear(verify(await text(request), request.headers));
    return [200, {}];
  }
  const doubted = findOrder(route.replace("POST /checks/", ""));
  if (doubted) return [200, await checkOrder(doubted)];
  const order = findOrder(route.replace("GET /orders/", ""));
  return order ? [200, isBrowser ? orderPage(networkFile, order) : order] : [404, { error: "not found" }];
}

createServer(async (request, response) => {
  const [status, body, headers] = await answer(request).catch((error) => {
    console.error(error.message);
    return [error instanceof WebhookVerificationError ? 401 : 503, { error: "not taken" }];
  });
  const [type, content] = typeof body === "string" ? ["text/html", body] : ["application/json", JSON.stringify(body)];
  response.writeHead(status, { "Content-Type": type, "Cache-Control": "no-store", ...headers }).end(content);
}).listen(PORT, "127.0.0.1", () => {
  console.log(`the shop is open at http://127.0.0.1:${PORT}`);
  void retryPostponed();
});
