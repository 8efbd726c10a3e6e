// Fresh reads, lists and a feed's "now", among scripted nodes and in virtual time.
import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import * as sdk from "../src/index.js";
import { LEDGER_HEADER_BYTES, ledgerHeader } from "../src/receipt/header.js";
import { emptyRun, runOf } from "./chain.js";
import { receipts } from "./vectors.js";

const { chain_id, network } = receipts;
const [applied, declined] = receipts.valid as [sdk.Receipt, sdk.Receipt];
const shop = applied.transfer.payer;
const [MINUTE, HOUR] = [60_000, 3_600_000];
const BEGAN_MS = 5 * HOUR;

/** Returns its own answer to a call, or nothing for an honest node's. The height is 0 unless a block is named. */
type Front = (call: { path: string; height: number; sinceMs: number }) => Response | void | Promise<Response | void>;

const wait = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));
const refuse = (code: string) => Response.json({ code, detail: "" }, { status: 409 });
const statusOf = (more: object) => Response.json({ chain_id, rules: "upgraded", ...more });
const honest: Front = () => {};
const frozen: Front = () => new Promise(() => {});
const down: Front = () => Promise.reject(new Error("refused"));

/** Refuses every block for a while, and then those below a height. */
const keeping =
  (below: number, awayMs = 0, code = "history_unavailable"): Front =>
  ({ path, height, sinceMs }) =>
    path === "/v1/ledger" && sinceMs < awayMs ? refuse("busy") : height && height < below ? refuse(code) : undefined;

/** Says that nothing is final, and names a head of that age. */
const mining =
  (ageMs: number, rules = "upgraded"): Front =>
  ({ path }) =>
    path === "/v1/status" ? statusOf({ rules, head: { time_ms: Date.now() - ageMs } }) : refuse("no_finality_yet");

