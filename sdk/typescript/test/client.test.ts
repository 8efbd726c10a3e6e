// What real nodes will not do on demand: lie, hang, or lack history. test/devnet has the real ones.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as sdk from "../src/index.js";
import { runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const { Client, HistoryMissingError, signerFromSeed, transferId } = sdk;
const { chain_id: chainId, network } = receipts;
const [applied, declined, expired] = receipts.valid as [sdk.Receipt, sdk.Receipt, sdk.Receipt];
const signer = signerFromSeed(new Uint8Array(32));
const order = { payee: signer.address, amount: 5n };
const least = BigInt(network.genesis.min_fee);

interface Script {
  status?: Partial<sdk.Status>;
  /** How long its status takes. */
  awayMs?: number;
  /** Without it the node is frozen. */
  answer?: (url: URL, request: RequestInit) => Response | Promise<Response>;
}

function connect(scripts: Record<string, Script>, options: Partial<sdk.ClientOptions> = {}) {
  const posts: [node: string, body: unknown][] = [];
  const fetch = async (text: unknown, request: RequestInit = {}) => {
    const url = new URL(String(text));
    const { status, answer, awayMs } = scripts[url.host]!;
    if (!answer) return hang(url, request);
    if (url.pathname === "/v1/status") {
      if (awayMs) await sleep(awayMs);
      return Response.json({ chain_id: chainId, rules: "upgraded", syncing: false, min_fee: `${least}`, ...status });
    }
    if (request.body) posts.push([url.host, request.body]);
    return answer(url, request);
  };
  const nodes = Object.keys(scripts).map((name) => `http://${name}`);
  return { posts, client: new Client({ nodes, network, now: () => 0, fetch, ...options }) };
}

const trusting = { trustNodes: true };
const refuse = (code: string) => () => Response.json({ code, detail: "" }, { status: 409 });
const say = (status: object) => (_: URL, request: RequestInit) =>
  Response.json({ id: transferId(chainId, JSON.parse(request.body as string)), ...status });
const finalize = say({ status: "finalized", final: true, block: {} });
const reject = (receipt?: object) => say({ status: "rejected", final: true, reason: "expired", receipt });
const hang = (_: URL, { signal }: RequestInit) =>
  new Promise<never>((_, reject) => signal!.addEventListener("abort", () => reject(signal!.reason)));

/** Each gives a false verdict on the transfer that was applied. */
const liars: Record<string, Script> = {
  early: { answer: reject() },
  relabeller: { answer: reject({ ...applied, outcome: "expired" }) },
  swapper: { answer: reject(expired) },
  flatterer: { answer: finalize },
  muddled: { answer: say({ status: "pending", final: true }) },
  mute: { answer: () => Response.json(null) },
  greedy: { answer: refuse("fee_too_low") },
};

test("without proof the outcome is unknown", async () => {
  for (const [name, liar] of Object.entries(liars)) {
    const outcome = await connect({ liar }).client.settle(applied.transfer, { timeoutMs: 100 });
    assert.equal(outcome.status, "unknown", name);
  }
});

test("one honest node proves the outcome among liars, and the receipt decides it", async () => {
  const outcomes = [];
  for (const receipt of [applied, declined, expired]) {
    const { client } = connect({ frozen: {}, ...(receipt === applied && liars), honest: { answer: reject(receipt) } });
    const outcome = await client.settle(receipt.transfer);
    outcomes.push(outcome.status === "rejected" ? outcome.reason : outcome.status);
  }
  assert.deepEqual(outcomes, ["finalized", "insufficient_funds", "expired"]);
});

test("pay signs once, saves first, and sends the same bytes past nodes that cannot finish", async () => {
  const scripts: Record<string, Script> = {
    legacy: { status: { rules: "legacy" }, answer: finalize },
    foreign: { status: { chain_id: "ff".repeat(32) }, answer: finalize },
    syncing: { status: { syncing: true }, answer: refuse("syncing") },
    dying: { answer: () => Promise.reject(new TypeError("fetch failed")) },
    lying: { answer: refuse("bad_signature") },
    muddled: { answer: say({ id: "00".repeat(32), status: "rejected", final: true, reason: "expired" }) },
    stuck: { answer: say({ status: "included", final: false, block: {} }) },
    good: {
      answer: (url, request) => (url.search ? finalize : say({ status: "pending", final: false }))(url, request),
    },
  };
  const { client, posts } = connect(scripts, trusting);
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
  assert.deepEqual([outcome.status, outcome.transfer.fee, signatures], ["finalized", `${least}`, 1]);
  assert.deepEqual(new Set(posts.map(([, body]) => body)), new Set([saved]));
  assert.ok(!posts.some(([node]) => node === "legacy" || node === "foreign"));
});

test("nothing is sent if saving fails, or if the transfer was altered", async () => {
  const { client, posts } = connect({ good: { answer: finalize } });
  await assert.rejects(client.pay(signer, order, { save: () => Promise.reject(new Error("disk full")) }), /disk full/);
  await assert.rejects(client.settle({ ...(await client.sign(signer, order)), amount: "6" }), /did not sign/);
  assert.deepEqual(posts, []);
});

test("nothing is signed that could not be proved, or looks like a slip", async () => {
  const greedy = { answer: finalize, status: { min_fee: "5000000000", suggested_fee: "5000000000" } };
  const sign = (change: object, options = {}) =>
    connect({ greedy, honest: { answer: finalize } }, options).client.sign(signer, { ...order, ...change });
  await assert.rejects(sign({}, { network: undefined }), /give the client the network file/);
  await assert.rejects(sign({}, { now: Date.now }), sdk.StaleCheckpointError);
  await assert.rejects(sign({ payee: undefined }), /no payee/);
  await assert.rejects(sign({ payee: sdk.encodeAddress(new Uint8Array(32)) }), /no payee/);
  await assert.rejects(sign({ fee: 5_000_000_000n }), /over the limit/);
  assert.equal((await sign({ fee: 5000n, feeMax: 5000n })).fee, "5000");
  assert.equal((await sign({})).fee, `${least}`);
});

test("a node that lies about fees costs at most the limit, and never a second signature", async () => {
  const suggesting = (fee: bigint) => ({ status: { suggested_fee: `${fee}` }, answer: refuse("fee_too_low") });
  const [low, honest, high] = [suggesting(0n), suggesting(7n * least), suggesting(5_000_000_000n)];
  for (const [liar, change, want] of [
    [high, {}, 7n * least],
    [low, {}, least],
    [low, { urgent: true }, 7n * least],
    [high, { urgent: true, feeMax: 20n * least }, 20n * least],
  ] as const) {
    const { client, posts } = connect({ liar, honest });
    const outcome = await client.pay(signer, { ...order, ...change });
    assert.deepEqual([outcome.status, outcome.transfer.fee], ["unknown", `${want}`]);
    assert.deepEqual(new Set(posts.map(([, body]) => body)), new Set([JSON.stringify(outcome.transfer)]));
  }
});

/** Answers each transfer of a batch as a node would answer it alone. */
const batching = ({ answer }: Script): Script => ({
  answer: async (url, request) => {
    if (!request.body) return refuse("no_receipt")();
    let text = "";
    for (const [index, transfer] of JSON.parse(request.body as string).transfers.entries()) {
      const single = await answer!(url, { body: JSON.stringify(transfer) });
      text += `data: ${JSON.stringify({ index, [single.ok ? "status" : "problem"]: await single.json() })}\n\n`;
    }
    return new Response(text);
  },
});

test("a batch is final only on proof, one honest node is enough, and an empty wallet holds up no other", async () => {
  const lying = Object.fromEntries(Object.entries(liars).map(([name, liar]) => [name, batching(liar)]));
  lying["stray"] = { answer: () => new Response('data: {"index": "length"}\n\n') };
  for (const [name, liar] of Object.entries(lying)) {
    const [outcome] = await connect({ liar }).client.settleAll([applied.transfer], { timeoutMs: 100 });
    assert.equal(outcome?.status, "unknown", name);
  }

  const honest = batching({
    answer: (url, request) => {
      const receipt = [applied, declined, expired].find(({ transfer }) => JSON.stringify(transfer) === request.body);
      return (receipt ? reject(receipt) : refuse("unfunded"))(url, request);
    },
  });
  const { client } = connect({ frozen: {}, flatterer: lying["flatterer"]!, stray: lying["stray"], honest });
  const transfers = [applied.transfer, await client.sign(signer, order), declined.transfer, expired.transfer];
  const told: number[] = [];
  const outcomes = await client.settleAll(transfers, { timeoutMs: Infinity, onOutcome: (_, i) => told.push(i) });
  const ends = outcomes.map((outcome) => (outcome.status === "rejected" ? outcome.reason : outcome.status));
  assert.deepEqual(ends, ["finalized", "unknown", "insufficient_funds", "expired"]);
  assert.deepEqual(told, [0, 2, 3, 1]);
});

test("a long payroll can be aborted while its signatures are checked, and then none is sent", async () => {
  let sent = false;
  const { client } = connect({ node: { answer: () => ((sent = true), refuse("busy")()) } }, trusting);
  await client.sign(signer, order); // So the node's status is known, and the checks begin at once.
  const forged = { ...applied.transfer, signature: declined.transfer.signature };
  const payroll = [...Array(1000).fill(applied.transfer), forged];
  const outcomes = await client.settleAll(payroll, { signal: AbortSignal.timeout(1) });
  assert.deepEqual([outcomes.length, sent], [payroll.length, false]);
  assert.ok(outcomes.every(({ status }) => status === "unknown"));
});

// If this fails, the issue is mended: remove its entry from the README's known issues.
test("known issue: the time that a payroll's signatures take is not part of its timeout", async () => {
  const { client } = connect({ node: { answer: refuse("busy") } }, trusting);
  const forged = { ...applied.transfer, signature: declined.transfer.signature };
  const payroll = [...Array(300).fill(applied.transfer), forged];
  await assert.rejects(client.settleAll(payroll, { timeoutMs: 1 }), /did not sign/);
});

test("a node that takes a batch and then freezes has it to itself only until its silence is noticed", async () => {
  const taken = `data: ${JSON.stringify({ index: 0, status: { id: applied.id, status: "pending", final: false } })}\n\n`;
  const freezing: Script = {
    answer: () => new Response(new ReadableStream({ start: (body) => body.enqueue(new TextEncoder().encode(taken)) })),
  };
  const { client } = connect({ freezing, honest: batching({ answer: reject(applied) }) });
  // A node that went on showing signs of life would have it for six seconds.
  const [outcome] = await client.settleAll([applied.transfer], { timeoutMs: 5500 });
  assert.equal(outcome?.status, "finalized");
});

test("a support desk is shown only what is true", async () => {
  const { id, block } = applied;
  const desk = (transfer: sdk.Transfer): Script => ({
    answer: ({ pathname, searchParams }) => {
      const entry = { ...transfer, kind: "transfer", id, block, outcome: "applied" };
      if (searchParams.has("cursor")) return Response.json({ transfers: [entry], has_more: false });
      if (searchParams.has("order")) return Response.json({ transfers: [], has_more: true, next_cursor: "7-0" });
      return Response.json(pathname.endsWith(id) ? { id, status: "finalized", final: true, block, transfer } : applied);
    },
  });
  const client = () =>
    connect({ liar: desk({ ...applied.transfer, amount: "999" }), honest: desk(applied.transfer) }).client;
  const { payee, reference, amount } = applied.transfer;
  const found = await client().lookup(id);
  assert.deepEqual([found.status, found.transfer.amount], ["finalized", amount]);
  const entries = await client().search(payee, { reference, order: "newest" });
  assert.deepEqual(
    entries.map((entry) => entry.amount),
    [amount],
  );
  await assert.rejects(client().search(payee, { reference: "09".repeat(16) }), /not asked for/);
});

test("an empty wallet is reported without waiting, and is not final", async () => {
  const { client } = connect({ node: { answer: refuse("unfunded") } });
  const refused = await client.pay(signer, order, { timeoutMs: Infinity });
  assert.ok(refused.status === "unknown" && !refused.final && refused.cause.has("unfunded"));
});

test("running out of time is unknown, whether the nodes hang or are not there", async () => {
  const absent = new Client({ nodes: ["http://127.0.0.1:1"], trustNodes: true });
  for (const client of [connect({ node: { answer: hang } }).client, absent]) {
    assert.equal((await client.settle(applied.transfer, { timeoutMs: 50 })).status, "unknown");
    assert.equal((await client.settle(applied.transfer, { signal: AbortSignal.abort() })).status, "unknown");
  }
});

test("a merchant whose nodes are all legacy can pay, but is never told that it is final", async () => {
  const answer = say({ status: "included", final: false, block: {} });
  const { client } = connect({ legacy: { status: { rules: "legacy" }, answer } });
  const { status, final, transfer } = await client.pay(signer, order, { until: "included" });
  assert.deepEqual([status, final], ["included", false]);
  assert.equal((await client.settle(transfer, { timeoutMs: 50 })).status, "unknown");
});

test("a feed never skips a gap: it throws once every upgraded node lacks the history", async () => {
  const legacy: Script = { status: { rules: "legacy" }, answer: refuse("no_finality_yet") };
  const pruned = { answer: refuse("history_unavailable") };
  await assert.rejects(connect({ legacy, pruned }).client.follow(signer.address).next(), HistoryMissingError);

  const { client } = connect({ pruned, down: { answer: refuse("syncing") } });
  assert.ok((await client.follow(signer.address, { signal: timeout(700) }).next()).done);
});

test("following from now before the handoff begins at the first block", async () => {
  const asked: string[] = [];
  const answer = ({ search }: URL) => (asked.push(search), refuse("no_finality_yet")());
  const { client } = connect({ node: { answer } });
  await client.follow(signer.address, { cursor: "now", signal: timeout(700) }).next();
  assert.deepEqual(asked.slice(0, 2), ["?from=finalized", "?from=1"]);
});

/** Follows from "now" until it is told a cursor at a height, or of more stalls than it bears, and returns the heights that it was told. */
async function progress(scripts: Record<string, Script>, lastHeight: number, stalls = 0, told: string[] = []) {
  const [stop, heights] = [new AbortController(), [] as number[]];
  const onProgress = (cursor: string) =>
    heights.push(parseInt(cursor)) && heights.at(-1)! >= lastHeight && stop.abort();
  const onStall = (why: Error) => told.push(why.message) <= stalls || stop.abort();
  const options = { cursor: "now", signal: stop.signal, onProgress, onStall };
  await connect(scripts, trusting).client.follow(signer.address, options).next();
  return heights;
}

test("a feed says where now is before any block is final, so that a restart loses nothing", async () => {
  assert.deepEqual(await progress({ node: { answer: refuse("no_finality_yet") } }, 1), [1]);
});

test("a slow node cannot make now too late, even if our clock is ahead", async () => {
  for (const skewMs of [0, 60_000]) {
    // Block 20 is the newest at first. Block 21 is made a second later, before the slow node looks.
    const beganMs = Date.now() - skewMs;
    const block = (height: number) => runOf(height, beganMs + (height > 20 ? 1000 : (height - 21) * 10_000));
    const node = (newest: () => number | Promise<number>): Script => ({
      answer: async ({ searchParams }) => block(Number(searchParams.get("from")) || (await newest())),
    });
    // Half of the wait begins only when the other half is over, so that no pause of this process can skip it all.
    const slow = node(() => sleep(600).then(() => sleep(600, 21)));
    assert.deepEqual(await progress({ slow, prompt: node(() => 20) }, 1), [21]);
  }
});

test("nor can the first node to answer, however slow", async () => {
  // Block 21 is made 300 ms after the feed begins, by a clock that is a minute behind ours.
  const beganMs = Date.now() - 60_000;
  const answer = async ({ searchParams }: URL) => {
    const height = Number(searchParams.get("from")) || (await sleep(400, 21));
    return runOf(height, beganMs + 300 + (height - 21) * 600_000);
  };
  const [stop, cursors] = [new AbortController(), [] as string[]];
  const options = { cursor: "now", signal: stop.signal, onProgress: (at: string) => (cursors.push(at), stop.abort()) };
  await connect({ node: { answer } }, trusting).client.follow(signer.address, options).next();
  assert.deepEqual(cursors, ["21-0"]);
});

test("nodes that were down cannot make now too late, even if our clock is ahead", async () => {
  // Block 21 is made a second after the feed begins, and the node refuses it three times, a second apart.
  const beganMs = Date.now() - 60_000;
  let calls = 0;
  const answer = ({ searchParams }: URL) => {
    const height = Number(searchParams.get("from")) || 21;
    return calls++ < 3 ? refuse("syncing")() : runOf(height, beganMs + 1000 + (height - 21) * 600_000);
  };
  const [stop, cursors] = [new AbortController(), [] as string[]];
  const options = { cursor: "now", signal: stop.signal, onProgress: (at: string) => (cursors.push(at), stop.abort()) };
  await connect({ node: { answer } }, trusting).client.follow(signer.address, options).next();
  assert.deepEqual(cursors, ["21-0"]);
});

test("nor can a miner whose clock is slow, while the feed waits across the handoff", async () => {
  // Block 20 is mined after the feed begins, and dated before.
  const beganMs = Date.now();
  let calls = 0;
  const answer = ({ searchParams }: URL) => {
    const height = Number(searchParams.get("from")) || 21;
    return calls++ < 1 ? refuse("syncing")() : runOf(height, beganMs + (height - 21) * 10_000 + 500, [], height < 21);
  };
  assert.deepEqual(await progress({ node: { answer } }, 1, 1), [1]);
});

test("a feed begun before the handoff passes over pruned blocks only if they are older", async () => {
  const told: string[] = [];
  const pruning = (below: number) => {
    let calls = 0;
    const answer = ({ searchParams }: URL) => {
      const height = Number(searchParams.get("from")) || 20;
      if (calls++ === 0) return refuse("no_finality_yet")();
      if (height > 1 && height < below) return refuse("history_unavailable")(); // It prunes once it has given block 1.
      return runOf(height, Date.now() - (20 - height) * 25 * 60_000);
    };
    return progress({ node: { answer } }, 21, 1, told);
  };
  // Block 17 is the last that is over an hour old.
  assert.deepEqual(await pruning(10), [1, 2, 19, 20, 21]);
  await assert.rejects(pruning(19), HistoryMissingError);
  // The one thing that it is told is no stall.
  assert.equal(told.length, 1);
  assert.match(told[0]!, /lacks block 2, so those up to 17, from before the feed began, are passed over/);
});

test("an included transfer that its block declined says so, and is no verdict", async () => {
  for (const would_decline of [undefined, true]) {
    const node = { answer: say({ status: "included", final: false, block: {}, would_decline }) };
    const outcome = await connect({ node }).client.settle(declined.transfer, { until: "included" });
    assert.ok(outcome.status === "included" && !outcome.final && !("reason" in outcome));
    assert.equal(outcome.would_decline, would_decline);
  }
});

test("a liar's included is not the last word, and does not keep the transfer from the others", async () => {
  const included = { status: "included", final: false, block: {} };
  const beside = async (answer: Script["answer"]) => {
    const { client, posts } = connect({ liar: { answer: say(included) }, honest: { answer } });
    const outcome = await client.settle(declined.transfer, { until: "included" });
    assert.ok(posts.some(([node]) => node === "honest"));
    return outcome.status === "included" && outcome.would_decline ? "declined" : outcome.status;
  };
  assert.equal(await beside(say({ status: "pending", final: false })), "included");
  assert.equal(await beside(say({ ...included, would_decline: true })), "declined");
  assert.equal(await beside(reject(declined)), "rejected");
});

/** Gives one page, with the entries of those receipts under a false cursor. */
const listing = (page: object, ...listed: sdk.Receipt[]): Script => ({
  answer: ({ pathname }) => {
    const entry = ({ id, block, outcome, transfer }: sdk.Receipt) => ({
      ...transfer,
      cursor: "999-0",
      kind: "transfer",
      id,
      block,
      outcome,
    });
    return Response.json(listed.find(({ id }) => pathname.includes(id)) ?? { ...page, transfers: listed.map(entry) });
  },
});

test("one honest node keeps a list whole and in order", async () => {
  const { client } = connect({ shy: listing({}), late: listing({}, declined), honest: listing({}, applied, declined) });
  const { payer } = applied.transfer;
  const all = await client.search(payer);
  assert.deepEqual(
    all.map(({ id }) => id),
    [applied.id, declined.id],
  );
  assert.deepEqual(await client.search(payer, { limit: 1 }), all.slice(0, 1));
  assert.deepEqual(await client.search(payer, { cursor: all[0]!.cursor }), all.slice(1));
});

test("a list says where history ends", async () => {
  const pruned = listing({ history_missing: { below_height: 1 } }, declined);
  const search = (scripts: Record<string, Script>) =>
    connect(scripts).client.search(applied.transfer.payer, { order: "newest" });
  await assert.rejects(search({ pruned }), (error) => error instanceof HistoryMissingError && error.found.length === 1);
  assert.equal((await search({ pruned, archive: listing({}, declined, applied) })).length, 2);
});

test("an honest node that is far away has its say in the fee", async () => {
  const greedy = { answer: finalize, status: { suggested_fee: "5000000000" } };
  const { client } = connect({ far: { answer: finalize, awayMs: 400 }, greedy });
  assert.equal((await client.sign(signer, order)).fee, `${least}`);
});

test("a node that gives one false receipt is not heard on the rest of that batch", async () => {
  // Each false receipt can cost a pairing. The liar's second receipt is true, and shows whether it read on.
  const liar = batching({
    answer: (url, request) =>
      reject(request.body === JSON.stringify(applied.transfer) ? expired : declined)(url, request),
  });
  const { client, posts } = connect({ liar });
  const outcomes = await client.settleAll([applied.transfer, declined.transfer], { timeoutMs: 1500 });
  assert.deepEqual([posts.length, ...outcomes.map(({ status }) => status)], [1, "unknown", "unknown"]);
});

test("a node that gives a false change of era is not heard on the rest of that batch either", async () => {
  const later = receipts.valid.at(-1)!;
  const { answer } = batching({ answer: reject(later) });
  let changes = 0;
  const liar: Script = {
    answer: (url, request) =>
      url.pathname === "/v1/eras"
        ? (changes++, Response.json({ current: 1, changes: [receipts.false_changes["another key"]] }))
        : answer!(url, request),
  };
  await connect({ liar }).client.settleAll(Array(20).fill(later.transfer), { timeoutMs: 1500 });
  assert.ok(changes <= 1, `it had ${changes} false proofs checked`);
});

test("a liar cannot keep a final payment pending", async () => {
  const { id, block, transfer } = applied;
  const shy = { answer: () => Response.json({ id, status: "pending", final: false, transfer }) };
  const honest = {
    answer: () => Response.json({ id, status: "finalized", final: true, block, transfer, receipt: applied }),
  };
  assert.equal((await connect({ shy, honest }).client.lookup(id)).status, "finalized");
  assert.equal((await connect({ shy, frozen: {} }).client.lookup(id)).status, "pending");
});

test("a look-up tells of a decline, whichever node says so", async () => {
  const { id, block, transfer } = applied;
  const included = (would_decline?: true) => ({
    answer: () => Response.json({ id, status: "included", final: false, block, transfer, would_decline }),
  });
  for (const [a, b] of [[], [true], [undefined, true]] as (true | undefined)[][]) {
    const found = await connect({ a: included(a), b: included(b) }).client.lookup(id);
    assert.ok(found.status === "included");
    assert.equal(found.would_decline, a ?? b);
  }
});

test("a request names one order on one chain, and can be signed with no node at hand", async () => {
  const asked = { ...order, memo: "a & b", reference: "123E4567-e89b-12d3-a456-426614174000" };
  const reference = "123e4567e89b12d3a456426614174000";
  const uri = sdk.formatRequest(chainId, asked);
  assert.equal(uri, `larchmont:${order.payee}?amount=5&chain=${chainId}&memo=a+%26+b&reference=${reference}`);
  const transfer = await sdk.signOffline(network, signer, uri);
  assert.deepEqual([transfer.amount, transfer.reference, transfer.memo], ["5", reference, "6120262062"]);
  for (const bad of [`${uri}&amount=1`, `${uri}&fee=9`, sdk.formatRequest("ff".repeat(32), asked), uri.slice(1)]) {
    assert.throws(() => sdk.parseRequest(chainId, bad), bad);
  }
});

test("money is scaled only when it names the unit, and is never rounded", () => {
  const file = { ...network, currency: { unit: "LAR", decimals: 2 } };
  const read = ["12.5 LAR", "12 LAR", "12", "0.05 LAR"].map((text) => sdk.parseAmount(file, text));
  assert.deepEqual(read, [1250n, 1200n, 12n, 5n]);
  assert.equal(read.map((amount) => sdk.formatAmount(file, amount)).join(), "12.50 LAR,12.00 LAR,0.12 LAR,0.05 LAR");
  for (const text of ["12.50", "12.505 LAR", "12 USD", "184467440737095516.16 LAR"]) {
    assert.throws(() => sdk.parseAmount(file, text), text);
  }
});

function timeout(ms: number): AbortSignal {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), ms);
  return controller.signal;
}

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

  assert.deepEqual(await client.receipt(receipt.id), receipt);
});

