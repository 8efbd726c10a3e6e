// What real nodes will not do on demand: lie, hang, or lack history. test/devnet has the real ones.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, HistoryMissingError, signerFromSeed, transferId, Verifier, type Status } from "../src/index.js";
import { receipts } from "./vectors.js";

const chainId = receipts.chain_id;
const signer = signerFromSeed(new Uint8Array(32));
const order = { payee: signer.address, amount: 5n };

interface Script {
  status?: Partial<Status>;
  answer: (url: URL, request: RequestInit) => Response | Promise<Response>;
}

function connect(scripts: Record<string, Script>) {
  const posts: [node: string, body: unknown][] = [];
  const fetch = async (text: unknown, request: RequestInit = {}) => {
    const url = new URL(String(text));
    const { status, answer } = scripts[url.host]!;
    if (url.pathname === "/v1/status") {
      return Response.json({ chain_id: chainId, rules: "upgraded", syncing: false, min_fee: "3", ...status });
    }
    if (request.body) posts.push([url.host, request.body]);
    return answer(url, request);
  };
  return { posts, client: new Client({ nodes: Object.keys(scripts).map((name) => `http://${name}`), chainId, fetch }) };
}

const refuse = (code: string) => () => Response.json({ code, detail: "" }, { status: 409 });
const say = (status: object) => (_: URL, request: RequestInit) =>
  Response.json({ id: transferId(chainId, JSON.parse(request.body as string)), ...status });
const finalize = say({ status: "finalized", final: true, block: {} });
const hang = (_: URL, { signal }: RequestInit) =>
  new Promise<never>((_, reject) => signal!.addEventListener("abort", () => reject(signal!.reason)));
const event = (cursor: string) => `id: ${cursor}\ndata: {"cursor":"${cursor}"}\n\n`;

test("pay signs once, saves first, and sends the same bytes past nodes that cannot finish", async () => {
  const { client, posts } = connect({
    legacy: { status: { rules: "legacy" }, answer: finalize },
    foreign: { status: { chain_id: "ff".repeat(32) }, answer: finalize },
    syncing: { status: { syncing: true }, answer: refuse("syncing") },
    dying: { answer: () => Promise.reject(new TypeError("fetch failed")) },
    lying: { answer: refuse("bad_signature") },
    muddled: { answer: say({ id: "00".repeat(32), status: "rejected", final: true, reason: "expired" }) },
    stuck: { answer: say({ status: "included", final: false, block: {} }) },
    good: { answer: finalize },
  });
  let signatures = 0;
  let saved: string | undefined;
  const counting = { address: signer.address, sign: (id: Uint8Array) => (signatures++, signer.sign(id)) };
  const outcome = await client.pay(counting, order, {
    save: async (transfer) => {
      await new Promise((resolve) => setTimeout(resolve, 20));
      assert.deepEqual(posts, []);
      saved = JSON.stringify(transfer);
    },
  });
  assert.deepEqual([outcome.status, outcome.transfer.fee, signatures], ["finalized", "3", 1]);
  assert.deepEqual(
    posts,
    ["dying", "lying", "muddled", "stuck", "good"].map((node) => [node, saved]),
  );
});

test("nothing is sent if saving fails, or if the transfer was altered", async () => {
  const { client, posts } = connect({ good: { answer: finalize } });
  await assert.rejects(client.pay(signer, order, { save: () => Promise.reject(new Error("disk full")) }), /disk full/);
  await assert.rejects(client.settle({ ...(await client.sign(signer, order)), amount: "6" }), /did not sign/);
  assert.deepEqual(posts, []);
});

test("running out of time is unknown, whether the nodes refuse, hang, or are not there", async () => {
  const refused = await connect({ node: { answer: refuse("unfunded") } }).client.pay(signer, order, { timeoutMs: 600 });
  assert.ok(refused.status === "unknown" && !refused.final && refused.cause.has("unfunded"));

  const { transfer } = refused;
  const hanging = connect({ node: { answer: hang } }).client;
  const absent = new Client({ nodes: ["http://127.0.0.1:1"] });
  for (const client of [hanging, absent]) {
    assert.equal((await client.settle(transfer, { timeoutMs: 50 })).status, "unknown");
    assert.equal((await client.settle(transfer, { signal: AbortSignal.abort() })).status, "unknown");
  }
});

test("a merchant whose nodes are all legacy can pay, but is never told that it is final", async () => {
  const answer = say({ status: "included", final: false, block: {} });
  const { client } = connect({ legacy: { status: { rules: "legacy" }, answer } });
  const { status, final, transfer } = await client.pay(signer, order, { until: "included" });
  assert.deepEqual([status, final], ["included", false]);
  assert.equal((await client.settle(transfer, { timeoutMs: 50 })).status, "unknown");
});

test("a feed never skips a gap: it finds a node with the history, or throws", async () => {
  const legacy: Script = { status: { rules: "legacy" }, answer: refuse("no_finality_yet") };
  const pruned = { answer: () => new Response(`event: history_missing\ndata: {}\n\n${event("9-1")}`) };
  const archive = { answer: () => new Response(event("3-1")) };
  await assert.rejects(connect({ legacy, pruned }).client.follow(signer.address).next(), HistoryMissingError);

  const feed = connect({ legacy, pruned, archive }).client.follow(signer.address);
  assert.equal((await feed.next()).value?.cursor, "3-1");
  await feed.return();
});

test("following from now before the handoff misses nothing that becomes final", async () => {
  let calls = 0;
  const answer = (url: URL) =>
    ++calls <= 2 ? refuse("no_finality_yet")() : new Response(event(url.searchParams.has("cursor") ? "9-1" : "3-1"));
  const stalls: boolean[] = [];
  const feed = connect({ node: { answer } }).client.follow(signer.address, {
    cursor: "now",
    onStall: (why) => stalls.push(why.has("no_finality_yet")),
  });
  assert.equal((await feed.next()).value?.cursor, "3-1");
  assert.deepEqual(stalls, [true]);
  await feed.return();
});

test("a receipt is found past nodes that give a false one, another transfer's, or a false era", async () => {
  const receipt = receipts.valid.at(-1)!;
  const serving = (
    given: object,
    eras: unknown = { current: 1, changes: [receipts.false_changes["another key"]] },
  ) => ({
    answer: ({ pathname }: URL) => Response.json(pathname.includes("eras") ? eras : given),
  });
  const { client } = connect({
    forger: serving({ ...receipt, transfer: { ...receipt.transfer, amount: "999" } }),
    swapper: serving(receipts.valid[0]!),
    usurper: serving(receipt),
    honest: serving(receipt, receipts.node["/v1/eras?from=0"]),
  });
  const verifier = new Verifier(receipts.network, { now: () => receipts.now_ms });
  assert.deepEqual(await client.receipt(receipt.id, verifier), receipt);
});
