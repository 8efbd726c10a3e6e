// A deposit, an exit and its payout under the default withdrawal delay, with which a change of the set waits for a rare seed.
// Slots and epochs are short, so a seed is taken every 256 rounds in place of 4,096. Every node is off for the delay itself.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const { rec } = ctx;
  const specs = [4, 4, 4, 2, 0].map((validators, i) => ({ validators, mines: i === 0, lab: true, flags: ["--history=0s"] }));
  const net = (ctx.net = new Net(ctx, specs, { slotMs: 500, beacon: { epoch_slots: 1 } }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const delayMs = 907200 * net.slotMs;
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 3, reads: 8 });
  await clients.settled();
  await clients.recover("P68");

  ctx.story("a validator joins, and another leaves");
  const genesisKeys = n.flatMap(({ keys }) => keys);
  const [isLeaver, isJoiner] = [({ key }) => key === n[3].keys[0], ({ key }) => !genesisKeys.includes(key)];
  await rec.must("validator", "create", "--home", n[4].home);
  await rec.must("validator", "deposit", "--home", n[4].home, "--key", net.path("owner.key"));
  await rec.must("validator", "exit", "--home", n[3].home, "--key", net.path("owner.key"), "--validator", n[3].keys[0]);
  rec.note("exit", { owner: net.owner.address, stake: "1000000" });
  net.restake(n[3], 1);
  const reaches = (isIt, stage, limitMs) => until(limitMs, async () => {
    await sleep(500);
    const { validators } = (await rec.call(n[0], "validators", "/v1/validators")).body ?? {};
    return validators && validators.find(isIt)?.stage === stage;
  });
  await net.kill(n[1]);
  net.start(n[1]);
  rec.trial("P64", "the leaver has left", await reaches(isLeaver, "left", 300_000), true);
  rec.trial("P64", "the joiner is active", await reaches(isJoiner, "active", 150_000), true);
  net.restake(n[4], 1);

  const gap = async (byMs) => {
    ctx.story(`every node is off for ${(byMs / 3600_000).toFixed(1)} hours`);
    clients.paying = false;
    await sleep(4000);
    await Promise.all(n.map((node) => net.kill(node, "both", random.pick(["SIGKILL", "SIGTERM"]))));
    await sleep(300);
    rec.offsetMs += byMs;
    n.forEach((node) => net.start(node));
    await clients.recover("P59");
    clients.paying = true;
  };
  await gap(delayMs - 3600_000);
  await sleep(12_000);
  rec.trial("P64", "its stake is held through the withdrawal delay", await reaches(isLeaver, "left", 10_000), true);
  await gap(3600_000);
  rec.trial("P64", "it is paid out after the withdrawal delay", await reaches(isLeaver, undefined, 30_000), true);
  await clients.close();
}
