// Refunds over many windows, in virtual time. client/refund_slow_test.go plays the same floods, and expects the same fees.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { refundRows } from "../src/bundle.js";
import { hash } from "../src/bytes.js";
import { Client, salesOf, signerFromSeed, signOffline, steps, transferId, type Transfer } from "../src/index.js";
import { LEDGER_HEADER_BYTES } from "../src/receipt/header.js";
import { runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const { chain_id: chainId, network } = receipts;
const [customer, seller] = [signerFromSeed(new Uint8Array(32)), signerFromSeed(new Uint8Array(32).fill(9))];
const least = BigInt(network.genesis.min_fee);
const [BLOCK_MS, MINUTE_MS] = [20_000, 60_000];

/**
 * A chain that begins with the clock at zero. It applies an id once, and turns away a fee below the floor.
 * With `refusal` the liar takes no transfer, and the honest node none while that gives a code.
 */
function startChain(
  t: TestContext,
  floor: () => bigint,
  lie?: "raises are unfunded" | "all is unfunded",
  refusal?: () => string | undefined,
) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 0 });
  const clock = { aheadMs: 0 };
  const now = () => Date.now() - clock.aheadMs;
  t.mock.method(performance, "now", now);
  const taken = new Map<string, { transfer: Transfer; height: number }>();
  const account = { balance: "1000000" };
  /** What the liar suggests, and the fee of the transfers that fill a block with some date, if any do. */
  const market = { lie: least, crowd: (_timeMs: number) => 0n };
  const last = () => Math.floor(now() / BLOCK_MS);
  const statusOf = (id: string) => {
    if (!taken.has(id)) return Response.json({ code: "unknown_transfer", detail: "" }, { status: 404 });
    const { height } = taken.get(id)!;
    const status = height <= last() ? { status: "finalized", final: true, block: { height } } : { status: "pending" };
    return Response.json({ id, final: false, ...status });
  };
  const post = (transfer: Transfer) => {
    const [id, height] = [transferId(chainId, transfer), last() + 1];
    if (taken.has(id)) return statusOf(id);
    if (transfer.expires_at_ms < last() * BLOCK_MS) {
      return Response.json({ id, status: "rejected", final: true, reason: "expired" });
    }
    if (transfer.expires_at_ms < now()) return Response.json({ code: "past_expiry", detail: "" }, { status: 409 });
    if (BigInt(transfer.fee) < floor() || transfer.expires_at_ms < height * BLOCK_MS) {
      return Response.json({ code: "busy", detail: "" }, { status: 429 });
    }
    taken.set(id, { transfer, height });
    return statusOf(id);
  };
  const fetch = async (text: unknown, { body }: RequestInit = {}) => {
    const { host, pathname, searchParams } = new URL(String(text));
    if (body) {
      if (refusal?.() && host === "honest") return Response.json({ code: refusal(), detail: "" }, { status: 409 });
      if (refusal && host === "liar") return Response.json({ code: "unfunded", detail: "" }, { status: 409 });
      const transfer = JSON.parse(body as string) as Transfer;
      const answer = post(transfer);
      const denied =
        lie === "all is unfunded"
          ? host === "liar"
          : lie === "raises are unfunded" && transfer.payer === transfer.payee;
      return denied ? Response.json({ code: "unfunded", detail: "" }, { status: 409 }) : answer;
    }
    if (pathname === "/v1/status") {
      const fees = { min_fee: `${least}`, suggested_fee: `${host === "liar" ? market.lie : floor()}` };
      return Response.json({ chain_id: chainId, rules: "upgraded", syncing: false, time_ms: now(), ...fees });
    }
    if (pathname.startsWith("/v1/accounts/")) return Response.json(host === "liar" ? { balance: "0" } : account);
    if (pathname !== "/v1/ledger") return statusOf(pathname.slice(-64));
    const from = searchParams.get("from") === "finalized" ? last() : Number(searchParams.get("from"));
    if (from > last()) return new Response(Uint32Array.of(8, 8));
    const held = [...taken.values()].filter(({ height }) => height === from).map(({ transfer }) => transfer);
    const [fee, [sample]] = [market.crowd(from * BLOCK_MS), taken.values()];
    if (fee > 0n) held.push(...Array(512).fill({ ...sample!.transfer, payee: customer.address, fee: `${fee}` }));
    return runOf(from, from * BLOCK_MS, held);
  };
  return {
    account,
    clock,
    market,
    client: new Client({ nodes: ["http://liar", "http://honest"], network, trustNodes: true, fetch }),
    feesPaid: (payer: string, payee: string) =>
      [...taken.values()].flatMap(({ transfer }) =>
        transfer.payer === payer && transfer.payee === payee ? [BigInt(transfer.fee) / least] : [],
      ),
    /** Moves the clock on until the work is done. */
    async during<T>(work: Promise<T>): Promise<T> {
      const done = work.then(() => true);
      while (!(await Promise.race([done, new Promise((turn) => setImmediate(turn, false))]))) t.mock.timers.tick(1000);
      return work;
    },
  };
}

/** The multiple of the least fee that gets in, by the minute; and what the refund and the raises should pay. */
const floods: Record<string, [floor: (minute: number) => bigint, refund: bigint, raises: bigint[]]> = {
  "there is none": [() => 1n, 1n, []],
  "it is steady": [() => 4n, 4n, [4n]],
  "it rises": [(minute) => (minute < 9 ? 2n : 5n), 5n, [2n, 5n]],
  "it ends after the raise": [(minute) => (minute < 5 ? 4n : 1n), 1n, [4n]],
};

