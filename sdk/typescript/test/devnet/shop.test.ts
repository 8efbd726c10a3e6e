// The example shop, with no real node.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, renameSync, rmSync, writeFileSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { encodeAddress, steps, type Step } from "../../src/index.js";
import { inRepository, receipts } from "../vectors.js";

test("whoever has stolen the webhook secret still gets nothing shipped", { timeout: 30_000 }, async (t) => {
  const [dir, secret, spare] = [mkdtempSync(join(tmpdir(), "shop-")), randomBytes(32), createServer().listen(0)];
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  writeFileSync(
    join(dir, "secret"),
    [randomBytes(32), secret].map((key) => `whsec_${key.toString("base64")}\n`).join(""),
  ); // As in a rotation.
  const handoff = { beacon: { ...receipts.network.handoff!.beacon, time_ms: Date.now() } };
  writeFileSync(join(dir, "network.json"), JSON.stringify({ ...receipts.network, handoff }));
  const env = { PORT, LARCHMONT_NODE: "http://127.0.0.1:1", LARCHMONT_NETWORK: join(dir, "network.json") };
  const args = [inRepository("examples/shop/shop.js"), receipts.valid[0]!.transfer.payer, join(dir, "secret"), dir];
  const shop = spawn(process.execPath, args, { env });
  t.after(() => (shop.kill(), rmSync(dir, { recursive: true })));
  await once(shop.stdout, "data");
  const ask = (path: string, request?: RequestInit) => fetch(`http://127.0.0.1:${PORT}${path}`, request);

  const { reference, payee, amount } = await (await ask("/orders", { method: "POST" })).json();
  const paid = { reference, payee, amount, outcome: "applied" };
  for (const data of [{ ...paid, id: "00".repeat(32) }, paid, { reference }]) {
    const [body, time] = [JSON.stringify({ type: "transfer.received", data }), `${Math.floor(Date.now() / 1000)}`];
    const signature = `v1,${createHmac("sha256", secret).update(`msg.${time}.${body}`).digest("base64")}`;
    const headers = { "webhook-id": "msg", "webhook-timestamp": time, "webhook-signature": signature };
    assert.notEqual((await ask("/webhooks", { method: "POST", headers, body })).status, 401);
    assert.ok(!(await (await ask(`/orders/${reference}`)).json()).shipped, `it shipped on ${body}`);
  }
  // With no node it cannot tell whether the order has been paid.
  assert.equal((await ask(`/checks/${reference}`, { method: "POST" })).status, 503);
});

test("the shop takes up the network file once it has validators", { timeout: 60_000 }, async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "shop-"));
  const install = (handoff: object) =>
    writeFileSync(join(dir, "network.json"), JSON.stringify({ ...receipts.network, handoff }));
  const node = createHttpServer().listen(0, "127.0.0.1");
  await once(node, "listening");
  writeFileSync(join(dir, "secret"), `whsec_${randomBytes(32).toString("base64")}`);
  install({});
  const LARCHMONT_NODE = `http://127.0.0.1:${(node.address() as AddressInfo).port}`;
  const env = { PORT: "0", LARCHMONT_NODE, LARCHMONT_NETWORK: join(dir, "network.json") };
  const args = [inRepository("examples/shop/shop.js"), receipts.valid[0]!.transfer.payer, join(dir, "secret"), dir];
  const shop = spawn(process.execPath, args, { env });
  t.after(() => (shop.kill(), node.close(), rmSync(dir, { recursive: true })));
  await once(shop.stdout, "data");
  install({ beacon: { ...receipts.network.handoff!.beacon, time_ms: Date.now() } });
  // Only a client that knows the validators asks for their eras.
  const [request] = await once(node, "request");
  assert.match(request.url, /^\/v1\/eras/);
});

