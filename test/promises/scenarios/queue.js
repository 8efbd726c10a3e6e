// Before the handoff, deposits that prove no key take the stake queue's cheap places, and then dearer ones. After it they are refunded, while a node restarts.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";
import { STAKING } from "../protocol.js";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [4, 4, 2].map((validators, i) => ({ validators, mines: i === 0 })), { blockMs: 500 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const held = async (at) => (await sleep(500), (await clients.balance(n[0], STAKING, at)).body?.balance);
  await net.create();
  clients.start({ payments: 2, reads: 6 });
  await clients.recover("P68");
  const before = await held("head");

  ctx.story("8,400 least deposits are sent, and 1,200 that double by the 200");
  let list;
  for (let i = 0; i < 48; i++, await sleep(700)) {
    list = Array.from({ length: 200 }, (_, k) => clients.sign("deposit", { payer: net.accounts[16 + (k % 4)], payee: STAKING, amount: String(1_000_000 * 2 ** Math.max(0, i - 41) + k), fee: "2", memo: random.hex(8).repeat(18) }));
    await until(30_000, async () => (await clients.batch(n[0], list)).status === 200);
  }
  await until(30_000, async () => (await clients.post(n[0], list.at(-1))).body?.status === "included");
  const [small, large] = ["1000000", "500000000000"].map((amount) => clients.sign("deposit", { payer: net.accounts[16], payee: STAKING, amount, memo: "00".repeat(144) }));
  for (const signed of [small, large]) await until(30_000, async () => (await clients.post(n[0], signed)).body?.status === "included");
  await net.plan(3000);
  await clients.settled();
  rec.trial("P64", "a deposit that cannot pay for a place is declined", (await clients.settle(small))?.reason, "deposit_declined");
  rec.trial("P64", "least deposits do not shut out a large one", (await clients.settle(large))?.status, "finalized");

  ctx.story("a node loses its stores while the queue is paid back");
  await net.kill(n[2]);
  await net.replaceDisk(n[2], "both");
  net.start(n[2]);
  await clients.recover("P68");
  await until(200_000, async () => (await held("finalized")) === before);
  rec.note("refundsDue");
  await clients.close();
}
