// Five hosts with a fifth of the stake each are restarted in turn, as the runbook says. With two out at once there is no quorum.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [4, 4, 4, 4, 4].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 30 }));
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 20, reads: 10 });
  await clients.settled();
  await clients.recover("P68");

  const gates = {
    readyz: async (node) => (await rec.call(node, "readyz", "/readyz")).status === 200,
    status: async (node) => (await rec.run(["status", "--home", node.home])).exit === 0,
  };
  for (const node of net.nodes) await until(96_000, () => gates.readyz(node));
  // A start under the lab is a reboot.
  for (const [gate, how, isReboot] of [["readyz", "SIGTERM", false], ["status", "SIGKILL", false], ["readyz", "SIGTERM", Boolean(ctx.lab)]]) {
    ctx.story(`each node in turn gets ${how}, as soon as ${gate} passes on the one before; reboots: ${isReboot}`);
    const from = rec.now();
    for (const node of net.random.shuffled(net.nodes)) {
      await net.kill(node, "both", how);
      node.lab = isReboot;
      net.start(node);
      rec.trial("P82", `${gate} passes within 96 s`, await until(96_000, () => gates[gate](node)), true);
    }
    await sleep(3000);
    rec.note("rolled", { from });
  }
  await clients.close();
}
