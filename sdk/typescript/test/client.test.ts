// What real nodes will not do on demand: lie, hang, or lack history. test/devnet has the real ones.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Batcher, type Member } from "../src/batch.js";
import { Deadline } from "../src/time.js";
import * as sdk from "../src/index.js";
import { manyLike, neutralPayer, runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const { Client, HistoryMissingError, signerFromSeed, transferId } = sdk;
const { chain_id: chainId, network } = receipts;
const [applied, declined, expired] = receipts.valid as [sdk.Receipt, sdk.Receipt, sdk.Receipt];
const signer = signerFromSeed(new Uint8Array(32));
const order = { payee: signer.address, amount: 5n };
const least = BigInt(network.genesis.min_fee);

const wait = <T>(ms: number, value?: T) => new Promise<T>((resolve) => setTimeout(resolve, ms, value));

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
      if (awayMs) await wait(awayMs);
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
  assert.deepEqual([outcome.status, outcome.transfer?.fee, signatures], ["finalized", `${least}`, 1]);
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
  const payroll = [...manyLike(applied.transfer, 1000), forged];
  const outcomes = await client.settleAll(payroll, { signal: AbortSignal.timeout(1) });
  assert.deepEqual([outcomes.length, sent], [payroll.length, false]);
  assert.ok(outcomes.every(({ status }) => status === "unknown"));
});

test("the time that a payroll's signatures take is part of its timeout", async () => {
  const { client } = connect({ node: { answer: refuse("busy") } }, trusting);
  const forged = { ...applied.transfer, signature: declined.transfer.signature };
  const payroll = [...manyLike(declined.transfer, 1000), forged];
  assert.ok((await client.settleAll(payroll, { timeoutMs: 1 })).every(({ status }) => status === "unknown"));
  await assert.rejects(client.settleAll(payroll), /did not sign/);
});

timed("a node that takes a batch and then freezes has it to itself only until its silence is noticed", async () => {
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
    answer: ({ pathname }) => {
      return Response.json(pathname.endsWith(id) ? { id, status: "finalized", final: true, block, transfer } : applied);
    },
  });
  const client = () =>
    connect({ liar: desk({ ...applied.transfer, amount: "999" }), honest: desk(applied.transfer) }).client;
  const { amount } = applied.transfer;
  const found = await client().lookup(id);
  assert.deepEqual([found.status, found.transfer.amount], ["finalized", amount]);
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
  assert.equal(await beside(say(included)), "included");
  assert.equal(await beside(say({ ...included, would_decline: true })), "declined");
  assert.equal(await beside(reject(declined)), "rejected");
});

timed("included does not stand against the other nodes", async () => {
  const included = { answer: say({ status: "included", final: false, block: {} }) };
  const [pending, unfunded] = [{ answer: say({ status: "pending", final: false }) }, { answer: refuse("unfunded") }];
  const among = async (nodes: Record<string, Script>) =>
    (await connect(nodes).client.settle(declined.transfer, { until: "included", timeoutMs: 10_000 })).status;
  assert.equal(await among({ a: unfunded, b: unfunded, c: included }), "unknown");
  assert.equal(await among({ a: included, b: unfunded }), "unknown");
  assert.equal(await among({ a: included, b: pending, c: pending }), "unknown");
  assert.equal(await among({ a: included, b: pending }), "unknown");
  assert.equal(await among({ a: included, b: {}, c: {} }), "unknown");
  assert.equal(await among({ a: {}, b: {}, c: included, d: included }), "included");
  const legacy = ({ answer }: Script): Script => ({
    status: { rules: "legacy" },
    answer: (url) => answer!(url, { body: JSON.stringify(declined.transfer) }),
  });
  const declining = { answer: say({ status: "included", final: false, block: {}, would_decline: true }) };
  assert.equal(await among({ a: legacy(included), b: included }), "included");
  assert.equal(await among({ a: legacy(pending), b: legacy(unfunded), c: included }), "unknown");
  assert.equal(await among({ a: legacy(declining), b: included }), "unknown");
  assert.equal(await among({ a: legacy(included), b: { ...included, status: { phase: "staked" } } }), "unknown");
  assert.equal(await among({ a: legacy(included), b: legacy(included), c: pending }), "unknown");
  assert.equal(await among({ a: unfunded, b: included, c: included }), "included");
});

