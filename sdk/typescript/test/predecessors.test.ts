// What an earlier call or an earlier chain may have paid. client/predecessors_test.go asks the same.
import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { chainIdOf } from "../src/receipt/network.js";
import { runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const HOUR_MS = 3_600_000;
const signer = sdk.signerFromSeed(new Uint8Array(32));
const order = { payee: sdk.signerFromSeed(new Uint8Array(32).fill(9)).address, amount: 5n };
const beganMs = Date.now() - HOUR_MS;
const network = {
  ...receipts.network,
  genesis: { ...receipts.network.genesis, time_ms: beganMs },
  predecessors: [{ chain_id: receipts.chain_id, block: { height: 9, hash: "00".repeat(32) } }],
};
const chainId = chainIdOf(network);

/** The new chain has no transfers, and finalizes whatever it is sent. The host "foreign" is on the old one, and lists no grants. */
async function fetch(text: unknown, { body }: RequestInit = {}) {
  const { host, pathname: path, searchParams: query } = new URL(String(text));
  const chain_id = host === "foreign" ? receipts.chain_id : chainId;
  if (host === "down") throw new Error("the connection was refused");
  if (path === "/v1/status") return Response.json({ chain_id, rules: "upgraded", min_fee: network.genesis.min_fee });
  if (path === "/v1/network") return Response.json({ file: { predecessors: network.predecessors } });
  if (path === "/v1/ledger") return query.get("from") === "1" ? runOf(1, beganMs, []) : runOf(2, Date.now() + 3000, []);
  if (path.endsWith("/grants"))
    return host === "foreign" ? Response.json({ grants: [] }) : Response.json({ code: "not_found" }, { status: 404 });
  if (!body) return Response.json({ block: { height: 2 }, transfers: [], next_cursor: "3-0" });
  const id = sdk.transferId(chainId, JSON.parse(body as string));
  return Response.json({ id, status: "finalized", final: true, block: { height: 2 } });
}

const connect = (options: Partial<sdk.ClientOptions> = {}) =>
  new sdk.Client({ nodes: ["http://n"], network, trustNodes: true, fetch, ...options });

test("a relaunched chain says no only of its own time", async () => {
  for (const client of [connect(), connect({ network: undefined })]) {
    const request = (issuedMs?: number) =>
      client.request({ ...order, reference: "07".repeat(16), issuedMs, expiresMs: Date.now() - 60_000 });
    for (const sinceMs of [undefined, beganMs - HOUR_MS]) {
      const since = sinceMs === undefined ? undefined : new Date(sinceMs);
      for (const first of ["oldest", "newest"] as const)
        await assert.rejects(client.search(order.payee, { since, order: first }), sdk.HistoryMissingError);
      await assert.rejects(client.paymentsOf(request(sinceMs)), /launched again/);
      assert.equal((await client.awaitPayment(request(sinceMs))).status, "unknown");
    }
    assert.deepEqual(await client.search(order.payee, { since: new Date(beganMs) }), []);
    assert.deepEqual(await client.paymentsOf(request(beganMs + 1000)), []);
    assert.equal((await client.awaitPayment(request(beganMs + 1000))).status, "expired");
  }
});

test("a predecessor's receipts, transfers and requests are not called false", async () => {
  const verifying = connect({ trustNodes: false }).verify(receipts.valid[0] as sdk.Receipt);
  await assert.rejects(verifying, { name: "Error", message: /old network file/ });
  const saved = await sdk.signOffline(receipts.network, signer, order);
  for (const asked of [order, sdk.formatRequest(receipts.chain_id, order)]) {
    const repeat = await connect().pay(signer, asked, { save: () => saved });
    assert.ok(repeat.status === "unknown");
    assert.match(repeat.cause.message, /launched again/);
  }
});

test("pay is unknown if it cannot sign a sound order that may be saved", async () => {
  const [client, save] = [connect({ nodes: ["http://down"] }), () => assert.fail("nothing was signed")];
  assert.equal((await client.pay(signer, order, { save })).status, "unknown");
  await assert.rejects(client.pay(signer, { ...order, payee: "nobody" }, { save }));
  await assert.rejects(client.pay(signer, order), sdk.UnavailableError);
});

test("a store may give null for the fields that a transfer lacks", async () => {
  const row = { memo: null, bundle: null, ...(await sdk.signOffline(network, signer, order)) };
  assert.equal((await connect().pay(signer, order, { save: () => row })).status, "finalized");
});

test("another chain's node does not make a list of grants whole", async () => {
  assert.ok((await connect({ nodes: ["http://n", "http://foreign"] }).grants(signer.address)).doubt);
});
