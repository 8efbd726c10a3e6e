// Large blocks, whose transfers most consensus stores do not keep, while every engine loses power or its store at once.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { readThroughProxy } from "../drive/proxy.js";
import { sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [0, 1, 2, 3].map((i) => ({ validators: 3, mines: i === 0, lab: true })), { delayMs: 40 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 3, reads: 10, bundles: 1, bursts: true });
  await clients.settled();
  clients.go(readThroughProxy(ctx));
  await clients.recover("P68");

  const strike = (part, how, isPutBack) => async () => {
    if (isPutBack) await Promise.all(n.map((node) => net.copy(node, "lately")));
    await sleep(random.between(10_000, 16_000));
    ctx.story(`every node's ${part}: ${how}${isPutBack ? ", and every engine's store is put back" : ""}`);
    await Promise.all(n.map((node) => net.kill(node, part, how)));
    if (isPutBack) await Promise.all(n.map((node) => net.replaceDisk(node, "engine", "lately", { keepsSpares: true })));
    n.forEach((node) => net.start(node));
    await Promise.all([clients.watch(n, 4000, 200), clients.recover("P126")]);
  };
  const episodes = ["engine", "both"].flatMap((part) => [strike(part, "SIGKILL", true), strike(part, "power_loss", true), strike(part, "power_loss")]);
  await ctx.play(episodes, () => {}, 300_000);
  await clients.close();
}
