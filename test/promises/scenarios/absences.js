// A miner returns after under 12 block times, and mines on its old head before any peer but one as stale can answer.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

// A rule needs a lead of 6 blocks, which in so short a time takes luck. Hashing at three times the rate of genesis stands in for that.
const [BLOCK_MS, HASHES] = [2000, 6000];

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [{ validators: 3, mines: true }, { validators: 3 }, { mines: true }, {}, {}], { blockMs: BLOCK_MS, delayMs: 40 }));
  const clients = (ctx.clients = new Clients(ctx, net));
  const [, , miner, companion, relief] = net.nodes;
  const away = [miner, companion];
  await net.create();
  clients.start({ payments: 2, reads: 4 });
  await sleep(10_000);
  await clients.recover("P68");
  for (const node of [miner, relief]) net.set(node, "hashes_per_second", HASHES);
  await net.kill(relief, "engine");

  for (const [part, blockTimes] of [["engine", 9], ["both", 9], ["engine", 7]]) {
    ctx.story(`a miner and one peer (${part}) are away for ${blockTimes} block times, and then reach no other engine for 4 s`);
    await Promise.all(away.map((node) => net.kill(node, part)));
    net.start(relief);
    await sleep(blockTimes * BLOCK_MS);
    await net.kill(relief, "engine");
    net.cut([away], { layer: "engine" });
    away.forEach((node) => net.start(node));
    await clients.watch(away, 4000, 50);
    net.heal();
    await Promise.all([clients.watch(away, 2000, 50), clients.recover("P68")]);
  }
  net.start(relief);
  await net.plan(5000);
  await clients.settled();
  await clients.close();
}
