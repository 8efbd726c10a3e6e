// The day is called off twice: in good time, and after the terminal block while stake is missing. Webhooks that began with `now` run throughout.
import { Clients } from "../drive/clients.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [4, 4, 3, 3, 1].map((validators, i) => ({ validators, mines: i < 2 })), { delayMs: 30 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const reach = (work, nodes) => until(90_000, () => nodes.every((node) => Number(clients.seen.get(node)?.body.total_work) >= work));
  await net.create();
  clients.start({ payments: 4, reads: 8 });
  await clients.recover("P68");
  const merchants = new Merchants(ctx, net, clients);
  merchants.start("--from=now");

  ctx.story("the day is called off in good time, and one node gets the file late");
  await net.plan(30_000);
  const first = Number(net.file.handoff.threshold);
  await net.override(n.slice(0, 4), "--threshold=0");
  rec.trial("P76", "mining goes on past a day that was called off", await reach(first + 5 * net.difficulty, n.slice(0, 4)), true);
  await clients.watch([n[4]], random.between(5000, 20_000), 200);
  await net.install(n[4]);
  await clients.recover("P76");

  ctx.story("40% of the stake stops, the terminal block comes, and the day is called off");
  const missing = n.slice(2, 4);
  await net.plan(20_000);
  await Promise.all(missing.map((node) => net.kill(node)));
  await until(90_000, async () => (await sleep(400), (await rec.call(n[0], "handoff", "/v1/handoff")).body?.phase === "handoff"));
  await sleep(random.between(6000, 12_000));
  await net.override(n, "--threshold=0", "--force");
  missing.forEach((node) => net.start(node));
  await Promise.all([clients.watch(n, 6000, 200), clients.recover("P76")]);

  ctx.story("the third day stands");
  await net.plan(8000);
  await clients.settled();
  await clients.recover("P68");
  await merchants.close();
  await clients.close();
}
