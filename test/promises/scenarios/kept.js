// A node that no peer can hear says that it keeps some transfers, and is killed at that moment. One that they can hear says `pending`, and
// loses power as every other engine is killed. Then a node loses its whole disk just after taking some, cut off or not. Nobody sends any of them again.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

const isPending = (status) => status?.status === "pending";
const isKeptAlone = (problem) => /keeps the transfer/.test(problem?.detail);

export default async function (ctx) {
  const specs = [{ validators: 5, mines: true }, { validators: 5 }, { validators: 1, lab: true }, { lab: true }, { legacy: true, mines: true, lab: true }, {}];
  const net = (ctx.net = new Net(ctx, specs, { delayMs: 30 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const sign = () => clients.sign("entrusted");
  // The node that loses its disk meets no strike, since that loss would excuse whatever it had kept alone before.
  const [struck, forgetful] = [n.slice(2, 5), n[5]];
  const send = (node) => random.shuffled([1, 1, 1, 1, 1, 30]).map((count) => (count > 1 ? clients.batch(node, Array.from({ length: count }, sign)) : clients.post(node, sign())));
  const need = async (what, test) => (await until(90_000, test)) || Promise.reject(new Error(`${what}, so the case was not played`));
  await net.create();
  clients.start({ payments: 6, reads: 6 });
  await clients.recover("P68");

  const strike = async (node, how, losesStore) => {
    await until(90_000, async () => (await clients.post(node, sign())).status === 202 || sleep(400));
    net.cut([[node]]); // A node that knows that it has no peer may refuse.
    const { status, body } = await Promise.race(send(node));
    await net.kill(node, "engine", how);
    if (!(status < 300) && !isKeptAlone(body)) throw new Error(`${node.name} took no transfer, so the case was not played`);
    ctx.story(`${node.name} took transfers, and met ${how}; it loses the engine's store: ${losesStore}`);
    net.cut([[node]], { resets: true }); // What it had sent is dropped on the way.
    if (losesStore) await net.replaceDisk(node, "engine");
    net.start(node);
    await sleep(random.between(200, 1500));
    if (random.between(0, 1)) await net.kill(node, "engine", how), net.start(node);
    net.heal();
    await clients.recover("P68");
  };
  // A node that is cut off answers only after seconds, by when it has synced its log anyway. Here the word comes at once, and the holder dies with it.
  const strikeAll = async (node) => {
    await need(`${node.name} called nothing pending`, async () => {
      const { body } = await Promise.race(send(node));
      return isPending(body) || body?.results?.some(({ status }) => isPending(status)) || sleep(400);
    });
    await Promise.all([net.kill(node, "engine", "power_loss"), ...n.filter((other) => other !== node).map((other) => net.kill(other, "engine"))]);
    ctx.story(`${node.name} said pending, and lost power as every other engine was killed`);
    n.forEach((each) => net.start(each));
    await clients.recover("P68");
  };
  for (const node of struck.slice(1)) await strike(node, "power_loss", false), await strikeAll(node);
  await net.plan(5000);
  await clients.settled();
  await clients.recover("P68");
  for (const node of struck.slice(0, 2)) await strikeAll(node);
  // The legacy node is owed transfers once it has been left behind for a while. This comes first, or the last kill's transfers would have longer to be carried.
  for (let i = 0; i < 35; i++, await sleep(1000)) await clients.entrust(n[4]);
  for (const [how, losesStore] of [["power_loss", false], ["SIGKILL", false], ["power_loss", true]])
    for (const node of random.shuffled(struck)) await strike(node, how, losesStore);
  for (const isCutOff of [false, true]) {
    const give = async () => (await clients.batch(forgetful, Array.from({ length: 30 }, sign))).body?.results;
    const arePending = async () => (await give())?.every(({ status }) => isPending(status)) || sleep(400);
    await need(`${forgetful.name} called no whole batch pending`, arePending);
    if (isCutOff) {
      net.cut([[forgetful]]);
      const results = await give();
      if (!results?.every(({ status, problem }) => isPending(status) || isKeptAlone(problem))) throw new Error(`${forgetful.name} did not keep them, so the case was not played`);
    }
    await net.kill(forgetful);
    ctx.story(`${forgetful.name} took transfers, and loses its disk; it was cut off: ${isCutOff}`);
    net.cut([[forgetful]], { resets: true });
    await net.replaceDisk(forgetful, "both");
    net.start(forgetful), net.heal();
    await clients.recover("P68");
  }
  await clients.close();
}