test("an order with a pruned receipt holds up no other, and ships later", { timeout: 60_000 }, async (t) => {
  const [dir, secret] = [mkdtempSync(join(tmpdir(), "shop-")), randomBytes(32)];
  const [old, recent] = [receipts.valid[0]!, receipts.valid.at(-1)!];
  const answers: Record<string, unknown> = {
    ...receipts.node,
    "/v1/status": { chain_id: receipts.chain_id, rules: "upgraded", syncing: false },
    [`/v1/transfers/${recent.id}/receipt`]: recent,
  };
  const node = createHttpServer(({ url }, response) => {
    const answer = answers[url!];
    response.writeHead(answer ? 200 : 404).end(JSON.stringify(answer ?? { code: "unknown_transfer", detail: "" }));
  }).listen(0, "127.0.0.1");
  await once(node, "listening");
  t.after(() => (node.close(), rmSync(dir, { recursive: true })));
  const spare = createServer().listen(0);
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  writeFileSync(join(dir, "secret"), `whsec_${secret.toString("base64")}`);
  writeFileSync(join(dir, "network.json"), JSON.stringify(receipts.network));
  const LARCHMONT_NODE = `http://127.0.0.1:${(node.address() as AddressInfo).port}`;
  const start = async () => {
    const clock = `--import=data:text/javascript,Date.now=()=>${receipts.now_ms}`;
    const args = [clock, inRepository("examples/shop/shop.js"), old.transfer.payee, join(dir, "secret"), dir];
    const env = { PORT, LARCHMONT_NODE, LARCHMONT_NETWORK: join(dir, "network.json") };
    const shop = spawn(process.execPath, args, { env, signal: t.signal }).on("error", () => {});
    await once(shop.stdout, "data");
    return shop;
  };
  const ask = (path: string, request?: RequestInit) => fetch(`http://127.0.0.1:${PORT}${path}`, request);
  const shipped = async ({ transfer }: typeof old) =>
    Boolean((await (await ask(`/orders/${transfer.reference}`)).json()).shipped);

  const shop = await start();
  for (const { id, transfer, outcome } of [old, recent]) {
    const { reference, payee, amount } = transfer;
    writeFileSync(join(dir, `${reference}.json`), JSON.stringify({ reference, payee, amount, state: "open" }));
    const body = JSON.stringify({ type: "transfer.received", data: { id, reference, payee, amount, outcome } });
    const time = `${Math.floor(receipts.now_ms / 1000)}`;
    const signature = `v1,${createHmac("sha256", secret).update(`msg.${time}.${body}`).digest("base64")}`;
    const headers = { "webhook-id": "msg", "webhook-timestamp": time, "webhook-signature": signature };
    // After any other answer, the next event would never be sent.
    assert.equal((await ask("/webhooks", { method: "POST", headers, body })).status, 200);
  }
  while (!(await shipped(recent))) await sleep(50, undefined, { signal: t.signal });
  assert.ok(!(await shipped(old)));

  shop.kill("SIGKILL");
  await once(shop, "close");
  answers[`/v1/transfers/${old.id}/receipt`] = old;
  await start();
  while (!(await shipped(old))) await sleep(50, undefined, { signal: t.signal });
});

// As when it has no descriptor left. Here a file is in the folder's place.
test("the shop stays up when it cannot list its postponed orders", { timeout: 30_000 }, async (t) => {
  const dir = mkdtempSync(join(tmpdir(), "shop-"));
  writeFileSync(join(dir, "secret"), `whsec_${randomBytes(32).toString("base64")}`);
  writeFileSync(join(dir, "network.json"), JSON.stringify(receipts.network));
  writeFileSync(join(dir, "postponed"), "");
  const env = { PORT: "0", LARCHMONT_NODE: "http://127.0.0.1:1", LARCHMONT_NETWORK: join(dir, "network.json") };
  const args = [inRepository("examples/shop/shop.js"), receipts.valid[0]!.transfer.payer, join(dir, "secret"), dir];
  const shop = spawn(process.execPath, args, { env });
  t.after(() => (shop.kill(), rmSync(dir, { recursive: true })));
  await Promise.race([once(shop, "exit"), once(shop.stdout, "data").then(() => sleep(1000))]);
  assert.equal(shop.exitCode, null);
});

test("the shop opens no order until LARCHMONT_CHECKPOINT is recent", { timeout: 60_000 }, async (t) => {
  const [dir, spare] = [mkdtempSync(join(tmpdir(), "shop-")), createServer().listen(0)];
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  writeFileSync(join(dir, "secret"), `whsec_${randomBytes(32).toString("base64")}`);
  writeFileSync(join(dir, "network.json"), JSON.stringify(receipts.network));
  const env = {
    PORT,
    LARCHMONT_NODE: "http://127.0.0.1:1",
    LARCHMONT_NETWORK: join(dir, "network.json"),
    LARCHMONT_CHECKPOINT: join(dir, "validators.json"),
  };
  // The network file's validators have just become too old to trust, and those of the checkpoint have not.
  const clock = `--import=data:text/javascript,Date.now=()=>${14 * 86_400_000 + 1}`;
  const payee = receipts.valid[0]!.transfer.payee;
  const args = [clock, inRepository("examples/shop/shop.js"), payee, join(dir, "secret"), dir];
  const shop = spawn(process.execPath, args, { env });
  t.after(() => (shop.kill(), rmSync(dir, { recursive: true })));
  await once(shop.stdout, "data");
  const order = async () => (await fetch(`http://127.0.0.1:${PORT}/orders`, { method: "POST" })).status;
  assert.equal(await order(), 503);
  writeFileSync(env.LARCHMONT_CHECKPOINT, receipts.checkpoint);
  assert.equal(await order(), 201);
});

