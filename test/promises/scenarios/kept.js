// A node that no peer can hear says that it keeps some transfers, and is killed at that moment. Then nodes lose their
// whole disks just after saying `pending`, cut off or not. Nobody sends any of those transfers again.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const specs = [{ validators: 5, mines: true }, { validators: 5 }, { validators: 1, lab: true }, { lab: true }, { legacy: true, mines: true, lab: true }];
  const net = (ctx.net = new Net(ctx, specs, { delayMs: 30 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const sign = () => clients.sign("entrusted");
  await net.create();
  clients.start({ payments: 6, reads: 6 });
  await clients.recover("P68");

  const strike = async (node, how, losesStore) => {
    await until(90_000, async () => (await clients.post(node, sign())).status === 202 || sleep(400));
    net.cut([[node]]); // A node that knows that it has no peer may refuse.
    const calls = random.shuffled([1, 1, 1, 1, 1, 30]).map((count) => (count > 1 ? clients.batch(node, Array.from({ length: count }, sign)) : clients.post(node, sign())));
    const { status, body } = await Promise.race(calls);
    await net.kill(node, "engine", how);
    if (!(status < 300) && !/keeps the transfer/.test(body?.detail)) throw new Error(`${node.name} took no transfer, so the case was not played`);
    ctx.story(`${node.name} took transfers, and met ${how}; it loses the engine's store: ${losesStore}`);
    net.cut([[node]], { resets: true }); // What it had sent is dropped on the way.
    if (losesStore) await net.replaceDisk(node, "engine");
    net.start(node);
    await sleep(random.between(200, 1500));
    if (random.between(0, 1)) await net.kill(node, "engine", how), net.start(node);
    net.heal();
    await clients.recover("P68");
  };
  for (const node of n.slice(3)) await strike(node, "power_loss", false);
  await net.plan(5000);
  await clients.settled();
  await clients.recover("P68");
  // The legacy node is owed transfers once it has been left behind for a while. This comes first, or the last kill's transfers would have longer to be carried.
  for (let i = 0; i < 35; i++, await sleep(1000)) await clients.entrust(n[4]);
  for (const [how, losesStore] of [["power_loss", false], ["SIGKILL", false], ["power_loss", true]])
    for (const node of random.shuffled(n.slice(2))) await strike(node, how, losesStore);
  for (const isCutOff of [false, true]) {
    if (isCutOff) net.cut([[n[3]]]);
    await clients.batch(n[3], Array.from({ length: 30 }, sign));
    await net.kill(n[3]);
    ctx.story(`${n[3].name} took transfers, and loses its disk; it was cut off: ${isCutOff}`);
    net.cut([[n[3]]], { resets: true });
    await net.replaceDisk(n[3], "both");
    net.start(n[3]), net.heal();
    await clients.recover("P68");
  }
  await clients.close();
}