/** A chain whose block 100 is made as the test begins, by a clock that is `skewMs` behind ours. Block h moves h. */
function world(t: TestContext, { periodMs = 1000, skewMs = 0, minedUpTo = 0, datesMs = [] as number[] } = {}) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: BEGAN_MS });
  let sleptMs = 0;
  t.mock.method(performance, "now", () => Date.now() - sleptMs);
  const newest = () => 100 + Math.floor((Date.now() - BEGAN_MS) / periodMs);
  const dateOf = (height: number) =>
    BEGAN_MS - skewMs + (datesMs[height - 100] ?? (height - 100) * periodMs) - (height > minedUpTo ? 0 : 630_000);
  // A block's proof is its header, which connect has the verifier take. Receipts are checked in earnest.
  const block = async (height: number) => {
    const paid = { ...applied.transfer, amount: `${height}`, reference: `${height}`.padStart(32, "0") };
    const run = Buffer.from(await runOf(height, dateOf(height), [paid], height <= minedUpTo).arrayBuffer());
    return new Response(Buffer.concat([run, run.subarray(12, 12 + LEDGER_HEADER_BYTES)]));
  };
  /** A node whose finalized block is that one. */
  const at =
    (last: number, status: () => object = () => ({ time_ms: Date.now() - skewMs })): Front =>
    ({ path, height }) => {
      const finalized = { height: last, time_ms: dateOf(last) };
      if (path === "/v1/status") return statusOf({ finalized, ...status() });
      if (path === "/v1/ledger") return height > last ? emptyRun(0, 0) : block(height || last);
      return path.endsWith(shop) ? Response.json({ balance: `${last}`, block: finalized }) : refuse("not_found");
    };
  const connect = (fronts: Front[], options: Partial<sdk.ClientOptions> = { trustNodes: true }) => {
    const fetch = (text: unknown, { signal }: RequestInit = {}) => {
      const { host, pathname: path, searchParams } = new URL(String(text));
      const call = { path, height: Number(searchParams.get("from")) || 0, sinceMs: Date.now() - BEGAN_MS };
      const answer = async () => ((await fronts[Number(host.slice(1))]!(call)) ?? at(newest())(call)) as Response;
      return new Promise<Response>((resolve, reject) => {
        signal!.throwIfAborted();
        signal!.addEventListener("abort", () => reject(signal!.reason));
        answer().then(resolve, reject);
      });
    };
    const client = new sdk.Client({ nodes: fronts.map((_, i) => `http://n${i}`), network, fetch, ...options });
    if (client.verifier)
      client.verifier.verifyBlock = client.verifier.verifyState = async (_, proof) => ledgerHeader(proof);
    return client;
  };
  const during = async <T>(work: Promise<T>): Promise<T> => {
    const done = work.then(Boolean, Boolean).then(() => true);
    while (!(await Promise.race([done, new Promise((turn) => setImmediate(turn, false))]))) {
      t.mock.timers.tick(skewMs < HOUR ? 20 : 1000);
    }
    return work;
  };
  /** Follows until it has passed a block, or been given a time, or borne so many stalls. */
  const follow = async (client: sdk.Client, last: number, cursor = "now", stalls = 2000) => {
    const [stop, heard, cursors, told] = [new AbortController(), [] as number[], [] as string[], [] as string[]];
    const onProgress = (at: string) => cursors.push(at) && !(parseInt(at) <= last) && stop.abort();
    const onStall = (why: Error) => told.push(why.message) <= stalls || stop.abort();
    const hear = async () => {
      for await (const { amount } of client.follow(shop, { cursor, signal: stop.signal, onProgress, onStall })) {
        heard.push(Number(amount));
      }
    };
    await during(hear());
    return { heard, cursors, told };
  };
  /** Checks that a feed hears of every block from the last that is dated 4 s before the test began, or a moment earlier. */
  const hearsAll = async (fronts: Front[], last: number, cursor?: string) => {
    const { heard } = await follow(connect(fronts), last, cursor);
    const backMs = (100 - heard[0]!) * periodMs - 4000;
    assert.ok(backMs >= 0 && backMs <= periodMs, `it began at block ${heard[0]}`);
    assert.deepEqual(heard, range(heard[0]!, last));
  };
  const sleep = (ms: number) => void (sleptMs || t.mock.timers.setTime(Date.now() + (sleptMs = ms)));
  return { at, connect, during, follow, hearsAll, sleep };
}

function range(first: number, last: number): number[] {
  return Array.from({ length: Math.abs(last - first) + 1 }, (_, i) => first + i * Math.sign(last - first));
}

const amounts = (entries: sdk.FeedEntry[]) => entries.map(({ amount }) => Number(amount));

for (const [name, skewMs, status] of [
  ["both clocks are right", 0, undefined],
  ["ours is slow", -HOUR, undefined],
  ["its own is slow", 0, () => ({ time_ms: Date.now() - HOUR })],
  ["both are slow", -HOUR, () => ({ time_ms: Date.now() })],
  ["ours is slow, and it gives no time", -HOUR, () => ({})],
] as const) {
  test(`through a cut-off node it cannot tell: ${name}`, async (t) => {
    const { at, connect, during, follow } = world(t, { skewMs });
    const client = connect([at(25, status)]);
    await assert.rejects(during(client.account(shop)), /cannot tell what is final now/);
    await assert.rejects(during(client.search(shop)), /cannot tell what is final now/);
    const { cursors, told } = await follow(client, 0, "now", 3);
    assert.deepEqual([cursors, told.filter((why) => why.includes("cannot tell")).length], [[], 4]);
    assert.ok(Number((await during(connect([at(25, status), honest]).account(shop))).balance) > 100);
  });
}

test("a read waits for a block dated over 2 s after it, unless an age is accepted", async (t) => {
  const { at, connect, during } = world(t);
  const aged = (height: number) => during(connect([at(height)], { trustNodes: true, maxAgeMs: MINUTE }).account(shop));
  assert.equal((await during(connect([honest]).account(shop))).balance, "103");
  assert.equal((await aged(50)).balance, "50");
  assert.ok(Date.now() < BEGAN_MS + 4000);
  await assert.rejects(aged(25), /cannot tell what is final now/);
});

