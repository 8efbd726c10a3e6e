// A counted account's feed and lists, held to the node's own, with a liar in front of it.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import type { Feed, FeedEntry, Movement, Status } from "../../src/api.js";
import { Client, movementsOf, signerFromSeed, steps, type Order } from "../../src/index.js";
import { ask, startDevnet, until } from "./devnet.js";
import { seeded } from "./liar.js";

const limit = { timeout: 150_000 };
const devnet = await startDevnet("--nodes=2", "--legacy=0", "--validators=2", "--handoff-after=1s");
after(() => devnet.stop());
const node = devnet.nodes[0]!;
await until(AbortSignal.timeout(90_000), async () => (await ask<Status>(node, "/v1/status")).finalized);

const newSigner = () => signerFromSeed(crypto.getRandomValues(new Uint8Array(32)));
const [payer, shop, other] = [signerFromSeed(devnet.accounts[1]!.seed), newSigner(), newSigner()];
const client = new Client({ nodes: [node.url], network: devnet.network });
const feed = async (query = "") =>
  (await ask<Feed>(node, `/v1/accounts/${shop.address}/transfers?limit=1000${query}`)).transfers;

/** Most of the block is another's, or the node would give all of it. */
async function pay(times: number) {
  const orders = Array.from({ length: 8 * times }, (_, i): Order => ({
    payee: (i % 8 ? other : shop).address,
    amount: 5n,
    memo: `${i}`,
  }));
  const { finalized } = await client.payAll(payer, orders, { save: (transfers) => transfers });
  assert.equal(finalized, orders.length);
}

type Lie = (url: URL) => Promise<Buffer>;
const truth: Lie = async (url) => Buffer.from(await (await fetch(url)).arrayBuffer());

/** Names a liar first, if there is a lie. It counts the calls for whole blocks. */
function connect(lie?: Lie) {
  const seen = { bodies: 0, lies: 0 };
  const through: typeof fetch = async (given, request) => {
    const url = new URL(String(given).replace("/liar", ""));
    if (url.pathname === "/v1/ledger" && !url.searchParams.has("headers")) seen.bodies++;
    if (!lie || !String(given).includes("/liar") || !url.pathname.endsWith("/extract")) return fetch(url, request);
    seen.lies++;
    return new Response(new Uint8Array(await lie(url)));
  };
  const nodes = [...(lie ? [`${node.url}/liar`] : []), node.url];
  return { seen, client: new Client({ nodes, network: devnet.network, maxAgeMs: 60_000, fetch: through }) };
}

async function follow(client: Client, cursor: string, count: number, signal: AbortSignal, heard: FeedEntry[] = []) {
  for await (const entry of client.follow(shop.address, { cursor, signal })) if (heard.push(entry) === count) break;
  return heard;
}

test("a feed is whole across the moment that counting begins, and then reads no block", limit, async ({ signal }) => {
  const follower = connect();
  const sofar: FeedEntry[] = [];
  const heard = follow(follower.client, "", 9, signal, sofar);
  await pay(2);
  const hold = steps.hold(payer.address, shop.address, 9n, Date.now() + 60_000);
  const bundle = await client.sign(payer, { steps: [steps.count(shop.address), hold], memo: "count" });
  assert.equal((await client.settle(await client.cosign(shop, bundle))).status, "finalized");
  await pay(3);
  await pay(1);
  await until(signal, async () => sofar.length === 7);
  const { bodies } = follower.seen;
  await pay(2);
  const [got, all] = [await heard, await feed()];
  assert.deepEqual([got, follower.seen.bodies], [all, bodies]);
  const movements = movementsOf(devnet.chain_id, shop.address, got, "oldest");
  for (const order of ["oldest", "newest"]) {
    const page = await ask<Feed>(node, `/v1/accounts/${shop.address}/transfers?movements=true&order=${order}`);
    const keyed = (list: Movement[]) => new Map(list.map((movement) => [movement.key, { ...movement, cursor: "" }]));
    assert.deepEqual([keyed(page.movements!), movements.length > 5], [keyed(movements), true]);
  }
  for (const [i, { cursor }] of all.slice(0, -1).entries()) {
    const { client, seen } = connect();
    assert.deepEqual(await follow(client, cursor, all.length - i - 1, signal), all.slice(i + 1));
    assert.deepEqual(await client.search(shop.address, { cursor }), all.slice(i + 1));
    const newest = await client.search(shop.address, { order: "newest", limit: all.length - i });
    assert.deepEqual([newest, seen.bodies === 0], [(await feed("&order=newest")).slice(0, all.length - i), i > 2]);
  }
});