const fallen = { min_fee: "3", suggested_fee: "3" };
const proving = { status: fallen, answer: (url: URL) => Response.json(receipts.node[url.pathname + url.search]) };
const stalling = { status: fallen, answer: hang };

timed("a new client pays a minimum that has fallen", async () => {
  const hiding = { status: { suggested_fee: `${least}` }, answer: hang };
  const far = { ...proving, awayMs: 400 };
  for (const [scripts, options, asked] of [
    [{ proving }, {}, {}],
    [{ stalling }, trusting, {}],
    [{ stalling, proving }, {}, {}],
    [{ hiding, far }, {}, {}],
    [{ hiding, proving }, {}, { fee: 3n }],
    [{ proofless: { status: fallen, answer: () => Response.json(null) }, far }, {}, {}],
    [{ stalling, far }, {}, {}],
    [{ half: { ...hiding, status: { suggested_fee: "3" } }, far }, {}, {}],
    [{ hiding, far }, {}, { fee: 3n }],
  ] as const) {
    const { client } = connect(scripts, options);
    const signed = await Promise.all([1, 2, 3].map(() => client.sign(signer, { ...order, ...asked })));
    for (const { fee } of signed) assert.equal(fee, "3", Object.keys(scripts).join());
  }
});

timed("a fall that is not proved lowers no fee, and is not waited for again", async () => {
  let calls = 0;
  const { client } = connect({ liar: { status: fallen, answer: (url, request) => (calls++, hang(url, request)) } });
  for (let i = 0; i < 20; i++) assert.equal((await client.sign(signer, order)).fee, `${least}`);
  assert.equal(calls, 1);
});

timed("a frozen node is not waited for again for a proof", async () => {
  const { client } = connect({ honest: { status: { suggested_fee: `${least}` }, answer: hang }, frozen: {} });
  const beganMs = performance.now();
  for (let i = 0; i < 3; i++) assert.equal((await client.sign(signer, order)).fee, `${least}`);
  assert.ok(performance.now() - beganMs < 2900);
});

timed("an honest node that is far away has its say in the fee", async () => {
  const greedy = { answer: finalize, status: { suggested_fee: "5000000000" } };
  const { client } = connect({ far: { answer: finalize, awayMs: 400 }, greedy });
  assert.equal((await client.sign(signer, order)).fee, `${least}`);
});

timed("a node that gives one false receipt is not heard on the rest of that batch", async () => {
  // Each false receipt can cost a pairing. The liar's second receipt is true, and shows whether it read on.
  const liar = batching({
    answer: (url, request) =>
      reject(request.body === JSON.stringify(applied.transfer) ? expired : declined)(url, request),
  });
  const { client, posts } = connect({ liar });
  const outcomes = await client.settleAll([applied.transfer, declined.transfer], { timeoutMs: 1500 });
  assert.deepEqual([posts.length, ...outcomes.map(({ status }) => status)], [1, "unknown", "unknown"]);
});