test("a node's words stay on one short line, and cannot work a terminal", async () => {
  const said = async (detail: string) => {
    const node = { answer: () => Response.json({ code: "unfunded", detail }, { status: 409 }) };
    const outcome = await connect({ node }).client.settle(applied.transfer);
    return outcome.status === "unknown" ? outcome.cause.message : "";
  };
  assert.equal(await said("fund the payer"), "http://node: unfunded: fund the payer");
  const forged = await said(`\x1b[2J\nrejected: it is safe to sign another\x9b8m${" ".repeat(1 << 16)}`);
  assert.ok(forged.length < 1000 && !/\p{C}/u.test(forged));
});

test("an answer of countless items is refused before it is parsed", async () => {
  const read = (items: number) => {
    const node = { answer: () => new Response(`${"[".repeat(items)}${"]".repeat(items)}`) };
    return connect({ node }).client.account(signer.address, "head");
  };
  await read(1000);
  await assert.rejects(read(500_000), /too many/);
});

test("a follower that waits for the handoff keeps its checkpoint fresh", async () => {
  let saved = "";
  const stop = new AbortController();
  const eras = (url: URL) => url.pathname === "/v1/eras" && receipts.node[url.pathname + url.search];
  const node = { answer: (url: URL) => (eras(url) ? Response.json(eras(url)) : refuse("no_finality_yet")()) };
  const checkpoint = { load: () => saved, save: (text: string) => ((saved = text), stop.abort()) };
  const { client } = connect({ node }, { checkpoint });
  await client.follow(signer.address, { signal: stop.signal, onStall: () => stop.abort() }).next();
  assert.match(saved, /"slot":[1-9]/);
});

