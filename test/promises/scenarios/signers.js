// Two signers, each with a node and a standby. The quorum needs the larger, whose nodes fail. The smaller, with 15% of the stake, loses its record.
import fs from "node:fs";
import { join } from "node:path";
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";
import { Signer } from "../drive/signer.js";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [6, 4, 7, 0, 3, 0].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 20 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const [large, small] = [new Signer(net, "signer-large", n.slice(2, 4)), new Signer(net, "signer-small", n.slice(4))];
  await net.create({ handoffInMs: 15_000, beforeStart: () => Promise.all([large.takeOver(), small.takeOver()]) });
  clients.start({ payments: 6, reads: 10 });
  [large, small].forEach((signer) => clients.go(signer.follow()));
  await clients.settled();

  const exitOfStatus = async (node) => (await rec.run(["status", "--home", node.home])).exit;
  // A standby is healthy once `status` passes there.
  const whole = async (nodes = large.nodes) => {
    await clients.recover("P59");
    for (const node of nodes) rec.trial("P102", `status passes again at ${node.name}`, await until(96_000, async () => (await exitOfStatus(node)) === 0 || sleep(700)), true);
  };
  await whole(n.slice(2));
  const record = join(small.home, "signing");
  await small.signal("SIGSTOP");
  const oldRecord = fs.readdirSync(record).map((name) => [join(record, name), fs.readFileSync(join(record, name))]);
  await small.signal("SIGCONT");

  const stranger = Object.assign(new Signer(net, "stranger", large.nodes, 7436), { stake: 0 });
  await stranger.makeHome();
  stranger.start();
  await sleep(4000);
  rec.trial("P102", "nodes do not answer a signer whose id they were not given", (await stranger.flagged("answering"))?.length, 0);
  await stranger.signal("SIGKILL");

  // Each fault lasts until a block that was made well after it is final, so only the standby can have ended the stall.
  const failover = (what, strike, mend) => async () => {
    const node = large.served;
    ctx.story(`${node.name}, which is served, ${what}`);
    await strike(node);
    const { at } = rec.note("failover", { node: node.name, what });
    await until(40_000, () => clients.seen.get(n[0])?.body.finalized?.time_ms > at + 1000);
    await mend(node);
  };
  const unlink = (what, ways) => failover(what, (node) => large.held.set(node, ways), () => large.held.clear());
  const restart = (signer, what, spoil) => async () => {
    ctx.story(`${signer.name} ${what}`);
    await signer.signal("SIGKILL");
    await sleep(3000);
    for (const node of signer.nodes) rec.trial("P102", "status exits 2 while the signer is not connected", await exitOfStatus(node), 2);
    if (spoil) spoil(), rec.note("recordLost", { node: signer.name });
    signer.start();
    await whole(signer.nodes);
  };
  await ctx.play([
    failover("is killed", (node) => net.kill(node), (node) => net.start(node)),
    failover("loses its engine", (node) => net.kill(node, "engine"), (node) => net.start(node)),
    failover("loses its disk", (node) => net.kill(node), async (node) => (await net.loseHome(node), net.start(node))),
    failover("is paused", (node) => net.pause(node), (node) => net.resume(node)),
    failover("is cut off from its peers", (node) => net.cut([[node]]), () => net.heal()),
    unlink("is cut off from the signer", ["to", "from"]),
    unlink("does not hear the signer", ["to"]),
    unlink("is not heard by the signer", ["from"]),
    restart(large, "is killed"),
    async () => {
      await restart(small, "is put back to an old record", () => oldRecord.forEach(([path, content]) => fs.writeFileSync(path, content)))();
      await restart(small, "loses its record", () => fs.rmSync(record, { recursive: true }))();
    },
    async () => {
      ctx.story("the larger signer is paused, while its served node is cut off");
      await large.signal("SIGSTOP");
      net.cut([[large.served]]);
      await sleep(random.between(3000, 9000));
      await large.signal("SIGCONT");
      await sleep(random.between(0, 3000));
      net.heal();
    },
  ], whole, 380_000);

  for (const node of n.slice(2)) {
    const held = ["keys/validators", "signing"].flatMap((name) => (fs.existsSync(join(node.home, name)) ? fs.readdirSync(join(node.home, name)) : []));
    rec.trial("P102", `${node.name} holds no validator key and no signing record`, held, []);
  }
  const faults = rec.events.flatMap(({ route, body }) => (route === "handoff" && body?.consensus?.key_faults) || []);
  rec.trial("P102", "no signer takes its own votes for a twin's", faults.filter(({ fault }) => /silent/i.test(fault)), []);
  await clients.close();
  await Promise.all([large.close(), small.close()]);
}
