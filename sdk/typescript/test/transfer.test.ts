import assert from "node:assert/strict";
import { test } from "node:test";
import { decodeAddress, signerFromSeed, transferId, type Order } from "../src/index.js";
import { signOrder } from "../src/transfer.js";
import { transfers } from "./vectors.js";

const { chain_id: chainId, payer_seed: seed, transfer } = transfers[0]!;

test("addresses, ids and signatures are the Go implementation's", async () => {
  for (const vector of transfers) {
    const signer = signerFromSeed(vector.payer_seed);
    const signature = await signer.sign(Buffer.from(vector.id, "hex"));
    assert.equal(signer.address, vector.transfer.payer);
    assert.equal(transferId(vector.chain_id, vector.transfer), vector.id);
    assert.equal(Buffer.from(signature).toString("hex"), vector.transfer.signature);
  }
});

test("a typing error anywhere in an address is caught", () => {
  for (const [i, character] of [...transfer.payee].entries()) {
    const mistyped = transfer.payee.slice(0, i) + (character === "q" ? "p" : "q") + transfer.payee.slice(i + 1);
    assert.throws(() => decodeAddress(mistyped), /typing error/);
  }
});

test("an order that could never apply is not put before the signer", async () => {
  const signer = { address: transfer.payer, sign: () => assert.fail("it was signed") };
  const mistakes: [Partial<Order>, RegExp][] = [
    [{ amount: 0n }, /at least 1/],
    [{ amount: -1n }, /whole number/],
    [{ amount: "12.50" }, /whole number/],
    [{ amount: 1250 as never }, /rounded/],
    [{ amount: 2n ** 64n - 1n }, /with the fee/],
    [{ memo: "é".repeat(81) }, /162 bytes/],
    [{ reference: "order-7" }, /reference/],
    [{ lifetimeMs: 3_600_001 }, /an hour/],
  ];
  for (const [mistake, complaint] of mistakes) {
    await assert.rejects(
      signOrder(chainId, { least: 1n, suggested: 1n }, signer, { payee: transfer.payee, amount: 5n, ...mistake }),
      complaint,
    );
  }
});

test("a signer that holds another key is found out", async () => {
  const signer = { address: transfer.payee, sign: signerFromSeed(seed).sign };
  await assert.rejects(
    signOrder(chainId, { least: 1n, suggested: 1n }, signer, { payee: transfer.payee, amount: 5n }),
    /did not sign/,
  );
});
