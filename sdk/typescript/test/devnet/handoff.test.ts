// One devnet, and one story in order: a merchant is paid through the handoff, and then proves it.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Feed, FeedEntry, Problem, Status, TransferStatus } from "../../src/api.js";
import * as sdk from "../../src/index.js";
import { openPage } from "./browser.js";
import { ask, larchmont, startDevnet, until, type DevnetNode } from "./devnet.js";
import { seeded } from "./liar.js";

const { Client, InvalidReceiptError, signerFromSeed, Verifier } = sdk;
const limit = { timeout: 150_000 };

const devnet = await startDevnet("--nodes=5", "--legacy=1", "--validators=8", "--handoff-after=12s");
after(devnet.stop);
const [doomed, second, third, fourth, legacy] = devnet.nodes as [
  DevnetNode,
  DevnetNode,
  DevnetNode,
  DevnetNode,
  DevnetNode,
];
const nodes = [doomed, legacy, second, third].map(({ url }) => url);
const client = new Client({ nodes, network: devnet.network });
const verifier = new Verifier(devnet.network);
const payer = signerFromSeed(devnet.accounts[1]!.seed);
const otherPayer = signerFromSeed(devnet.accounts[2]!.seed);
const shop = signerFromSeed(crypto.getRandomValues(new Uint8Array(32)));
const statusOf = (node: DevnetNode) => ask<Status>(node, "/v1/status");

/** The payments to the shop, by id. */
const paid = new Map<string, sdk.Transfer>();

test("it pays without pause through the handoff, its first node killed and its second legacy", limit, async (t) => {
  let signatures = 0;
  const signer = { address: payer.address, sign: (id: Uint8Array) => (signatures++, payer.sign(id)) };
  const payments: Promise<{ outcome: sdk.PayOutcome; sentMs: number; endedMs: number }>[] = [];
  const opening = BigInt((await client.account(payer.address, "head")).balance);
  const payUntil = async (done: (status: Status) => unknown) => {
    for (; !done(await statusOf(fourth)); await sleep(200, undefined, { signal: t.signal })) {
      const sentMs = Date.now();
      const order = { payee: shop.address, amount: BigInt(payments.length + 1) };
      const payment = client.pay(signer, order, { timeoutMs: 90_000, save: (transfer, id) => paid.set(id, transfer) });
      payments.push(payment.then((outcome) => ({ outcome, sentMs, endedMs: Date.now() })));
    }
  };

  // It dies with a quarter of the stake, and with every payment so far waiting on it.
  await payUntil(() => payments.length >= 10);
  assert.equal((await statusOf(doomed)).phase, "work");
  for (const pid of [doomed.engine_pid, doomed.consensus_pid!]) process.kill(pid, "SIGKILL");
  await payUntil(({ terminal, finalized }) => terminal && finalized && finalized.height >= terminal.height + 4);

  const ended = await Promise.all(payments);
  assert.deepEqual([signatures, paid.size], [payments.length, payments.length]);
  const terminal = (await statusOf(fourth)).terminal!;
  let [mined, total, fees] = [0, 0n, 0n];
  for (const { outcome } of ended) {
    assert.ok(outcome.status === "finalized", JSON.stringify(outcome));
    const receipt = await client.receipt(outcome.id, verifier);
    assert.deepEqual(
      [receipt.outcome, receipt.transfer, receipt.block],
      ["applied", paid.get(outcome.id), outcome.block],
    );
    mined += Number(receipt.block.height <= terminal.height);
    total += BigInt(receipt.transfer.amount);
    fees += BigInt(receipt.transfer.fee);
  }
  assert.ok(mined > 0 && mined < ended.length, `${mined} of ${ended.length} were mined; want some on each side`);

  // Sent again, each gives the same answer and moves nothing.
  for (const { outcome } of ended) {
    // A later receipt may rest on a later finalization.
    assert.deepEqual({ ...(await client.settle(outcome.transfer!)), receipt: 0 }, { ...outcome, receipt: 0 });
  }
  assert.equal(BigInt((await client.account(shop.address)).balance), total);
  assert.equal(BigInt((await client.account(payer.address)).balance), opening - total - fees);

  const { time_ms: terminalMs } = await ask<sdk.BlockRef>(fourth, `/v1/blocks/${terminal.height}`);
  const waitMs = Math.max(...ended.map(({ sentMs, endedMs }) => endedMs - Math.max(sentMs, terminalMs)));
  // Ten slots. It is no measure of speed, but a client that sat on a dead or legacy node would exceed it.
  assert.ok(waitMs < 20_000, `a payment was held up for ${waitMs} ms`);
  t.diagnostic(
    `${ended.length} payments, ${mined} mined; from the terminal block on, the longest wait was ${waitMs} ms`,
  );
});

