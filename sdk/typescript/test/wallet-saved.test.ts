// What the wallet asks about a saved transfer, with no browser.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type Receipt } from "../src/index.js";
import { Payments } from "../wallet/payments.js";
import { receipts } from "./vectors.js";

const { chain_id, network } = receipts;
const { transfer } = receipts.valid[0] as Receipt;
const { payer, payee, reference } = transfer;

// It passes only while the bug shows. The first release saved no request, and a transfer does not say what was asked.
test("known issue: an old saved transfer for a request of any amount misses another's smaller payment", async () => {
  const block = { height: 1, time_ms: Date.now() };
  const smaller = { id: "01", payer, payee, reference, amount: "1", outcome: "applied", block };
  const fetch = async (url: unknown) => {
    if (String(url).endsWith("/v1/status")) return Response.json({ chain_id, rules: "upgraded" });
    return Response.json(String(url).endsWith("/receipt") ? smaller : { transfers: [smaller], next_cursor: "9-0" });
  };
  const client = new Client({ nodes: ["http://n"], network, trustNodes: true, fetch });
  const payments: Payments = Reflect.construct(Payments, [client, chain_id, payer]);
  const saved = { id: "02", transfer: { ...transfer, amount: "2" }, timeMs: Date.now() };
  const request = client.request({ payee, amount: "any", reference });
  assert.equal((await payments.paidByAnother({ ...saved, request }))?.id, smaller.id);
  assert.equal(await payments.paidByAnother(saved), undefined, "the bug has gone, so take it out of the README");
});
