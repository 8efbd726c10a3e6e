// The example shop, with no node at all: whatever it is told, it can have no receipt.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { createServer, type AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { inRepository, receipts } from "../vectors.js";

test("whoever has stolen the webhook secret still gets nothing shipped", { timeout: 30_000 }, async (t) => {
  const [dir, secret, spare] = [mkdtempSync(join(tmpdir(), "shop-")), randomBytes(32), createServer().listen(0)];
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  writeFileSync(join(dir, "secret"), `whsec_${secret.toString("base64")}`);
  writeFileSync(join(dir, "network.json"), JSON.stringify(receipts.network));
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