test("no liar hides or invents an entry, or makes a client read blocks", limit, async () => {
  const all = await feed();
  /** Keeps the true counts, and gives the blocks of another extract. */
  const splice =
    (account: string, from: number): Lie =>
    async (url) => {
      const own = await truth(url);
      const until = own.readBigUInt64LE(24 + 32);
      const blocks = await truth(new URL(`/v1/accounts/${account}/extract?from=${from}&until=${until}`, url));
      return Buffer.concat([own.subarray(0, own.readUInt32LE(12)), blocks.subarray(blocks.readUInt32LE(12))]);
    };
  const edit =
    (change: (bytes: Buffer) => unknown): Lie =>
    async (url) => {
      const bytes = await truth(url);
      change(bytes);
      return bytes;
    };
  const repeat = edit((bytes) => {
    const [before, last] = all.slice(-2).map(({ reference }) => bytes.indexOf(reference!, 0, "hex"));
    bytes.copyWithin(bytes.length - (last! - before!), bytes.length - 2 * (last! - before!));
  });
  const random = seeded("count");
  const flip = edit((bytes) => (bytes[Math.floor(random() * bytes.length)]! ^= 1));
  const lies = [
    splice(shop.address, all.at(-1)!.block.height),
    splice(other.address, 1),
    repeat,
    ...Array<Lie>(40).fill(flip),
  ];
  for (const lie of lies) {
    const { client, seen } = connect(lie);
    assert.deepEqual(await client.search(shop.address, { cursor: all[3]!.cursor }), all.slice(4));
    assert.deepEqual([seen.bodies, seen.lies > 0], [0, true]);
  }
});

test("a client warns once while a node gives notice of rules that it does not know", limit, async () => {
  for (const [version, wanted] of [
    [4, 0],
    [5, 1],
  ]) {
    const warnings: string[] = [];
    const noticing: typeof fetch = async (url) =>
      Response.json({ ...((await (await fetch(url)).json()) as object), notice: { version, at_ms: 0 } });
    const options = { nodes: [node.url, node.url], network: devnet.network, fetch: noticing };
    await new Client({ ...options, onNotice: (warning) => warnings.push(warning) }).status();
    assert.equal(warnings.filter((warning) => /version 5 .* 1970-01-01/.test(warning)).length, wanted);
  }
});

test("a seller who has only the sale returns it by its receipt, and a sponsor pays", limit, async () => {
  const seller = newSigner();
  const sold = await client.pay(payer, { payee: seller.address, amount: 70n }, { save: (transfer) => transfer });
  assert.ok(sold.status === "finalized" && sold.receipt);
  const forged = { ...sold.receipt, transfer: { ...sold.receipt.transfer, amount: "69" } };
  assert.equal((await client.refund(seller, forged, { sponsor: payer })).status, "unknown");
  assert.equal((await client.refund(seller, sold.receipt, { sponsor: payer })).status, "finalized");
  const page = await ask<Feed>(node, `/v1/accounts/${seller.address}/transfers?movements=true`);
  const rows = page.movements!.map(({ kind, amount, sale }) => [kind, amount, sale?.id]);
  assert.deepEqual(rows, [
    ["transfer", "70", undefined],
    ["refund", "-70", sold.id],
  ]);
});