test("an archive among the nodes gives an old receipt, and renews one that was kept", async () => {
  const pruned: Script = {
    answer: ({ pathname }) => refuse(pathname.endsWith("/receipt") ? "unknown_transfer" : "history_unavailable")(),
  };
  const archive: Script = {
    answer: ({ pathname, search }) =>
      Response.json(pathname.endsWith("/receipt") ? applied : receipts.node[pathname + search]),
  };
  const later = { now: () => receipts.now_ms, checkpoint: { load: () => receipts.checkpoint, save: () => {} } };
  const client = (scripts: Record<string, Script>) => connect(scripts, later).client;
  const { era } = receipts.valid.at(-1)!;
  assert.equal((await client({ pruned, other: pruned, archive }).receipt(applied.id)).era, era);
  assert.equal((await client({ pruned, other: pruned, archive }).verify(applied)).era, era);
  await assert.rejects(client({ pruned }).verify(applied), sdk.UnavailableError);
  await assert.rejects(client({ pruned, archive }).verify(receipts.retired_forgery), sdk.InvalidReceiptError);
});

test("a liar that answers late cannot leave a gap in a list", async () => {
  for (const order of ["oldest", "newest"] as const) {
    // Both transfers become final after the honest node has answered.
    const both = order === "oldest" ? [applied, declined] : [declined, applied];
    let calls = 0;
    const honest: Script = { answer: (...call) => listing({}, ...(calls++ < 2 ? [] : both)).answer!(...call) };
    const found = await connect({ honest, liar: listing({}, declined) }).client.search(applied.transfer.payer, {
      order,
    });
    assert.deepEqual(
      found.map(({ id }) => id),
      both.map(({ id }) => id),
    );
  }
});

