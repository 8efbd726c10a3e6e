// Block 10 is the last, so the newest state that can be proved is that of block 8.
import assert from "node:assert/strict";
import { test } from "node:test";
import { unsignedBundle } from "../src/transfer.js";
import { holdRow } from "../src/grant-status.js";
import { grantId, periodRow } from "../src/grant.js";
import { Client, holdsOpenedBy, limitedGrant, signerFromSeed, steps, type Step } from "../src/index.js";
import { proofOf, runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const { chain_id, network } = receipts;
const [guest, hotel] = [1, 2].map((n) => signerFromSeed(new Uint8Array(32).fill(n)).address) as [string, string];
const nowMs = Date.now();
const bundle = (...all: Step[]) => {
  const terms = { fee: "9", expires_at_ms: 1, reference: "01".repeat(16), signature: "00".repeat(64) };
  return { ...unsignedBundle(guest, all), ...terms };
};
const allowance = (limit: bigint) =>
  limitedGrant({ keys: [hotel], kinds: ["pay"], party: hotel, limit, start: nowMs - 1, periodMs: 1e9, periods: 1 });

test("in a stall the open holds and grants are listed, with what the last two blocks did to them", async () => {
  const hold = (amount: bigint) => steps.hold(guest, hotel, amount, nowMs + 1e6);
  const [kept, released] = holdsOpenedBy(bundle(hold(1n), hold(2n)));
  const [older, newer, revoked] = [allowance(100n), allowance(101n), allowance(102n)];
  const blocks: Record<string, ReturnType<typeof bundle>> = {
    9: bundle(steps.release(released!), hold(3n), steps.grant(guest, newer)),
    10: bundle(steps.revoke(guest, revoked), steps.under(older, steps.pay(guest, hotel, 30n), nowMs)),
  };
  const rows = [holdRow(kept!), holdRow(released!), grantId(guest, older), grantId(guest, revoked)];
  const state = new Map(rows.map((row) => [row, 1n])).set(periodRow(grantId(guest, older), 0), 5n);
  const fetch = async (text: unknown) => {
    const { pathname: path, searchParams: query } = new URL(String(text));
    if (path === "/v1/status") return Response.json({ chain_id, rules: "upgraded" });
    const height = Number(query.get("from")) || 10;
    if (path === "/v1/ledger") return runOf(height, nowMs, [blocks[height]!]);
    if (path.startsWith("/v1/rows/"))
      return query.has("min_height") ? Response.json({ code: "syncing" }, { status: 503 }) : proofOf(8, nowMs, state);
    const holds = [kept, released, ...holdsOpenedBy(blocks[9]!)];
    return Response.json({ holds, grants: [older, newer, revoked].map((grant) => ({ grant })) });
  };
  const client = new Client({ nodes: ["http://n"], network, trustNodes: true, maxAgeMs: 3_600_000, fetch });
  const [holds, grants] = [await client.holds(hotel), await client.grants(guest)];
  assert.deepEqual([holds.doubt, holds.open.map(({ amount }) => amount).sort()], [undefined, ["1", "3"]]);
  assert.deepEqual([grants.doubt, grants.open.map(({ period }) => period!.left).sort()], [undefined, ["101", "65"]]);
});
