// The smallest reproduction of each bug that the first runs found. Each is played with its trigger, and as a control without it.
// `breaks` picks out the rule of judge/rules.js that must hold in both.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

async function begin(ctx, specs, options, handoffInMs = 8000) {
  const net = (ctx.net = new Net(ctx, specs.map((spec, i) => ({ mines: i === 0, ...(typeof spec === "number" ? { validators: spec } : spec) })), options));
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs });
  clients.start({ payments: 2, reads: 4 });
  if (handoffInMs) await clients.settled(), await clients.recover("P68");
  return { net, clients, n: net.nodes };
}

// A start under the lab is a reboot, unless the home names the same boot as at the start before.
async function fastQuorum(ctx, trigger, isReboot) {
  const { net, clients, n } = await begin(ctx, [4, 4, 4, 4].map((validators) => ({ validators, lab: true, boot: isReboot ? undefined : "one" })));
  const fast = n.slice(trigger ? 1 : 3);
  await Promise.all(n.slice(1).map((node) => net.kill(node)));
  fast.forEach((node) => net.skew(node, 60_000));
  ctx.story(`${fast.length} of 4 ${isReboot ? "boot" : "restart"} a minute fast`);
  n.forEach((node) => net.start(node));
  const payment = clients.sign("brief", { lifeMs: 50_000 });
  for (let i = 0; i < 30; i++, await sleep(1000)) await clients.post(n[3], payment);
  fast.forEach((node) => net.skew(node, 0));
  await clients.close();
}