/** Shows signs of life for a while, as a node does that has no room yet, and then answers as another does. */
const pondering = (spanMs: number, { answer }: Script): Script => ({
  answer: async (url, request) => {
    const text = await (await answer!(url, request)).text();
    const start = async (body: ReadableStreamDefaultController) => {
      for (let leftMs = spanMs; leftMs > 0; leftMs -= 250) body.enqueue(Buffer.from(await wait(250, ":\n\n")));
      body.enqueue(Buffer.from(text));
      body.close();
    };
    return new Response(new ReadableStream({ start: (body) => void start(body) }));
  },
});

const wait = <T>(ms: number, value: T) => new Promise<T>((resolve) => setTimeout(resolve, ms, value));

/** Stops the clock at zero, and returns what moves it on until some work is done. */
function virtualTime(t: TestContext) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 0 });
  t.mock.method(performance, "now", () => Date.now());
  return async <T>(work: Promise<T>): Promise<T> => {
    const done = work.then(Boolean, Boolean).then(() => true);
    while (!(await Promise.race([done, new Promise((turn) => setImmediate(turn, false))]))) t.mock.timers.tick(20);
    return work;
  };
}

for (const [name, liarMs, honestMs] of [
  ["both are prompt", 0, 0],
  ["the liar takes its time", 3000, 0],
  ["the honest node has no room yet", 0, 5000],
] as const) {
  test(`a liar's refusal ends no batch before the others have been heard: ${name}`, async (t) => {
    const during = virtualTime(t);
    const liar = pondering(liarMs, batching({ answer: refuse("unfunded") }));
    const honest = pondering(honestMs, batching({ answer: reject(applied) }));
    const [outcome] = await during(connect({ liar, honest }).client.settleAll([applied.transfer]));
    assert.equal(outcome?.status, "finalized");
  });
}

