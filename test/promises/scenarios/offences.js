// Under version 3, 2 of 24 validators sign twice and are paid out, and then 4 of the 22 that are left, while nodes restart. No validator has a fee account.
import fs from "node:fs";
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";

export default async function (ctx) {
  const { rec } = ctx;
  const staked = [7, 6, 5, 2, 4].map((validators, i) => ({ validators, noFeeAccount: true, lab: i > 2, hostile: i > 2 }));
  const net = (ctx.net = new Net(ctx, [{ mines: true }, ...staked], { slotMs: 500, beacon: { version: 3, epoch_slots: 4, withdrawal_delay_slots: 64 } }));
  const { nodes: n, owner: { address: owner } } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 8000 });
  rec.note("feesDue", { owner });
  clients.start({ payments: 4, reads: 6 });
  await refusals(ctx);
  await clients.settled();
  await clients.recover("P68");

  for (const [offender, among] of [[n[4], 24], [n[5], 22]]) {
    const [from, count] = [rec.now(), offender.keys.length];
    const comes = (test) => until(120_000, async () => {
      await sleep(500);
      const { validators } = (await rec.call(n[0], "validators", "/v1/validators")).body ?? {};
      return validators && test(validators.filter(({ key }) => offender.keys.includes(key)));
    });
    ctx.story(`${count} of ${among} sign twice`);
    net.order(offender, ["equivocate"]);
    rec.trial("P84", "they are convicted, and their stakes are still whole", await comes((list) => list.every((v) => v.slashed) && list.map((v) => v.stake)), Array(count).fill("1000000"));
    await net.kill(offender);
    await comes((list) => list.every(({ stage }) => ["ejected", "left"].includes(stage)));
    net.restake(offender, 0);
    ctx.story("a node loses its stores while their stakes are held");
    await net.kill(n[3]);
    await net.replaceDisk(n[3], "both");
    net.start(n[3]);
    await clients.recover("P68");
    rec.trial("P84", "they are paid out", await comes((list) => !list.length), true);
    await sleep(4000);
    rec.note("offence", { from, owner, stake: 1_000_000, count, among });
  }
  await clients.close();
}

async function refusals({ rec, net }) {
  const init = async (name, file, ...flags) => {
    const path = net.path(`${name}.json`);
    fs.writeFileSync(path, JSON.stringify(file));
    return (await rec.run(["network", "sign", path, "--key", net.path("signer.key")])).exit || (await rec.run(["node", "init", "--home", net.path(name), "--network", path, ...flags])).exit;
  };
  const { file } = net;
  const mines = "--engine.hashes-per-second=1000";
  rec.trial("P83", "a miner is refused without a fee account, and taken with one", [await init("unpaid", file, mines), await init("paid", file, mines, `--fee-account=${net.owner.address}`)], [1, 0]);
  rec.trial("P85", "a new genesis cannot ask for suspension", await init("suspends", { ...file, handoff: { ...file.handoff, beacon: { ...file.handoff.beacon, suspension_slots: 43200 } } }), 1);
  rec.trial("P85", "an account needs an address", await init("nameless", { ...file, genesis: { ...file.genesis, accounts: [...file.genesis.accounts, { balance: "5" }] } }), 1);
}
