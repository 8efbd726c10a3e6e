// A node may pass on a true payment with words of its own beside it, or be quicker with a lie than another is with a proof.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, InvalidReceiptError, movementsOf, paidTowards, steps } from "../src/index.js";
import type { FeedEntry, Receipt } from "../src/index.js";
import { receipts } from "./vectors.js";

const { chain_id, network } = receipts;
const applied = receipts.valid[0] as Receipt;
const { id, block, transfer } = applied;
const { payer, payee, amount, fee, reference, memo } = transfer;
const entry = { kind: "transfer", cursor: "1-1", id, payer, payee, amount, fee, reference, memo, block };
const price = 1000n * BigInt(amount);
const invented = [steps.pay(payer, payee, price)];

/** Each node is named by its host, and answers every call but those for its status and the receipt. */
function clientOf(nodes: Record<string, object>, beforeReceipt = async () => {}): Client {
  const fetch = async (url: unknown) => {
    const { host, pathname } = new URL(String(url));
    if (pathname === "/v1/status") return Response.json({ chain_id, rules: "upgraded" });
    return pathname.endsWith("/receipt")
      ? beforeReceipt().then(() => Response.json(applied))
      : Response.json(nodes[host]);
  };
  return new Client({ nodes: Object.keys(nodes).map((host) => `http://${host}`), network, fetch, now: () => 0 });
}
const entryWith = (more: object) => ({ ...entry, outcome: "applied", ...more }) as FeedEntry;
const listing = (...transfers: FeedEntry[]) => ({ transfers, next_cursor: "9-0" });

test("a bundle that a node adds to a small payment's entry pays no request", async () => {
  const paid = async (asked: bigint, more: object) => {
    const client = clientOf({ liar: listing(entryWith(more)) });
    const found = await client.paymentsOf(client.request({ payee, amount: asked, reference })).catch(() => []);
    return found.map(({ amount }) => amount);
  };
  assert.deepEqual(await paid(BigInt(amount), {}), [BigInt(amount)]);
  assert.deepEqual(await paid(price, {}), []);
  assert.deepEqual(await paid(price, { bundle: { steps: invented } }), []);
});

test("an entry with an empty list of steps, which would hide its movement, is not proved", async () => {
  const { verifier } = clientOf({ n: {} });
  const prove = (entry: FeedEntry) => verifier!.proveEntry(undefined!, entry, { given: applied });
  await prove(entryWith({}));
  assert.equal(movementsOf(chain_id, payee, [entryWith({})], "oldest").length, 1);
  await assert.rejects(prove(entryWith({ steps: [] })), InvalidReceiptError);
});

test("a look-up passes on no steps that a node adds to a transfer", async () => {
  for (const more of [{}, { steps: invented }]) {
    const status = { id, status: "finalized", final: true, block, transfer: { ...transfer, ...more } };
    const found = await clientOf({ liar: status }).lookup(id);
    assert.equal(paidTowards({ payee, amount: price, reference }, found.transfer), BigInt(amount));
  }
});

test("a node that lists nothing does not cut short another's proof that a request is paid", async () => {
  for (const others of [{}, { hiding: listing() }] as Record<string, object>[]) {
    const client = clientOf({ honest: listing(entryWith({})), ...others }, () => sleep(400));
    const found = await client.paymentsOf(client.request({ payee, amount, reference }));
    assert.deepEqual(found, [{ amount: BigInt(amount), receipt: applied }]);
  }
});