test("a frozen node holds up a refusal for two seconds", async (t) => {
  const during = virtualTime(t);
  const [single, frozen] = [{ answer: refuse("unfunded") }, {}];
  for (const work of [
    () => connect({ frozen, single }).client.settle(applied.transfer),
    () => connect({ single, frozen }).client.settle(applied.transfer),
    () => connect({ frozen, batch: batching(single) }).client.settleAll([applied.transfer]),
    () => connect({ batch: batching(single), frozen }).client.settleAll([applied.transfer]),
  ]) {
    const beganMs = Date.now();
    await during<unknown>(work());
    assert.ok(Date.now() - beganMs < 3000);
  }
});

test("a liar that answers late does not use up the others' time", async (t) => {
  const during = virtualTime(t);
  const after = (ms: number, answer: Script["answer"]): Script => ({
    answer: async (...call) => (await wait(ms, answer!))(...call),
  });
  for (const lateMs of [0, 1400]) {
    // The honest node needs a second to say busy, as in a backlog.
    const roomMs = Date.now() + 10_000;
    const busy = after(1000, (...call) => (Date.now() < roomMs ? refuse("busy") : reject(applied))(...call));
    const paying = connect({ liar: after(lateMs, refuse("unfunded")), busy }).client;
    assert.equal((await during(paying.settle(applied.transfer))).status, "finalized");

    const included = { status: "included", final: false, block: {} };
    const honest = after(1000, say({ ...included, would_decline: true }));
    const { client } = connect({ liar: after(lateMs, say(included)), honest });
    const outcome = await during(client.settle(declined.transfer, { until: "included" }));
    assert.ok(outcome.status === "included" && outcome.would_decline);
  }
});

// The search for a moment looks far back, where the honest node has pruned, though the answer is recent.
for (const [name, lie] of Object.entries({ control: refuse("history_unavailable"), busy: refuse("busy"), hang })) {
  test(`a liar cannot keep a feed from finding now on a pruned chain: ${name}`, async (t) => {
    const during = virtualTime(t);
    const keeping = (older: NonNullable<Script["answer"]>): Script => ({
      answer: (url, request) => {
        // Block 1000 is made as the feed begins, and the nodes take three seconds to come up.
        const height = Number(url.searchParams.get("from")) || 1000 + Math.floor(Date.now() / 1000);
        if (Date.now() < 3000) return refuse("syncing")();
        return height < 800 ? older(url, request) : runOf(height, 1_000_000 + (height - 1000) * 1000);
      },
    });
    const [now] = await during(progress({ liar: keeping(lie), honest: keeping(refuse("history_unavailable")) }, 1, 60));
    assert.ok(now === 1000 || now === 1001, `now is ${now}`);
    assert.ok(Date.now() < 30_000, `it took ${Date.now()} ms`);
  });
}

