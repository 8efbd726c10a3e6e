// A merchant names two honest nodes, a node of another chain, and liars. Its webhooks begin with `now`, before the handoff.
import fs from "node:fs";
import { Clients } from "../drive/clients.js";
import { standIn } from "../drive/liar.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { Recorder, sleep } from "../drive/recorder.js";

// Each changes whatever it finds of its fields, at any depth of an answer.
const LIES = {
  verdicts: (it) => it.id && it.status && Object.assign(it, it.status === "finalized" ? { status: "rejected", reason: "expired", block: undefined } : { status: "finalized", final: true, reason: undefined }),
  proofs: (it) => typeof it.proof === "string" && (it.proof = it.proof.replace(/(?<=^.{300})./, (digit) => (digit === "0" ? "1" : "0"))),
  rows: (it) => (it.next_cursor && it.transfers?.pop(), it.suggested_fee && (it.suggested_fee = "150")),
  balances: (it) => (it.balance && (it.balance = String(BigInt(it.balance) + 1000n)), it.siblings && (it.leaf = it.leaf.replace(/(.{64}).{2}(.{14})/g, "$1ff$2"))),
};

function walk(value, visit) {
  if (value && typeof value === "object") visit(value), Object.values(value).forEach((inner) => walk(inner, visit));
}

// The other chain has the same accounts, and hands off first. Nothing that it says is recorded.
async function otherChain(ctx) {
  const rec = Object.assign(new Recorder(ctx.rec.program), { env: ctx.rec.env });
  const dir = `${ctx.dir}/other`;
  fs.mkdirSync(dir);
  const other = new Net({ ...ctx, rec, dir }, [{ validators: 3, mines: true }, { validators: 3 }], { blockMs: 500 });
  await other.create({ handoffInMs: 5000 });
  return other;
}

export default async function (ctx) {
  const { rec } = ctx;
  const other = await otherChain(ctx);
  const net = (ctx.net = new Net(ctx, [4, 4, 4, 0].map((validators, i) => ({ validators, mines: i === 0 }))));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 35_000 });
  clients.start({ payments: 5, reads: 4 });
  await clients.recover("P68");
  const liars = await Promise.all(Object.values(LIES).map((lie, i) => standIn(n[i % 3], { lie: (path, body) => walk(body, lie) })));
  const [foreign, honest] = [other.nodes[0], await standIn(n[0], { delayMs: 300 })];
  const merchants = new Merchants(ctx, net, clients, [foreign, ...liars, n[0], n[3]]);
  merchants.start("--from=now");
  await clients.settled();
  await clients.recover("P68");

  const inOrder = (nodes) => merchants.flags("trials", nodes).with(5, nodes.map(({ url }) => url).join());
  for (const [name, bad] of [["another chain", foreign], ...Object.keys(LIES).map((lie, i) => [`a liar about ${lie}`, liars[i]])]) {
    ctx.story(`${name} is named first, beside one distant honest node`);
    const [reference, flags] = [random.hex(16), inOrder([bad, honest])];
    const pay = ["pay", "--key", merchants.payerKey, "--to", merchants.shop.address, "--amount=5000", "--timeout=20s"];
    const { exit, output } = await rec.run([...pay, "--reference", reference, ...flags], { verb: "pay", reference });
    rec.trial("P53", `pay passes over ${name}`, exit, 0);
    const found = await rec.run(["find", output?.id, ...flags], { verb: "find", id: output?.id });
    rec.trial("P51", `find passes over ${name}`, found.output?.status, "finalized", found.stderr);
    const { address } = net.accounts[3];
    for (const [verb, ...more] of [["statement", "--timeout=10s"], ["balance"]]) {
      const { exit, stderr } = await rec.run([verb, address, ...more, ...flags], { verb, address });
      rec.trial("P56", `${verb} passes over ${name}`, exit, 0, stderr);
      await rec.run([verb, address, ...more, ...inOrder([bad])], { verb, address, noneHonest: true });
    }
    // With no honest node there may be no answer, and the rules see that there is no false one.
    await rec.run(["find", output?.id, "--timeout=3s", ...inOrder([bad])], { verb: "find", id: output?.id });
  }

  ctx.story("the merchant's other honest node stops, and then freezes");
  await net.kill(n[3]);
  await sleep(12_000);
  net.start(n[3]);
  await clients.recover("P68");
  net.pause(n[3]);
  await sleep(15_000);
  net.resume(n[3]);
  await merchants.close();
  [honest, ...liars].forEach(({ close }) => close());
  await other.close();
  await clients.close();
}