test("a feed that is broken off and resumed on other nodes misses and repeats nothing", limit, async (t) => {
  const streamed = new Set<string>();
  const random = seeded("breaks");
  let breaks = 0;
  // Each node's answers are short, and half of them are cut off.
  const brittle: typeof fetch = async (url, request) => {
    if (!String(url).includes("/v1/ledger")) return fetch(url, request);
    const short = new URL(String(url));
    short.searchParams.set("limit", `${Math.min(3, Number(short.searchParams.get("limit") ?? 3))}`);
    const answer = await (await fetch(short, request)).arrayBuffer();
    streamed.add(new URL(String(url)).host);
    return new Response(random() < 0.5 ? answer : answer.slice(0, answer.byteLength / (2 + breaks++)));
  };
  const seen: FeedEntry[] = [];
  const followUntil = async (count: number, follower: sdk.Client) => {
    for await (const entry of follower.follow(shop.address, { cursor: seen.at(-1)?.cursor, signal: t.signal })) {
      if (seen.push(entry) === count) break;
    }
  };

  await followUntil(paid.size - 5, new Client({ nodes, network: devnet.network, fetch: brittle }));
  // As after a restart: only the cursor is left, the node is new, and the last entries are still to be paid.
  const order = { payee: shop.address, amount: 7n };
  const resumed = followUntil(
    paid.size + 3,
    new Client({ nodes: [fourth.url], network: devnet.network, fetch: brittle }),
  );
  await Promise.all([1, 2, 3].map(() => client.pay(payer, order, { save: (transfer, id) => paid.set(id, transfer) })));
  await resumed;

  assert.ok(streamed.size === 3 && breaks > 3, `${breaks} breaks, from ${streamed.size} nodes`);
  assert.deepEqual(seen.map(({ id }) => id).sort(), [...paid.keys()].sort());
  assert.deepEqual(seen, (await ask<Feed>(fourth, `/v1/accounts/${shop.address}/transfers?limit=1000`)).transfers);
});

test("the shadow chain gives no receipt, and its block cannot be put into a true one", limit, async (t) => {
  const terminal = (await statusOf(fourth)).terminal!;
  await until(t.signal, async () => (await statusOf(legacy)).syncing);
  const transfer = await client.sign(otherPayer, { payee: payer.address, amount: 9n });
  const shadow = await ask<TransferStatus>(legacy, "/v1/transfers", transfer);
  assert.deepEqual([shadow.status, shadow.block], ["pending", undefined]);
  const { height, hash, time_ms } = await until(t.signal, async () => {
    const newest = (await ask<{ blocks: sdk.BlockRef[] }>(legacy, "/v1/tree")).blocks.at(-1)!;
    return newest.height > terminal.height && newest;
  });
  assert.equal((await ask<Problem>(legacy, `/v1/transfers/${shadow.id}/receipt`)).code, "no_finality_yet");
  await assert.rejects(new Client({ nodes: [legacy.url] }).receipt(shadow.id, verifier), /no_finality_yet/);

  assert.equal((await client.settle(transfer)).status, "finalized");
  const receipt = await client.receipt(shadow.id, verifier);
  assert.notEqual(receipt.block.hash, hash);
  const forged = { ...receipt, block: { height, hash, time_ms, view: "finalized" as const } };
  await assert.rejects(verifier.verify(undefined, forged), InvalidReceiptError);
});

