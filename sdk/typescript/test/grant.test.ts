import assert from "node:assert/strict";
import { test } from "node:test";
import type { Grant, Transfer } from "../src/api.js";
import { ABSENT, sealOf } from "../src/bundle.js";
import { periodRow } from "../src/grant.js";
import { readGrant } from "../src/grant-status.js";
import * as sdk from "../src/index.js";
import { checkTransfer } from "../src/transfer.js";
import { bundles, receipts } from "./vectors.js";

const { network, chain_id } = receipts;
const { steps } = sdk;
const people = [1, 2, 3, 4].map((byte) => sdk.signerFromSeed(new Uint8Array(32).fill(byte)));
const [ana, ben, cai, shop] = people as [sdk.Signer, sdk.Signer, sdk.Signer, sdk.Signer];
const board = sdk.fullGrant(2, [ana.address, ben.address, cai.address]);
const treasury = sdk.accountOf(board);
const monthly = (start: number) =>
  sdk.subscription(
    { payee: shop.address, amount: 999n },
    { keys: [ben.address], start, periodMs: sdk.MONTH_MS, periods: 11 },
  );

test("a grant's account and rows are those of Go", () => {
  const [bill, approved] = [bundles.bill!, bundles["two of three"]!].map(({ transfer }) => transfer.bundle!.steps[0]!);
  const id = sdk.grantId(bill!.from, bill!.under!);
  assert.deepEqual([id, periodRow(id, bill!.period!)], bundles.bill!.rows);
  assert.equal(sdk.accountOf(approved!.under!), approved!.from);
});

test("any two of three make one payment, in turn or on copies, and no fewer", async () => {
  const proposal = await sdk.signOffline(network, ana, {
    steps: [steps.under(board, steps.pay(treasury, shop.address, 7n))],
  });
  assert.deepEqual(sdk.awaitedOf(proposal).sort(), [ben.address, cai.address].sort());
  assert.throws(() => checkTransfer(chain_id, proposal), /too few signatures/);
  const copies = await Promise.all([ben, cai].map((officer) => sdk.cosign(chain_id, officer, proposal)));
  const all = sdk.mergeSignatures(chain_id, proposal, ...copies);
  for (const whole of [...copies, all])
    assert.equal(checkTransfer(chain_id, whole), sdk.transferId(chain_id, proposal));
  assert.ok(!all.bundle!.signatures.includes(ABSENT));

  const signedWith = (signatures: string[]): Transfer => ({
    ...all,
    signature: sealOf(signatures),
    bundle: { ...all.bundle!, signatures },
  });
  const [own, second, third] = all.bundle!.signatures as [string, string, string];
  assert.throws(() => checkTransfer(chain_id, signedWith([ABSENT, second, third])), /too few signatures/);
  assert.throws(() => checkTransfer(chain_id, signedWith([own, second, second])), /did not sign/);
  assert.throws(() => sdk.mergeSignatures(chain_id, proposal, signedWith([own, third, ABSENT])), /did not sign/);
  assert.throws(() => sdk.mergeSignatures(chain_id, proposal, { ...all, fee: "999" }), /not copies/);
});

test("a receipt's grant can say nothing that was not signed", () => {
  const { chain_id, transfer } = bundles.bill!;
  const forgeries: ((grant: Grant) => unknown)[] = [
    (grant) => (grant.limit = "1000"),
    (grant) => Object.assign(grant, { Limit: "1" }),
    (grant) => grant.kinds!.push("pay"),
    (grant) => (grant.threshold += 256),
    (grant) => (grant.periods! += 2 ** 32),
    (grant) => (grant.reference = "00".repeat(16)),
  ];
  for (const forge of forgeries) {
    const forged = structuredClone(transfer);
    forge(forged.bundle!.steps[0]!.under!);
    assert.throws(() => checkTransfer(chain_id, forged), Error, String(forge));
  }
});