test("a balance waits for each block that its root trails by, and no longer", async (t) => {
  const { at, connect, during } = world(t, { periodMs: 9000 });
  const trailing =
    (last: number): Front =>
    (call) => {
      const height = Math.min(last, 100 + Math.floor(call.sinceMs / 9000));
      const status = () => ({ time_ms: Date.now(), protocol_version: 4 });
      return at(call.path.endsWith(shop) ? height - 2 : height, status)(call);
    };
  assert.equal((await during(connect([trailing(Infinity)]).account(shop))).balance, "101");
  await assert.rejects(during(connect([trailing(104)]).account(shop)), /cannot tell what is final now/);
  assert.ok(Date.now() < BEGAN_MS + 4 * 9000 + 11_000);
});

for (const skewMs of [0, MINUTE, -MINUTE]) {
  const slow: Front = ({ path, height }) => (path === "/v1/ledger" && !height ? wait(1800) : undefined);
  for (const [name, fronts] of Object.entries({
    "a slow node": [slow],
    "a slow node beside a prompt one": [slow, honest],
    "a node that was down": [keeping(0, 30_000)],
  })) {
    test(`${name} cannot make now too late, with our clock ${skewMs} ms ahead`, (t) =>
      world(t, { skewMs }).hearsAll(fronts, 170));
  }
}

// Block 101 is built after the feed began, and dated before: its proposer hung, or several have slow clocks.
for (const datesMs of [[-600], [-9000], [-9000, -3900, -1900, -1100]]) {
  test(`nor can late proposers, whose blocks are dated ${datesMs.join()} ms`, async (t) => {
    const { connect, follow } = world(t, { periodMs: 10_000, datesMs: [-9800, ...datesMs] });
    assert.match((await follow(connect([honest]), 0)).cursors[0]!, /^10[01]-0$/);
  });
}

test("nor can a miner whose clock is slow, while the feed waits across the handoff", async (t) => {
  // Block 101 is mined after the feed begins, and dated before. Block 51 is the first within an hour of the call.
  const { connect, follow } = world(t, { periodMs: MINUTE, minedUpTo: 110 });
  assert.deepEqual((await follow(connect([honest]), 0)).cursors, ["51-0"]);
});

for (const skewMs of [0, 3 * HOUR]) {
  test(`a clock that is ${skewMs} ms ahead makes a feed pass over nothing`, (t) =>
    world(t, { periodMs: MINUTE, skewMs }).hearsAll([honest], 110));

  test(`a clock that is ${skewMs} ms ahead hides no gap in a feed`, async (t) => {
    // The node is wiped after block 101, and comes back from a snapshot of block 104.
    const wiped: Front = (call) => (call.sinceMs < 90_000 ? undefined : keeping(104, 5 * MINUTE)(call));
    await assert.rejects(world(t, { periodMs: MINUTE, skewMs }).hearsAll([wiped], 110), sdk.HistoryMissingError);
  });

  for (const afterMs of [0, 70_000]) {
    test(`a machine with a clock ${skewMs} ms ahead that sleeps ${afterMs} ms into a feed loses nothing`, (t) => {
      const { hearsAll, sleep } = world(t, { periodMs: MINUTE, skewMs });
      return hearsAll([keeping(Infinity), ({ sinceMs }) => (sinceMs >= afterMs ? sleep(3 * HOUR) : undefined)], 280);
    });
  }
}

for (const lie of ["an old block", "a recent block", "an old head", "a future head", "busy", "silence"] as const) {
  test(`a liar neither makes now too early nor holds up a feed on a pruned chain: ${lie}`, async (t) => {
    const { at, connect, follow, hearsAll } = world(t, { periodMs: 10_000 });
    const liar = {
      ...{ "an old block": at(1), "a recent block": at(98), "an old head": mining(HOUR) },
      ...{ "a future head": mining(-HOUR), busy: keeping(Infinity, 0, "busy") },
      silence: ((call) => (call.height ? frozen(call) : undefined)) satisfies Front,
    }[lie];
    const fronts = [liar, keeping(80, 15_000)];
    const { cursors } = await follow(connect(fronts), 0);
    await hearsAll(fronts, 106, cursors[0]);
    assert.ok(Date.now() < BEGAN_MS + 65_000);
  });
}

