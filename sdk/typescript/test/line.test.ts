// Honest nodes behind a slow line, which all calls share packet by packet. Time is virtual.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import * as sdk from "../src/index.js";
import { Node } from "../src/node.js";
import { Nodes } from "../src/nodes.js";
import { anyWithBlock, fetchRun } from "../src/run.js";
import { emptyRun, runOf, manyLike } from "./chain.js";
import { receipts } from "./vectors.js";

const { chain_id: chainId, network } = receipts;
const applied = receipts.valid[0] as sdk.Receipt;
const PACKET_BYTES = 8000;

/** Gives the body of an answer. A dripper begins every answer, and ends none. */
type Answer = ((url: URL, body: string) => Uint8Array | string | Promise<string>) | "dripper";

const wait = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** The nodes allow 10 s for a body and 30 s for each 256 kB of an answer, as real ones do. */
function behindLine(t: TestContext, kbit: number, answers: Answer[]) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: 0 });
  t.mock.method(performance, "now", () => Date.now());
  const freeMs = { up: 0, down: 0 };
  const carry = async (way: "up" | "down", bytes: number, signal: AbortSignal) => {
    freeMs[way] = Math.max(freeMs[way], Date.now() - 20) + (8 * bytes) / kbit;
    if (freeMs[way] > Date.now()) await wait(freeMs[way] - Date.now());
    signal.throwIfAborted();
  };
  const fetch = async (text: unknown, request: RequestInit = {}) => {
    const [url, body, signal] = [new URL(String(text)), String(request.body ?? ""), request.signal!];
    if (url.pathname === "/v1/status") return Response.json({ chain_id: chainId, rules: "upgraded" });
    for (let [left, cutMs] = [body.length, Date.now() + 10_000]; left > 0; left -= PACKET_BYTES) {
      await carry("up", Math.min(left, PACKET_BYTES), signal);
      if (Date.now() > cutMs) return Response.json({ code: "busy", detail: "" }, { status: 503 });
    }
    const answer = answers[Number(url.host.slice(1))]!;
    const given = answer === "dripper" ? "" : await answer(url, body);
    let [left, cutMs] = [typeof given === "string" ? Buffer.from(given) : given, Date.now() + 30_000];
    let packets = 0;
    const pull = async (stream: ReadableStreamDefaultController) => {
      if (answer === "dripper") [left, cutMs] = await wait(500).then(() => [Buffer.from(":\n\n"), Infinity] as const);
      if (left.length === 0) return stream.close();
      await carry("down", Math.min(left.length, PACKET_BYTES), signal);
      if (Date.now() > cutMs) throw new TypeError("terminated");
      stream.enqueue(left.subarray(0, PACKET_BYTES));
      left = left.subarray(PACKET_BYTES);
      if (++packets % 32 === 0) cutMs = Date.now() + 30_000;
    };
    return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
  };
  const nodes = answers.map((_, i) => `http://n${i}`);
  const connect = (trustNodes = true) => new sdk.Client({ nodes, network, now: () => 0, fetch, trustNodes });
  const during = async <T>(work: Promise<T>): Promise<T> => {
    const done = work.then(Boolean, Boolean).then(() => true);
    while (!(await Promise.race([done, new Promise((turn) => setImmediate(turn, false))]))) t.mock.timers.tick(20);
    return work;
  };
  return { connect, during, nodes: new Nodes(nodes, chainId, true, fetch) };
}

function timeout(ms: number): AbortSignal {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), ms);
  return controller.signal;
}

/** Serves block 1. With no limit it stands for a run of 2 MB, since its proof is padded to that. */
async function holding(blockBytes: number): Promise<Answer> {
  const [paid, empty] = [await runOf(1, 10_000, [applied.transfer]).arrayBuffer(), Uint32Array.of(8, 8).buffer];
  return ({ searchParams }) => {
    if (!["1", "finalized"].includes(searchParams.get("from")!)) return new Uint8Array(empty);
    const bytes = Math.min(Number(searchParams.get("limit") ?? Infinity) * blockBytes, Math.max(blockBytes, 2 << 20));
    return Buffer.concat([Buffer.from(paid), Buffer.alloc(bytes)]);
  };
}

const [small, large] = [await holding(18_000), await holding(2_500_000)];

