// The forgeries come from the Go implementation's tests, so that both verifiers face the same ones.
import assert from "node:assert/strict";
import { test } from "node:test";
import { proveAccount } from "../src/account.js";
import type { Node } from "../src/node.js";
import { InvalidReceiptError, NoValidatorsError, OtherEraError, parseReceipt, Verifier } from "../src/index.js";
import type { FeedEntry, Receipt, Source, VerifierOptions } from "../src/index.js";
import type { Finality } from "../src/receipt/finality.js";
import { beaconIdOf, chainIdOf } from "../src/receipt/network.js";
import { Trust } from "../src/receipt/trust.js";
import { balances, genesis, namedState, receipts } from "./vectors.js";

const { chain_id: chainId, network, valid, invalid } = receipts;
const oldest = valid[0]!;
const expired = valid[2]!;
const newest = valid.at(-1)!;

/** The honest node, with some answers replaced. */
function nodeWith(lies: Record<string, unknown> = {}): Source & { asked: string[] } {
  const asked: string[] = [];
  const call = async <Answer>(path: string) => (asked.push(path), (lies[path] ?? receipts.node[path]) as Answer);
  return { asked, call };
}

function storeOf(text?: string) {
  const store = { text, load: () => store.text, save: (saved: string) => (store.text = saved) };
  return store;
}

const start = (options: VerifierOptions = {}, file = network) =>
  new Verifier(file, { now: () => receipts.now_ms, ...options });
const caughtUp = (options: VerifierOptions = {}) => start({ store: storeOf(receipts.checkpoint), ...options });
const couldNotCheck = (error: unknown) => !(error instanceof InvalidReceiptError);

function flip(hex: string, byte: number): string {
  const bytes = Buffer.from(hex, "hex");
  bytes[byte]! ^= 1 << (byte % 8);
  return bytes.toString("hex");
}

test("the chain id is the Go implementation's", () => {
  assert.equal(chainIdOf(genesis.network), genesis.chain_id);
  assert.equal(chainIdOf(namedState.network), namedState.chain_id);
  assert.equal(start().chainId, chainId);
});

test("the beacon id is the Go implementation's, and a relaunched beacon chain honours no old receipt", async () => {
  assert.equal(beaconIdOf(genesis.chain_id, genesis.network), genesis.beacon_id);
  const beacon = { ...network.handoff!.beacon!, time_ms: 1 };
  await assert.rejects(start({}, { ...network, handoff: { beacon } }).verify(undefined, oldest), /did not sign/);
  await assert.rejects(start({}, { ...network, handoff: {} }).ready(), NoValidatorsError);
});

test("true receipts of every outcome pass, and no forgery does", async () => {
  const verifier = start();
  assert.ok(Object.keys(invalid).length > 20);
  for (const [name, receipt] of Object.entries(invalid)) {
    await assert.rejects(verifier.verify(undefined, receipt), InvalidReceiptError, name);
    const proof = Buffer.from(receipt.proof, "hex");
    const block = await verifier.verifyBlock(undefined, proof.subarray(proof.readUInt32LE(56))).catch(() => undefined);
    // Some forgeries lie about the transfer, and have a true block.
    assert.equal(block?.hash === receipt.block.hash, name.startsWith("expired") || receipt.block.height === 1, name);
  }
  await assert.rejects(verifier.prove(nodeWith(), expired.transfer, { given: oldest }), InvalidReceiptError);
  for (const given of valid) assert.deepEqual(await verifier.prove(nodeWith(), given.transfer, { given }), given);
  assert.deepEqual(new Set(valid.map(({ outcome }) => outcome)), new Set(["applied", "declined", "expired"]));
});

test("no receipt passes with any one byte of its proof altered", async () => {
  const verifier = start();
  for (const receipt of valid.slice(0, 3)) {
    await verifier.verify(undefined, receipt); // What it remembers of this must not help a forgery.
    for (let byte = 0; byte < receipt.proof.length / 2; byte++) {
      const altered = { ...receipt, proof: flip(receipt.proof, byte) };
      await assert.rejects(verifier.verify(undefined, altered), InvalidReceiptError, `byte ${byte}`);
    }
  }
});

test("no receipt passes with a field altered, spelt otherwise, added or left out", async () => {
  const { transfer, block, proof } = oldest;
  const transfers = [
    ...[{ payer: transfer.payee }, { payee: transfer.payer }, { payee: transfer.payee.toUpperCase() }],
    ...[{ amount: `${transfer.amount}0` }, { amount: `0${transfer.amount}` }, { amount: Number(transfer.amount) }],
    ...[{ fee: "9" }, { expires_at_ms: 1 }, { memo: "ff" }, { reference: flip(transfer.reference, 0) }],
    ...[{ signature: flip(transfer.signature, 0) }, { Amount: "5000" }],
  ];
  const blocks = [{ view: "head" }, { height: block.height + 1 }, { time_ms: 1 }, { hash: flip(block.hash, 0) }];
  const changes = [
    ...[{ chain_id: flip(chainId, 0) }, { id: newest.id }, { era: oldest.era + 1 }, { note: "" }],
    ...[{ outcome: "declined" }, { outcome: "expired" }, { outcome: "paid" }],
    ...[{ proof: `${proof}00` }, { proof: proof.slice(0, -2) }, { proof: "" }, { proof: newest.proof }],
    ...transfers.map((change) => ({ transfer: { ...transfer, ...change } })),
    ...blocks.map((change) => ({ block: { ...block, ...change } })),
    ...Object.keys(oldest).map((field) => ({ [field]: undefined })),
  ];
  for (const change of changes) {
    const altered = { ...oldest, ...change } as Receipt;
    await assert.rejects(start().verify(undefined, altered), InvalidReceiptError, JSON.stringify(change));
  }
});

