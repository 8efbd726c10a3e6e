// A cut of nearly three minutes, in which peers forget each other and nodes restart. Halfway it splits the quorum too.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [4, 4, 4, 3, 2].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 50 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const [small, resets] = [n.slice(3), !random.between(0, 1)];
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 3, reads: 8 });
  await clients.settled();
  await clients.recover("P68");

  ctx.story(`two nodes are cut off; resets: ${resets}`);
  net.cut([small], { resets });
  await Promise.all(small.map((node) => clients.entrust(node)));
  await sleep(40_000);
  ctx.story("the rest are split too, and a node of each side restarts");
  net.cut([small, [n[2]]], { resets });
  for (const node of random.shuffled([n[1], n[2], n[4]])) {
    await sleep(25_000);
    await net.kill(node);
    net.start(node);
  }
  await sleep(55_000);
  net.heal();
  await Promise.all([clients.watch(n, 6000, 150), clients.recover("P59")]);
  await clients.close();
}
