// Engines are killed and started again at once, time after time, beside consensus processes that run on.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [5, 5, 1, 0].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 20 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 4, reads: 6, bursts: true });
  await clients.settled();
  await clients.recover("P68");
  await Promise.all(n.slice(2).map(async (node) => {
    while (ctx.elapsedMs() < 170_000) {
      const [how, awayMs] = [random.pick(["SIGKILL", "SIGKILL", "SIGTERM"]), random.pick([0, 0, 0, 400, 1000, 2000])];
      ctx.story(`${node.name}: ${how}, and away for ${awayMs} ms`);
      await clients.entrust(node);
      await net.kill(node, "engine", how);
      await sleep(awayMs);
      const at = ctx.rec.now();
      net.start(node);
      await clients.watch([node], 1200, 12);
      // One in four is killed again whether or not it has come back.
      if (random.between(0, 3)) await until(20_000, () => clients.seen.get(node).sent > at && clients.seen.get(node).body.head), await sleep(random.between(0, 1500));
    }
  }));
  await clients.close();
}