test("a true receipt that an editor has saved again is never called false", () => {
  const text = JSON.stringify(oldest, null, 2);
  assert.deepEqual(parseReceipt(`\ufeff${text.replaceAll("\n", " \r\n")}\r\n`), oldest);
  const utf16 = Buffer.from(`\ufeff${text}`, "utf16le").toString();
  for (const mangled of [text.replace(/.{72}/g, "$&\n"), text.replaceAll('"', "”"), `${text}\x1a`, utf16, ""]) {
    assert.throws(() => parseReceipt(mangled), { name: "Error", message: /was not checked/ });
  }
});

test("a receipt's text can be read in only one way", async () => {
  assert.deepEqual(parseReceipt(JSON.stringify(oldest, null, "\t")), oldest);
  for (const [before, after] of receipts.ambiguities) {
    const text = JSON.stringify(oldest).replace(before, after);
    await assert.rejects(async () => start().verify(undefined, parseReceipt(text)), InvalidReceiptError, after);
  }
});

test("respelled numbers count by their exact values", () => {
  const edited = (before: string, after: string) => JSON.stringify(oldest).replace(before, after);
  for (const [before, after] of receipts.respellings) {
    assert.deepEqual(parseReceipt(edited(before, after)), oldest, after);
    assert.throws(() => parseReceipt(edited(before, after).replace('"fee":"1"', '"fee":"2"')), Error, after);
  }
  for (const [before, after] of receipts.roundings) {
    assert.throws(() => parseReceipt(edited(before, after)), { name: "Error", message: /digits seem/ }, after);
  }
});

test("a feed's entry must agree with its receipt", async () => {
  const { id, transfer, block } = oldest;
  const entry = { kind: "transfer", cursor: "", id, ...transfer, outcome: "applied", block } as FeedEntry;
  const [verifier, node] = [start(), nodeWith({ [`/v1/transfers/${id}/receipt`]: oldest })];
  assert.equal((await verifier.proveEntry(node, entry)).index, 0);
  const fields = ["payer", "payee", "amount", "fee", "reference", "memo", "outcome", "block"];
  for (const change of [...fields.map((field) => ({ [field]: "2" })), { block: { ...block, height: 2 } }]) {
    await assert.rejects(verifier.proveEntry(node, { ...entry, ...change }), InvalidReceiptError);
  }
  await assert.rejects(verifier.proveEntry(node, { ...entry, kind: "fees" }), /only a transfer/);
});

test("a proof costs one call in a new era, and none after that", async () => {
  const [verifier, node] = [start(), nodeWith()];
  await assert.rejects(verifier.verify(undefined, newest), OtherEraError);
  for (const receipt of [newest, newest, receipts.closing]) await verifier.verify(node, receipt);
  assert.deepEqual(node.asked, ["/v1/eras?from=0"]);
});

test("the word of retired keys is never taken", async () => {
  const [verifier, forged] = [caughtUp(), receipts.retired_forgery];
  for (const receipt of [oldest, forged]) await assert.rejects(verifier.verify(undefined, receipt), OtherEraError);
  const renewed = await verifier.verify(nodeWith(), oldest);
  assert.deepEqual([renewed.era, renewed.block], [newest.era, oldest.block]);
  await verifier.verify(undefined, parseReceipt(JSON.stringify(renewed)));

  await assert.rejects(verifier.verify(nodeWith(), forged), InvalidReceiptError);
  for (const [name, answer] of Object.entries(receipts.false_finalities)) {
    const node = nodeWith({ [`/v1/finality?height=${forged.block.height}`]: answer });
    await assert.rejects(verifier.verify(node, forged), OtherEraError, name);
  }
});

test("a balance is proved only at the block that its root covers", async () => {
  const prove = (proof: unknown) => {
    const node = { ...nodeWith(balances.node), current: async () => proof, written: { height: 0 } };
    return proveAccount(node as unknown as Node, caughtUp(), balances.address, new AbortController().signal);
  };
  for (const [name, proof] of Object.entries(balances.valid)) {
    const { balance, block } = await prove(proof);
    assert.equal(balance, String(100 + block.height), name);
  }
  for (const [name, proof] of Object.entries(balances.invalid)) await assert.rejects(prove(proof), name);
});

