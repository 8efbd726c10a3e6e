import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, formatRequest, parseRequest, signerFromSeed, steps, transferId, type Transfer } from "../src/index.js";
import { cosign, memoOf } from "../src/transfer.js";
import { receipts } from "./vectors.js";

const { chain_id: chainId, network } = receipts;
const signer = signerFromSeed(new Uint8Array(32));
const shift = { payee: signer.address, amount: 8000n, reference: "27010000-0000-4000-8000-000000000001" };
const shifts = (count: number) => Array(count).fill(shift);

/** A node that pays each id once, at once, unless it has expired; and a store that never replaces. */
function startBank(busy = false) {
  const [paid, stored] = [new Set<string>(), new Map<string, string>()];
  const take = (transfer: Transfer) => {
    const id = transferId(chainId, transfer);
    if (!paid.has(id) && transfer.expires_at_ms < Date.now())
      return { id, status: "rejected", final: true, reason: "expired" };
    paid.add(id);
    return { id, status: "finalized", final: true, block: {} };
  };
  const fetch = async (_: unknown, { body }: RequestInit = {}) => {
    if (!body) return Response.json({ chain_id: chainId, rules: "upgraded" });
    if (busy) return Response.json({ code: "busy", detail: "" }, { status: 429 });
    const sent = JSON.parse(body as string);
    const event = (transfer: Transfer, index: number) =>
      `data: ${JSON.stringify({ index, status: take(transfer) })}\n\n`;
    return sent.transfers ? new Response(sent.transfers.map(event).join("")) : Response.json(take(sent));
  };
  const save = <Value>(value: Value, name: string): Value => {
    if (!stored.has(name)) stored.set(name, JSON.stringify(value));
    return JSON.parse(stored.get(name)!);
  };
  return { paid, stored, save, client: new Client({ nodes: ["http://bank"], network, trustNodes: true, fetch }) };
}

test("equal rows are each paid, and a repeated transfer is refused", async () => {
  const { client, paid } = startBank();
  const rows = await Promise.all(shifts(501).map((order) => client.sign(signer, order)));
  await assert.rejects(client.settleAll([...rows, rows[3]!]), /rows 3 and 501 have one id/);
  assert.equal(paid.size, 0);
  await client.settleAll(rows);
  assert.equal(paid.size, rows.length);
});

test("pay sends what was saved first, and nothing for another order", async () => {
  const { client, paid, save } = startBank();
  const pay = (amount: bigint) =>
    client.pay(signer, { payee: shift.payee, amount }, { save: (t) => save(t, "invoice") });
  const outcomes = await Promise.all([pay(5n), pay(5n)]);
  await assert.rejects(pay(6n), /other orders/);
  assert.deepEqual([paid.size, ...outcomes.map(({ status }) => status)], [1, "finalized", "finalized"]);
});

for (const [name, saved, awayMs] of [
  ["before saving", false, 0],
  ["before sending", true, 0],
  ["until it has expired", true, 3_600_000],
] as const) {
  test(`a payroll that is cut short ${name}, and run again twice at once, pays each row once`, async (t) => {
    let nowMs = Date.now() + 120_000;
    t.mock.method(Date, "now", () => nowMs);
    const { client, paid, save } = startBank();
    const dying = (batch: Transfer[], part: string) => {
      if (part !== "1-0") return save(batch, part);
      if (saved) save(batch, part);
      throw new Error("killed");
    };
    await assert.rejects(client.payAll(signer, shifts(1007), { save: dying }), /row 500 on: killed/);
    assert.equal(paid.size, 500);
    // A new process does not know which times the first one used. Nor does this, once the clock has been past them.
    nowMs += 120_000;
    await client.sign(signer, shift);
    nowMs += awayMs - 120_000;
    for (const totals of await Promise.all([1, 2].map(() => client.payAll(signer, shifts(1007), { save })))) {
      assert.deepEqual(totals, { finalized: 1007, rejected: 0, unknown: 0 });
    }
    await assert.rejects(client.payAll(signer, shifts(1008), { save }), /other orders/);
    assert.equal(paid.size, 1007);
  });
}

test("a payroll signs no more than it has room to send, and counts the rest as unknown", async () => {
  const { client, stored, save } = startBank(true);
  const totals = await client.payAll(signer, shifts(100_000), {
    save,
    // On a starved machine, signing one batch can outlast the short timeout.
    get timeoutMs() {
      return stored.size < 16 ? 120_000 : 3000;
    },
  });
  assert.deepEqual([stored.size, totals], [16, { finalized: 0, rejected: 0, unknown: 100_000 }]);
});

test("a request is read as a scanner types it", () => {
  const uri = formatRequest(chainId, shift);
  assert.deepEqual(parseRequest(chainId, `${uri.replace("larchmont", "LARCHMONT")}\r\n`), parseRequest(chainId, uri));
});

test("a payroll pays each row as it was read, though its reader reuses its steps and cosigners", async () => {
  const { client, stored, save } = startBank();
  const others = [1, 2, 3].map((seed) => signerFromSeed(new Uint8Array(32).fill(seed)));
  const wanted = others.map(({ address }, row) => steps.pay(address, signer.address, BigInt(row + 1)));
  function* orders() {
    const order = { steps: [{ ...wanted[0]! }], cosigners: [signer] };
    for (const [row, other] of others.entries()) {
      Object.assign(order.steps[0]!, wanted[row]);
      order.cosigners[0] = other;
      yield order as never;
    }
  }
  assert.equal((await client.payAll(signer, orders(), { save })).finalized, 3);
  const signed = (JSON.parse(stored.get("0-0")!) as Transfer[]).flatMap(({ bundle }) => bundle!.steps);
  assert.deepEqual(signed, wanted);
});

test("a memo with no room for its salt is paid only if its transfer was saved", async () => {
  const { client, paid, save } = startBank();
  const long = { ...shift, memo: "x".repeat(147) };
  const unsalted = async (lifeMs: number) =>
    cosign(chainId, signer, {
      ...(await client.sign(signer, shift)),
      memo: memoOf(long),
      expires_at_ms: Date.now() + lifeMs,
    });
  const pay = (order: typeof shift, name: string) => client.pay(signer, order, { save: (t) => save(t, name) });
  const payAll = (order: typeof shift, name: string) =>
    client.payAll(signer, [order], { save: (batch, part) => save(batch, name + part) });
  save(await unsalted(50_000), "old");
  save([await unsalted(80_000)], "old0-0");
  save([await unsalted(-60_000)], "stale0-0");
  for (let run = 0; run < 2; run++) {
    assert.equal((await pay(long, "old")).status, "finalized");
    assert.deepEqual(await payAll(long, "old"), { finalized: 1, rejected: 0, unknown: 0 });
    assert.deepEqual(await payAll(long, "stale"), { finalized: 0, rejected: 1, unknown: 0 });
    await assert.rejects(client.pay(signer, long), /shorten it/);
    await assert.rejects(pay(long, "new"), /shorten it/);
    await assert.rejects(payAll(long, "new"), /shorten it/);
    assert.equal(paid.size, 2);
  }
  await assert.rejects(pay(shift, "new"), /in a new place/);
  for (let run = 0; run < 2; run++) assert.equal((await payAll(shift, "new")).finalized, 1);
  assert.equal(paid.size, 3);
});