test("an overdraft is rejected, and its receipt proves the decline", limit, async () => {
  const outcome = await client.pay(shop, { payee: payer.address, amount: 10n ** 18n });
  assert.ok(outcome.status === "rejected" && outcome.reason === "insufficient_funds", JSON.stringify(outcome));
  assert.equal((await client.receipt(outcome.id, verifier)).outcome, "declined");
});

test("receipts for mined transfers hold across a change of validators", limit, async (t) => {
  const [mined] = paid.keys();
  const before = await client.receipt(mined!, verifier);
  assert.ok(before.block.height <= (await statusOf(fourth)).terminal!.height);
  await larchmont("validator", "create", "--home", second.home);
  await larchmont("validator", "deposit", "--home", second.home, "--key", join(devnet.dir, "payer.key"));

  let saved: string | undefined;
  const store = { load: () => saved, save: (text: string) => (saved = text) };
  const following = new Verifier(devnet.network, { store });
  await until(
    t.signal,
    async () => (await ask<sdk.Receipt>(second, `/v1/transfers/${mined}/receipt`)).era > before.era,
  );
  const later = await new Client({ nodes: [second.url] }).receipt(mined!, following);
  assert.deepEqual([later.era > before.era, later.block], [true, before.block]);

  await assert.rejects(new Verifier(devnet.network).verify(undefined, later), /not followed that far/);
  const restarted = new Verifier(devnet.network, { store });
  await restarted.verify(undefined, later);
  await assert.rejects(restarted.verify(undefined, before), /have been replaced/);
  const node = { call: <Answer>(path: string) => ask<Answer>(second, path) };
  assert.deepEqual((await restarted.verify(node, before)).block, before.block);
});

test("in Chromium it pays, hears of it, and verifies the receipt", limit, async (t) => {
  const page = await openPage(t);
  const given = { nodes, network: devnet.network, seed: devnet.accounts[3]!.seed, payee: devnet.accounts[4]!.address };
  const result = await page.evaluate(async ({ nodes, network, seed, payee }) => {
    const { Client, signerFromSeed, Verifier } = (globalThis as unknown as { sdk: typeof sdk }).sdk;
    const client = new Client({ nodes, network });
    const verifier = new Verifier(network);
    const heard = client.follow(payee).next();
    const { status, id } = await client.pay(signerFromSeed(seed), { payee, amount: 1250n, memo: "from a page" });
    const receipt = await client.receipt(id!, verifier);
    const altered = await verifier
      .verify(undefined, { ...receipt, outcome: "declined" })
      .catch((error: Error) => error.name);
    return [status, (await heard).value?.id === id, receipt.transfer.amount, receipt.era > 0, altered];
  }, given);
  assert.deepEqual(result, ["finalized", true, "1250", true, "InvalidReceiptError"]);
});

test("a till hears of a payment from a slow clock, or that its request expired", limit, async (t) => {
  const payee = sdk.encodeAddress(new Uint8Array(32).fill(0x71));
  const tip = await client.newRequest({ payee, amount: "any", label: "Tips", lifetimeMs: 600_000 });
  const heard = client.awaitPayment(tip);
  const rightNow = Date.now;
  const slow = t.mock.method(Date, "now", () => rightNow() - 6 * 60_000);
  const wallet = new Client({ nodes, network: devnet.network });
  const { id, status } = await wallet.pay(payer, { ...sdk.parseRequest(verifier.chainId, tip), amount: 70n });
  slow.mock.restore();
  assert.equal(status, "finalized");
  const tipped = await heard;
  assert.deepEqual(tipped.status === "paid" && [tipped.amount, tipped.receipt.id], [70n, id]);

  const sale = await client.newRequest({ payee, amount: 450n, lifetimeMs: 1 });
  const { reference } = sdk.parseRequest(verifier.chainId, sale);
  const short = await client.pay(payer, { payee, amount: 449n, reference });
  assert.equal((await client.pay(payer, sale)).status, "rejected");
  const unpaid = await client.awaitPayment(sale);
  assert.deepEqual(unpaid.status === "expired" && unpaid.short.map((entry) => entry.id), [short.id]);
});
