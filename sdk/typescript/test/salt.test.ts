import assert from "node:assert/strict";
import { test } from "node:test";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { toHex } from "../src/bytes.js";
import { encodeAddress, salesOf, signerFromSeed, signOffline, steps, transferId, unsalted } from "../src/index.js";
import { memoOf, pays, STAKING_ACCOUNT } from "../src/transfer.js";
import { receipts } from "./vectors.js";

const { chain_id: chainId, network } = receipts;
const [me, other] = [signerFromSeed(new Uint8Array(32)), signerFromSeed(new Uint8Array(32).fill(9))];
const order = { payee: other.address, amount: 3n, reference: "03".repeat(16) };

test("a memo leaves room for its salt, and matches with or without one", async () => {
  for (const memo of ["", "tea", "tea ~ABCDEFGHIJKL", "x".repeat(146)]) {
    const [signed, hex] = [await signOffline(network, me, { ...order, memo }), memoOf({ memo })];
    assert.deepEqual([unsalted(signed.memo), signed.memo?.length], [hex, hex.length + 28]);
    for (const saved of [signed, { ...signed, memo: hex }]) assert.ok(pays(saved, me.address, { ...order, memo }));
    assert.ok(!pays(signed, me.address, { ...order, memo: "coffee" }));
  }
  for (const memo of ["~", "tea ~for Saturday", "tea ~ABCDE1GHIJKL", "tea~ABCDEFGHIJKL"]) {
    assert.equal(unsalted(memoOf({ memo })), memoOf({ memo }));
  }
  await assert.rejects(signOffline(network, me, { ...order, memo: "x".repeat(147) }), /shorten it/);
});

test("deposits, exits, refunds and shared bundles take no salt", async () => {
  const [sale] = salesOf(await signOffline(network, other, { payee: me.address, amount: 9n }), me.address);
  for (const terms of [
    {
      payee: encodeAddress(Buffer.from(STAKING_ACCOUNT, "hex")),
      amount: 1_000_000n,
      memo: new Uint8Array(144),
      uniqueReference: true,
    },
    { payee: me.address, amount: 1n, memo: utf8ToBytes("exit".padEnd(52)) },
    { payee: me.address, amount: 1n, memo: utf8ToBytes("stay".padEnd(52)) },
    { steps: [steps.refund(sale!, 1n, order.reference)] },
    { steps: [steps.pay(other.address, me.address, 1n)], startMs: Date.now(), uniqueReference: true },
  ]) {
    const sign = () => signOffline(network, me, { ...terms, reference: order.reference });
    const [first, second] = await Promise.all([sign(), sign()]);
    assert.equal(first.memo, terms.memo && toHex(terms.memo));
    assert.notEqual(transferId(chainId, first), transferId(chainId, second));
  }
});

test("an order that takes no salt brings a reference only if that names it alone", async () => {
  const sign = (terms: Parameters<typeof signOffline>[2]) => signOffline(network, me, terms);
  const [shared, { reference }] = [{ steps: [steps.pay(other.address, me.address, 1n)], startMs: Date.now() }, order];
  const deposit = {
    payee: encodeAddress(Buffer.from(STAKING_ACCOUNT, "hex")),
    amount: 1_000_000n,
    memo: new Uint8Array(144),
  };
  for (const terms of [shared, deposit]) {
    await assert.rejects(sign({ ...terms, reference }), /set uniqueReference/);
    assert.notEqual((await sign(terms)).reference, (await sign(terms)).reference);
  }
  await sign({ steps: [steps.count(other.address)], reference });
});

test("a memo that ends like a salt is shown whole with no reference too", async () => {
  const sign = (memo: string) => signOffline(network, me, { payee: other.address, amount: 3n, memo });
  assert.equal((await sign("tea")).memo, memoOf({ memo: "tea" }));
  assert.equal(unsalted((await sign("tea ~APPROXIMATED")).memo), memoOf({ memo: "tea ~APPROXIMATED" }));
});