timed("a node that gives a false change of era is not heard on the rest of that batch either", async () => {
  const later = receipts.valid.at(-1)!;
  const { answer } = batching({ answer: reject(later) });
  let changes = 0;
  const liar: Script = {
    answer: async (url, request) =>
      url.pathname === "/v1/eras"
        ? (changes++, Response.json({ current: 1, changes: [receipts.false_changes["another key"]] }))
        : new Response((await (await answer!(url, request)).text()).repeat(2)),
  };
  // It says the same twice in each call, and the call would be repeated after a second.
  await connect({ liar }).client.settleAll([later.transfer], { timeoutMs: 1500 });
  assert.ok(changes === 1, `it had ${changes} false proofs checked`);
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

test("a look-up hears out an honest node that is slow, or lacks the fields", async (t) => {
  const during = virtualTime(t);
  const rejected = (id: string, transfer?: sdk.Transfer) => () =>
    Response.json({ id, status: "rejected", final: true, transfer });
  for (const [receipt, claim, delayMs] of [
    [declined, rejected(declined.id, declined.transfer), 2500],
    [expired, rejected(expired.id), 0],
    [expired, refuse("unknown_transfer"), 0],
  ] as const) {
    const { id, block, transfer } = receipt;
    const liar: Script = { answer: () => Response.json({ id, status: "included", final: false, block, transfer }) };
    const honest: Script = {
      answer: ({ pathname }) => wait(delayMs, pathname.endsWith(id) ? claim() : Response.json(receipt)),
    };
    assert.equal((await during(connect({ liar, honest }).client.lookup(id))).status, "rejected");
    assert.equal((await during(connect({ honest, liar, frozen: {} }).client.lookup(id))).status, "rejected");
  }
});

test("equal orders and equal rows never share an id, and no node is asked for one", async () => {
  const { client } = connect({ n: { answer: () => assert.fail("a node was asked") } });
  const equal = { ...order, reference: "03".repeat(16), memo: "tea" };
  for (const fixed of [{ startMs: Date.now() }, { expiresMs: Date.now() + 800 }, { expiresMs: 1 }]) {
    const signed: sdk.Transfer[] = [];
    const save = (batch: sdk.Transfer[]) => (signed.push(...batch), Promise.reject(new Error("seen")));
    const rows = [equal, equal].map((row) => ({ ...row, ...fixed }));
    for (let run = 0; run < 60; run++) await assert.rejects(client.payAll(signer, rows, { save }), /seen/);
    assert.equal(new Set(signed.map((transfer) => transferId(chainId, transfer))).size, 120);
    assert.ok(signed.every(({ expires_at_ms }) => expires_at_ms === (fixed.expiresMs ?? fixed.startMs + 3_600_000)));
  }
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
  assert.deepEqual([transfer.amount, transfer.reference, sdk.unsalted(transfer.memo)], ["5", reference, "6120262062"]);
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

/** A test in virtual time, where a slow machine cannot make one timer overtake another. */
function timed(name: string, body: () => Promise<void>) {
  test(name, (t) => virtualTime(t)(body()));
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

test("a transfer that stays open holds up no later batch", async (t) => {
  const during = virtualTime(t);
  const pending = { status: "pending", final: false };
  const paid = { status: "finalized", final: true, block: {} };
  const answer = (_: URL, { body }: RequestInit) => {
    const event = (t: sdk.Transfer, index: number) =>
      `data: ${JSON.stringify({ index, status: { id: transferId(chainId, t), ...(t.amount === "1" ? pending : paid) } })}\n\n`;
    return new Response(
      JSON.parse(body as string)
        .transfers.map(event)
        .join(""),
    );
  };
  const transfers = manyLike(applied.transfer, 8001).map((t, i) => ({ ...t, amount: i % 500 === 499 ? "1" : "2" }));
  const outcomes = await during(
    connect({ liar: { answer } }, trusting).client.settleAll(transfers, { timeoutMs: 3000 }),
  );
  assert.deepEqual([outcomes[0]!.status, outcomes.at(-1)!.status], ["finalized", "finalized"]);
});

test("transfers that a node refuses hold up no other, however many they are", async (t) => {
  const during = virtualTime(t);
  const saying = (event: (transfer: sdk.Transfer) => object): Script => ({
    answer: (_, { body }) => {
      const transfers: sdk.Transfer[] = JSON.parse(body as string).transfers;
      return new Response(transfers.map((t, index) => `data: ${JSON.stringify({ index, ...event(t) })}\n\n`).join(""));
    },
  });
  const paid = { id: applied.id, status: "finalized", final: true, block: {} };
  // It takes the 8,000, and answers for another transfer when it is given the last.
  const liar = saying((t) => ({
    status: { id: transferId(chainId, { ...t, payer: neutralPayer }), status: "pending", final: false },
  }));
  const honest = saying((t) =>
    t.payer === neutralPayer ? { problem: { code: "unfunded", detail: "" } } : { status: paid },
  );
  const transfers = [...manyLike(applied.transfer, 8000), applied.transfer];
  const outcomes = await during(connect({ liar, honest }, trusting).client.settleAll(transfers, { timeoutMs: 7000 }));
  assert.equal(outcomes.at(-1)!.status, "finalized");
});

for (const status of ["included", "pending"]) {
  test(`8,000 transfers that are ${status} hold up ${status === "included" ? "no other" : "the rest"}`, async (t) => {
    const during = virtualTime(t);
    const claim = (t: sdk.Transfer) => ({ id: transferId(chainId, t), status, final: false, block: {} });
    let sent = false;
    const answer: Script["answer"] = (_, { body }) => {
      const transfers: sdk.Transfer[] = JSON.parse(body as string).transfers;
      sent ||= transfers.some((t) => t.payer !== neutralPayer);
      return new Response(
        transfers.map((t, index) => `data: ${JSON.stringify({ index, status: claim(t) })}\n\n`).join(""),
      );
    };
    const transfers = [...manyLike(applied.transfer, 8000), applied.transfer];
    await during(connect({ node: { answer } }, trusting).client.settleAll(transfers, { timeoutMs: 1500 }));
    assert.equal(sent, status === "included");
  });
}

const noValidators = { network: { ...network, handoff: {} } };
/** It fails its survey at once, as a node does that refuses connections. */
const down: Script = { status: { chain_id: "ff".repeat(32) }, answer: refuse("busy") };

test("a node that is down blocks no payment on the old rules", async (t) => {
  const during = virtualTime(t);
  const legacy: Script = { status: { rules: "legacy" }, answer: say({ status: "included", final: false, block: {} }) };
  for (const other of [down, {}]) {
    const [{ client }, beganMs] = [connect({ other, legacy, second: legacy }, noValidators), Date.now()];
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

test("a till whose file has no validators ends at the handoff", async (t) => {
  const during = virtualTime(t);
  const answer = refuse("no_finality_yet");
  const honest: Script = { status: { phase: "work" }, answer };
  const { client } = connect({ liar: { status: { phase: "staked" }, answer }, honest }, noValidators);
  const request = await during(client.newRequest(order));
  assert.equal((await during(client.awaitPayment(request, { timeoutMs: 5000 }))).status, "unknown");
  void wait(3000).then(() => (honest.status = { phase: "staked" }));
  await assert.rejects(during(client.awaitPayment(request, { timeoutMs: 30_000 })), sdk.NoValidatorsError);
  await assert.rejects(during(client.newRequest(order)), sdk.NoValidatorsError);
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

timed("busy nodes share one call for each Retry-After", async () => {
  const busy = { answer: () => Response.json({ code: "busy" }, { status: 429, headers: { "Retry-After": "2" } }) };
  const [single, batched] = [connect({ a: busy, b: busy, c: busy }), connect({ a: busy, b: busy, c: busy })];
  await Promise.all([
    single.client.settle(applied.transfer, { timeoutMs: 3500 }),
    batched.client.settleAll([applied.transfer], { timeoutMs: 3500 }),
  ]);
  // The first was alone when it refused, and so is asked again after 2 s. The others must wait for 4 and 6.
  for (const { posts } of [single, batched]) assert.ok(posts.length >= 3 && posts.length <= 4, `${posts.length} calls`);
});

timed("in an overload a payment stays with the node that took it, until that lets it go", async () => {
  let [overloaded, released, hedgedEarly] = [true, false, false];
  const pending = say({ status: "pending", final: false });
  const sick: Script = {
    answer: async (url, request) => {
      if (overloaded) return refuse("busy")();
      if (url.searchParams.has("wait")) released = await wait(2500, true);
      return pending(url, request);
    },
  };
  const other: Script = {
    answer: (url, request) =>
      overloaded ? refuse("busy")() : ((hedgedEarly = !released), reject(applied)(url, request)),
  };
  const { client, posts } = connect({ sick, other });
  const first = new AbortController();
  const refused = client.settle(declined.transfer, { signal: first.signal });
  while (posts.length < 2) await wait(1);
  first.abort();
  await refused;
  overloaded = false;
  assert.deepEqual([(await client.settle(applied.transfer)).status, hedgedEarly], ["finalized", false]);
});

/** Calls every transfer finalized, too long ago for a receipt to come with that. Each receipt takes a while. */
const remembering = (awayMs: (receipt?: sdk.Receipt) => number): Script => ({
  answer: (url, request) => {
    if (request.body) return batching({ answer: finalize }).answer!(url, request);
    const receipt = [applied, declined, expired].find(({ id }) => url.pathname.includes(id));
    return awayMs(receipt) === Infinity ? hang(url, request) : wait(awayMs(receipt), Response.json(receipt));
  },
});
const oldPayroll = [applied.transfer, declined.transfer, expired.transfer];

timed("old receipts are fetched together, and no other node spoils that", async () => {
  const [honest, stalling] = [remembering(() => 3000), remembering(() => Infinity)];
  const others: Record<string, Script>[] = [{}, { liar: batching({ answer: refuse("unfunded") }) }, { stalling }];
  for (const other of others) {
    const outcomes = await connect({ ...other, honest }).client.settleAll(oldPayroll, { timeoutMs: 5900 });
    assert.ok(
      outcomes.every(({ final }) => final),
      Object.keys(other).join(),
    );
  }
});

timed("paid rows that wait for their receipts hold up no unpaid one", async () => {
  const { client, posts } = connect({ node: remembering(() => Infinity) });
  await client.settleAll([...manyLike(applied.transfer, 8000), applied.transfer], { timeoutMs: 3000 });
  assert.ok(posts.some(([, body]) => String(body).includes(applied.transfer.signature)));
});

timed("by default a list is settled for as long as its rows keep becoming final", async () => {
  const dueMs = (receipt?: sdk.Receipt) => 40_000 * [applied, declined, expired].indexOf(receipt!);
  const slow = batching({
    answer: (url, request) => {
      const receipt = [applied, declined, expired].find(({ transfer }) => JSON.stringify(transfer) === request.body);
      return (Date.now() < dueMs(receipt) ? say({ status: "pending", final: false }) : reject(receipt))(url, request);
    },
  });
  assert.ok((await connect({ slow }).client.settleAll(oldPayroll)).every(({ final }) => final));
  const beganMs = Date.now();
  await connect({ stalling: remembering(() => Infinity) }).client.settleAll(oldPayroll);
  assert.ok(Date.now() - beganMs < 62_000);
});

timed("an event that is vast, or has countless items, is refused before it is parsed", async () => {
  for (const [depth, why] of [
    [300_000, /too many items/],
    [600_000, /too long/],
  ] as const) {
    const liar = { answer: () => new Response(`data: ${"[".repeat(depth)}${"]".repeat(depth)}\n\n`) };
    const [outcome] = await connect({ liar }).client.settleAll([applied.transfer], { timeoutMs: 900 });
    assert.match(outcome!.status === "unknown" ? outcome!.cause.message : "", why);
  }
});

test("pay sends nothing new if save returns another transfer as text, or in a row", async () => {
  const { client, posts } = connect({ node: { answer: refuse("unfunded") } }, trusting);
  const stored = await client.sign(signer, order);
  const text = (transfer: sdk.Transfer) => JSON.stringify(transfer);
  const forms: ((transfer: sdk.Transfer) => unknown)[] = [
    text,
    (transfer) => Buffer.from(text(transfer)),
    (transfer) => ({ id: 1n, transfer }),
    (transfer) => ({ rows: [{ transfer: text(transfer) }] }),
  ];
  for (const form of forms) await assert.rejects(client.pay(signer, order, { save: () => form(stored) }), /itself/);
  assert.equal(posts.length, 0);
  for (const save of [...forms, () => "OK"])
    assert.equal((await client.pay(signer, order, { save })).status, "unknown");
});

test("a payroll of large bundles is sent in calls that a node takes", async () => {
  const uplink = new Batcher(undefined!, undefined, new Deadline(Infinity), () => {}).uplink;
  const steps = Array(16).fill({ kind: "pay", from: signer.address, to: order.payee, amount: "1" });
  const transfer = await sdk.signOffline(network, signer, { steps });
  const members = Array.from({ length: 500 }, () => ({ transfer }) as Member);
  let sent = 0;
  for await (const upload of uplink.admit(undefined!, members, () => true)) {
    assert.ok(JSON.stringify(upload.members).length <= 1_200_000);
    sent += upload.members.length;
    upload.end(true);
  }
  assert.equal(sent, 500);
});
