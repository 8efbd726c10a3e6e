// With periods of seconds: stake that is silent is suspended and returns, and new rules come while one node keeps the old program.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export const needsLab = true;
const [SLOT_MS, PERIOD_SLOTS, NOTICE_SLOTS] = [500, 64, 40];

export default async function (ctx) {
  const { rec } = ctx;
  // Each order takes one version away. Only a genesis of the first release, which names no version, has suspension.
  const specs = [7, 7, 7, 1, 1, 1].map((validators, i) => ({ validators, mines: i === 0, lab: true, orders: ["old_program", "old_program"] }));
  const net = (ctx.net = new Net(ctx, specs, { slotMs: SLOT_MS, beacon: { version: undefined, epoch_slots: 4, suspension_slots: PERIOD_SLOTS, notice_slots: NOTICE_SLOTS } }));
  const { nodes: n } = net;
  const [absent, old] = n.slice(4);
  const clients = (ctx.clients = new Clients(ctx, net));
  const poll = (limitMs, node, route, find) => until(limitMs, async () => (await sleep(400), find((await rec.call(node, route, `/v1/${route}`)).body ?? {})));
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 3, reads: 6 });
  await clients.settled();
  await clients.recover("P68");

  ctx.story("one validator stops");
  await net.kill(absent);
  const stoppedAt = rec.now();
  const suspended = await poll(150_000, n[0], "validators", ({ validators }) => validators?.some((v) => v.suspended) && validators.filter((v) => v.suspended));
  rec.trial("P65", "the silent validator alone is suspended, with its stake whole", suspended?.map(({ key, stake }) => [key, stake]), [[absent.keys[0], "1000000"]]);
  // It has over 3% of the set, so one period is not enough.
  rec.trial("P65", "it is not suspended within a period", rec.now() - stoppedAt > PERIOD_SLOTS * SLOT_MS, true);
  ctx.story("it returns");
  net.start(absent);
  rec.trial("P65", "it is reinstated by itself", await poll(90_000, n[0], "validators", ({ validators }) => validators?.every((v) => !v.suspended && v.stake === "1000000")), true);

  ctx.story("all but one are upgraded, in turn");
  const versions = ({ consensus }) => consensus?.versions;
  let readyAt;
  for (const node of n.slice(0, 5)) {
    if (n.indexOf(node) === 3) rec.trial("P65", "87.5% give no notice", (await poll(5000, node, "handoff", versions))?.change_at_ms, null), (readyAt = rec.now());
    await net.kill(node);
    node.orders = [];
    net.start(node);
    await clients.recover("P65", [node]);
  }
  const changeAtMs = await poll(60_000, old, "handoff", (body) => versions(body)?.change_at_ms);
  rec.trial("P65", "the old program is warned", changeAtMs > rec.now(), true);
  rec.note("outdated", { node: old.name, changeAtMs });
  rec.trial("P111", "a status gives the notice", await poll(5000, n[0], "status", ({ notice }) => notice?.version), 2);
  rec.trial("P65", "the new rules come", await poll(90_000, n[0], "status", (body) => body.protocol_version === 2 && body.min_fee === "1"), true);
  rec.trial("P65", "they do not come before the notice is over", rec.now() - readyAt > NOTICE_SLOTS * SLOT_MS, true);
  rec.trial("P65", "the old program stops, and says why", await poll(20_000, old, "handoff", ({ sync }) => sync?.syncing && /knows only version 1/.test(sync.reason)), true);
  await clients.watch([old], 8000, 200);
  await net.kill(old);
  old.orders = [];
  net.start(old);
  await clients.recover("P65");
  await clients.close();
}
