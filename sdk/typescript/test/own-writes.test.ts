import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, NotFreshError, type ClientOptions, type Receipt, type UnavailableError } from "../src/index.js";
import { runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const { chain_id, network } = receipts;
const receipt = receipts.valid[0] as Receipt;
const { id, block, transfer } = receipt;
const problem = (code: string) => Response.json({ code, detail: "" }, { status: 409 });

function clientOf(answer: (url: URL) => Response, options: Partial<ClientOptions> = {}) {
  const fetch = async (text: unknown) => {
    const url = new URL(String(text));
    return url.pathname === "/v1/status" ? Response.json({ chain_id, rules: "upgraded" }) : answer(url);
  };
  return new Client({ nodes: ["http://a", "http://b"], network, trustNodes: true, fetch, ...options });
}

for (const [name, older, late] of [
  ["waits", false, true],
  ["is older", true, false],
  ["is older, and late", true, true],
] as const) {
  test(`a client sees its own payment at a node that ${name}`, async () => {
    let refusals = 0;
    const client = clientOf(({ host, pathname, searchParams }) => {
      if (pathname === "/v1/transfers") return Response.json({ id, status: "finalized", final: true, block });
      const waits = searchParams.get("min_height") === `${block.height}`;
      if (waits && older && host === "a") return (refusals++, problem("malformed"));
      return Response.json(waits || !late ? { balance: "2", block } : { balance: "1", block: { height: 0 } });
    });
    await client.settle(transfer);
    for (const _ of [1, 2, 3]) assert.equal((await client.account(transfer.payee, "head")).balance, "2");
    assert.equal(refusals, Number(older));
  });
}

test("a payment that ends during a read does not spoil it", async () => {
  let paying: Promise<unknown> | undefined;
  const fetch = async (text: unknown) => {
    const { pathname } = new URL(String(text));
    if (pathname === "/v1/status") return Response.json({ chain_id, rules: "upgraded" });
    if (pathname === "/v1/transfers") return Response.json({ id, status: "finalized", final: true, block });
    await (paying ??= client.settle(transfer));
    return Response.json({ balance: "1", block: { height: block.height - 1 } });
  };
  const client: Client = new Client({ nodes: ["http://a"], network, trustNodes: true, fetch });
  assert.equal((await client.account(transfer.payee, "head")).balance, "1");
  await assert.rejects(client.account(transfer.payee, "head"), /behind this client's last payment/);
});

test("a node that is cut off answers only a client that accepts an age", async (t) => {
  const finalized = { height: 100, time_ms: Date.now() };
  const cutOff = ({ searchParams }: URL) =>
    searchParams.has("max_age") ? Response.json({ block: finalized, age_ms: 9, stale: true }) : problem("syncing");
  const { age_ms, stale } = await clientOf(cutOff, { maxAgeMs: 60_000 }).account(transfer.payee);
  assert.deepEqual([age_ms, stale], [9, true]);
  let nowMs = 0;
  t.mock.method(performance, "now", () => (nowMs += 1000));
  await assert.rejects(clientOf(cutOff).account(transfer.payee), (error: UnavailableError) =>
    error.errors.some((why) => why instanceof NotFreshError),
  );
});

test("pending past its expiry is no verdict, and is named", async () => {
  const stop = new AbortController();
  let calls = 0;
  const client = clientOf(() => {
    if (++calls > 2) stop.abort();
    return Response.json({ id, status: "pending", final: false, past_expiry: true });
  });
  const outcome = await client.settle(transfer, { signal: stop.signal });
  assert.ok(outcome.status === "unknown" && outcome.cause.has("past_expiry"));
});

test("a height is taken only on proof", async () => {
  const claiming = () => runOf(999, Date.now());
  const deposits = network.handoff?.beacon?.deposit_block?.height ?? 0;
  assert.equal(await clientOf(claiming, { trustNodes: false, now: () => 0 }).provedHeight(), deposits);
  assert.equal(await clientOf(claiming).provedHeight(), 999);
});