test("a lying node cannot change the validators", async () => {
  const store = storeOf();
  const verifier = start({ store });
  for (const [name, change] of Object.entries(receipts.false_changes)) {
    const node = nodeWith({ "/v1/eras?from=0": { current: 1, changes: [change] } });
    await assert.rejects(verifier.verify(node, newest), /closes era 0 is false/, name);
  }
  const endless = nodeWith({ "/v1/eras?from=0": { current: 99, changes: [] } });
  await assert.rejects(verifier.verify(endless, newest), couldNotCheck);
  assert.equal(store.text, undefined);
  await verifier.verify(nodeWith(), newest);
});

test("a checkpoint is trusted for two thirds of the withdrawal delay", async () => {
  const beacon = network.handoff!.beacon!;
  const datedMs = (JSON.parse(receipts.checkpoint) as { slot: number }).slot * beacon.slot_ms;
  const lifetimeMs = (beacon.withdrawal_delay_slots * beacon.slot_ms * 2) / 3;
  await caughtUp({ now: () => datedMs + lifetimeMs }).verify(undefined, newest);
  const stale = { name: "StaleCheckpointError", message: /larchmont receipt checkpoint/ };
  for (const nowMs of [datedMs + lifetimeMs + 1, datedMs - lifetimeMs - 1]) {
    const verifier = caughtUp({ now: () => nowMs });
    await assert.rejects(verifier.ready(), stale);
    await assert.rejects(verifier.verify(nodeWith(), newest), stale);
    await assert.rejects(verifier.catchUp(nodeWith()), stale);
  }

  const store = storeOf();
  const running = start({ store, now: () => lifetimeMs + 1 });
  await assert.rejects(running.ready(), stale);
  store.text = receipts.checkpoint;
  await running.verify(undefined, newest);
});

test("the checkpoint is saved as Go saves it, never goes back, and is refused if damaged", async () => {
  const store = storeOf();
  const slow = start({ store });
  await slow.ready();
  await start({ store }).catchUp(nodeWith());
  const saved = store.text!;
  assert.equal(saved.replace(/,"key_sum":"\w+"/, ""), receipts.checkpoint);
  await start({ store }).verify(undefined, newest);
  const { changes } = receipts.node["/v1/eras?from=0"] as { changes: string[] };
  await slow.catchUp(nodeWith({ "/v1/eras?from=0": { current: 1, changes: changes.slice(0, 1) } }));
  assert.equal(store.text, saved);

  const text = receipts.checkpoint;
  await assert.rejects(start({ store: storeOf(saved.replace(/\w{8}"}/, '00000000"}')) }).ready(), /of no use/);
  for (const damaged of [text.slice(0, 99), text.replace('00"}', '01"}'), text.replace(/[0-9a-f]{64}/, chainId)]) {
    await assert.rejects(start({ store: storeOf(damaged) }).ready(), /of no use/);
  }
});

test("following goes on past a frozen node, and ends with its signal", async () => {
  const stop = new AbortController();
  const frozen: Source = { call: () => new Promise((_, reject) => stop.signal.addEventListener("abort", reject)) };
  const verifier = start({ store: { load: () => undefined, save: () => stop.abort() } });
  await verifier.follow([frozen, nodeWith()], stop.signal);
  await verifier.verify(undefined, newest);
});

test("a genesis that names a version has its own id, and its fee waits for a payload", async () => {
  const under = (version: number, file = network) => ({
    ...file,
    handoff: { beacon: { ...file.handoff!.beacon!, version, era_slots: 64, suspension_slots: 0 } },
  });
  assert.equal(beaconIdOf(genesis.chain_id, under(3, genesis.network)), genesis.versioned_beacon_id);
  const verifier = start({}, under(3));
  await verifier.ready();
  assert.equal(verifier.minFee, 25n);
  await assert.rejects(start({}, under(5)).ready(), { name: "NewerRulesError", message: /version 5/ });
});

test("the proof that the fee has fallen outlasts the process", async () => {
  const file = { ...network, handoff: { beacon: { ...network.handoff!.beacon!, version: 3, era_slots: 64 } } };
  const options = { store: storeOf(), now: () => receipts.now_ms };
  const [first, early] = [new Trust(chainId, file, options), new Trust(chainId, file, options)];
  const nextFee = async () => {
    const next = start(options, file);
    await next.ready();
    return next.minFee;
  };
  await Promise.all([first.ready(), early.ready()]);
  assert.equal(await nextFee(), 25n);
  // The vectors have no signatures for such a genesis, so this stands for a finalization that passes.
  first.check({ era: 0, slot: 1, finalHash: "", bytes: new Uint8Array(), check() {} } as unknown as Finality);
  await first.save();
  await early.save();
  assert.equal(await nextFee(), 3n);
});

test("a verifier proves that the fee has fallen, and stops at rules that it does not know", async () => {
  const verifier = start();
  assert.equal(verifier.minFee, 25n);
  await verifier.catchUp(nodeWith());
  assert.equal(verifier.minFee, 3n);

  const later = start({ store: storeOf(receipts.unknown_rules_checkpoint) });
  await assert.rejects(later.ready(), { name: "NewerRulesError", message: /version 5/ });
  await assert.rejects(later.verify(nodeWith(), newest), { name: "NewerRulesError" });
});
