// A customer stakes through a provider, a node's keys get their own fee account, a validator dies, and the ledger is exported.
import fs from "node:fs";
import { Clients } from "../drive/clients.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [4, 4, 4, 2, 0].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 40 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 6, reads: 4 });
  await clients.settled();
  await clients.recover("P68");
  const merchants = new Merchants(ctx, net, clients);
  const [owner, earner] = [merchants.payer.address, net.accounts[23].address];

  ctx.story("a customer pays a deposit from two wallets, which are killed, while a node restarts");
  await rec.must("validator", "fees", "--home", n[1].home, "--to", earner, ...n[1].keys.map((key) => `--validator=${key}`));
  const movedAt = rec.now();
  await rec.must("validator", "create", "--home", n[4].home);
  const key = fs.readdirSync(`${n[4].home}/keys/validators`)[0].replace(".json", "");
  const { requests } = await rec.must("validator", "deposit", "--home", n[4].home, "--validator", key, "--owner", owner, "--json");
  const pay = (request, keyFile, wallet, options) => rec.run(["validator", "pay", request, "--key", keyFile, "--payments", net.path(wallet), ...merchants.flags(wallet)], options);
  const refused = [await pay(requests[0], merchants.shopKey, "stranger"), await pay(requests[0].replace(/larch1\w+/, earner), merchants.payerKey, "first")];
  rec.trial("P109", "validator pay refuses another's deposit, and one that pays the provider", refused.map(({ exit }) => exit), [1, 1]);
  await net.kill(n[4]);
  for (const wallet of ["first", "first", "second"]) {
    await pay(requests[0], merchants.payerKey, wallet, { killAfterMs: random.between(50, 1200) });
    net.start(n[4]);
    const { exit, stderr } = await pay(requests[0], merchants.payerKey, wallet);
    rec.trial("P109", "validator pay exits 0", exit, 0, stderr);
  }
  rec.note("staked", { owner, stake: "1000000" });
  await sleep(15_000);
  await net.kill(n[1]);
  net.start(n[1]);
  await clients.recover("P68");

  ctx.story("a validator dies");
  await net.kill(n[3]);
  let absent;
  await until(30_000, async () => {
    await sleep(500);
    absent = (await rec.call(n[0], "handoff", "/v1/handoff")).body?.consensus?.latency.absent.keys?.toSorted();
    return absent?.join() === n[3].keys.toSorted().join();
  });
  rec.trial("P110", "a dead node's keys, and no others, are named as absent", absent, n[3].keys.toSorted());
  for (const { name, home } of [n[0], n[3]]) {
    const path = net.path(`${name}.csv`);
    const { block } = await rec.must("node", "export", path, "--home", home, "--json");
    const [origin, , ...rows] = fs.readFileSync(path, "utf8").trim().split("\n");
    rec.trial("P114", "an export names its chain and block", origin, `exported from chain ${net.chainId} at block ${block.height} ${block.hash}`);
    rec.note("export", { block, customer: owner, rows });
  }
  net.start(n[3]);
  rec.note("feesMoved", { since: movedAt, from: net.accounts[1].address, to: earner });
  await clients.close();
}
