// Nine tenths of the stake, and then all of it, share one fast clock, by a reboot or a jump. Then an honest blackout.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [2, 6, 6, 6].map((validators, i) => ({ validators, mines: i === 0, lab: true })), { delayMs: 50 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 4, reads: 6 });
  await clients.settled();
  await clients.recover("P68");

  for (const [isReboot, byMs, fast] of random.shuffled([[true, 15_000, n.slice(1)], [true, 600_000, n.slice(1)], [false, 20_000, n.slice(1)], [true, 600_000, n]])) {
    await sleep(6000);
    ctx.story(`${fast.length} of 4 nodes ${isReboot ? "boot" : "jump"} ${byMs} ms fast`);
    if (isReboot) await Promise.all(fast.map((node) => net.kill(node)));
    fast.forEach((node) => (net.skew(node, byMs), net.start(node)));
    for (let i = 0; i < 42; i++, await sleep(1000)) clients.go(clients.settle(clients.sign("brief", { lifeMs: 10_000 })));
    const { exit, text, stderr } = await ctx.rec.run(["status", "--home", random.pick(fast).home]);
    ctx.rec.trial("P62", "a node that its time server holds back says why", [exit, /ahead of the network's time/.test(text + stderr)], [2, true], text + stderr);
    fast.forEach((node) => net.skew(node, 0));
    await clients.recover("P62");
  }
  ctx.story("every node is off for 20 s, and boots with a right clock");
  await Promise.all(n.map((node) => net.kill(node, "both", "power_loss")));
  await sleep(20_000);
  n.forEach((node) => net.start(node));
  await clients.recover("P59");
  await clients.close();
}