for (const [name, [floor, fee, raises]] of Object.entries(floods)) {
  test(`a refund outbids a flood and is still paid once: ${name}`, async (t) => {
    let flooded = false;
    const { client, feesPaid, during, market } = startChain(
      t,
      () => least * (flooded ? floor(Date.now() / MINUTE_MS) : 1n),
    );
    // A flood of up to four times the least fee need not show in blocks.
    market.crowd = (timeMs) => (floor(timeMs / MINUTE_MS) > 4n ? least * (floor(timeMs / MINUTE_MS) - 1n) : 0n);
    const paid = await during(client.pay(customer, { payee: seller.address, amount: 1250n }));
    assert.ok(paid.status === "finalized");
    const refund = () => client.refund(seller, paid.id, { timeoutMs: 25 * MINUTE_MS });
    flooded = true;
    for (const callers of [2, 1]) {
      const outcomes = await during(Promise.all(Array.from({ length: callers }, refund)));
      assert.ok(outcomes.every(({ status }) => status === "finalized"));
      t.mock.timers.tick(11 * MINUTE_MS);
    }
    assert.deepEqual(feesPaid(seller.address, customer.address), [fee]);
    assert.deepEqual([...new Set(feesPaid(seller.address, seller.address))], raises);
  });
}

for (const [price, fee] of [
  [0n, 4n],
  [1n, 4n],
  [5n, 20n],
  [90n, 100n],
] as const) {
  test(`a refund is raised only as far as blocks bear out: their price is ${price} times the least fee`, async (t) => {
    let floor = least;
    const { client, feesPaid, during, market } = startChain(t, () => floor);
    const paid = await during(client.pay(customer, { payee: seller.address, amount: 1250n }));
    floor = 2n * least;
    market.lie = 100n * least;
    market.crowd = (timeMs) => (timeMs < 5 * MINUTE_MS ? price * least : 0n);
    assert.equal((await during(client.refund(seller, paid.id!))).status, "finalized");
    assert.deepEqual(feesPaid(seller.address, customer.address), [fee]);
  });
}

test("a refund is paid on a clock that is over a window fast", async (t) => {
  const { client, clock, during } = startChain(t, () => least);
  const paid = await during(client.pay(customer, { payee: seller.address, amount: 1250n }));
  assert.ok(paid.status === "finalized");
  clock.aheadMs = 11 * MINUTE_MS;
  t.mock.timers.tick(clock.aheadMs);
  assert.equal((await during(client.refund(seller, paid.id, { timeoutMs: 5 * MINUTE_MS }))).status, "finalized");
});

test("liars cannot have one raise after another signed", async (t) => {
  let floor = least;
  const { client, feesPaid, during, market } = startChain(t, () => floor, "raises are unfunded");
  const paid = await during(client.pay(customer, { payee: seller.address, amount: 1250n }));
  assert.ok(paid.status === "finalized");
  floor = 100n * least;
  market.crowd = () => 90n * least;
  const outcome = await during(client.refund(seller, paid.id, { timeoutMs: 5 * MINUTE_MS }));
  assert.equal(outcome.status, "unknown");
  assert.deepEqual(feesPaid(seller.address, seller.address), [100n]);
});

test("in a flood a liar cannot end a refund before its raise", async (t) => {
  let floor = least;
  const { client, feesPaid, during } = startChain(t, () => floor, "all is unfunded");
  const paid = await during(client.pay(customer, { payee: seller.address, amount: 1250n }));
  assert.ok(paid.status === "finalized");
  floor = 4n * least;
  const outcome = await during(client.refund(seller, paid.id, { timeoutMs: 15 * MINUTE_MS }));
  assert.equal(outcome.status, "finalized");
  assert.deepEqual(feesPaid(seller.address, customer.address), [4n]);
});

test("a refund is given up only if every node refuses it", async (t) => {
  let refusal: string | undefined;
  const { client, during } = startChain(
    t,
    () => least,
    undefined,
    () => refusal,
  );
  const paid = await during(client.pay(customer, { payee: seller.address, amount: 1250n }));
  assert.ok(paid.status === "finalized");
  const beganMs = Date.now();
  refusal = "unfunded";
  assert.equal((await during(client.refund(seller, paid.id))).status, "unknown");
  assert.ok(Date.now() < beganMs + MINUTE_MS);
  refusal = "syncing";
  setTimeout(() => (refusal = undefined), MINUTE_MS);
  assert.equal((await during(client.refund(seller, paid.id))).status, "finalized");
});

test("a refund that lacks its fee is not sent, and goes through at once after a top-up", async (t) => {
  const { account, client, feesPaid, during } = startChain(t, () => least);
  const paid = await during(client.pay(customer, { payee: seller.address, amount: 1250n }));
  const refund = () => during(client.refund(seller, paid.id!, { timeoutMs: MINUTE_MS }));
  account.balance = "1250";
  const short = await refund();
  assert.ok(short.status === "unknown" && short.cause.has("unfunded"));
  assert.deepEqual(feesPaid(seller.address, customer.address), []);
  for (account.balance of ["1000000", "0"]) assert.equal((await refund()).status, "finalized");
  assert.deepEqual(feesPaid(seller.address, customer.address), [1n]);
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