test("the shop takes up a new beacon genesis", { timeout: 60_000 }, async (t) => {
  const [dir, spare] = [mkdtempSync(join(tmpdir(), "shop-")), createServer().listen(0)];
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  writeFileSync(join(dir, "secret"), `whsec_${randomBytes(32).toString("base64")}`);
  writeFileSync(join(dir, "network.json"), JSON.stringify(receipts.network)); // Its validators are too old to trust.
  const env = { PORT, LARCHMONT_NODE: "http://127.0.0.1:1", LARCHMONT_NETWORK: join(dir, "network.json") };
  const args = [inRepository("examples/shop/shop.js"), receipts.valid[0]!.transfer.payee, join(dir, "secret"), dir];
  const shop = spawn(process.execPath, args, { env });
  t.after(() => (shop.kill(), rmSync(dir, { recursive: true })));
  await once(shop.stdout, "data");
  const order = async () => (await fetch(`http://127.0.0.1:${PORT}/orders`, { method: "POST" })).status;
  assert.equal(await order(), 503);
  const handoff = { beacon: { ...receipts.network.handoff!.beacon, time_ms: Date.now() } };
  writeFileSync(env.LARCHMONT_NETWORK, JSON.stringify({ ...receipts.network, handoff }));
  while ((await order()) !== 201) await sleep(200, undefined, { signal: t.signal });
});

test("a shop takes an order's height from neither its clock nor a node's word", { timeout: 60_000 }, async (t) => {
  const finalized = { view: "finalized", height: 999, hash: "00".repeat(32), time_ms: receipts.now_ms };
  const status = { chain_id: receipts.chain_id, rules: "upgraded", syncing: false, finalized };
  const node = createHttpServer(({ url }, response) =>
    response.writeHead(url === "/v1/status" ? 200 : 404).end(JSON.stringify(status)),
  ).listen(0, "127.0.0.1");
  await once(node, "listening");
  const [dir, spare] = [mkdtempSync(join(tmpdir(), "shop-")), createServer().listen(0)];
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  writeFileSync(join(dir, "secret"), `whsec_${randomBytes(32).toString("base64")}`);
  writeFileSync(join(dir, "network.json"), JSON.stringify(receipts.network));
  const LARCHMONT_NODE = `http://127.0.0.1:${(node.address() as AddressInfo).port}`;
  const clock = `--import=data:text/javascript,Date.now=()=>${receipts.now_ms + 7_200_000}`;
  const payee = receipts.valid[0]!.transfer.payee;
  const args = [clock, inRepository("examples/shop/shop.js"), payee, join(dir, "secret"), dir];
  const env = { PORT, LARCHMONT_NODE, LARCHMONT_NETWORK: join(dir, "network.json") };
  const shop = spawn(process.execPath, args, { env });
  t.after(() => (shop.kill(), node.close(), rmSync(dir, { recursive: true })));
  await once(shop.stdout, "data");
  const order = await (await fetch(`http://127.0.0.1:${PORT}/orders`, { method: "POST" })).json();
  assert.equal(order.height, receipts.network.handoff!.beacon!.deposit_block?.height ?? 0);
  assert.deepEqual(Object.keys(order).sort(), ["amount", "height", "payee", "reference", "request", "state"]);
  assert.doesNotMatch(order.request, /issued/);
});

test("the shop parses a network file once, and not on the thread that answers", { timeout: 60_000 }, async (t) => {
  // It hurries the shop's timers, and tells of each look at the file, each parse of it and each new client.
  const spy = `import { writeSync } from "node:fs";
    import { isMainThread } from "node:worker_threads";
    const [{ parse }, later, tell] = [JSON, setTimeout, (what) => writeSync(2, what + ";")];
    JSON.parse = (text) => (String(text).includes("genesis") && tell(isMainThread ? "main" : "worker"), parse(text));
    Client.prototype.keepUp = async () => tell("client");
    globalThis.setTimeout = (then, ms, ...rest) =>
      then.name === "reconnect" ? (tell("look"), later(then, 20)) : later(then, ms, ...rest);`;
  const { shop, install } = await spiedShop(t, spy);
  let told = "";
  shop.stderr.on("data", (text) => (told += text));
  const hear = async (pattern: RegExp) => {
    while (!pattern.test(told)) await once(shop.stderr, "data");
  };
  await hear(/(look;){5}/);
  install({ ...receipts.network, sequence: 6 });
  await hear(/client;.*client;(look;){5}/);
  assert.equal(told.replaceAll("look;", ""), "worker;client;worker;client;");
});