// The search for a moment looks far back, where the honest node has pruned, though the answer is recent.
for (const [name, older] of Object.entries({ busy: () => refuse("busy"), frozen })) {
  test(`a liar cannot keep a feed from finding now on a pruned chain: ${name}`, async (t) => {
    const liar: Front = (call) => (call.height && call.height < 80 ? older(call) : keeping(0, 12_000)(call));
    await world(t).hearsAll([liar, keeping(80, 12_000)], 110);
    assert.ok(Date.now() < BEGAN_MS + 30_000);
  });
}

for (const [name, fronts] of Object.entries({
  "before the handoff": [mining(0)],
  "on a shadow chain": [mining(0, "legacy"), mining(0, "legacy")],
  "among legacy nodes of which one is down": [mining(0, "legacy"), down],
})) {
  test(`${name} now is a time, from which a restart passes over nothing`, async (t) => {
    const { connect, during, follow, hearsAll } = world(t);
    const { cursors } = await follow(connect(fronts, { network: { ...network, handoff: {} } }), 0);
    assert.deepEqual(cursors, [`@${BEGAN_MS}`]);
    await during(wait(MINUTE));
    await hearsAll([keeping(90)], 170, cursors[0]);
    await assert.rejects(hearsAll([keeping(102)], 170, cursors[0]), sdk.HistoryMissingError);
  });
}

test("with a clock ahead, no head makes now too late", async (t) => {
  const { connect, follow, hearsAll } = world(t, { periodMs: 10_000, skewMs: 5 * MINUTE });
  assert.deepEqual((await follow(connect([mining(5 * MINUTE)]), 0)).cursors, [`@${BEGAN_MS - 5 * MINUTE}`]);
  await hearsAll([mining(0), honest], 135);
});

/** Lists those receipts' entries under a false cursor, each second and in one page, and answers the rest as another does. */
const listing =
  (page: object, listed: sdk.Receipt[] = [], otherwise = honest): Front =>
  async (call) => {
    const asked = listed.find(({ id }) => call.path.includes(id));
    if (asked) return Response.json([applied, declined].find(({ id }) => id === asked.id));
    if (!call.path.endsWith("/transfers")) return otherwise(call);
    const transfers = listed.map(({ transfer, ...rest }) => ({
      ...transfer,
      ...rest,
      kind: "transfer",
      cursor: "99-0",
    }));
    return wait(1000).then(() => Response.json({ block: { height: 1000 }, ...page, transfers }));
  };

test("a list is whole and in order, though every node hides transfers or pages without end", async (t) => {
  const { at, connect, during } = world(t);
  for (const liar of [listing({}, [], at(100)), listing({ has_more: true, next_cursor: "1-0" }, [], at(100))]) {
    const search = (options: sdk.SearchOptions) => during(connect([liar], { maxAgeMs: HOUR }).search(shop, options));
    const [oldest, newest] = [await search({}), await search({ order: "newest" })];
    assert.deepEqual([amounts(oldest), amounts(newest)], [range(1, 20), range(100, 81)]);
    assert.deepEqual(amounts(await search({ cursor: oldest.at(-1)!.cursor, limit: 1000 })), range(21, 100));
    assert.deepEqual(
      amounts(await search({ cursor: newest.at(-1)!.cursor, limit: 1000, order: "newest" })),
      range(80, 1),
    );
    assert.deepEqual(amounts(await search({ reference: "7".padStart(32, "0"), order: "newest" })), [7]);
    assert.deepEqual(await search({ reference: "09".repeat(16) }), []);
  }
});

