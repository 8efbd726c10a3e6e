// What the tools refuse to guess, and nodes that must not look healthy: one whose engine is cut off, and one with no time server.
// At the end the network is stopped for good, and a payer asks a home that has made an export.
import fs from "node:fs";
import { Clients } from "../drive/clients.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { parseJson, sleep, until } from "../drive/recorder.js";

async function tryTools({ rec, net }, merchants) {
  const payee = net.accounts[23].address;
  const pay = (wallet, ...args) => rec.run(["pay", ...args, "--payments", net.path(wallet), ...merchants.flags(wallet)]);

  // With one start, two machines sign the same fields to the millisecond.
  const [reference, start] = [net.random.hex(16), new Date(rec.now() - 60_000).toISOString()];
  const order = ["--key", merchants.payerKey, "--to", payee, "--amount=41", "--memo=rent", "--reference", reference, "--start", start];
  const runs = await Promise.all(["desk", "laptop"].map((wallet) => pay(wallet, ...order)));
  rec.note("equalOrders", { reference, memo: "rent", runs: runs.map(({ exit, output }) => ({ exit, id: output?.id })) });

  const request = `larchmont:${payee}?amount=43&chain=${net.chainId}&reference=${net.random.hex(16)}`;
  const [first, second] = [await pay("first", "--key", merchants.payerKey, "--request", request), await pay("second", "--key", merchants.shopKey, "--request", request)];
  rec.trial("P106", "pay refuses a request that someone else has paid", [first.exit, second.exit], [0, 1], first.stderr + second.stderr);

  fs.writeFileSync(net.path("wages.csv"), `Advance,Address,Amount\n20,${payee},47\n`);
  const payroll = (...more) => rec.run(["payroll", net.path("wages.csv"), "--name=wages", "--unit=minor", "--key", merchants.payerKey, ...more, ...merchants.flags("office").slice(0, -1)]);
  const [refused, paid] = [await payroll(), await payroll("--ignore=advance")];
  rec.trial("P105", "a payroll refuses a column until it is told to ignore it", [refused.exit, paid.exit], [1, 0], refused.stderr + paid.stderr);
}

async function isolate({ rec, net, clients, story }, node, resets) {
  story(`the engine of ${node.name} alone is cut off; resets: ${resets}`);
  net.cut([[node]], { layer: "engine", resets });
  await until(60_000, async () => (await rec.call(node, "handoff", "/v1/handoff")).body?.peers.total === 0 || sleep(400));
  await sleep(18_000);
  const answers = [await rec.call(node, "readyz", "/readyz"), await clients.post(node, clients.sign("entrusted")), await clients.balance(node, net.accounts[0].address, "finalized")];
  const { exit } = await rec.run(["status", "--home", node.home]);
  rec.trial("P115", "an engine with no peers fails readyz and status, and takes no transfer, but serves reads", [...answers.map(({ status }) => status), exit], [503, 503, 200, 2]);
  net.heal();
  rec.trial("P115", "it is ready again within three epochs", await until(96_000, async () => (await rec.call(node, "readyz", "/readyz")).status === 200), true);
}

async function dropTimeServers({ rec, net, clients, story }, node) {
  story(`${node.name} is started with no time server`);
  const passes = async () => (await rec.run(["handoff", "status", "--home", node.home, "--json"])).output?.checks.find(({ name }) => name === "time servers")?.ok;
  const before = await passes();
  await net.kill(node);
  net.set(node, "time_servers", "[]");
  net.start(node);
  await clients.recover("P68");
  rec.trial("P116", "handoff status fails a node that has no time server", [before, await passes()], [true, false]);
}

// The record has been closed, so these calls are judged here.
async function askAfterTheEnd({ rec, net, story }, [exported, other], { id }) {
  story("every node stops, and two start again with no validators, of which one has made an export");
  await Promise.all(net.nodes.map((node) => net.kill(node)));
  await rec.must("node", "export", net.path("balances.csv"), "--home", exported.home);
  net.cut([[exported], [other]], { resets: true });
  [exported, other].forEach((node) => net.start(node));
  const ask = (node, path) => fetch(node.url + path).then(async (answer) => parseJson(await answer.text()), () => undefined);
  await until(30_000, async () => (await ask(exported, `/v1/transfers/${id}`))?.final && (await ask(other, "/v1/status")));
  const said = (node) => Promise.all([`/v1/transfers/${id}`, `/v1/transfers/${id}/receipt`, "/v1/blocks/1", "/v1/blocks/finalized", `/v1/transfers/${"ab".repeat(32)}`]
    .map((path) => ask(node, path).then((body) => body?.code ?? body?.status ?? body?.outcome ?? body?.view)));
  rec.trial("P114", "a home that has made an export serves what cannot change, and nothing about now", await said(exported), ["finalized", "applied", "finalized", "syncing", "syncing"]);
  rec.trial("P15", "any other home serves nothing", await said(other), Array(5).fill("syncing"));
}

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [5, 5, 5, 0, 0].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 40 }));
  const n = net.nodes;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 6, reads: 6 });
  await clients.settled();
  await clients.recover("P68");
  const payment = clients.sign("retried");
  await clients.settle(payment);
  await Promise.all([tryTools(ctx, new Merchants(ctx, net, clients)), isolate(ctx, n[3], true).then(() => isolate(ctx, n[4], false))]);
  await dropTimeServers(ctx, n[4]);
  await clients.close();
  await askAfterTheEnd(ctx, n.slice(3), payment);
}