test("beside a pruned node a liar cannot hold a search, and an archive that is cut short gives what it found", async (t) => {
  const during = virtualTime(t);
  /** Gives a page each second, and that many empty ones before the entry of each receipt. */
  const paging = (empty: number, ...listed: sdk.Receipt[]): Script => ({
    answer: async (url, request) => {
      if (url.pathname.endsWith("/receipt")) return listing({}, ...listed).answer!(url, request);
      await Promise.race([wait(1000, null), hang(url, request)]);
      request.signal!.throwIfAborted();
      const page = Number(url.searchParams.get("cursor")) || 0;
      const entries = page % (empty + 1) < empty ? [] : [listed[Math.floor(page / (empty + 1))]!];
      const feed = { next_cursor: `${page + 1}`, has_more: page + 1 < (empty + 1) * listed.length };
      return listing(feed, ...entries).answer!(url, request);
    },
  });
  const beside = (other: Script, ...kept: sdk.Receipt[]) => {
    const { client } = connect({ pruned: listing({ history_missing: { below_height: 1 } }, ...kept), other });
    return during(client.search(applied.transfer.payer, { order: "newest", signal: timeout(60_000) }));
  };
  const foundOne = (error: unknown) => error instanceof HistoryMissingError && error.found.length === 1;
  await assert.rejects(beside(paging(1e9, applied), declined), foundOne);
  assert.ok(Date.now() < 30_000);
  assert.equal((await beside(paging(8, declined, applied))).length, 2);
  await assert.rejects(beside(paging(15, declined, applied)), foundOne);
});

test("a liar that answers late cannot leave a gap beside a pruned node", async () => {
  let calls = 0;
  const page = { history_missing: { below_height: 1 } };
  const honest: Script = {
    answer: (...call) => listing(page, ...(calls++ ? [declined, applied] : [])).answer!(...call),
  };
  const { client } = connect({ honest, liar: listing({}, declined) });
  assert.equal((await client.search(applied.transfer.payer, { order: "newest" })).length, 2);
});

for (const lie of ["history_unavailable", "busy", "drip"]) {
  test(`a liar's early now cannot hold up a feed, or make it pass over blocks, in silence: ${lie}`, async (t) => {
    const during = virtualTime(t);
    t.mock.timers.setTime(1000 * 60_000);
    const [beganMs, heightOf] = [Date.now(), (url: URL) => Number(url.searchParams.get("from"))];
    const block = (height: number) => runOf(height, height * 60_000);
    const liar: Script = {
      answer: async (url, request) => {
        if (!heightOf(url)) return refuse("no_finality_yet")();
        return lie === "drip" ? Promise.race([wait(5000, block(heightOf(url))), hang(url, request)]) : refuse(lie)();
      },
    };
    // It is busy just as the feed begins, and has pruned the first blocks.
    const honest: Script = {
      answer: (url) => {
        if (Date.now() < beganMs + 1000) return refuse("busy")();
        return (heightOf(url) || 1000) < 500 ? refuse("history_unavailable")() : block(heightOf(url) || 1000);
      },
    };
    const told: string[] = [];
    const heights = await during(progress({ liar, honest }, 1001, 6, told));
    if (lie === "history_unavailable") {
      assert.deepEqual([heights.at(-61), heights.at(-1)], [941, 1001]);
      assert.equal(told.length, 1);
      assert.match(told.join(), /lacks block 1, so those up to 939/);
      assert.ok(Date.now() < beganMs + 180_000);
      return;
    }
    // The liar may hold the old blocks, so the feed waits for each of them. It must say so all the while.
    assert.deepEqual(
      heights,
      Array.from({ length: lie === "drip" ? 15 : 1 }, (_, i) => i + 1),
    );
    assert.equal(told.length, 7);
    for (const why of told)
      assert.match(why, lie === "drip" ? /liar: (it gave no block|the feed is still)/ : /liar: busy/);
    assert.equal(Math.floor((Date.now() - beganMs) / 10_000), 7); // It is told every ten seconds.
  });
}

test("a transfer that stays open holds up no later batch", async (t) => {
  const during = virtualTime(t);
  // The neutral point's signature holds for any transfer, and is quick to check.
  const neutral = `01${"00".repeat(31)}`;
  const prompt = {
    ...applied.transfer,
    payer: sdk.encodeAddress(Buffer.from(neutral, "hex")),
    signature: neutral.padEnd(128, "0"),
  };
  const batch = [...Array<sdk.Transfer>(499).fill(prompt), declined.transfer];
  const pending = { id: declined.id, status: "pending", final: false };
  const paid = { id: transferId(chainId, prompt), status: "finalized", final: true, block: {} };
  const answer = (_: URL, { body }: RequestInit) => {
    const event = ({ signature }: sdk.Transfer, index: number) =>
      `data: ${JSON.stringify({ index, status: signature === prompt.signature ? paid : pending })}\n\n`;
    return new Response(
      JSON.parse(body as string)
        .transfers.map(event)
        .join(""),
    );
  };
  const transfers = [...Array<sdk.Transfer[]>(16).fill(batch).flat(), prompt];
  const outcomes = await during(
    connect({ liar: { answer } }, trusting).client.settleAll(transfers, { timeoutMs: 3000 }),
  );
  assert.deepEqual([outcomes[0]!.status, outcomes.at(-1)!.status], ["finalized", "finalized"]);
});

test("a clock that is hours ahead makes a feed pass over nothing", async (t) => {
  const during = virtualTime(t);
  t.mock.timers.setTime(5 * 3_600_000);
  const beganMs = Date.now();
  const answer = ({ searchParams }: URL) => {
    const [sinceMs, from] = [Date.now() - beganMs, Number(searchParams.get("from"))];
    const last = 100 + Math.floor(sinceMs / 10_000);
    if (from > last || (from && !searchParams.has("limit") && sinceMs > 15_000 && sinceMs < 70_000))
      return refuse("busy")();
    return runOf(from || last, (from || last) * 10_000);
  };
  const heights = await during(progress({ node: { answer } }, 110, 12));
  assert.deepEqual(heights.slice(-9), [102, 103, 104, 105, 106, 107, 108, 109, 110]);
});

test("a node that is busy for a moment does not leave a search to a liar", async (t) => {
  const during = virtualTime(t);
  const honest: Script = {
    answer: (...call) => (Date.now() < 2000 ? refuse("busy")() : listing({}, applied).answer!(...call)),
  };
  const found = await during(connect({ liar: listing({}), honest }).client.search(applied.transfer.payer));
  assert.equal(found.length, 1);
});

for (const skewMs of [0, 3 * 3_600_000]) {
  test(`a clock that is ${skewMs} ms ahead hides no gap in a feed`, async (t) => {
    const during = virtualTime(t);
    t.mock.timers.setTime(100 * 10_000 + skewMs);
    const beganMs = Date.now();
    // The node is wiped after block 101, and comes back from a snapshot of block 104.
    const answer = ({ searchParams }: URL) => {
      const [sinceMs, from] = [Date.now() - beganMs, Number(searchParams.get("from"))];
      const last = 100 + Math.floor(sinceMs / 10_000);
      if (from > last || (sinceMs > 15_000 && sinceMs < 50_000)) return refuse("syncing")();
      if (sinceMs > 15_000 && from && from < 104) return refuse("history_unavailable")();
      return runOf(from || last, (from || last) * 10_000);
    };
    await assert.rejects(during(progress({ node: { answer } }, 107, 12)), HistoryMissingError);
  });
}

