// Operators' slips, missing files, a customer who cannot pay, a slow upload, and a liar among a merchant's nodes.
import fs from "node:fs";
import http from "node:http";
import { join } from "node:path";
import { Clients } from "../drive/clients.js";
import { standIn } from "../drive/liar.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { parseJson, sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [{ validators: 4, mines: true }, { validators: 4 }, { validators: 1 }, { flags: ["--history=0s"] }]));
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create();
  clients.start({ payments: 2, reads: 4 });
  await clients.recover("P68");
  const merchants = new Merchants(ctx, net, clients);
  const pay = (amount, flags) => {
    const reference = net.random.hex(16);
    return [["pay", "--key", merchants.payerKey, "--to", merchants.shop.address, "--amount", amount, "--reference", reference, "--timeout=30s", ...flags], reference];
  };

  ctx.story("before the handoff, one customer can pay and one cannot");
  ctx.rec.trial("P51", "pay --until included is refused without --trust-node", (await ctx.rec.run(pay("500", ["--until=included", ...merchants.flags("pay")])[0])).exit, 1);
  for (const [amount, isPaid] of [["500", true], ["9000000000000000", false]]) {
    const { exit } = await ctx.rec.run(pay(amount, ["--until=included", "--trust-node", ...merchants.flags("pay")])[0]);
    ctx.rec.trial("P51", `pay --until included exits 0 only if that block moved the money (${amount})`, exit, isPaid ? 0 : 3);
  }
  await net.plan(5000);
  await clients.settled();
  await clients.recover("P68");
  await Promise.all([slowUpload(ctx), liars(ctx, merchants, pay), slips(ctx, merchants).then(() => missingFiles(ctx))]);
  await clients.close();
}

async function slowUpload({ rec, net, clients }) {
  const text = JSON.stringify(clients.sign("upload").transfer);
  const answer = await new Promise((done) => {
    const headers = { "content-type": "application/json", "content-length": text.length };
    const request = http.request(`${net.nodes[0].url}/v1/transfers`, { method: "POST", headers }, async (response) => done(parseJson(Buffer.concat(await response.toArray()))));
    request.on("error", () => done()).write(text.slice(0, 50));
    sleep(15_000).then(() => request.end(text.slice(50)));
  });
  rec.trial("P33", "a good transfer that uploads slowly is not called hopeless", answer?.retryable === false, false, answer);
}

// The liar answers at once, and the honest node is 300 ms away.
async function liars({ rec, net }, merchants, pay) {
  const honest = await standIn(net.nodes[0], { delayMs: 300 });
  const liar = await standIn(net.nodes[1], { lie(path, body) {
    if (path.startsWith("/v1/status")) body.suggested_fee = "100";
    if (body.final) Object.assign(body, { status: "pending", final: false, block: undefined, receipt: undefined });
  } });
  const flags = merchants.flags("pay", [liar, honest]).with(5, `${liar.url},${honest.url}`);
  const [args, reference] = pay("600", flags);
  const { exit, output } = await rec.run(args, { verb: "pay", reference });
  rec.trial("P51", "one honest node is enough for pay", exit, 0);
  const found = await rec.run(["find", output?.id, ...flags]);
  rec.trial("P51", "one honest node is enough for find", found.output?.status, "finalized", found.stderr);
  [honest, liar].forEach(({ close }) => close());
}

async function slips({ rec, net, story }, merchants) {
  story("slips at the keyboard");
  const { nodes: n } = net;
  const exitOf = async (...args) => (await rec.run(args, { killAfterMs: 20_000 })).exit;
  rec.trial("P64", "an exit that names no validator is refused", await exitOf("validator", "exit", "--home", n[2].home, "--key", net.path("owner.key"), "--validator", ""), 1);

  const key = net.keyFile("spare.key", net.random.hex(32));
  const before = fs.readFileSync(key, "utf8");
  await rec.run(["network", "upgrade", net.path("legacy.json"), "--sign", net.path("signer.key"), "--out", key]);
  rec.trial("P16", "--out does not replace a key", fs.readFileSync(key, "utf8") === before, true);

  const lines = net.accounts.slice(0, 2).map(({ address }) => JSON.stringify({ account: address }));
  fs.writeFileSync(net.path("accounts"), `${lines[0]}}\n${lines[1]}\n`, { mode: 0o600 });
  const hooks = ["--url", `http://${n[0].ip}:9/`, "--secret", net.path("hook.secret"), "--cursor", net.path("hook.cursor"), ...merchants.flags("hook")];
  rec.trial("P55", "a file of accounts with a stray bracket is refused", await exitOf("webhooks", "--accounts", net.path("accounts"), ...hooks), 1);

  await net.kill(n[2]);
  net.start(n[2], "engine");
  await sleep(4000);
  rec.trial("P69", "status exits 2 on a validator whose consensus process has not started", await exitOf("status", "--home", n[2].home), 2);
  net.start(n[2]);
}

// An archive is started with one of its files away. Once that is back, it must still hold its history.
async function missingFiles({ rec, net, clients, story }) {
  story("an archive is started with a file missing");
  const [archive, away] = [net.nodes[3], net.path("away")];
  const store = join(archive.home, "engine");
  await net.kill(archive, "both", "SIGTERM");
  const marker = () => join(store, fs.readdirSync(store).find((name) => name.startsWith("marker.manifest")));
  const files = () => fs.readdirSync(store, { recursive: true }).filter((name) => /\.(sst|blob|log)$/.test(name));
  for (const find of [() => join(archive.home, "node.toml"), marker]) {
    const [path, before] = [find(), files()];
    fs.renameSync(path, away);
    const { exit } = await rec.run(["engine", "--home", archive.home], { killAfterMs: 8000 });
    rec.trial("P16", `a start without ${path.slice(archive.home.length + 1)} is refused, and deletes nothing`, [exit, before.filter((name) => !files().includes(name))], [1, []]);
    fs.renameSync(away, path);
  }
  fs.renameSync(store, away);
  fs.mkdirSync(store);
  rec.trial("P72", "a backup of an empty folder fails", (await rec.run(["node", "backup", join(archive.home, "empty.tar"), "--home", archive.home])).exit, 1);
  fs.rmSync(store, { recursive: true });
  fs.renameSync(away, store);
  net.start(archive);
  await clients.recover("P68");
}
