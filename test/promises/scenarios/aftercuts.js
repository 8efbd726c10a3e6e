// Nodes are cut off, and restarted while they still serve the head that they had: the engine alone, the consensus process alone, and both.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

// A head may be served for 16 s after a cut, and is stale enough to be judged after about 5.
const STEPS = [
  { killMs: 7000, startMs: 7000 },
  { killMs: 11_000, startMs: 11_000, how: "SIGTERM" },
  { killMs: 8000, startMs: 8000, together: true, layer: "consensus" },
  { killMs: 500, startMs: 8000, together: true },
  { killMs: 2500, startMs: 2500, together: true, resets: true },
];

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [8, 8, 2, 2, 2].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 40 }));
  const clients = (ctx.clients = new Clients(ctx, net));
  const few = net.nodes.slice(2);
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 3, reads: 6 });
  await clients.settled();
  await clients.recover("P68");

  for (const step of STEPS) {
    const { killMs, startMs, how, together, ...options } = step;
    const parts = net.random.shuffled(["engine", "consensus", "both"]);
    ctx.story(`${few.map(({ name }, i) => `${name} (${parts[i]})`)} are cut off and restarted ${JSON.stringify(step)}`);
    net.cut(together ? [few] : few.map((node) => [node]), options);
    await sleep(killMs);
    await Promise.all(few.map((node, i) => net.kill(node, parts[i], how)));
    await sleep(startMs - killMs);
    few.forEach((node) => net.start(node));
    await clients.watch(few, 2000, 30);
    await clients.watch(few, 15_500 - startMs, 150);
    net.heal();
    await Promise.all([clients.watch(few, 3000, 100), clients.recover("P68")]);
  }
  await clients.close();
}
