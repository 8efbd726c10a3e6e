import assert from "node:assert/strict";
import { test } from "node:test";
import {
  Client,
  formatRequest,
  parseRequest,
  signerFromSeed,
  signOffline,
  transferId,
  type Receipt,
} from "../src/index.js";
import { receipts } from "./vectors.js";

const { chain_id, network } = receipts;
const applied = receipts.valid[0] as Receipt;
const { payer, payee, amount, fee, reference, memo } = applied.transfer;

test("a request is read as scanners deliver it", () => {
  const bare = { payee, amount: "any", reference: "cd".repeat(16), issuedMs: 1000, expiresMs: 2000 };
  const asked = { ...bare, label: "Café\u00a0№ 1" };
  const uri = formatRequest(chain_id, asked);
  for (const text of [uri, `${uri}\r\n`, `${uri}\t`, `\x02${uri}\x03`, `]Q1${uri}`, `\ufeff${uri}\0`]) {
    assert.deepEqual(parseRequest(chain_id, text), asked);
  }
  assert.deepEqual(parseRequest(chain_id, formatRequest(chain_id, bare).toUpperCase()), bare);
  for (const [text, why] of [
    [uri.toUpperCase(), /Caps Lock/],
    [uri.replace(":", "Ö"), /keyboard layout/],
    [uri.replace("=2000", "=-1"), /expires is/],
    [uri.replace("label=", "label=%1b"), /one line/],
    [uri.replace("=any", "=0"), /amount is 0/],
    [`${uri}&AMOUNT=1`, /repeated/],
  ] as const) {
    assert.throws(() => parseRequest(chain_id, text), why);
  }
});

test("a transfer keeps to its start and its request's expiry, and is still its own", async () => {
  const [signer, expiresMs, startMs] = [signerFromSeed(new Uint8Array(32)), Date.now() + 60_000, Date.now() + 1e8];
  const ids = new Set<string>();
  for (let i = 0; i < 50; i++) {
    const capped = await signOffline(network, signer, formatRequest(chain_id, { payee, amount, reference, expiresMs }));
    const ahead = await signOffline(network, signer, { payee, amount, reference, startMs });
    for (const withinMs of [expiresMs - capped.expires_at_ms, ahead.expires_at_ms - 3_600_000 - startMs]) {
      assert.ok(withinMs === 0, `${withinMs}`);
    }
    ids.add(transferId(chain_id, capped)).add(transferId(chain_id, ahead));
  }
  assert.equal(ids.size, 100);
  await assert.rejects(
    signOffline(network, signer, formatRequest(chain_id, { payee, amount: "any" })),
    /leaves the amount/,
  );
});

test("a till takes only a proved payment of its own request", async () => {
  const entry = { kind: "transfer", id: applied.id, payer, payee, amount, fee, reference, memo, outcome: "applied" };
  const more = `${BigInt(amount) + 1n}`;
  /** Each node lists the payment with its own changes. The wait ends once all have been polled a few times. */
  const wait = (asked: object, ...changes: object[]) => {
    const [stop, polls] = [new AbortController(), changes.map(() => 0)];
    const fetch = async (url: unknown) => {
      const { host, pathname } = new URL(String(url));
      const node = Number(host.slice(1));
      if (pathname === "/v1/status") return Response.json({ chain_id, rules: "upgraded" });
      if (pathname.endsWith("/receipt")) return Response.json(applied);
      if (++polls[node]! && polls.every((count) => count > 3)) stop.abort();
      return Response.json({ transfers: [{ ...entry, block: applied.block, ...changes[node] }], next_cursor: "9-0" });
    };
    const client = new Client({ nodes: changes.map((_, i) => `http://n${i}`), network, fetch, now: () => 0 });
    return client.awaitPayment(client.request({ payee, amount, reference, ...asked }), { signal: stop.signal });
  };
  assert.deepEqual(await wait({}, { amount: more }, {}), { status: "paid", amount: BigInt(amount), receipt: applied });
  const unpaid = await Promise.all([
    wait({ amount: more }, {}, { amount: more }),
    wait({ reference: "ee".repeat(16) }, {}, { reference: "ee".repeat(16) }),
    wait({ payee: payer }, {}, { payee: payer, payer: payee }),
    wait({ expiresMs: 1 }, { outcome: "declined" }),
  ]);
  assert.deepEqual(new Set(unpaid.map(({ status }) => status)), new Set(["unknown"]));
});

