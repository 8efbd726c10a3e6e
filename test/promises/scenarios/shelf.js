// Transfers that one node alone has, and keeps only on disk: more mined ones than its mempool indexes, some that a fast clock calls expired,
// some in a backup, and some before a torn end of the log. Nobody sends them again.
import fs from "node:fs";
import { join } from "node:path";
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

// A mempool indexes half as many mined transfers as it has places, and at least 16,384.
const [PLACES, MINED] = [32_768, 19_000];

export default async function (ctx) {
  const { rec } = ctx;
  const FAST = "--engine.hashes-per-second=3000";
  const specs = [{ validators: 5, mines: true, flags: [FAST] }, { validators: 5 }, { validators: 1, lab: true }, { mines: true, lab: true, flags: [FAST, `--engine.pool-transfers=${PLACES}`] }];
  const net = (ctx.net = new Net(ctx, specs, { delayMs: 30 }));
  const [, , keeper, miner] = net.nodes;
  const clients = (ctx.clients = new Clients(ctx, net));
  const sign = (count, fields) => Array.from({ length: count }, () => Object.assign(clients.sign("entrusted", { memo: undefined, reference: net.random.hex(16), ...fields }), { isStored: true }));
  const give = async (node, list) => {
    const { body } = await clients.batch(node, list);
    if (!body?.results?.every(({ status }) => status)) throw new Error(`${node.name} did not take all, so the case was not played`);
  };
  clients.light = true;
  await net.create();
  const batches = [];
  while (batches.length < MINED / 1000) batches.push(sign(1000, { payee: net.accounts[22].address, fee: "2" })), await sleep(20);
  clients.sent = []; // To ask for each one's verdict at the closing would take minutes.
  clients.start({ payments: 2, reads: 5 });
  await clients.recover("P68");
  await net.plan(50_000);
  await clients.recover("P68");

  ctx.story(`${miner.name} is cut off across the handoff, mines ${MINED} transfers, and loses power`);
  net.cut([[miner]]);
  rec.note("backlog");
  for (const list of batches) await give(miner, list);
  const isMined = async ({ id }) => (await rec.call(miner, "transfer", `/v1/transfers/${id}`, { id })).body?.status === "included";
  if (!(await until(30_000, () => isMined(batches.at(-1).at(-1))))) throw new Error("they were not mined, so the case was not played");
  await clients.settled();
  await net.kill(miner, "engine", "power_loss");
  net.start(miner);
  net.heal();
  await clients.recover("P68");
  await sleep(20_000);
  rec.note("drained");

  const [log, tar] = [join(keeper.home, "mempool"), join(keeper.home, "backup.tar")];
  const restore = async (...lost) => {
    await net.kill(keeper, "engine");
    await net.replaceDisk(keeper, "engine");
    lost.forEach((path) => fs.rmSync(path, { recursive: true })); // This is not noted, since it excuses nothing.
    await rec.must("node", "restore", tar, "--home", keeper.home);
    fs.rmSync(tar);
  };
  const backUp = () => rec.must("node", "backup", tar, "--home", keeper.home);
  for (const [what, meanwhile] of net.random.shuffled([
    ["is backed up, takes more, and is restored", async () => (await backUp(), await give(keeper, sign(20)), restore())],
    ["is backed up, loses its log, and is restored", async () => (await backUp(), restore(log))],
    ["has a clock that is past their expiry, and is restarted so", async () => {
      net.skew(keeper, 15 * 60_000);
      await sleep(8000);
      await net.kill(keeper);
      net.start(keeper);
      await sleep(6000);
      net.skew(keeper, 0);
      await sleep(3000);
    }],
    ["is killed, and its log ends in half a write", async () => {
      await net.kill(keeper, "engine");
      fs.appendFileSync(join(log, fs.readdirSync(log).filter((name) => name.endsWith(".log")).sort().at(-1)), Buffer.from(net.random.hex(100), "hex"));
    }],
  ])) {
    ctx.story(`${keeper.name} is cut off, takes transfers, ${what}`);
    clients.paying = false; // Nobody else may give it anything that a backup would lack.
    await sleep(500);
    net.cut([[keeper]]); // A node that knows that it has no peer may refuse.
    await give(keeper, sign(50, { lifeMs: 10 * 60_000 }));
    await meanwhile();
    net.cut([[keeper]], { resets: true }); // What it had sent is dropped on the way.
    await sleep(200);
    net.start(keeper);
    net.heal();
    clients.paying = true;
    await clients.recover("P68");
    await sleep(5000);
  }
  await clients.close();
}
