// A validator's whole home is put back, signing record and all, and an export is imported twice: while the chain finalizes, and in a stall.
import fs from "node:fs";
import { join } from "node:path";
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [7, 6, 4, 3, 0].map((validators, i) => ({ validators, mines: i === 0 })), { delayMs: 80 }));
  const { random, nodes: [first, second, victim, giver, taker] } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  const password = ["--password-file", net.path("password")];
  fs.writeFileSync(net.path("password"), "a long enough password\n", { mode: 0o600 });
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 3, reads: 6, bursts: true });
  await clients.settled();
  await clients.recover("P68");
  await net.copy(victim, "old");
  await rec.must("validator", "export", "--home", giver.home, "--validator", giver.keys.join(), "--out", net.path("moving.json"), ...password);
  fs.copyFileSync(net.path("moving.json"), net.path("kept.json"));
  await rec.must("validator", "import", net.path("moving.json"), "--home", taker.home, ...password);
  net.restake(giver, 0);
  net.restake(taker, 3);
  await sleep(10_000);

  const putBack = (asImage) => [victim, `is put back whole, from ${asImage ? "an image" : "a copy of its files"}`, async () => {
    const record = () => fs.readFileSync(join(victim.home, "signing/last"));
    const newer = record();
    await net.putBackHome(victim, "old", { asImage });
    if (record().equals(newer)) throw new Error("the record that was put back is not an old one");
    // `adopt` refuses, and changes nothing, if the home trusts its record for every key. A copy is not asked, since that would adopt its keys.
    if (asImage && !/no key without a signing record/.test((await rec.run(["validator", "adopt", "--home", victim.home])).stderr))
      throw new Error("the home does not trust the old record, so no image was played");
  }];
  const importAgain = [taker, "loses its home, and imports the old export again", async () => {
    await net.loseHome(taker);
    for (const key of giver.keys) fs.rmSync(join(taker.home, `keys/validators/${key}.json`));
    fs.copyFileSync(net.path("kept.json"), net.path("moving.json"));
    await rec.must("validator", "import", net.path("moving.json"), "--home", taker.home, ...password);
  }];
  for (const [inStall, asImage] of [[false, true], [true, true], [true, true], [true, false]]) {
    for (const [node, what, spoil] of random.shuffled([putBack(asImage), importAgain])) {
      ctx.story(`${node.name} ${what}; in a stall: ${inStall}`);
      // The node hears the last votes and the others do not hear its own, so it may be alone in having finalized.
      if (inStall) net.links.moreMs = (a, b) => (a === second && b !== node) || (b === second && a !== node) ? 1500 : 0, await sleep(3000), net.cut([[first], [second]], { resets: true }), await sleep(500);
      await net.kill(node);
      await spoil();
      net.links.moreMs = () => 0;
      if (inStall) net.cut([[first]], { resets: true });
      net.start(node);
      await clients.watch([node], inStall ? 12_000 : 4000, 150);
      net.heal();
      await clients.recover("P59");
    }
  }

  // Two thirds need the nodes that have lost their records, and over a third have kept theirs.
  ctx.story("a node dies, and two others lose their signing records");
  await Promise.all([second, victim, taker].map((node) => net.kill(node)));
  for (const node of [victim, taker]) await net.loseHome(node), net.start(node);
  await sleep(12_000);
  const adoption = await rec.run(["validator", "adopt", "--home", victim.home]);
  rec.trial("P59", "`validator adopt` refuses where a waiver will do", [adoption.exit, /nothing was adopted/.test(adoption.stderr)], [1, true]);
  await clients.recover("P59");
  net.start(second);
  await clients.recover("P59");
  await clients.close();
}
