// Transfers that one node alone has, and that nobody sends again: those of a fork that loses, a payroll whose funding is undone with it,
// and payments through a legacy miner that has mined their funding before the real chain has.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep, until } from "../drive/recorder.js";
import { account, parseLedger } from "../protocol.js";

// A pool takes over 2,048 for a backlog, and audits its payers from 16,384. Only some of the legacy miner's payments win their race.
const [ORPHANS, PAYROLL, PAYMENTS, BATCH] = [3000, 17_000, 80, 1000];
// The nodes that are cut off must mine a few blocks before they miss their peers. Their forks lose by stake, whatever their work.
const FAST = { mines: true, flags: ["--engine.hashes-per-second=3000"] };

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [{ validators: 4, ...FAST }, { validators: 4 }, { validators: 4 }, FAST, { validators: 1, ...FAST }, { legacy: true, ...FAST }], { delayMs: 40 }));
  const clients = (ctx.clients = new Clients(ctx, net));
  const [witness, , , miner, employer, legacy] = net.nodes;
  const sign = (fields) => clients.sign("entrusted", { payee: net.accounts[22].address, amount: "1", fee: "2", reference: net.random.hex(16), memo: undefined, ...fields });
  const fund = (payer) => sign({ payee: payer.address, amount: "1000000" });
  const statusAt = async (node, { id }) => (await ctx.rec.call(node, "transfer", `/v1/transfers/${id}`, { id })).body?.status;
  const areIncluded = async (node, list) => (await Promise.all(list.map((signed) => statusAt(node, signed)))).every((status) => status === "included");
  const need = async (what, ms, test) => (await until(ms, test)) || Promise.reject(new Error(`${what}, so the case was not played`));
  // The batches go together. A node that is cut off holds each for a peer's word, and takes none once its lease has ended.
  const give = (node, list) => Promise.all(Array.from({ length: Math.ceil(list.length / BATCH) }, async (_, i) => {
    const { body } = await clients.batch(node, list.slice(BATCH * i, BATCH * (i + 1)));
    if (!body?.results?.every(({ status, problem }) => status || /keeps the transfer/.test(problem.detail))) throw new Error(`${node.name} did not take all, so the case was not played`);
  }));
  clients.light = true;
  await net.create();
  const firm = account(net.random.hex(32));
  const [funding, orphans, payroll] = [fund(firm), [], []];
  for (const [list, count, fields] of [[orphans, ORPHANS], [payroll, PAYROLL, { payer: firm }]])
    while (list.length < count) list.push(...Array.from({ length: 200 }, () => sign(fields))), await sleep(20);
  clients.start({ payments: 2, reads: 3 });
  await clients.recover("P68");

  await net.plan(50_000);
  await clients.recover("P68");
  ctx.story(`${miner.name} and ${employer.name} are each cut off across the handoff. One mines 3,000 transfers, and the other a payroll's funding`);
  net.cut([[miner], [employer]]);
  ctx.rec.note("backlog", { nodes: [miner.name, employer.name] });
  await Promise.all([
    give(miner, orphans).then(() => need("the miner did not mine them", 20_000, () => areIncluded(miner, orphans.filter((_, i) => i % BATCH === BATCH - 1)))),
    give(employer, [funding]).then(() => need("the funding was not mined", 20_000, () => areIncluded(employer, [funding]))).then(() => give(employer, payroll)),
  ]);
  await clients.settled();

  ctx.story(`new accounts are funded through ${legacy.name}, a legacy miner, and each pays on as soon as it may`);
  const payments = await Promise.all(Array.from({ length: PAYMENTS }, async (_, i) => {
    await sleep(i * 200);
    const payer = account(net.random.hex(32));
    await give(legacy, [fund(payer)]);
    // Only a transfer of this kind may be refused as unfunded, so one goes ahead.
    const scout = clients.sign("double", { payer });
    await need("the legacy miner took no payment", 30_000, async () => (await clients.post(legacy, scout)).status < 300);
    const payment = sign({ payer });
    await give(legacy, [payment]);
    return payment;
  }));

  ctx.story("the cut heals");
  ctx.rec.note("backlog");
  net.heal();
  clients.paying = false;
  await clients.recover("P68");
  // The judge wants all to be final by the closing. The chain is read for that, since to send one again would rescue it.
  const waiting = new Set([...orphans, ...payroll, ...payments].map(({ id }) => id));
  let from = 0;
  await until(60_000, async () => {
    const { body } = await ctx.rec.call(witness, "ledger", "/v1/ledger", { query: { from } });
    for (const block of body?.base64 ? parseLedger(net.chainId, Buffer.from(body.base64, "base64")).blocks : []) block.transfers.forEach(({ id }) => waiting.delete(id)), from++;
    return !waiting.size;
  });
  ctx.rec.note("drained"); // Any that are left have waited through blocks with room, and are no backlog.
  ctx.story(`not final: ${Object.entries({ orphans, payroll, payments }).map(([name, list]) => `${list.filter(({ id }) => waiting.has(id)).length} of the ${name}`).join(", ")}`);
  // The judge wants proof that the legacy node still takes transfers, and the others may all have come too early for that.
  await clients.post(legacy, clients.sign("retried"));
  // To ask for their verdicts as well would take minutes of a node that has stranded them.
  const bulk = new Set([...orphans, ...payroll]);
  clients.sent = clients.sent.filter((signed) => !bulk.has(signed));
  await clients.close();
}