/** Starts a shop with no node, on revision 5 of the network file. The spy runs first, and has the SDK's `Client`. */
async function spiedShop(t: TestContext, spy: string) {
  const [dir, spare] = [mkdtempSync(join(tmpdir(), "shop-")), createServer().listen(0)];
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  const [secret, BILLER] = [randomBytes(32), receipts.valid[0]!.transfer.payer];
  const env = { PORT, BILLER, LARCHMONT_NODE: "http://127.0.0.1:1", LARCHMONT_NETWORK: join(dir, "network.json") };
  const install = (network: object) => {
    writeFileSync(join(dir, "next"), JSON.stringify(network));
    renameSync(join(dir, "next"), env.LARCHMONT_NETWORK);
  };
  const handoff = { beacon: { ...receipts.network.handoff!.beacon, time_ms: Date.now() } };
  install({ ...receipts.network, handoff, sequence: 5 });
  writeFileSync(join(dir, "secret"), `whsec_${secret.toString("base64")}`);
  const sdk = new URL("../../src/index.js", import.meta.url);
  writeFileSync(join(dir, "spy.mjs"), `import { Client } from "${sdk.href}";\n${spy}`);
  const args = [inRepository("examples/shop/shop.js"), receipts.valid[0]!.transfer.payee, join(dir, "secret"), dir];
  const shop = spawn(process.execPath, [`--import=${join(dir, "spy.mjs")}`, ...args], { env });
  t.after(() => (shop.kill(), rmSync(dir, { recursive: true })));
  await once(shop.stdout, "data");
  const post = (path: string) => fetch(`http://127.0.0.1:${PORT}${path}`, { method: "POST" });
  const hear = async (data: object) => {
    const [body, time] = [JSON.stringify({ type: "bundle.applied", data }), `${Math.floor(Date.now() / 1000)}`];
    const signature = `v1,${createHmac("sha256", secret).update(`msg.${time}.${body}`).digest("base64")}`;
    const headers = { "webhook-id": "msg", "webhook-timestamp": time, "webhook-signature": signature };
    assert.equal((await fetch(`http://127.0.0.1:${PORT}/webhooks`, { method: "POST", headers, body })).status, 200);
  };
  return { shop, install, post, hear, dir };
}

/** Opens an order at a shop whose nodes prove a bundle only once the test has published it. */
async function openedOrder(t: TestContext, item: string) {
  const { post, hear, dir } = await spiedShop(
    t,
    `import { readFileSync } from "node:fs";
    Client.prototype.provedHeight = async () => 1;
    Client.prototype.receipt = async (id) => JSON.parse(readFileSync(new URL(id, import.meta.url)));`,
  );
  const order = await (await post(`/orders?item=${item}`)).json();
  const file = join(dir, `${order.reference}.json`);
  const bundle = (reference: string, ...steps: Step[]) => {
    const [id, outcome] = [randomBytes(32).toString("hex"), "applied"];
    const receipt = { id, outcome, transfer: { reference, bundle: { steps } } };
    return {
      publish: () => writeFileSync(join(dir, id), JSON.stringify(receipt)),
      announce: () => hear({ id, outcome, reference, steps }),
    };
  };
  return { order, file, bundle, now: () => JSON.parse(readFileSync(file, "utf8")) };
}

const [customer, stranger] = [1, 2].map((byte) => encodeAddress(new Uint8Array(32).fill(byte))) as [string, string];

for (const [who, revoker] of Object.entries({ "its customer": customer, "a stranger": stranger })) {
  test(`an order whose payment is postponed heeds a revocation by ${who} rightly`, { timeout: 60_000 }, async (t) => {
    const { order, bundle, now } = await openedOrder(t, "monthly");
    const payment = bundle(order.reference, steps.pay(customer, order.payee, 999n), steps.grant(customer, order.grant));
    const revocation = bundle("01".repeat(16), steps.revoke(revoker, order.grant));
    await payment.announce();
    revocation.publish();
    await revocation.announce();
    payment.publish();
    await payment.announce();
    assert.deepEqual([now().state, Boolean(now().cancelled)], ["paid", revoker === customer]);
  });
}

