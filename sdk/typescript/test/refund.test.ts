// Refunds in virtual time. client/refund_test.go plays the same floods, and expects the same fees.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { refundRows } from "../src/bundle.js";
import { hash, toHex } from "../src/bytes.js";
import type { Grant } from "../src/api.js";
import { grantId } from "../src/grant.js";
import { cosign, decodeAddress, type BundleOrder, type Order, type RefundOptions, type Signer } from "../src/index.js";
import { Client, salesOf, signerFromSeed, signOffline, steps, transferId, type Transfer } from "../src/index.js";
import { accountKey } from "../src/receipt/balance.js";
import { LEDGER_HEADER_BYTES } from "../src/receipt/header.js";
import { proofOf, runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const { chain_id: chainId, network } = receipts;
const [customer, seller] = [signerFromSeed(new Uint8Array(32)), signerFromSeed(new Uint8Array(32).fill(9))];
const least = BigInt(network.genesis.min_fee);
const MINUTE_MS = 60_000;
const problem = (code: string) => Response.json({ code, detail: "" }, { status: 409 });

/**
 * A chain whose block 1 has a sale of 1,000 from before version 3. It finalizes each refund step at once, and turns away
 * a bid below the floor. The liar suggests `lie`, and either node may refuse what it is sent.
 */
async function startChain(t: TestContext, order: Order | BundleOrder = { payee: seller.address, amount: 1000n }) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 0 });
  const chain = {
    aheadMs: 0,
    floor: least,
    suggested: least,
    lie: least,
    crowd: 0n,
    balance: 1_000_000n,
    refunded: 0n,
    pruned: false,
    isOld: true,
  };
  const now = () => Date.now() - chain.aheadMs;
  t.mock.method(performance, "now", now);
  const refusals: Record<string, string | undefined> = {};
  const sold = await signOffline(network, customer, order);
  const id = transferId(chainId, sold);
  const reference = hash("larchmont/refund/v1", [Buffer.from(id, "hex")]).slice(0, 32);
  const taken: (Transfer & { id: string; outcome: string })[] = [];
  const rows = new Map<string, bigint>();
  const statusOf = (id: string) => {
    const i = taken.findIndex((transfer) => transfer.id === id);
    const applied = { status: "finalized", block: { height: i + 2 }, transfer: i < 0 ? sold : taken[i] };
    return Response.json({ id, final: true, ...applied });
  };
  const post = (bundle: Transfer) => {
    const id = transferId(chainId, bundle);
    if (taken.some((other) => other.id === id)) return statusOf(id);
    if (BigInt(bundle.fee) < 3n * chain.floor) return problem("busy");
    for (const step of bundle.bundle!.steps) {
      const { total, mark } = refundRows(step);
      rows.set(mark, 1n).set(total, (rows.get(total) ?? 0n) + BigInt(step.amount));
      chain.refunded += BigInt(step.amount);
    }
    taken.push({ ...bundle, id, outcome: "applied" });
    return statusOf(id);
  };
  const fetch = async (text: unknown, { body }: RequestInit = {}) => {
    const { host, pathname: path, searchParams: query } = new URL(String(text));
    const height = taken.length + 2;
    if (body) return refusals[host] ? problem(refusals[host]) : post(JSON.parse(body as string) as Transfer);
    if (path === "/v1/status") {
      const fees = { min_fee: `${least}`, suggested_fee: `${host === "liar" ? chain.lie : chain.suggested}` };
      return Response.json({ chain_id: chainId, rules: "upgraded", syncing: false, time_ms: now(), ...fees });
    }
    if (path.startsWith("/v1/accounts/")) {
      const transfers = taken.map((transfer, i) => ({
        ...{ ...transfer, kind: "transfer", steps: transfer.bundle?.steps },
        ...{ cursor: `${i + 2}-1`, block: { height: i + 2 } },
      }));
      return Response.json({
        block: { height },
        transfers: transfers.filter((entry) => entry.reference === query.get("reference")),
        ...(chain.pruned && { history_missing: { below_height: 9 } }),
      });
    }
    if (query.get("from") === "1") {
      const run = Buffer.from(await runOf(1, 0, [sold]).arrayBuffer());
      if (!chain.isOld) run.writeUInt32LE(2, 12 + 301); // The header's version.
      return new Response(run);
    }
    if (path.startsWith("/v1/transfers/")) return statusOf(path.slice(-64));
    const crowd = Array(chain.crowd ? 512 : 0).fill({ ...sold, fee: `${chain.crowd * least}` });
    const run = runOf(height, now() + 3000, crowd);
    if (path === "/v1/ledger") return run;
    rows.set(toHex(accountKey(decodeAddress(seller.address))), chain.balance);
    return proofOf(height, now() + 3000, rows);
  };
  const client = new Client({ nodes: ["http://liar", "http://honest"], network, trustNodes: true, fetch });
  return Object.assign(chain, {
    refusals,
    rows,
    /** For each bundle, what it returned of which steps of the sale. */
    parts: () =>
      taken.map(({ bundle }) => bundle!.steps.map(({ amount, sale_step = 0 }) => `${amount} of ${sale_step}`)),
    /** The multiples of the least fee that the bundles paid. */
    feesPaid: () => taken.flatMap(({ bundle, fee }) => (bundle ? [BigInt(fee) / least / 3n] : [])),
    /** Finalizes a plain transfer that has the reference of the sale's refund. */
    async addPlain(from: Signer, payee: string, amount: string, outcome = "applied") {
      const terms = { payer: from.address, payee, amount, fee: `${taken.length}`, reference, expires_at_ms: 1 };
      const plain = await cosign(chainId, from, terms);
      taken.push({ ...plain, id: transferId(chainId, plain), outcome });
      return taken.at(-1)!.id;
    },
    /** Finalizes a refund of 1 under the reference of the whole, as a till might. */
    async addToken(saleStep = 0) {
      const step = steps.refund(salesOf(sold, seller.address)[saleStep]!, 1n, reference);
      post(await signOffline(network, seller, { steps: [step], reference }));
    },
    /** Moves the clock on until the refund has an outcome. */
    async refund(options: RefundOptions = {}) {
      const work = client.refund(seller, id, { timeoutMs: 5 * MINUTE_MS, ...options });
      const done = work.then(Boolean, Boolean);
      while (!(await Promise.race([done, new Promise((turn) => setImmediate(turn, false))]))) t.mock.timers.tick(100);
      return work;
    },
  });
}

