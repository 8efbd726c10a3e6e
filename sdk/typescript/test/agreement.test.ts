// Inputs that the SDK must read as Go does.
import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { inRepository, readJSON, receipts } from "./vectors.js";

const { chain_id: chainId, network } = receipts;
const applied = receipts.valid[0]!;
const signer = sdk.signerFromSeed(new Uint8Array(32));
const order = { payee: signer.address, amount: 5n };

test("requests are read as Go reads them", () => {
  for (const [uri, want] of Object.entries(readJSON<object>(inRepository("client/testdata/requests.json")))) {
    const read = () => sdk.parseRequest("00".repeat(32), uri);
    if (want === "refused") assert.throws(read, Error, uri);
    else assert.equal(`${read().amount} ${Buffer.from(read().memo ?? "").toString("hex")}`, want);
  }
});

test("what Go would refuse is neither asked for nor signed", async () => {
  for (const slip of [{ reference: "00".repeat(16) }, { amount: 2 ** 53 }, { memo: 7 }, { memo: new ArrayBuffer(2) }]) {
    assert.throws(() => sdk.formatRequest(chainId, { ...order, ...(slip as object) }));
    await assert.rejects(sdk.signOffline(network, signer, { ...order, ...(slip as object) }));
  }
  const payee = sdk.encodeAddress(Buffer.from("larchmont/account/staking/v1/003"));
  const deposit = { payee, amount: 1_000_000n, memo: new Uint8Array(144) };
  await sdk.signOffline(network, signer, deposit);
  for (const slip of [{ amount: 999_999n }, { memo: "" }]) {
    await assert.rejects(sdk.signOffline(network, signer, { ...deposit, ...slip }), /only deposits/);
  }
});

test("a transfer that was saved with other fields is sent without them", async () => {
  const fetch = async (text: unknown, { body }: RequestInit = {}) => {
    const { pathname, search } = new URL(String(text));
    const status = { id: applied.id, status: "finalized", final: true };
    sent.push(`${search}${body}`);
    if (pathname === "/v1/status") return Response.json({ chain_id: chainId, rules: "upgraded" });
    if (pathname.endsWith("/batch")) return new Response(`data: ${JSON.stringify({ index: 0, status })}\n\n`);
    return Response.json(body ? status : applied);
  };
  const [sent, saved] = [[] as string[], { ...applied.transfer, invoice: 7 }];
  const client = new sdk.Client({ nodes: ["http://node"], network, now: () => 0, fetch });
  assert.ok((await client.settle(saved)).final && (await client.settleAll([saved]))[0]!.final);
  assert.doesNotMatch(sent.join(), /invoice/);
});

test("a network file and a checkpoint may spell each key in any one way", async () => {
  const shout = (text: string) => text.replace(/"\w+":/g, (key) => key.toUpperCase());
  const file = JSON.parse(shout(JSON.stringify({ ...network, currency: { unit: "LAR", decimals: 2 } })));
  assert.equal(sdk.parseAmount(file, "1 LAR"), 100n);
  assert.equal((await sdk.signOffline(file, signer, order)).fee, network.genesis.min_fee);
  await new sdk.Client({ nodes: ["http://127.0.0.1:1"], network: file, now: () => 0 }).verify(applied);

  const from = (text: string) =>
    new sdk.Verifier(file, { now: () => receipts.now_ms, store: { load: () => text, save() {} } });
  await from(shout(receipts.checkpoint)).ready();
  await assert.rejects(from(receipts.checkpoint.replace('"slot"', '"Slot":1,"slot"')).ready(), /twice/);
});

test("the password in a node's URL is sent, and is in no error", async () => {
  let given: string | null = null;
  const fetch: typeof globalThis.fetch = async (...call) => {
    given = new Request(...call).headers.get("Authorization");
    return new Response("", { status: 502 });
  };
  for (const start of ["http://shop:sesame%2F@", "http://shop:sesame/@", "shop:sesame@"]) {
    const status = async () => new sdk.Client({ nodes: [`${start}127.0.0.1:1/`], network, fetch }).status();
    await assert.rejects(status, ({ message }) => message.includes("127.0.0.1:1") && !message.includes("sesame"));
  }
  assert.equal(given, `Basic ${btoa("shop:sesame/")}`);
  await assert.rejects(new sdk.Client({ nodes: ["http://bearer:se%2Fsame@127.0.0.1:1"], network, fetch }).status());
  assert.equal(given, "Bearer se/same");
});

test("a client says that it cannot save its checkpoint", async (t) => {
  const [warn, onError] = [t.mock.method(console, "warn", () => {}), t.mock.fn()];
  const checkpoint = { load: () => undefined, save: () => Promise.reject(new Error("no such folder")) };
  const fetch = async (text: unknown) =>
    Response.json(receipts.node[String(text).replace("http://node", "")] ?? { chain_id: chainId, rules: "upgraded" });
  for (const options of [{}, { onError }]) {
    const client = new sdk.Client({
      nodes: ["http://node"],
      network,
      now: () => receipts.now_ms,
      checkpoint,
      fetch,
      ...options,
    });
    await client.verify(receipts.valid.at(-1)!);
  }
  assert.equal(warn.mock.callCount(), 1);
  assert.match(String(onError.mock.calls[0]?.arguments[0]), /no such folder/);
});