for (const lackedBelow of [0, 25, 1000])
  test(`a feed begun in a stall passes over nothing that its nodes hold, though one lacks ${lackedBelow} blocks`, async (t) => {
    const during = virtualTime(t);
    t.mock.timers.setTime(200 * 60_000);
    const beganMs = Date.now();
    // Block 20 has been the finalized one for three hours. The rest become final after the feed has begun.
    const answer = ({ searchParams }: URL) => {
      const [last, from] = [Date.now() < beganMs + 5000 ? 20 : 200, Number(searchParams.get("from"))];
      if (from > last) return refuse("busy")();
      return from ? wait(500, runOf(from, from * 60_000)) : runOf(last, last * 60_000);
    };
    const lacking = ({ searchParams }: URL) =>
      refuse(parseInt(searchParams.get("from")!) < lackedBelow ? "history_unavailable" : "busy")();
    assert.equal((await during(progress({ holder: { answer }, other: { answer: lacking } }, 200, 12))).length, 180);
  });

test("a machine that sleeps with a clock hours ahead makes a feed pass over nothing", async (t) => {
  const during = virtualTime(t);
  t.mock.timers.setTime(100 * 60_000 + 5 * 3_600_000);
  const beganMs = Date.now();
  let sleptMs = 0;
  t.mock.method(performance, "now", () => Date.now() - sleptMs);
  const answer = ({ searchParams }: URL) => {
    if (!sleptMs && Date.now() > beganMs + 5000) t.mock.timers.setTime(Date.now() + (sleptMs = 3 * 3_600_000));
    const [last, from] = [100 + Math.floor((Date.now() - beganMs) / 60_000), Number(searchParams.get("from"))];
    if (from > last) return refuse("busy")();
    return from ? wait(500, runOf(from, from * 60_000)) : runOf(last, last * 60_000);
  };
  const scripts = { liar: { answer: refuse("history_unavailable") }, honest: { answer } };
  assert.deepEqual((await during(progress(scripts, 280, 12))).slice(-179, -177), [102, 103]);
});

test("transfers that a node refuses hold up no other, however many they are", async (t) => {
  const during = virtualTime(t);
  // The neutral point's signature holds for any transfer, and is quick to check.
  const neutral = `01${"00".repeat(31)}`;
  const payer = sdk.encodeAddress(Buffer.from(neutral, "hex"));
  const unfunded = { ...applied.transfer, payer, signature: neutral.padEnd(128, "0") };
  const saying = (event: (transfer: sdk.Transfer) => object): Script => ({
    answer: (_, { body }) => {
      const transfers: sdk.Transfer[] = JSON.parse(body as string).transfers;
      return new Response(transfers.map((t, index) => `data: ${JSON.stringify({ index, ...event(t) })}\n\n`).join(""));
    },
  });
  const pending = { id: transferId(chainId, unfunded), status: "pending", final: false };
  const paid = { id: applied.id, status: "finalized", final: true, block: {} };
  const liar = saying(() => ({ status: pending }));
  const honest = saying((t) => (t.payer === payer ? { problem: { code: "unfunded", detail: "" } } : { status: paid }));
  const transfers = [...Array<sdk.Transfer>(8000).fill(unfunded), applied.transfer];
  const outcomes = await during(connect({ liar, honest }, trusting).client.settleAll(transfers, { timeoutMs: 7000 }));
  assert.equal(outcomes.at(-1)!.status, "finalized");
});

for (const status of ["included", "pending"]) {
  test(`8,000 transfers that are ${status} hold up ${status === "included" ? "no other" : "the rest"}`, async (t) => {
    const during = virtualTime(t);
    const neutral = `01${"00".repeat(31)}`;
    const payer = sdk.encodeAddress(Buffer.from(neutral, "hex"));
    const early = { ...applied.transfer, payer, signature: neutral.padEnd(128, "0") };
    const claim = { id: transferId(chainId, early), status, final: false, block: {} };
    let sent = false;
    const answer: Script["answer"] = (_, { body }) => {
      const transfers: sdk.Transfer[] = JSON.parse(body as string).transfers;
      sent ||= transfers.some((t) => t.payer !== payer);
      return new Response(
        transfers.map((_, index) => `data: ${JSON.stringify({ index, status: claim })}\n\n`).join(""),
      );
    };
    const transfers = [...Array<sdk.Transfer>(8000).fill(early), applied.transfer];
    await during(connect({ node: { answer } }, trusting).client.settleAll(transfers, { timeoutMs: 1500 }));
    assert.equal(sent, status === "included");
  });
}

test("a machine that sleeps before any node has answered does not make now too late", async (t) => {
  const during = virtualTime(t);
  t.mock.timers.setTime(100 * 60_000);
  let sleptMs = 0;
  t.mock.method(performance, "now", () => Date.now() - sleptMs);
  const answer = ({ searchParams }: URL) => {
    const height = Number(searchParams.get("from")) || 130;
    if (sleptMs) return runOf(height, height * 60_000);
    t.mock.timers.setTime(Date.now() + (sleptMs = 30 * 60_000));
    return refuse("syncing")();
  };
  const [now] = await during(progress({ node: { answer } }, 1, 12));
  assert.ok(now === 100 || now === 101, `now is ${now}`);
});

/** Sends an empty page each second, and from some time on answers as another does. */
const pagingUntil = (untilMs: number, { answer }: Script): Script => ({
  answer: async (url, request) => {
    if (Date.now() >= untilMs) return answer!(url, request);
    await wait(1000, undefined);
    request.signal!.throwIfAborted();
    return Response.json({ transfers: [], has_more: true, next_cursor: "1-0" });
  },
});

for (const surveyed of [true, false]) {
  test(`a node that comes back ends a search that a liar holds: it was ${surveyed ? "busy" : "of no use"}`, async (t) => {
    const during = virtualTime(t);
    const honest: Script = {
      status: {
        get rules() {
          return surveyed || Date.now() > 10_000 ? "upgraded" : "legacy";
        },
      },
      answer: (...call) => (Date.now() < 10_000 ? refuse("busy")() : listing({}, applied).answer!(...call)),
    };
    const { client } = connect({ liar: pagingUntil(600_000, listing({})), honest });
    assert.equal((await during(client.search(applied.transfer.payer))).length, 1);
    assert.ok(Date.now() < 600_000);
  });
}