for (const [name, kbit, answers, withinMs] of [
  ["control: a quick line", 100_000, [small, small, small, small], 1000],
  ["control: one node", 1000, [small], 20_000],
  ["control: drippers, a quick line", 100_000, ["dripper", "dripper", "dripper", small], 2000],
  ["four nodes", 1000, [small, small, small, small], 15_000],
  ["one node, a slower line", 200, [small], 100_000],
  ["large blocks, a slower line", 200, [large, large, large, large], 480_000],
  ["a dripper among them", 1000, [small, "dripper", small, small], 25_000],
  ["large blocks", 1000, [large, large, large, large], 90_000],
  ["large blocks and a dripper", 1000, [large, "dripper", large, large], 120_000],
] as const) {
  test(`a feed moves on a slow line: ${name}`, async (t) => {
    const { connect, during } = behindLine(t, kbit, [...answers]);
    const feed = connect().follow(applied.transfer.payee, { signal: timeout(withinMs) });
    assert.equal((await during(feed.next())).value?.cursor, "1-1");
    await feed.return();
  });
}

for (const roundTripMs of [0, 1300, 4500]) {
  for (const dropMs of [0, 12_000]) {
    test(`a feed asks for long runs after a drop of ${dropMs} ms, with a round trip of ${roundTripMs}`, async (t) => {
      const { during } = behindLine(t, 100_000, [small]);
      const stop = new AbortController();
      const fetch = async (text: unknown) => {
        if (Date.now() < dropMs) throw new TypeError("fetch failed");
        await wait(roundTripMs);
        const { pathname, searchParams } = new URL(String(text));
        if (pathname === "/v1/status") return Response.json({ chain_id: chainId, rules: "upgraded" });
        const [from, limit] = [Number(searchParams.get("from")), Number(searchParams.get("limit") ?? Infinity)];
        if (limit >= 32) stop.abort("long");
        return emptyRun(from, Math.min(limit, 32));
      };
      setTimeout(() => stop.abort("short"), 300_000);
      const client = new sdk.Client({ nodes: [0, 1, 2, 3].map((i) => `http://n${i}`), fetch, trustNodes: true });
      await during(client.follow(applied.transfer.payee, { signal: stop.signal }).next());
      assert.equal(stop.signal.reason, "long");
    });
  }
}

for (const [name, hosts, askedFrom] of [
  ["one node", ["a"], [1, 1025, 2049, 3073]],
  ["two nodes", ["a", "b"], [1, 1025, 2049, 3073]],
  ["after a false run", ["liar", "a"], undefined],
] as const) {
  test(`the next run is asked for while a full one is checked: ${name}`, async (t) => {
    const { during } = behindLine(t, 100_000, [small]);
    const [stop, asked, passed] = [new AbortController(), [] as number[], [] as [string, boolean][]];
    const fetch = async (text: unknown) => {
      const { host, pathname, searchParams } = new URL(String(text));
      if (pathname === "/v1/status") return Response.json({ chain_id: chainId, rules: "upgraded" });
      const from = Number(searchParams.get("from"));
      asked.push(from);
      return host === "liar" ? emptyRun(from + 1, 1030) : emptyRun(from, 1024);
    };
    const onProgress = (cursor: string) => passed.push([cursor, asked.includes(parseInt(cursor))]) < 3 || stop.abort();
    const client = new sdk.Client({ nodes: hosts.map((host) => `http://${host}`), fetch, trustNodes: true });
    await during(client.follow(applied.transfer.payee, { signal: stop.signal, onProgress }).next());
    assert.deepEqual(
      passed.map(([cursor]) => cursor),
      ["1025-0", "2049-0", "3073-0"],
    );
    if (askedFrom) assert.deepEqual([asked, passed.every(([, wasAsked]) => wasAsked)], [askedFrom, true]);
  });
}

for (const kbit of [100_000, 1000, 250]) {
  test(`a large block arrives at ${kbit} kbit/s, though four nodes offer it`, async (t) => {
    const { connect, during, nodes } = behindLine(t, kbit, [large, large, large, large]);
    const read = (node: Node, signal: AbortSignal) => fetchRun(node, undefined, 1, signal, 1);
    assert.equal((await during(anyWithBlock(nodes, read, timeout(180_000)))).length, 1);
    if (kbit < 1000) return; // The newest block has only a minute.
    let now: string | undefined;
    const options = { cursor: "now", signal: timeout(300_000), onProgress: (cursor: string) => (now ??= cursor) };
    await during(connect().follow(applied.transfer.payer, options).next());
    assert.equal(now, "1-0"); // Its only block is dated after the call.
  });
}

const transfer = manyLike(applied.transfer, 1)[0]!;
const paid = (sent: sdk.Transfer) => ({
  id: sdk.transferId(chainId, sent),
  status: "finalized",
  final: true,
  block: {},
});
const batching = (event: (sent: sdk.Transfer) => object) => (_: URL, body: string) =>
  (JSON.parse(body).transfers as sdk.Transfer[])
    .map((sent, index) => `data: ${JSON.stringify({ index, ...event(sent) })}\n\n`)
    .join("");