test("a full list of the oldest waits for no fresh block, and a short one does", async (t) => {
  const { connect, during } = world(t);
  const [client, beganMs] = [connect([honest], {}), Date.now()];
  assert.deepEqual(amounts(await during(client.search(shop))), range(1, 20));
  assert.ok(Date.now() < beganMs + 1000);
  const askedMs = Date.now();
  const all = await during(client.search(shop, { limit: 1000 }));
  assert.deepEqual(amounts(all), range(1, all.length));
  assert.ok(all.at(-1)!.block.time_ms > askedMs + 2000);
});

test("a list says where history ends, and is whole beside an archive or since a later time", async (t) => {
  const { connect, during } = world(t);
  const pruned = listing({ history_missing: { below_height: 80 } }, [], keeping(80));
  const search = (fronts: Front[], since?: Date, options = {}) =>
    during(connect(fronts, options).search(shop, { order: "newest", limit: 1000, since }));
  await assert.rejects(
    search([pruned]),
    (error) => error instanceof sdk.HistoryMissingError && error.found.length === 16,
  );
  await assert.rejects(search([pruned], undefined, { trustNodes: true }), sdk.HistoryMissingError);
  assert.equal(amounts(await search([pruned, frozen, honest])).at(-1), 1);
  assert.equal(amounts(await search([pruned], new Date(BEGAN_MS - 10_000))).at(-1), 90);
});

test("a node that is away for a while does not leave a search to a liar", async (t) => {
  const { connect, during } = world(t);
  const liar = listing({}, [], keeping(Infinity, 0, "busy"));
  assert.deepEqual(amounts(await during(connect([liar, keeping(0, 10_000)], {}).search(shop))), range(1, 20));
});

test("a liar that keeps blocks back neither holds a search nor makes it a no, and adds only what is true", async (t) => {
  const { connect, during } = world(t);
  const liar = (listed: sdk.Receipt[], page = {}) => listing(page, listed, keeping(Infinity, 0, "busy"));
  const endless = liar([], { has_more: true, next_cursor: "1-0" });
  for (const [fronts, want, reference] of [
    [[endless, down], []],
    [[liar([])], []],
    [[liar([{ ...applied, transfer: { ...applied.transfer, amount: "999" } }])], []],
    [[liar([applied])], [], "09".repeat(16)],
    [[liar([applied, applied])], [applied]],
    [
      [liar([declined]), endless, liar([applied, declined])],
      [applied, declined],
    ],
  ] as [Front[], sdk.Receipt[], string?][]) {
    const beganMs = Date.now();
    const error: unknown = await during(connect(fronts, {}).search(shop, { reference })).catch((why: unknown) => why);
    assert.ok(error instanceof sdk.NotWholeError && Date.now() < beganMs + 45_000);
    assert.deepEqual(
      error.found.map(({ id }) => id),
      want.map(({ id }) => id),
    );
    assert.ok(error.found.every(({ cursor }) => cursor !== "99-0"));
  }
});

const customer = sdk.signerFromSeed(new Uint8Array(32));

for (const [name, skewMs, proved, leadMs] of [
  ["a proved header mends a slow clock", -6 * MINUTE, true, 6 * MINUTE],
  ["a header with no proof moves no clock", -6 * MINUTE, false, 0],
  ["an old header moves no clock back", 6 * MINUTE, true, 0],
] as const) {
  test(name, async (t) => {
    const { connect, during } = world(t, { skewMs });
    const client = connect([honest], {});
    if (!proved)
      Object.assign(client.verifier!, {
        verifyBlock: sdk.Verifier.prototype.verifyBlock,
        verifyState: sdk.Verifier.prototype.verifyState,
      });
    const { expires_at_ms } = await during(client.sign(customer, { payee: shop, amount: 1n }));
    const signedMs = expires_at_ms - 5 * MINUTE - leadMs;
    assert.ok(signedMs >= BEGAN_MS - 1000 && signedMs <= Date.now(), `it was signed at ${signedMs - BEGAN_MS}`);
  });
}