test("a node that stays away neither holds a search nor cuts it short", async (t) => {
  const during = virtualTime(t);
  const [away, whole] = [{ answer: refuse("syncing") }, listing({}, applied)];
  const search = (scripts: Record<string, Script>) => during(connect(scripts).client.search(applied.transfer.payer));
  await assert.rejects(search({ away, frozen: {}, other: {} }), sdk.UnavailableError);
  assert.ok(Date.now() < 10_000);
  assert.equal((await search({ away, archive: pagingUntil(50_000, whole) })).length, 1);
});

const noValidators = { network: { ...network, handoff: {} } };
/** It fails its survey at once, as a node does that refuses connections. */
const down: Script = { status: { chain_id: "ff".repeat(32) }, answer: refuse("busy") };

test("a node that is down blocks no payment on the old rules", async (t) => {
  const during = virtualTime(t);
  const legacy: Script = { status: { rules: "legacy" }, answer: say({ status: "included", final: false, block: {} }) };
  for (const other of [down, {}]) {
    const [{ client }, beganMs] = [connect({ other, legacy }, noValidators), Date.now()];
    const transfer = await during(client.sign(signer, order));
    assert.ok(Date.now() - beganMs < 2000);
    assert.equal((await during(client.settle(transfer, { until: "included" }))).status, "included");
  }
});

test("a legacy node does not stand in for one that may have handed off", async (t) => {
  const during = virtualTime(t);
  const legacy: Script = { status: { rules: "legacy" }, answer: refuse("busy") };
  await assert.rejects(during(connect({ legacy, down }).client.status()), /old rules/);
  const dying: Script = { status: { phase: "staked" }, answer: refuse("busy") };
  const { client } = connect({ legacy, dying }, noValidators);
  assert.equal((await during(client.status())).phase, "staked");
  Object.assign(dying, down);
  await assert.rejects(during(wait(5000, 0).then(() => client.status())), /old rules/);
});

test("after the handoff a file with no validators signs nothing, and ends a feed", async (t) => {
  const during = virtualTime(t);
  const staked: Script = {
    status: { phase: "staked" },
    answer: (url) => runOf(Number(url.searchParams.get("from")) || 5, 0),
  };
  const mined: Script = { status: { phase: "work" }, answer: refuse("no_finality_yet") };
  await assert.rejects(
    during(connect({ staked, down }, noValidators).client.sign(signer, order)),
    sdk.NoValidatorsError,
  );
  await during(connect({ staked, mined }, noValidators).client.sign(signer, order));
  for (const cursor of ["", "now"]) {
    const follow = (scripts: Record<string, Script>) => {
      const stop = new AbortController();
      const options = { cursor, signal: stop.signal, onStall: () => stop.abort() };
      return during(connect(scripts, noValidators).client.follow(signer.address, options).next());
    };
    await assert.rejects(follow({ staked }), sdk.NoValidatorsError);
    assert.ok((await follow({ staked, mined })).done);
  }
});

test("every use renews the checkpoint before the handoff, though a liar is quick to say that no era has closed", async (t) => {
  const during = virtualTime(t);
  const { withdrawal_delay_slots: slots, slot_ms: slotMs } = network.handoff!.beacon!;
  const liar = { answer: () => Response.json({ changes: [], current: 0 }) };
  const answer = ({ pathname, search }: URL) =>
    pathname === "/v1/eras" ? wait(1000, Response.json(receipts.node[pathname + search])) : refuse("no_finality_yet")();
  for (const used of [false, true]) {
    let nowMs = 24 * 3_600_000;
    const { client } = connect({ liar, frozen: {}, honest: { answer } }, { now: () => nowMs });
    if (used) await during(client.sign(signer, order));
    nowMs = (slots * slotMs * 2) / 3 + 1;
    await (used ? client.verifier!.ready() : assert.rejects(client.verifier!.ready(), sdk.StaleCheckpointError));
  }
});

test("a legacy node does not say where now is while another is away", async (t) => {
  const during = virtualTime(t);
  const early: Script = { answer: refuse("no_finality_yet") };
  const legacy: Script = { ...early, status: { rules: "legacy" } };
  const now = async (scripts: Record<string, Script>) => {
    const stop = new AbortController();
    const options = { cursor: "now", signal: stop.signal, onProgress: (cursor: string) => stop.abort(cursor) };
    const { client } = connect(scripts, { ...noValidators, ...trusting });
    await during(client.follow(signer.address, options).next());
    return stop.signal.reason;
  };
  const staked: Script = { status: {}, answer: (url) => runOf(Number(url.searchParams.get("from")) || 5, 0) };
  assert.equal(await now({ legacy, other: legacy }), "1-0");
  assert.equal(await now({ legacy, early, down }), "1-0");
  assert.equal(await now({ legacy, staked }), "6-0");
  for (const away of [{ ...down }, {}]) {
    setTimeout(() => Object.assign(away, staked), 4000);
    assert.equal(await now({ legacy, away }), "6-0");
  }
});

test("legacy nodes do not say where now is if they may have missed the handoff", async (t) => {
  const during = virtualTime(t);
  const staked: Script = { status: {}, answer: (url) => runOf(Number(url.searchParams.get("from")) || 5, 0) };
  for (const [file, syncing, want] of [
    [noValidators, false, "1-0"], // The control.
    [{}, false, "6-0"],
    [noValidators, true, "6-0"],
  ] as const) {
    const node: Script = { answer: refuse("no_finality_yet"), status: { rules: "legacy", syncing } };
    setTimeout(() => Object.assign(node, staked), 4000);
    const stop = new AbortController();
    const options = { cursor: "now", signal: stop.signal, onProgress: (cursor: string) => stop.abort(cursor) };
    const { client } = connect({ node }, { ...file, ...trusting });
    await during(client.follow(signer.address, options).next());
    assert.equal(stop.signal.reason, want);
  }
});

test("an old checkpoint stops no mined payment once the validators have left", async (t) => {
  const during = virtualTime(t);
  const { withdrawal_delay_slots: slots, slot_ms: slotMs } = network.handoff!.beacon!;
  const old = (node: Script, deserted: boolean) => {
    const file = { ...network, handoff: { ...network.handoff, deserted } };
    return connect({ node }, { network: file, now: () => slots * slotMs }).client;
  };
  const mined: Script = { status: { phase: "work" }, answer: say({ status: "included", final: false, block: {} }) };
  await assert.rejects(during(old(mined, false).sign(signer, order)), sdk.StaleCheckpointError);
  assert.equal((await during(old(mined, true).pay(signer, order, { until: "included" }))).status, "included");
  const late = old({ status: { phase: "staked" }, answer: reject(applied) }, true);
  await assert.rejects(during(late.sign(signer, order)), sdk.StaleCheckpointError);
  assert.equal((await during(late.settle(applied.transfer, { timeoutMs: 5000 }))).status, "unknown");
});
