// Many bundles, while nodes are killed, lose power, lose their disks and are cut off, and through a stall in which deadlines pass.
import { Clients } from "../drive/clients.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { readThroughProxy } from "../drive/proxy.js";
import { sleep } from "../drive/recorder.js";

export function episodes(ctx) {
  const { net } = ctx;
  const { random, nodes: n } = net;
  const restart = (what, nodes, part, how, meanwhile) => async () => {
    ctx.story(`${nodes.map(({ name }) => name)}: ${what}`);
    await Promise.all(nodes.map((node) => net.kill(node, part, how)));
    await meanwhile?.(nodes[0]);
    await sleep(random.between(0, 4000));
    nodes.forEach((node) => net.start(node));
  };
  const cut = (nodes, ms) => async () => {
    ctx.story(`${nodes.map(({ name }) => name)} cut off for ${ms} ms`);
    net.cut([nodes], { resets: !random.between(0, 1) });
    await sleep(ms);
    net.heal();
  };
  const one = () => [random.pick(n.slice(1, 5))];
  return [
    restart("a blackout", net.upgraded, "both", "power_loss"),
    restart("engines are killed", net.upgraded, "engine", "SIGKILL"),
    restart("an engine loses power", one(), "engine", "power_loss"),
    restart("an old disk", one(), "both", "SIGKILL", (node) => net.replaceDisk(node, "both", "early")),
    restart("an old store of the engine", one(), "engine", "SIGKILL", (node) => net.replaceDisk(node, "engine", "early")),
    restart("an empty disk", one(), "both", "SIGKILL", (node) => net.loseHome(node)),
    cut(one(), 14_000),
    cut(n.slice(2, 4), 25_000),
  ];
}

export default async function (ctx) {
  const specs = [0, 1, 2, 3].map((i) => ({ validators: 3, mines: i === 0, lab: true })).concat({ lab: true }, { legacy: true });
  const net = (ctx.net = new Net({ ...ctx, bare: true }, specs, { delayMs: 40 }));
  const { random } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 15_000 });
  clients.start({ payments: 4, reads: 12, bundles: 6, bursts: true });
  const merchants = new Merchants(ctx, net, clients);
  merchants.start();
  await clients.settled();
  clients.go(readThroughProxy(ctx));
  await clients.recover("P68");
  await sleep(8000);
  await Promise.all(net.upgraded.map((node) => net.copy(node, "early")));

  const withRefunds = (episode) => () => Promise.all([merchants.refundInParts(), sleep(random.between(500, 4000)).then(episode)]);
  await ctx.play(episodes(ctx).map(withRefunds), async () => (await clients.recover("P59"), sleep(2000)));
  for (const i of [1, 5, 7]) await merchants.statement(net.accounts[i].address);
  await merchants.close();
  await clients.close();
}