test("a request's memo keeps its bytes, as a deposit's must", () => {
  for (const memo of [Uint8Array.from({ length: 144 }, (_, i) => (i * 37) % 256), "\ufeffa+b &memo=%41 é"]) {
    assert.deepEqual(parseRequest(chain_id, formatRequest(chain_id, { payee, amount, memo })).memo, memo);
  }
  const fromGo = `${formatRequest(chain_id, { payee, amount })}&memo=exit+%95%2B~`;
  assert.deepEqual(parseRequest(chain_id, fromGo).memo, Uint8Array.of(101, 120, 105, 116, 32, 0x95, 43, 126));
});

/** Waits for a request that was issued at 100 s, until a trusted node has listed one entry a few times. */
async function statusAfter(timeMs: number, steps?: object[]) {
  const entry = {
    id: applied.id,
    payer,
    payee,
    amount,
    reference,
    steps,
    outcome: "applied",
    block: { time_ms: timeMs },
  };
  const stop = new AbortController();
  let polls = 0;
  const fetch = async (url: unknown) => {
    if (String(url).endsWith("/v1/status")) return Response.json({ chain_id, rules: "upgraded" });
    if (String(url).endsWith("/receipt")) return Response.json(applied);
    if (++polls > 3) stop.abort();
    return Response.json({ transfers: [entry], next_cursor: "9-0" });
  };
  const client = new Client({ nodes: ["http://n"], network, trustNodes: true, fetch });
  const request = client.request({ payee, amount, reference, issuedMs: 100_000 });
  return (await client.awaitPayment(request, { signal: stop.signal })).status;
}

test("a payment from before a request does not pay it", async () => {
  assert.deepEqual(await Promise.all([statusAfter(40_000), statusAfter(39_999)]), ["paid", "unknown"]);
});

test("a capture pays a request, and no other step of a hold does", async () => {
  const after = (kind: string) => statusAfter(100_000, [{ kind, from: payer, to: payee, amount }]);
  const statuses = await Promise.all(["capture", "hold", "release", "return"].map(after));
  assert.deepEqual(statuses, ["paid", "unknown", "unknown", "unknown"]);
});

test("a request that is paid again gives its first payment, and names the others", async () => {
  const entries = [3n, 0n, -1n, 1n].map((more, i) => ({
    ...{ id: `0${i}`, payer, payee, reference, amount: `${BigInt(amount) + more}`, outcome: "applied" },
    block: { height: i, time_ms: i * 100_000 },
  }));
  const fetch = async (url: unknown) => {
    const { host, pathname, searchParams } = new URL(String(url));
    if (pathname === "/v1/status") return Response.json({ chain_id, rules: "upgraded" });
    if (pathname.endsWith("/receipt")) return Response.json(entries.find(({ id }) => pathname.includes(`/${id}/`)));
    const listed = searchParams.get("order") === "newest" ? entries.slice(host === "hiding" ? 3 : 0) : [];
    return Response.json({ transfers: listed.reverse(), next_cursor: "9-0" });
  };
  const client = new Client({ nodes: ["http://hiding", "http://n"], network, trustNodes: true, fetch });
  const request = client.request({ payee, amount, reference, issuedMs: 100_000 });
  const paid = await client.awaitPayment(request);
  assert.ok(paid.status === "paid");
  const all = [paid, ...paid.others!, ...(await client.paymentsOf(request))];
  assert.deepEqual(
    all.map(({ receipt }) => receipt.id),
    ["01", "03", "01", "03"],
  );
});

test("a request that is made again with a lifetime finds its payment", async () => {
  const entry = {
    id: "01",
    payer,
    payee,
    reference,
    amount,
    outcome: "applied",
    block: { height: 1, time_ms: 100_000 },
  };
  const clientOf = (code?: string) => {
    const fetch = async (url: unknown) => {
      if (String(url).endsWith("/v1/status")) return Response.json({ chain_id, rules: "upgraded" });
      if (code || String(url).includes("/v1/ledger"))
        return Response.json({ code: code ?? "syncing" }, { status: 503 });
      return Response.json(String(url).endsWith("/receipt") ? entry : { transfers: [entry], next_cursor: "9-0" });
    };
    return new Client({ nodes: ["http://n"], network, trustNodes: true, fetch });
  };
  for (const code of [undefined, "syncing", "no_finality_yet"]) {
    const request = await clientOf(code).newRequest({ payee, amount, reference, lifetimeMs: 60_000 });
    assert.equal((await clientOf().paymentsOf(request)).length, 1);
  }
});
