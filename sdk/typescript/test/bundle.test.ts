import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Step, Transfer } from "../src/api.js";
import { weightOf } from "../src/bundle.js";
import { uint32 } from "../src/bytes.js";
import {
  Client,
  cosign,
  salesOf,
  signerFromSeed,
  signOffline,
  steps,
  transferId,
  Verifier,
  type Signer,
} from "../src/index.js";
import { LEDGER_HEADER_BYTES, ledgerHeader } from "../src/receipt/header.js";
import { accountSet, entriesOf } from "../src/run.js";
import { checkTransfer, unsignedBundle } from "../src/transfer.js";
import { bundles, receipts } from "./vectors.js";

/** A block with one applied transfer. */
function blockOf(encoded: Uint8Array) {
  const [fixedBytes, end] = [16, 16 + 4 + encoded.length];
  const offsets = [fixedBytes, end, end + 1, end + 1].map(uint32);
  const body = concatBytes(...offsets, uint32(4), encoded, Uint8Array.of(0));
  return { header: ledgerHeader(new Uint8Array(LEDGER_HEADER_BYTES)), body };
}

test("a bundle has the id and the signers that Go gives it", () => {
  for (const { chain_id, id, transfer } of Object.values(bundles)) assert.equal(checkTransfer(chain_id, transfer), id);
});

test("a bundle can say nothing that was not signed", () => {
  const { chain_id, transfer } = bundles.split!;
  checkTransfer(chain_id, transfer); // The forgeries must not pass for having its id and signature.
  const forgeries: ((forged: Transfer) => unknown)[] = [
    (forged) => (forged.amount = "5"),
    (forged) => (forged.payee = forged.payer),
    (forged) => (forged.bundle!.steps[0]!.amount = "901"),
    (forged) => (forged.bundle!.steps[0]!.held = "1"),
    (forged) => Object.assign(forged.bundle!.steps[0]!, { Amount: "9000" }),
    (forged) => forged.bundle!.signatures.reverse(),
    (forged) => forged.bundle!.signatures.pop(),
  ];
  for (const forge of forgeries) {
    const forged = structuredClone(transfer);
    forge(forged);
    assert.throws(() => checkTransfer(chain_id, forged), Error, String(forge));
  }
});

test("a block's bundle is in the feed of each party, and of nobody else", () => {
  for (const [name, { chain_id, id, transfer, encoding, holds }] of Object.entries(bundles)) {
    const [block, { steps }] = [blockOf(hexToBytes(encoding)), transfer.bundle!];
    for (const party of [transfer.payer, ...steps.flatMap(({ from, to }) => [from, to])]) {
      const found = entriesOf(chain_id, block, 0, accountSet([party]));
      assert.deepEqual(
        found.map((entry) => [entry.id, entry.steps, entry.holds]),
        [[id, steps, name === "hold" ? holds : undefined]],
      );
    }
    const strangers = entriesOf(chain_id, block, 0, accountSet([transfer.payee]));
    assert.ok(strangers.every(({ kind }) => kind === "fees"));
  }
});

test("the steps and signatures that are made here are those of Go, whoever signs first", async () => {
  const sales = Object.values(bundles).flatMap(({ transfer }) =>
    transfer.bundle!.steps.flatMap(({ to }) => salesOf(transfer, to)),
  );
  for (const [name, { chain_id, transfer, signer_seeds, holds, weight }] of Object.entries(bundles)) {
    const remake = ({ under, period = 0, ...own }: Step): Step => {
      const { kind, from, to, amount, deadline_ms, reference, sale, sale_step = 0 } = own;
      if (under) return steps.under(under, remake(own), (under.start_ms ?? 0) + period * (under.period_ms ?? 0));
      if (kind === "grant" || kind === "revoke") return steps[kind](from, own.grant!);
      if (kind === "pay" || kind === "hold") return steps[kind](from, to, BigInt(amount), deadline_ms!);
      if (kind === "count") return steps.count(from);
      if (kind !== "refund") return steps[kind](holds![0]!, amount);
      const plain = { payer: to, payee: from, amount, terms: sale!, step: 0 };
      const sold = sale!.startsWith("00")
        ? plain
        : sales.find(({ terms, step }) => terms === sale && step === sale_step)!;
      return steps.refund(sold, amount, reference ?? "00".repeat(16));
    };
    let made = { ...transfer, ...unsignedBundle(transfer.payer, transfer.bundle!.steps.map(remake)) } as Transfer;
    for (const seed of [...signer_seeds].reverse()) made = await cosign(chain_id, signerFromSeed(seed), made);
    assert.deepEqual([made, weightOf(made)], [transfer, weight], name);
  }
});

const [market, buyer] = [1, 2].map((byte) => signerFromSeed(new Uint8Array(32).fill(byte))) as [Signer, Signer];
const sponsored = { steps: [steps.pay(buyer.address, market.address, 900n)] };

test("a sponsored bundle pays for its weight, and is whole only once all have signed", async () => {
  const { network, chain_id } = receipts;
  const half = await signOffline(network, market, sponsored);
  assert.equal(BigInt(half.fee), 3n * BigInt(network.genesis.min_fee));
  assert.throws(() => checkTransfer(chain_id, half), new RegExp(`${buyer.address} did not sign`));
  assert.equal(checkTransfer(chain_id, await cosign(chain_id, buyer, half)), transferId(chain_id, half));
  await assert.rejects(cosign(chain_id, signerFromSeed(new Uint8Array(32)), half), /needs no signature/);
  await assert.rejects(
    signOffline(network, market, { steps: [steps.pay(market.address, buyer.address, 0n)] }),
    /at least 1/,
  );
  assert.throws(() => steps.capture(bundles.hold!.holds![0]!, 1n << 60n), /more than the hold/);
});

test("a bundle's receipt is asked for in a body, since a URL may not hold it", async () => {
  const { transfer } = bundles.split!;
  const call = (path: string, { body }: { body?: string }) => Promise.reject(new Error(`${path} ${body}`));
  const message = `/v1/receipts ${JSON.stringify(transfer)}`;
  await assert.rejects(new Verifier(receipts.network).prove({ call }, transfer), { message });
});

test("settleAll cuts its batches by weight", async () => {
  const { network, chain_id } = receipts;
  const order = { steps: Array.from({ length: 16 }, () => steps.pay(market.address, buyer.address, 1n)) };
  const transfers = await Promise.all(Array.from({ length: 70 }, () => signOffline(network, market, order)));
  const sizes: number[] = [];
  const fetch = async (_: unknown, { body }: RequestInit = {}) => {
    if (!body) return Response.json({ chain_id, rules: "upgraded", syncing: false });
    const sent = (JSON.parse(body as string) as { transfers: Transfer[] }).transfers;
    sizes.push(sent.length);
    const events = sent.map((_, index) => ({ index, problem: { code: "no_bundles_yet", detail: "" } }));
    return new Response(events.map((event) => `data: ${JSON.stringify(event)}\n\n`).join(""));
  };
  const outcomes = await new Client({ nodes: ["http://node"], network, trustNodes: true, fetch }).settleAll(transfers);
  assert.deepEqual(sizes, [30, 30, 10]);
  assert.ok(outcomes.every((outcome) => outcome.status === "unknown" && outcome.cause.has("no_bundles_yet")));
});