export const BUGS = {
  B1: {
    title: "a node with an empty disk, beside stake that slept, takes back what it called final",
    breaks: /finalized block never goes back/,
    async play(ctx, trigger) {
      const { net, clients, n: [big, asleep, wiped] } = await begin(ctx, [14, 6, 4]);
      await net.kill(asleep);
      await sleep(20_000);
      const payment = clients.sign("retried");
      while (!(await clients.post(wiped, payment, { waitMs: 20_000 })).body?.final) await sleep(500);
      await Promise.all([net.kill(big), net.kill(wiped)]);
      if (trigger) await net.replaceDisk(wiped, "both");
      ctx.story("the sleeper and the small node start");
      [asleep, wiped].forEach((node) => net.start(node));
      for (let i = 0; i < 60; i++, await sleep(1000)) await clients.post(wiped, payment), await clients.balance(wiped, payment.transfer.payee, "finalized");
      net.start(big);
      await clients.close();
    },
  },
  B2: {
    title: "stale nodes that restart together serve an old mined head, even after the handoff",
    breaks: /has just started serves no head/,
    async play(ctx, trigger) {
      const { net, clients, n } = await begin(ctx, [3, 3, 0, 0, 0, 0], {}, 0);
      const stale = n.slice(trigger ? 2 : 3);
      await sleep(15_000);
      await Promise.all(n.slice(2).map((node) => net.kill(node, "both", "SIGTERM")));
      await net.plan(10_000, n.slice(0, 2));
      await clients.settled();
      await sleep(15_000);
      ctx.story(`${stale.length} stale nodes start, and cannot reach the rest`);
      net.cut([stale], { resets: true });
      stale.forEach((node) => net.start(node));
      await sleep(30_000);
      net.heal();
      for (const node of n.slice(2)) await net.install(node), net.start(node);
      await clients.close();
    },
  },
  B3: {
    title: "after a pause of under 16 s, a node serves the head from before it",
    breaks: /has just been resumed/,
    async play(ctx, trigger) {
      const { net, clients, n } = await begin(ctx, [4, 4, 4, 0], { delayMs: 100 });
      for (let i = 0; i < 4; i++, await sleep(4000)) {
        ctx.story("a pause");
        net.pause(n[3]);
        await sleep(trigger ? 11_000 : 18_000);
        net.resume(n[3]);
        await clients.watch([n[3]], 2000, 10);
      }
      await clients.close();
    },
  },
  B4: {
    title: "when a cut heals in a stall, a node serves its own side's shorter fork",
    breaks: /stops saying syncing/,
    async play(ctx, trigger) {
      const { net, clients, n } = await begin(ctx, [5, 5, 3, 2, 9]);
      const small = [n[2], n[3]];
      const headOf = (node) => clients.seen.get(node).body.head?.height;
      net.links.moreMs = (a, b) => (small.includes(a) === small.includes(b) ? 0 : 600);
      if (trigger) await net.kill(n[4]);
      for (let i = 0, seen = false; i < (trigger ? 11 : 4) && !seen; i++, await sleep(3000)) {
        ctx.story("two nodes are cut off, and the cut heals");
        net.cut([small], { resets: true });
        await sleep(22_000);
        const passed = headOf(n[0]);
        await sleep(5000);
        net.heal();
        for (const end = Date.now() + 14_000; Date.now() < end; await sleep(100)) seen ||= small.some((node) => headOf(node) < passed);
      }
      net.start(n[4]);
      await clients.close();
    },
  },
  B5: {
    title: "a quorum that boots on one fast clock finalizes the future, and rejects live transfers",
    breaks: /expired is said only/,
    play: (ctx, trigger) => fastQuorum(ctx, trigger, true),
  },
  B5b: {
    title: "the same, when only the processes restart",
    breaks: /expired is said only/,
    play: (ctx, trigger) => fastQuorum(ctx, trigger, false),
  },
  B6: {
    title: "a node on the old rules serves its shadow chain as the head",
    breaks: /legacy node does not give its shadow chain/,
    async play(ctx, trigger) {
      const { net, clients, n } = await begin(ctx, [3, 3, 3, { legacy: true, mines: true }]);
      if (!trigger) await net.install(n[3]), net.start(n[3]);
      await clients.close();
    },
  },
  B7: {
    title: "an archive that was off for longer than its peers' window deletes all its history",
    breaks: /archive never gives up/,
    // n0 is a second archive, from which the judge reads the chain. With the trigger it is off when the first comes back.
    async play(ctx, trigger) {
      ctx.rec.offsetMs = -80 * 60_000;
      const [archive, pruned] = [{ flags: ["--history=0s"], lab: true }, { flags: ["--history=70m"], lab: true, validators: 4 }];
      const { net, clients, n } = await begin(ctx, [archive, pruned, pruned, pruned, archive], { slotMs: 240, blockMs: 200 });
      const heightNow = () => clients.seen.get(n[1]).body.finalized?.height;
      const payment = clients.sign("retried");
      await clients.settle(payment);
      await sleep(2000);
      const receipt = () => ctx.rec.call(n[4], "receipt", `/v1/transfers/${payment.id}/receipt`, { id: payment.id });
      await receipt();
      await net.kill(n[4], "both", "SIGTERM");
      const leftAt = heightNow();
      await until(300_000, () => heightNow() > leftAt + 1100);
      clients.paying = false;
      await sleep(3000);
      await Promise.all(n.map((node) => net.kill(node, "both", "SIGTERM")));
      ctx.story("80 minutes pass");
      ctx.rec.offsetMs = 0;
      n.forEach((node) => (node.lab = false));
      n.slice(0, 4).forEach((node) => net.start(node));
      await clients.recover("P59");
      const snapshotAt = 320 * Math.ceil((heightNow() + 1) / 320);
      await until(100_000, () => heightNow() > snapshotAt + 20);
      if (trigger) await net.kill(n[0]);
      ctx.story("the archive comes back");
      net.start(n[4]);
      await sleep(2000);
      await until(40_000, () => clients.seen.get(n[4]).body.head?.height > snapshotAt);
      await sleep(7000);
      await receipt();
      net.start(n[0]);
      await clients.close();
    },
  },
  B8: {
    title: "after a restart, /v1/tree can lack a block of the head's chain",
    breaks: /headers and trees/,
    // On slow links the engine often holds a block that it has executed, and that is not its head yet.
    async play(ctx, trigger) {
      const { net, clients, n } = await begin(ctx, [3, 3, 3, 3], { delayMs: 400 });
      for (let i = 0; i < 25; i++, await sleep(net.random.between(2500, 3250))) {
        await ctx.rec.call(n[3], "tree", "/v1/tree");
        if (trigger) await net.kill(n[3], "engine", "SIGTERM"), net.start(n[3]);
      }
      await clients.close();
    },
  },
  B9: {
    title: "four nodes that are cut off together while blocks are mined serve their old head without end",
    breaks: /6 blocks behind for 60 block times/,
    async play(ctx, trigger) {
      const { net, clients, n } = await begin(ctx, [3, 3, 0, 0, 0, 0], {}, 0);
      await sleep(15_000);
      ctx.story("a group with no miner is cut off");
      net.cut([n.slice(trigger ? 2 : 3)]);
      await sleep(100_000);
      net.heal();
      await net.plan(5000);
      await clients.settled();
      await clients.close();
    },
  },
  B10: {
    title: "a node that missed a postponement serves its long-dead terminal block as the head when the real handoff comes",
    breaks: /stops saying syncing/,
    async play(ctx, trigger) {
      const { net, clients, n } = await begin(ctx, [4, 4, 4, 0], { delayMs: 300 }, 0);
      await sleep(12_000);
      await net.plan(8000);
      ctx.story("the handoff is put off");
      await net.plan(50_000, trigger ? n.slice(0, 3) : n);
      await until(120_000, () => clients.seen.get(n[0]).body.terminal);
      await clients.watch([n[3]], 6000, 3);
      await clients.settled();
      if (trigger) await net.install(n[3]);
      await clients.close();
    },
  },
};
