// Counted feeds, webhooks, requests and payrolls, beside nodes that lie about extracts, while the true nodes fail.
import fs from "node:fs";
import { Clients } from "../drive/clients.js";
import { standIn } from "../drive/liar.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";
import { Tills } from "../drive/tills.js";
import { Webhooks } from "../drive/webhooks.js";
import { episodes } from "./bundles.js";

const isExtract = (path) => path.includes("/extract");

// Most of these lies are made of true proofs: of later entries only, of another account, or of an earlier moment.
function liesAbout({ accounts, random }) {
  const firsts = new Map();
  const stale = (key, content) => (firsts.get(key)?.length ? firsts : firsts.set(key, content)).get(key);
  const flip = (content, at = random.between(0, content.length)) => content.map((byte, i) => byte ^ (i === at));
  const asks = [(path) => path.replace(/(?<=from=)\d+/, (from) => Number(from) + 4).replace("whole_day=true", "whole_day=false"), (path) => path.replace(/larch1\w+/, accounts[5].address)];
  const spoils = [(path, content) => stale(path.split("?")[0], content), () => Buffer.alloc(0), (path, content) => flip(content)];
  return [...asks.map((ask) => ({ ask: (path) => (isExtract(path) ? ask(path) : path) })), ...spoils.map((spoil) => ({ spoil: (path, content) => (isExtract(path) ? spoil(path, content) : content) }))];
}

async function refuseWebhooks({ rec, net }, merchants) {
  const answers = [[429, { "retry-after": "9" }], [410]];
  const webhooks = new Webhooks(merchants, "refused", [net.accounts[14].address], () => answers.shift() ?? [200]);
  const { hooks } = webhooks;
  await webhooks.during(async () => (await until(120_000, () => hooks[1]), sleep(40_000)));
  rec.trial("P87", "webhooks waits out Retry-After, and rests after 410", [hooks[1]?.at - hooks[0]?.at >= 9000, hooks.length], [true, 2]);
  return async () => {
    await webhooks.drain({ promise: "P87" });
    fs.truncateSync(net.path("refused.cursor"), fs.statSync(net.path("refused.cursor")).size >> 1);
    const { ended } = await webhooks.spawn();
    rec.trial("P87", "webhooks refuses a cursor file that was cut short", await Promise.race([ended, sleep(20_000)]), 1);
    webhooks.close();
  };
}

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net({ ...ctx, bare: true }, [3, 3, 3, 3, 0].map((validators, i) => ({ validators, mines: i === 0, lab: true })), { delayMs: 40 }));
  const { random, nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 10_000 });
  clients.start({ payments: 6, reads: 4, bundles: 2 });
  await clients.settled();
  await clients.recover("P68");
  await Promise.all(n.map((node) => net.copy(node, "early")));

  const liars = await Promise.all(liesAbout(net).map((lie, i) => standIn(n[i], lie)));
  const merchants = new Merchants(ctx, net, clients, [...liars, n[1], n[3], n[4]]);
  const tills = new Tills(ctx, merchants);
  // The first earns fees. The last is counted only after the first fault, while its feed is being followed.
  const counted = [2, 10, 13].map((i) => net.accounts[i]);
  const count = async ({ seed }) => {
    const { exit, stderr } = await rec.run(["count", "--key", net.keyFile(`${seed.slice(0, 8)}.key`, seed), "--sponsor", merchants.payerKey, ...merchants.flags("books")]);
    rec.trial("P103", "count exits 0", exit, 0, stderr);
  };
  await Promise.all(counted.slice(0, 2).map(count));
  const since = new Date(rec.now()).toISOString();
  for (const memo of ["=1+1", "+1", "-1", "@A1"]) clients.go(clients.settle(clients.sign("retried", { payee: counted[1].address, memo: Buffer.from(memo).toString("hex") })));
  const read = (address, nodes, labels) => Promise.all([
    rec.run(["statement", address, "--timeout=15s", ...random.pick([[], ["--from", since]]), ...merchants.flags("books", nodes)], { verb: "statement", address, isCounted: true, ...labels }),
    rec.run(["find", address, "--since", since, "--limit=1000", "--timeout=15s", ...merchants.flags("books", nodes)], { verb: "list", address, sinceMs: Date.parse(since) }),
  ]);

  let [isOpen, isHung] = [true, true];
  const repeat = async (act) => {
    for (let i = 0; isOpen; i++, await sleep(1000)) await act(i);
  };
  const [hung, ...beside] = [4, 6, 8, 9].map((i) => net.accounts[i].address);
  const shared = new Webhooks(merchants, "shared", [hung, ...beside], (address) => (isHung && address === hung ? undefined : [200]));
  const singles = counted.map(({ address }, i) => new Webhooks(merchants, `counted-${i}`, [address]));
  const work = Promise.all([
    refuseWebhooks(ctx, merchants),
    ...[shared, ...singles].map((webhooks) => webhooks.keepKilling(() => isOpen)),
    repeat((i) => tills.payroll(i)),
    ...[counted[1], merchants.shop].map(({ address }, till) => repeat((i) => tills.sell(i + 4 * till, address))),
    repeat(() => read(random.pick(counted).address)),
    repeat((i) => read(random.pick(counted).address, [liars[i % liars.length]], { noneHonest: true })),
  ]);
  await ctx.play(episodes(ctx), async () => (await clients.recover("P59"), await count(counted[2]), sleep(4000)));
  isOpen = false;
  const [endRefusals] = await work;

  ctx.story("all is calm, and everything is owed");
  const asked = [];
  const watched = await standIn(n[0], { ask: (path) => (asked.push(path), path) });
  await Promise.all([
    endRefusals(),
    tills.renamePayroll(),
    merchants.verifyRespelled(rec.events.findLast(({ route, status, body }) => route === "receipt" && status === 200 && body.outcome === "applied").body),
    ...singles.map((webhooks) => webhooks.drain({ promise: "P103" })),
    shared.drain({ addresses: beside, promise: "P104", besideHung: true }).then(() => ((isHung = false), shared.drain({ promise: "P104" }))),
    ...liars.map(async (liar, i) => {
      const runs = await read(counted[i % counted.length].address, [liar, n[0]]);
      rec.trial("P103", `one honest node is enough beside liar ${i}`, runs.map(({ exit }) => exit), [0, 0], runs.map(({ stderr }) => stderr));
    }),
    ...counted.map(({ address }) => rec.run(["statement", address, "--format=books", ...merchants.flags("books").slice(0, -1)], { verb: "books", address })),
    rec.run(["find", counted[1].address, "--since=-1m", ...merchants.flags("books", [watched])]).then(({ exit }) =>
      rec.trial("P103", "a counted account's list is read from extracts, and no whole block", [exit, asked.some(isExtract), asked.filter((path) => /ledger(?!.*headers=true)/.test(path))], [0, true, []])),
  ]);
  [shared, ...singles, watched, ...liars].forEach((server) => server.close());
  await clients.close();
}