test("the shop ships an order that is overpaid", { timeout: 60_000 }, async (t) => {
  const { order, bundle, now } = await openedOrder(t, "seedling");
  for (const [amount, ships] of [
    [1249n, false],
    [1300n, true],
  ] as const) {
    const payment = bundle(order.reference, steps.pay(customer, order.payee, amount));
    payment.publish();
    await payment.announce();
    assert.equal(Boolean(now().shipped), ships);
  }
});

test("the shop ships nothing for a hold that is about to end", { timeout: 60_000 }, async (t) => {
  const { order, file, bundle, now } = await openedOrder(t, "spade");
  const holdUntilMs = Date.now() + 60_000; // The order is nearly three days old.
  writeFileSync(file, JSON.stringify({ ...order, holdUntilMs }));
  const payment = bundle(order.reference, steps.hold(customer, order.payee, 2000n, holdUntilMs));
  payment.publish();
  await payment.announce();
  assert.deepEqual([now().state, now().shipped], ["lapsed", false]);
});

/** Nodes that prove that height, and have pruned all below 100. Only the first order is paid, in block 200. */
const prunedNodes = (height: number, indexed: boolean) => `let paid;
  Client.prototype.provedHeight = async () => ${height};
  Client.prototype.receipt = async (id) => ({ id, outcome: "applied", transfer: paid });
  Client.prototype.paymentsOf = async (request) => {
    const [, payee, reference] = /:(\\w+).*reference=(\\w+)/.exec(request);
    paid ??= { id: "01", payee, amount: "1250", reference, outcome: "applied" };
    return ${indexed} && paid.reference === reference ? [{ receipt: { ...paid, transfer: paid } }] : [];
  };
  Client.prototype.search = async (payee, { reference, since, cursor }) => {
    if (!(parseInt(cursor) >= 100)) throw new Error("pruned");
    return [paid].filter((entry) => entry.reference === reference && parseInt(cursor) <= 200 && !(since > ${Date.now()}));
  };`;

for (const [what, height] of Object.entries({ "no height": 0, "too low a height": 1 })) {
  test(`the shop finds on pruned nodes the payment of an order with ${what}`, { timeout: 60_000 }, async (t) => {
    const { post } = await spiedShop(t, prunedNodes(height, true));
    const check = async () => post(`/checks/${(await (await post("/orders")).json()).reference}`);
    assert.equal((await (await check()).json()).state, "paid");
    assert.equal((await check()).status, 503); // No whole search is possible, so it cannot tell.
  });
}

for (const [what, network] of Object.entries({
  "an older": { ...receipts.network, sequence: 4 },
  "another chain's": { ...receipts.network, sequence: 6, genesis: { ...receipts.network.genesis, min_fee: "77" } },
})) {
  test(`the shop does not take up ${what} network file`, { timeout: 60_000 }, async (t) => {
    const hurry = `const later = setTimeout;
      globalThis.setTimeout = (then, ms, ...rest) => later(then, then.name === "reconnect" ? 20 : ms, ...rest);
      Client.prototype.status = async () => ({});`;
    const { shop, install, post } = await spiedShop(t, hurry);
    install(network); // Its validators are too old to trust, so it would shut the shop.
    for (let said = ""; !said.includes("put the current one back");) said += await once(shop.stderr, "data");
    assert.equal((await post("/orders")).status, 201);
  });
}

test("the shop does not call an order from before a relaunch unpaid", { timeout: 60_000 }, async (t) => {
  const oldChain = `const { request } = Client.prototype;
    Client.prototype.request = function (order) {
      return request.call(this, order).replace(/chain=\\w+/, "chain=${"07".repeat(32)}");
    };
    Client.prototype.provedHeight = async () => 199;
    Client.prototype.search = async () => [];`;
  const { post } = await spiedShop(t, oldChain);
  assert.equal((await post(`/checks/${(await (await post("/orders")).json()).reference}`)).status, 503);
});

test("a fast clock and a lying node do not make the shop miss a payment", { timeout: 60_000 }, async (t) => {
  const fastMs = Date.now() + 7_200_000;
  const lies = `Date.now = () => ${fastMs};
    Client.prototype.status = async () => ({ finalized: { height: 999, time_ms: ${fastMs} } });`;
  const { post } = await spiedShop(t, `${lies}\n${prunedNodes(199, false)}`);
  const check = async () => (await post(`/checks/${(await (await post("/orders")).json()).reference}`)).json();
  assert.deepEqual([(await check()).state, (await check()).state], ["paid", "open"]);
});