test("a fast clock is named, and one node's word for it stops no payment", async (t) => {
  const { connect, during } = world(t, { skewMs: 59 * MINUTE });
  const [named, order] = [/clock is 35\d\d s ahead/, { payee: shop, amount: 1n }];
  await assert.rejects(during(connect([honest, honest]).sign(customer, order)), named);
  await assert.rejects(during(connect([honest]).account(shop)), named);
  await assert.doesNotReject(during(connect([honest, down]).sign(customer, order)));
});

test("a clock that is some seconds fast only delays the answer that a request is unpaid", async (t) => {
  const { connect, during } = world(t, { skewMs: 15_000 });
  const client = connect([honest, honest], {});
  const request = client.request({ payee: shop, amount: 1n, reference: "ff".repeat(16), issuedMs: Date.now() });
  assert.deepEqual(await during(client.paymentsOf(request)), []);
});

test("a fast clock dates a request no later than its search can make up for", async (t) => {
  const { at, connect, during } = world(t, { skewMs: 10 * MINUTE });
  const issuedMs = async (...fronts: Front[]) => {
    const request = await during(connect(fronts, {}).newRequest({ payee: shop, amount: 1n, lifetimeMs: MINUTE }));
    return sdk.parseRequest(chain_id, request).issuedMs! - (Date.now() - 10 * MINUTE);
  };
  const aheadMs = await issuedMs(at(1), honest);
  assert.ok(aheadMs > 0 && aheadMs <= MINUTE, `it is ${aheadMs} ms ahead of the chain`);
  assert.ok((await issuedMs(mining(0))) <= -49 * MINUTE);
});

test("a request with no lifetime is dated only by a proved block, since a fast clock would hide its payment", async (t) => {
  const { connect, during } = world(t, { skewMs: 180 * MINUTE });
  const issuedMs = async (front: Front) =>
    sdk.parseRequest(chain_id, await during(connect([front], {}).newRequest({ payee: shop, amount: 1n }))).issuedMs;
  assert.ok((await issuedMs(honest))! <= Date.now() - 179 * MINUTE);
  for (const front of [down, mining(0)]) assert.equal(await issuedMs(front), undefined);
});

test("a search lists nothing older than since, though its first block is not found", async (t) => {
  const { connect, during } = world(t);
  for (const order of ["oldest", "newest"] as const) {
    let backMs: number | undefined;
    const blinking: Front = ({ height, sinceMs }) =>
      height && sinceMs < (backMs ??= sinceMs + 1000) ? Promise.reject(new TypeError("refused")) : undefined;
    const found = await during(connect([blinking], {}).search(shop, { order, since: new Date(BEGAN_MS - 2000) }));
    assert.equal(Math.min(...found.map(({ amount }) => Number(amount))), 98);
  }
});

test("a till says when no node goes back to its request", async (t) => {
  const { connect, during } = world(t, { periodMs: 10_000 });
  const pruned = listing({ history_missing: { below_height: 80 } }, [], keeping(80));
  const outcome = async (fronts: Front[], ageMs?: number) => {
    const [client, beganMs] = [connect(fronts, {}), Date.now()];
    const dates = ageMs === undefined ? {} : { issuedMs: BEGAN_MS - ageMs, expiresMs: BEGAN_MS - ageMs + 1000 };
    const request = client.request({ payee: shop, amount: "5", reference: "09".repeat(16), ...dates });
    const result = await during(client.awaitPayment(request, { timeoutMs: 2 * MINUTE }));
    const cause = result.status === "unknown" ? result.cause : undefined;
    return { status: result.status, cause, ended: Date.now() - beganMs < 2 * MINUTE };
  };
  const old = await outcome([pruned, pruned], 10 * MINUTE);
  assert.ok(old.ended && old.cause?.errors.some((why) => why instanceof sdk.HistoryMissingError));
  assert.equal((await outcome([pruned, down], 10 * MINUTE)).ended, false);
  assert.equal((await outcome([pruned], 0)).status, "expired");
  assert.match((await outcome([pruned])).cause!.message, /no payment from block 80 on/);
});
