// Operators who install nothing: plans that their nodes must follow, files that must wait, and a day that only half of the stake has.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

const DAY = 86_400_000;

export default async function (ctx) {
  const { rec } = ctx;
  const flags = [[], [], [], [], ["--manual-plans", "--consensus.hide-release"]];
  const net = (ctx.net = new Net(ctx, [4, 4, 3, 3, 1].map((validators, i) => ({ validators, mines: i % 2 === 0, flags: flags[i] })), { delayMs: 30 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const reportOf = async (node) => (await rec.call(node, "handoff", "/v1/handoff")).body;
  const haveNewest = (nodes) => Promise.all(nodes.map(async (node) => (await reportOf(node))?.network_file.sequence === net.file.sequence));
  const follow = async (what, nodes) => rec.trial("P123", what, await until(30_000, async () => (await haveNewest(nodes)).every(Boolean)), true);
  const wait = async (what, nodes) => (await sleep(12_000), rec.trial("P123", what, (await haveNewest(nodes)).some(Boolean), false));
  // Each group of laggards is its number of validators, whether it is absent, and whether it names a release.
  const callRoll = async (what, node, want) => {
    let got;
    await until(60_000, async () => {
      const { body } = await rec.call(node, "rollCall", "/v1/roll-call");
      got = body?.laggards?.map(({ validators, absent, release }) => [validators, absent, Boolean(release)]).sort();
      return String(got) === String(want) || sleep(900);
    });
    rec.trial("P125", what, got, want);
  };
  await net.create();
  clients.start({ payments: 4, reads: 8 });
  await clients.recover("P68");
  await callRoll("with one file everywhere, nobody lags", random.pick(n), []);

  ctx.story(`a plan with three days' notice is installed on ${n[0].name} alone, while ${n[3].name} is down`);
  await net.kill(n[3]);
  await net.plan(3 * DAY, [n[0]]);
  await follow("a plan with a day's notice is followed", n.slice(1, 3));
  await wait("with manual_plans it is not", [n[4]]);
  await callRoll("the node that is down, and the one without the plan, are named", n[1], [[1, false, false], [3, true, true]]);
  net.start(n[3]);
  await clients.recover("P68");
  await follow("a node that was down follows it once it has caught up", [n[3]]);

  ctx.story("a plan with an hour's notice, and then one that puts the day off");
  await net.plan(DAY / 24, [n[0]]);
  await wait("a plan with an hour's notice waits", n.slice(1));
  await net.plan(4 * DAY, [n[0]]);
  await follow("a postponement is followed", n.slice(1, 4));

  ctx.story("a postponement that also changes something else, and then a plain one");
  net.file = { ...net.file, checkpoint_lifetime_ms: net.file.checkpoint_lifetime_ms - DAY };
  await net.plan(5 * DAY, [n[0]]);
  await wait("a file that changes more than the threshold waits", n.slice(1));
  await net.plan(6 * DAY, [n[0]]);
  await wait("and holds back a later one", n.slice(1));
  for (const node of n.slice(1)) await net.install(node);

  ctx.story("only half of the stake installs the day, and the others mine past it");
  const sleepers = n.slice(2);
  await net.plan(30_000, n.slice(0, 2));
  const { threshold } = net.file.handoff;
  rec.note("planOfAThird", { threshold, nodes: sleepers.map(({ name }) => name) });
  if (!(await until(120_000, async () => (await sleep(400), Number((await reportOf(n[2]))?.work?.total_work) > Number(threshold) + 3 * net.difficulty))))
    throw new Error("nobody mined past the plan, so the case was not played");
  await clients.watch(sleepers, 10_000, 200);
  await callRoll("those without the day are named while nothing is final", n[0], [[1, false, false], [6, false, true]]);
  for (const node of sleepers) await net.install(node);
  await clients.settled();
  await clients.recover("P76");
  await clients.close();
}