const paying = batching((sent) => ({ status: paid(sent) }));
const refusing = batching(() => ({ problem: { code: "unfunded", detail: "" } }));

for (const [name, kbit, count, answers, timeoutMs] of [
  ["control: a quick line", 100_000, 2000, [paying, paying, paying, paying], 1000],
  ["control: a dripper, a quick line", 100_000, 2000, ["dripper", paying], 7000],
  ["four nodes", 500, 2000, [paying, paying, paying, paying], 60_000],
  ["one node", 500, 2000, [paying], 30_000],
  ["too slow for a single batch", 100, 500, [paying, paying, paying, paying], 120_000],
  ["a dripper first", 500, 2000, ["dripper", paying, paying], 90_000],
  ["a liar that refuses all", 500, 2000, [refusing, paying], 90_000],
] as const) {
  test(`a payroll is delivered on a slow line: ${name}`, async (t) => {
    const { connect, during } = behindLine(t, kbit, [...answers]);
    const outcomes = await during(connect().settleAll(manyLike(transfer, count), { timeoutMs }));
    assert.equal(outcomes.filter(({ final }) => final).length, count);
  });
}

for (const lateMs of [1000, 15_000]) {
  test(`a payment whose answers take ${lateMs} ms is given the time`, async (t) => {
    const late: Answer = (url, body) =>
      wait(lateMs).then(() => (url.pathname.endsWith("batch") ? paying(url, body) : JSON.stringify(paid(transfer))));
    const { connect, during } = behindLine(t, 100_000, [late]);
    assert.equal((await during(connect().settle(transfer, { timeoutMs: 90_000 }))).status, "finalized");
    assert.equal((await during(connect().settleAll([transfer])))[0]?.status, "finalized");
  });

  test(`eras may take ${lateMs} ms, and a dripper holds up no receipt`, async (t) => {
    const receipt = receipts.valid.at(-1)!;
    const eras = JSON.stringify(receipts.node["/v1/eras?from=0"]);
    const late: Answer = (url) =>
      url.pathname === "/v1/eras" ? wait(lateMs).then(() => eras) : JSON.stringify(receipt);
    const { connect, during } = behindLine(t, 100_000, ["dripper", late]);
    assert.deepEqual(await during(connect(false).receipt(receipt.id)), receipt);
    assert.ok(Date.now() < lateMs + 5000);
  });
}

for (const kbit of [100_000, 250]) {
  test(`a search asks for pages that can arrive at ${kbit} kbit/s`, async (t) => {
    const [newest, block] = [new Uint8Array(await runOf(1, 10_000).arrayBuffer()), { height: 1 }];
    const listing: Answer = (url) => {
      if (url.pathname === "/v1/ledger") return newest;
      const { searchParams } = url;
      const from = parseInt(searchParams.get("cursor") ?? "0");
      const transfers = Array.from({ length: Number(searchParams.get("limit")) }, (_, i) => {
        return { ...transfer, kind: "transfer", id: `${from + i}`, cursor: `${from + i + 1}-1`, block };
      });
      return JSON.stringify({ transfers, block, has_more: true, next_cursor: transfers.at(-1)!.cursor });
    };
    const { connect, during } = behindLine(t, kbit, [listing]);
    assert.equal((await during(connect().search(transfer.payer, { limit: 1000 }))).length, 1000);
  });
}

for (const collected of [false, true]) {
  test(`a dripper's answer ends on time ${collected ? "after" : "without"} a garbage collection`, async (t) => {
    setFlagsFromString("--expose-gc");
    const collect = runInNewContext("gc") as () => void;
    const caller = new AbortController();
    let hungUp: Promise<unknown> | undefined;
    const server = createServer((_, response) => {
      hungUp = once(response, "close");
      response.write(":");
    }).listen(0, "127.0.0.1");
    t.after(() => server.close().closeAllConnections());
    await once(server, "listening");
    const node = new Node(`http://127.0.0.1:${(server.address() as AddressInfo).port}`, async (...call) => {
      const response = await fetch(...call);
      void wait(50)
        .then(() => collected && collect())
        .then(() => wait(50))
        .then(() => caller.abort());
      return response;
    });
    const ended = node.fetch("/", 60_000, caller.signal).catch(() => hungUp!.then(() => "ended"));
    assert.equal(await Promise.race([ended, sleep(30_000, "held", { ref: false })]), "ended");
  });
}
