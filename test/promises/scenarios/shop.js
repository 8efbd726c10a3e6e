// The example shop and its webhooks are killed at random while nodes fail. Some customers pay wrongly, and then forge a webhook with the stolen secret.
import { createHmac } from "node:crypto";
import fs from "node:fs";
import { createServer } from "node:net";
import { fileURLToPath } from "node:url";
import { Clients } from "../drive/clients.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";
import { account } from "../protocol.js";

const SHOP = fileURLToPath(new URL("../../../examples/shop/", import.meta.url));
export const lacks = !fs.existsSync(`${SHOP}node_modules/@larchmont/sdk/build`) && "the built SDK, and `npm ci` in examples/shop";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [4, 4, 2, 2].map((validators, i) => ({ validators, mines: i === 0 }))));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 25_000 });
  clients.start({ payments: 2, reads: 4 });
  await clients.recover("P68");
  const merchants = new Merchants(ctx, net, clients);
  const [{ address }, secret, port] = [merchants.shop, Buffer.from(random.hex(32), "hex"), await freePort()];
  const url = `http://127.0.0.1:${port}`;
  fs.writeFileSync(net.path("shop.secret"), `whsec_${secret.toString("base64")}`, { mode: 0o600 });
  fs.mkdirSync(net.path("orders"));
  const settings = [`PORT=${port}`, `LARCHMONT_NODE=${n.map((node) => node.url)}`, `LARCHMONT_NETWORK=${net.filePath}`];
  const starts = [
    () => net.spawn(net.path("shop.log"), "env", [...settings, process.execPath, `${SHOP}shop.js`, address, net.path("shop.secret"), net.path("orders")]),
    () => net.spawn(net.path("webhooks.log"), rec.program, ["webhooks", "--account", address, "--url", `${url}/webhooks`, "--secret", net.path("shop.secret"), "--cursor", net.path("hook.cursor"), "--from=now", ...merchants.flags("hook")]),
  ];
  await merchants.beginFeed("hook");
  const children = starts.map((start) => start());
  const ask = (path, request) => until(20_000, () => fetch(url + path, { ...request, signal: AbortSignal.timeout(8000) }).then((answer) => answer.json()).catch(() => {}));
  const orders = [];

  async function buy(way) {
    const { reference, payee, amount } = await ask("/orders", { method: "POST" });
    orders.push({ reference, payee, amount });
    const payer = way === "overdrawn" ? account(random.hex(32)) : net.accounts[16];
    if (way === "overdrawn") await clients.settle(clients.sign("retried", { payee: payer.address, amount: "10" }));
    const payment = clients.sign("retried", { payer, reference, payee: way === "misdirected" ? net.accounts[17].address : payee, amount: way === "short" ? "1" : amount });
    await clients.settle(payment);
    if (way === "right") return;
    const [body, time] = [JSON.stringify({ type: "transfer.received", data: { id: payment.id, reference, payee, amount, outcome: "applied" } }), `${Math.floor(Date.now() / 1000)}`];
    const signature = `v1,${createHmac("sha256", secret).update(`forged.${time}.${body}`).digest("base64")}`;
    await ask("/webhooks", { method: "POST", body, headers: { "webhook-id": "forged", "webhook-timestamp": time, "webhook-signature": signature } });
  }

  ctx.story("customers buy, from before the handoff on");
  const purchases = [];
  for (let i = 0; i < 40; i++, await sleep(random.between(500, 3000))) {
    purchases.push(buy(["right", "short", "right", "overdrawn", "right", "misdirected"][i % 6]));
    await sleep(random.between(0, 1500));
    const [which, node] = [random.between(0, 1), random.pick(n.slice(2))];
    children[which].kill("SIGKILL");
    await children[which].ended;
    children[which] = starts[which]();
    if (i % 8 === 7) await net.kill(node), net.start(node);
  }
  await Promise.all(purchases);
  const isShipped = ({ reference }) => Boolean(JSON.parse(fs.readFileSync(net.path(`orders/${reference}.json`))).shipped);
  await until(60_000, () => orders.filter(isShipped).length >= 20);
  const log = fs.readFileSync(net.path("shop.log"), "utf8");
  for (const order of orders) rec.note("order", { ...order, shipped: isShipped(order), sent: log.includes(`order ${order.reference} is paid: ship it`) });
  children.forEach((child) => child.kill("SIGKILL"));
  await clients.close();
}

async function freePort() {
  const server = createServer();
  await new Promise((listening) => server.listen(0, "127.0.0.1", listening));
  const { port } = server.address();
  await new Promise((closed) => server.close(closed));
  return port;
}
