// Most validators leave before the handoff. A signed file says so, and the mined chain is served again. Then they return, and hand off.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [2, 1, 0, 6, 6].map((validators, i) => ({ validators, mines: i < 2 })), { delayMs: 30 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const [stayers, leavers] = [n.slice(0, 3), n.slice(3)];
  await net.create();
  clients.start({ payments: 4, reads: 8 });
  await sleep(20_000);
  await clients.recover("P68");

  ctx.story("80% of the stake leaves, and a file says so");
  await Promise.all(leavers.map((node) => net.kill(node)));
  // The command is refused for as long as the node counts that stake as having voted lately.
  await until(90_000, async () => (await sleep(2000), (await ctx.rec.run(["handoff", "override", "--home", n[0].home, "--deserted", "--dry-run"])).exit === 0));
  await net.override(stayers, "--deserted");
  await clients.recover("P76");
  const [node, part] = [random.pick(stayers.slice(1)), random.pick(["engine", "both"])];
  ctx.story(`${node.name} restarts its ${part}`);
  await clients.entrust(node);
  await net.kill(node, part);
  await sleep(12_000);
  net.start(node);
  await Promise.all([clients.watch([node], 4000, 100), clients.recover("P68")]);

  ctx.story("the stake returns, and a day is planned; one node gets neither file until the handoff is over");
  leavers.forEach((node) => net.start(node));
  const [late, told] = [n[2], n.filter((node) => node !== n[2])];
  await net.override(told, "--threshold=0");
  await clients.recover("P68");
  await net.plan(8000, told);
  await clients.settled();
  await clients.watch([late], 20_000, 200);
  await net.install(late);
  await clients.recover("P76");
  await clients.close();
}
