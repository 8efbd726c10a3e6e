// Stalls in which each side has over a third of the stake, and second faults within a stall.
import fs from "node:fs";
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [6, 6, 4, 4].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 30 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 4, reads: 8 });
  await clients.settled();
  await clients.recover("P68");

  ctx.story("a stall, with 60% on one side of a cut and 40% on the other");
  clients.go(clients.watchStall());
  net.cut([n.slice(2)], { resets: !random.between(0, 1) });
  await sleep(60_000);
  net.heal();
  await Promise.all([clients.watch(n, 6000, 100), clients.recover("P59")]);

  ctx.story("40% stop; the rest restart in turn, and a key is moved; then just a quorum is back");
  await Promise.all(n.slice(2).map((node) => net.kill(node)));
  for (const node of n.slice(0, 2)) {
    await sleep(random.between(6000, 12_000));
    await clients.entrust(node);
    await net.kill(node, random.pick(["engine", "consensus", "both"]));
    net.start(node);
    await clients.watch([node], 4000, 100);
  }
  const moving = ["--password-file", net.path("password")];
  fs.writeFileSync(net.path("password"), "a long enough password\n", { mode: 0o600 });
  await ctx.rec.must("validator", "export", "--home", n[1].home, "--validator", n[1].keys.join(), "--out", net.path("moving.json"), ...moving);
  await net.kill(n[1]);
  await ctx.rec.must("validator", "import", net.path("moving.json"), "--home", n[0].home, ...moving);
  net.restake(n[0], 12);
  net.restake(n[1], 0);
  net.start(n[2]);
  await clients.recover("P59");
  n.forEach((node) => net.start(node));
  await clients.close();
}