const part = { amount: 300n, reference: "07".repeat(16) };

test("an old sale is refunded once, whoever asks and whenever", async (t) => {
  const chain = await startChain(t);
  await chain.addPlain(seller, customer.address, "1000", "declined"); // None of these is the sale's refund.
  await chain.addPlain(customer, seller.address, "1000");
  await chain.addPlain(seller, seller.address, "1");
  for (const options of [part, {}, {}, part]) {
    assert.equal((await chain.refund(options)).status, "finalized");
    t.mock.timers.tick(11 * MINUTE_MS);
  }
  assert.deepEqual([chain.refunded, chain.feesPaid()], [1000n, [1n, 1n]]);
});

test("a sale of two steps is refunded in parts, each once", async (t) => {
  const chain = await startChain(t, { steps: [600n, 400n].map((n) => steps.pay(customer.address, seller.address, n)) });
  const parts = [500n, 250n, 50n].map((amount, i) => ({ amount, reference: `0${i + 1}`.repeat(16) }));
  for (const options of [...parts, ...parts]) assert.equal((await chain.refund(options)).status, "finalized");
  await assert.rejects(chain.refund({ ...parts[1], amount: 100n }), /already returned 250/);
  await assert.rejects(chain.refund(part), /200 is left of the sale's 1000/);
  assert.equal((await chain.refund()).status, "finalized");
  assert.deepEqual(chain.parts(), [["500 of 0"], ["100 of 0", "150 of 1"], ["50 of 1"], ["200 of 1"]]);
});

test("an old sale that was refunded plainly is not refunded again", async (t) => {
  const chain = await startChain(t);
  const plain = await chain.addPlain(seller, customer.address, "1000");
  const repeat = await chain.refund();
  assert.ok(repeat.status === "finalized" && repeat.id === plain);
  await assert.rejects(chain.refund(part), /returned the whole sale/);
  chain.pruned = true;
  assert.deepEqual([(await chain.refund()).status, chain.refunded], ["unknown", 0n]);
});

for (const lie of [undefined, "unfunded"]) {
  test(`a refund outbids a flood that a liar hides, and is still paid once; the liar says ${lie}`, async (t) => {
    const chain = await startChain(t);
    [chain.floor, chain.suggested, chain.refusals.liar] = [4n * least, 4n * least, lie];
    for (const _ of [1, 2]) assert.equal((await chain.refund()).status, "finalized");
    assert.deepEqual(chain.feesPaid(), [4n]);
  });
}

for (const [price, fee] of [
  [0n, 4n],
  [1n, 4n],
  [5n, 20n],
  [90n, 100n],
] as const) {
  test(`a refund is raised only as far as blocks bear out: their price is ${price} times the least fee`, async (t) => {
    const chain = Object.assign(await startChain(t), { floor: 2n * least, lie: 100n * least, crowd: price });
    assert.equal((await chain.refund()).status, "finalized");
    assert.deepEqual(chain.feesPaid(), [fee]);
  });
}

/** A node that gives an old time and old blocks looks just as an honest one does from a fast clock. */
async function startBehind(t: TestContext, isOld: boolean, order?: BundleOrder) {
  const chain = Object.assign(await startChain(t, order), { aheadMs: 11 * MINUTE_MS, isOld });
  t.mock.timers.tick(12 * MINUTE_MS);
  return chain;
}

const till = { keys: [seller.address], threshold: 1, kinds: ["refund"], limit: "700" };
const under = { owner: seller.address, grant: { ...till, start_ms: 0, period_ms: 86_400_000, periods: 9 } as Grant };
const inTwoSteps = { steps: [600n, 400n].map((n) => steps.pay(customer.address, seller.address, n)) };

test("a refund is paid on a clock that is over a window fast", async (t) => {
  assert.equal((await (await startBehind(t, false)).refund()).status, "finalized");
});

test("a node's old time does not show that an old sale was never refunded", async (t) => {
  const chain = await startBehind(t, true);
  assert.deepEqual([(await chain.refund()).status, chain.refunded], ["unknown", 0n]);
});

test("a node's old time does not show that a grant is not open", async (t) => {
  const chain = await startBehind(t, false);
  assert.equal((await chain.refund({ under })).status, "unknown");
  chain.aheadMs = 0;
  await assert.rejects(chain.refund({ under }), { name: "OutsideGrantError" });
});

test("a till returns no step of a sale whose whole is over its limit", async (t) => {
  const chain = await startChain(t, inTwoSteps);
  chain.rows.set(grantId(seller.address, under.grant), 1n);
  await assert.rejects(chain.refund({ under }), { name: "OutsideGrantError" });
  assert.equal(chain.refunded, 0n);
});

test("a whole refund that stops half way says what went back", async (t) => {
  const chain = await startChain(t, inTwoSteps);
  await chain.addToken(1);
  const outcome = await chain.refund();
  assert.ok(outcome.status === "unknown");
  assert.match(outcome.cause.message, /600 of the sale's 1000 has gone back.*the other 399/);
});

test("a refund is given up only if every node refuses it", async (t) => {
  const { refusals, refund } = await startChain(t);
  refusals.liar = refusals.honest = "unfunded";
  assert.equal((await refund()).status, "unknown");
  assert.ok(Date.now() < MINUTE_MS);
  refusals.honest = "syncing";
  setTimeout(() => (refusals.honest = undefined), MINUTE_MS);
  assert.equal((await refund()).status, "finalized");
});

test("a refund that lacks its fee is not sent, and goes through at once after a top-up", async (t) => {
  const chain = Object.assign(await startChain(t), { balance: 1000n });
  const short = await chain.refund();
  assert.ok(short.status === "unknown" && short.cause.has("unfunded"));
  assert.deepEqual(chain.feesPaid(), []);
  for (chain.balance of [1_000_000n, 0n])
    assert.equal((await chain.refund({ timeoutMs: MINUTE_MS })).status, "finalized");
  assert.deepEqual(chain.feesPaid(), [1n]);
});

/** A chain of version 3 with a sale in block 1. In block 2 a bundle with a reference of its own has returned 300. */
async function refundedInABundle(claim?: () => Response, aheadMs = 0) {
  const [reference, id] = ["07".repeat(16), (transfer: Transfer) => transferId(chainId, transfer)];
  const sold = await signOffline(network, customer, { payee: seller.address, amount: 1000n });
  const step = steps.refund(salesOf(sold, seller.address)[0]!, 300n, reference);
  const bundle = await signOffline(network, seller, { steps: [step] });
  const leaf = refundRows(step).mark + "01".padEnd(16, "0");
  const entry = { ...bundle, id: id(bundle), kind: "transfer", steps: [step], outcome: "applied", cursor: "2-1" };
  const fetch = async (text: unknown) => {
    const { pathname: path, searchParams: query } = new URL(String(text));
    const block = { height: query.get("from") === "1" || path.endsWith(id(sold)) ? 1 : 2 };
    const run = Buffer.from(
      await runOf(block.height, Date.now() + 3000, block.height === 1 ? [sold] : []).arrayBuffer(),
    );
    const header = run.subarray(12, 12 + LEDGER_HEADER_BYTES);
    header.writeUInt32LE(2, 301); // The version.
    header.write(hash("larchmont/state/leaf/v1", [Buffer.from(leaf, "hex")]), 149, "hex"); // The state's root.
    if (path === "/v1/status")
      return Response.json({ chain_id: chainId, rules: "upgraded", ...(aheadMs && { time_ms: Date.now() }) });
    if (path === "/v1/ledger") return new Response(run);
    if (path.startsWith("/v1/rows/")) return Response.json({ block: header.toString("hex"), siblings: "", leaf });
    if (path.startsWith("/v1/accounts/"))
      return Response.json({ block, transfers: query.has("reference") ? [] : [{ ...entry, block }] });
    const transfer = block.height === 1 ? sold : bundle;
    return claim?.() ?? Response.json({ id: id(transfer), status: "finalized", final: true, block, transfer });
  };
  const client = new Client({ nodes: ["http://n"], network, trustNodes: true, fetch, now: () => Date.now() + aheadMs });
  return {
    id: id(bundle),
    refund: (amount: bigint, by = seller) => client.refund(by, id(sold), { amount, reference }),
  };
}

test("a refund is found in a bundle that has another reference", async () => {
  const { id, refund } = await refundedInABundle();
  const repeat = await refund(300n);
  assert.ok(repeat.status === "finalized" && repeat.id === id);
  await assert.rejects(refund(301n), /already returned 300/);
});

test("a refund fails only if its payment is proved to be no sale", async () => {
  const refusing = (code: string) => () => Response.json({ code, detail: "" }, { status: 409 });
  for (const claim of [
    refusing("syncing"),
    refusing("unknown_transfer"),
    () => Response.json({ block: { height: 2 } }),
  ]) {
    assert.equal((await (await refundedInABundle(claim)).refund(300n)).status, "unknown");
  }
  const stranger = signerFromSeed(new Uint8Array(32).fill(5));
  await assert.rejects((await refundedInABundle()).refund(300n, stranger), /not a finalized payment/);
});

test("a refund step has its outcome on a fast clock", async () => {
  const { refund } = await refundedInABundle(undefined, 11 * MINUTE_MS);
  assert.equal((await refund(300n)).status, "finalized");
});

test("a whole refund is not called done because a till has used its reference for a part", async (t) => {
  const chain = await startChain(t);
  await chain.addToken();
  await assert.rejects(chain.refund(), { name: "NotRefundableError", message: /the other 999/ });
});

test("a payment that ends during its read does not make a refund wait for a fresh block", async () => {
  const sold = await signOffline(network, customer, { payee: seller.address, amount: 1000n });
  let [paying, askedForFresh] = [undefined as Promise<unknown> | undefined, false];
  const fetch = async (text: unknown, { body }: RequestInit = {}) => {
    const { pathname: path, searchParams: query } = new URL(String(text));
    if (path === "/v1/status") return Response.json({ chain_id: chainId, rules: "upgraded", min_fee: `${least}` });
    if (path.startsWith("/v1/accounts/")) {
      await (paying ??= client.settle(sold));
      return Response.json({ block: { height: 1 }, transfers: [] });
    }
    if (path.startsWith("/v1/rows/")) {
      askedForFresh ||= query.has("min_height");
      return proofOf(paying ? 2 : 1, Date.now() + 3000, [
        [toHex(accountKey(decodeAddress(seller.address))), 1_000_000n],
      ]);
    }
    if (path === "/v1/ledger") {
      const run = Buffer.from(await runOf(1, Date.now(), [sold]).arrayBuffer());
      run.writeUInt32LE(2, 12 + 301); // The version.
      return new Response(run);
    }
    const id = transferId(chainId, body ? JSON.parse(body as string) : sold);
    return Response.json({ id, status: "finalized", final: true, block: { height: body ? 2 : 1 } });
  };
  const client: Client = new Client({ nodes: ["http://n"], network, trustNodes: true, fetch });
  const { status } = await client.refund(seller, transferId(chainId, sold));
  assert.deepEqual([status, askedForFresh], ["finalized", false]);
});
