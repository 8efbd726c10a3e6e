// A payment becomes final while a node is cut off, paused or put back to an old disk. The merchant then asks that node whether it has come.
import { Clients } from "../drive/clients.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [5, 5, 5, 2, 0].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 40 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 6, reads: 6 });
  await clients.settled();
  await clients.recover("P68");
  const merchants = new Merchants(ctx, net, clients);
  const [victims, { address }] = [n.slice(3), net.accounts[23]];
  merchants.start();
  await Promise.all(victims.map((node) => net.copy(node, "old")));

  const pay = async () => {
    const signed = clients.sign("retried", { payee: address, reference: random.hex(16) });
    while (!(await clients.post(n[0], signed, { waitMs: 20_000 })).body?.final) await sleep(300);
    return signed;
  };
  const ask = async (nodes, signed) => {
    const flags = merchants.flags(nodes.map(({ name }) => name).join(""), nodes);
    for (let i = 0; i < 12; i++) clients.go(clients.readFresh(nodes[0], signed));
    const runs = await Promise.all([
      ...[signed.transfer.reference, random.hex(16)].map((reference) => rec.run(["find", address, "--reference", reference, ...flags], { verb: "search", reference })),
      ...[["balance"], ["statement", "--timeout=15s"]].map(([verb, ...more]) => rec.run([verb, address, ...more, ...flags], { verb, address })),
    ]);
    return runs.map(({ exit }) => exit);
  };
  const askWhileCut = async (signed) => {
    const [alone, helped] = await Promise.all([ask(victims, signed), ask([...victims.toReversed(), n[1]], signed)]);
    rec.trial("P80", "through nodes that are cut off, find, balance and statement cannot tell", alone, [3, 3, 3, 3]);
    rec.trial("P80", "one sound node beside them is enough", helped, [0, 20, 0, 0]);
    net.heal();
  };
  const askEach = (signed) => Promise.all(victims.map((node) => ask([node], signed)));
  const cut = (options) => async () => {
    ctx.story(`two nodes are cut off ${JSON.stringify(options)}`);
    net.cut([victims], options);
    await askWhileCut(await pay());
  };
  const pause = (moreMs) => async () => {
    ctx.story(`two nodes are paused for a payment and ${moreMs} ms, and asked as they wake`);
    victims.forEach((node) => net.pause(node));
    await sleep(moreMs);
    const signed = await pay();
    await Promise.all([askEach(signed), sleep(300).then(() => victims.forEach((node) => net.resume(node)))]);
  };
  const restore = (isCut) => async () => {
    ctx.story(`two nodes are put back whole to old disks; cut off: ${isCut}`);
    const signed = await pay();
    for (const node of victims) await net.kill(node), await net.putBackHome(node, "old", { asImage: false });
    if (isCut) net.cut([victims], { resets: true });
    victims.forEach((node) => net.start(node));
    await sleep(500);
    await (isCut ? askWhileCut(signed) : askEach(signed));
  };
  await ctx.play([cut({}), cut({ resets: true }), cut({ layer: "consensus" }), pause(0), pause(9000), restore(false), restore(true)], () => clients.recover("P68"));
  await merchants.close();
  await clients.close();
}