test("a subscription covers each later month once, and not the first", () => {
  for (let start = Date.UTC(2027, 0, 1, 15); start < Date.UTC(2028, 3); start += 86_400_000) {
    const [{ grant }, day] = [monthly(start), new Date(start)];
    const due = (month: number) =>
      Date.UTC(day.getUTCFullYear(), day.getUTCMonth() + month, Math.min(day.getUTCDate(), 28), 15);
    const periods = [start, ...Array.from({ length: 12 }, (_, i) => due(i + 1))].map((at) => sdk.periodAt(grant, at));
    assert.deepEqual(periods, [undefined, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, undefined], day.toISOString());
  }
});

test("a request for a subscription is signed only with consent, and may ask for no wider grant", async () => {
  const sale = monthly(Date.now());
  const request = sdk.formatRequest(chain_id, sale);
  const asked = sdk.parseRequest(chain_id, request.toUpperCase());
  assert.deepEqual(asked.grant, sale.grant);
  for (const order of [request, asked]) await assert.rejects(sdk.signOffline(network, ana, order), /subscribe/);
  checkTransfer(chain_id, await sdk.signOffline(network, ana, sdk.accept(asked, ana.address)));

  const wider: [Grant, RegExp][] = [
    [sdk.fullGrant(1, [ben.address]), /whole account/],
    [{ ...sale.grant, kinds: [] }, /whole account/],
    [{ ...sale.grant, kinds: ["pay", "hold"] }, /more than pay its payee/],
    [{ ...sale.grant, period_ms: 1 }, /under a day/],
    [{ ...sale.grant, party: undefined }, /more than pay its payee/],
    [{ ...sale.grant, keys: [sdk.encodeAddress(new Uint8Array(32))] }, /anyone can sign/],
  ];
  for (const [grant, refusal] of wider) {
    assert.throws(() => sdk.formatRequest(chain_id, { ...sale, grant }), refusal); // It reads what it wrote.
    assert.throws(() => sdk.checkRequestedGrant({ ...sale, grant }), refusal);
    assert.throws(() => sdk.accept({ ...sale, grant }, ana.address), refusal);
  }
  assert.throws(() => sdk.parseRequest(chain_id, request.replace(/grant=\w+/, "$&00")), /not a grant's terms/);
});

test("no grant revokes itself, and long lists of steps are cut into bundles that fit", async () => {
  await assert.rejects(
    sdk.signOffline(network, ana, { steps: [steps.under(board, steps.revoke(treasury, board))] }),
    /revokes itself/,
  );
  const all = Array.from({ length: 50 }, (_, i) =>
    steps.under(board, steps.grant(treasury, monthly(Date.now() + i).grant)),
  );
  const runs = sdk.inBundles(ana.address, all);
  assert.deepEqual([runs.length, runs.flat()], [6, all]);
  for (const run of runs) await sdk.signOffline(network, ana, { steps: run, memo: "m".repeat(160) });
});

test("a grant's status follows from its rows and the block's time", async () => {
  const { grant } = monthly(Date.UTC(2027, 0, 10));
  const status = async (owner: string, terms: Grant, timeMs: number, ...numbers: bigint[]) => {
    const { state, period } = await readGrant(
      async () => ({ number: numbers.shift()!, height: 1, hash: "", timeMs }),
      owner,
      terms,
    );
    return period ? `${period.left} left in ${period.number}` : state;
  };
  const [before, within, after] = [Date.UTC(2027, 0, 10), Date.UTC(2027, 2, 10), Date.UTC(2028, 0, 10)];
  const got = [
    await status(ana.address, grant, within, 0n),
    await status(ana.address, grant, before, 1n),
    await status(ana.address, grant, within, 1n, 900n),
    await status(ana.address, grant, after, 1n),
    await status(ana.address, grant, within, 2n),
    await status(treasury, board, after, 0n),
    await status(treasury, board, after, 1n),
  ];
  assert.deepEqual(got, ["unopened", "open", "99 left in 1", "ended", "revoked", "open", "revoked"]);
});
