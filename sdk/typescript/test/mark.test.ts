import assert from "node:assert/strict";
import { test } from "node:test";
import { marked, paidTowards, signerFromSeed, signOffline, unmarked, unsalted, type Step } from "../src/index.js";
import { markOf } from "../src/mark.js";
import { pays } from "../src/transfer.js";
import { inRepository, readJSON, receipts } from "./vectors.js";

const vectors = readJSON<{
  bundles: Record<string, { fee_payer: string; reference: string; steps: Step[]; marked: Step[] }>;
  second_attempt: Step;
}>(inRepository("protocol/ledger/testdata/marks.json"));
const { steps, reference } = vectors.bundles.split!;
const { from: payer, to: payee, amount } = steps[0]!;

test("marks are those that Go makes", () => {
  for (const [name, vector] of Object.entries(vectors.bundles)) {
    const order = marked({ steps: vector.steps, reference: vector.reference }, vector.fee_payer);
    assert.deepEqual(order.steps, vector.marked, name);
    assert.deepEqual(unmarked(vector.marked), vector.steps, name);
  }
  assert.deepEqual(markOf({ payer, payee, reference }, payer, 1), vectors.second_attempt);
});

test("a marked sale is salted, pays its request, and is the payment that was ordered", async () => {
  const [signer, order] = [signerFromSeed("02".repeat(32)), { steps, reference, memo: "a" }];
  const transfer = await signOffline(receipts.network, signer, marked(order, payer));
  assert.equal(transfer.bundle!.steps.length, 2 * steps.length);
  assert.ok(transfer.memo !== "61" && unsalted(transfer.memo) === "61");
  assert.equal(paidTowards({ payee, amount, reference }, transfer), BigInt(amount));
  assert.ok(pays(transfer, payer, order));
  assert.ok(pays(await signOffline(receipts.network, signer, order), payer, marked(order, payer)));
});
