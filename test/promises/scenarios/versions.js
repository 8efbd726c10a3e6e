// With periods of seconds: stake that is silent keeps its seat, and new rules come while one node keeps the old program.
import { Clients } from "../drive/clients.js";
import { Net, NEWEST_VERSION } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

const [SLOT_MS, ERA_SLOTS, NOTICE_SLOTS] = [500, 8, 40];

export default async function (ctx) {
  const { rec } = ctx;
  // The order takes one version away.
  const specs = [7, 7, 7, 1, 1, 1].map((validators, i) => ({ validators, mines: i === 0, lab: true, orders: ["old_program"] }));
  const net = (ctx.net = new Net(ctx, specs, { slotMs: SLOT_MS, beacon: { version: NEWEST_VERSION - 1, epoch_slots: 4, era_slots: ERA_SLOTS, notice_slots: NOTICE_SLOTS } }));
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
  await sleep(10 * ERA_SLOTS * SLOT_MS);
  const seats = await poll(5000, n[0], "validators", ({ validators }) => validators?.map(({ stage, stake, suspended }) => [stage, stake, !!suspended]));
  rec.trial("P65", "ten eras later every validator has its seat, and its stake whole", seats, Array(24).fill(["active", "1000000", false]));
  ctx.story("it returns");
  net.start(absent);
  await clients.recover("P65", [absent]);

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
  rec.trial("P111", "a status gives the notice", await poll(5000, n[0], "status", ({ notice }) => notice?.version), NEWEST_VERSION);
  rec.trial("P65", "the new rules come", await poll(90_000, n[0], "status", (body) => body.protocol_version === NEWEST_VERSION), true);
  rec.trial("P65", "they do not come before the notice is over", rec.now() - readyAt > NOTICE_SLOTS * SLOT_MS, true);
  rec.trial("P65", "the old program stops, and says why", await poll(20_000, old, "handoff", ({ sync }) => sync?.syncing && sync.reason.includes(`knows only version ${NEWEST_VERSION - 1}`)), true);
  await clients.watch([old], 8000, 200);
  await net.kill(old);
  old.orders = [];
  net.start(old);
  await clients.recover("P65");
  await clients.close();
}
