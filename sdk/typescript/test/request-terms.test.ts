import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { unsignedBundle } from "../src/transfer.js";
import { receipts } from "./vectors.js";

const { network, chain_id } = receipts;
const { steps } = sdk;
const [signer, ...others] = [1, 2, 3, 4].map((byte) => sdk.signerFromSeed(new Uint8Array(32).fill(byte)));
const [customer, payee, stranger, tax] = [signer!, ...others].map(({ address }) => address) as [
  string,
  string,
  string,
  string,
];
const sale = { payee, amount: 999n, reference: "ab".repeat(16) };
const [held, split] = [
  { ...sale, holdUntilMs: 9 },
  { ...sale, splits: [{ payee: tax, amount: 7n }] },
];

test("a link for a hold or a split is signed only with consent", async () => {
  for (const asked of [held, split]) {
    const link = sdk.requestLink(
      "https://pay.example/",
      `https://other.example/#${sdk.formatRequest(chain_id, asked)}`,
    );
    assert.match(link, /^https:\/\/pay.example\/#larchmont:/);
    assert.deepEqual(sdk.parseRequest(chain_id, link), asked);
    await assert.rejects(sdk.signOffline(network, signer!, link), /accept\(request/);
    assert.equal(sdk.paidTowards(asked, await sdk.signOffline(network, signer!, sdk.accept(asked, customer))), 999n);
  }
  for (const wallet of ["http://pay.example/", "http://localhost.example", "https://pay.example/#", "https://a@b/", ""])
    assert.throws(() => sdk.requestLink(wallet, "larchmont:"), /https/);
});

test("only steps that do all that is asked pay a request", async () => {
  const monthly = sdk.subscription(sale, { keys: [tax], start: Date.now(), periodMs: sdk.MONTH_MS, periods: 11 });
  const [{ grant }, bill] = [monthly, steps.pay(customer, payee, 999n)];
  const hold = (amount: bigint, deadline: number) => steps.hold(customer, payee, amount, deadline);
  const cases: [sdk.PaymentRequest, sdk.Step[], string][] = [
    [monthly, [bill, steps.grant(customer, grant)], "paid"],
    [monthly, [bill, steps.grant(stranger, grant)], "unpaid"],
    [monthly, [bill, steps.pay(stranger, payee, 1n), steps.grant(stranger, grant)], "unpaid"],
    [monthly, [bill, steps.grant(customer, grant), steps.revoke(customer, grant)], "unpaid"],
    [monthly, [bill, steps.revoke(customer, grant)], "unpaid"],
    [monthly, [bill, steps.grant(stranger, { ...grant, periods: 1 }), steps.grant(customer, grant)], "unpaid"],
    [held, [hold(999n, 9)], "paid"],
    [held, [hold(998n, 9), hold(1n, 9)], "unpaid"],
    [held, [hold(999n, 8)], "unpaid"],
    [held, [bill], "unpaid"],
    [split, [bill, steps.pay(stranger, tax, 7n)], "paid"],
    [split, [bill, steps.pay(customer, tax, 6n)], "unpaid"],
  ];
  for (const [asked, steps, want] of cases) {
    const entry = { id: "01", payer: customer, reference: sale.reference, steps, outcome: "applied" };
    const fetch = async () => Response.json({ chain_id, rules: "upgraded", transfers: [entry] });
    const client = new sdk.Client({ nodes: ["http://n"], network, trustNodes: true, fetch });
    const found = await client.paymentsOf(client.request(asked));
    assert.equal(found.length > 0 ? "paid" : "unpaid", want, JSON.stringify(steps));
  }
});

test("whoever cosigns a bundle as its payer is held to the fee limit", async () => {
  const client = new sdk.Client({ nodes: ["http://127.0.0.1:1"], network });
  const most = 300n * client.verifier!.minFee;
  const propose = (fee: bigint) =>
    sdk.cosign(chain_id, others[0]!, {
      ...unsignedBundle(customer, [steps.pay(payee, tax, 1n)]),
      ...{ fee: String(fee), expires_at_ms: 1, reference: sale.reference },
    });
  await client.cosign(signer!, await propose(most));
  await assert.rejects(client.cosign(signer!, await propose(most + 1n)), /over the limit/);
  await client.cosign(signer!, await propose(most + 1n), undefined, most + 1n);
  await client.cosign(others[0]!, await propose(most + 1n));
});

test("an entry pays a request only if it applied, and not before the request was made", () => {
  const block = { view: "finalized" as const, height: 9, hash: "", time_ms: 1_000_000 };
  const entry = { ...sale, amount: "999", payer: customer, id: "01", outcome: "applied", block } as sdk.FeedEntry;
  assert.equal(sdk.paidTowards(sale, entry), 999n);
  for (const outcome of ["declined", undefined] as const)
    assert.equal(sdk.paidTowards(sale, { ...entry, outcome } as sdk.FeedEntry), 0n);
  assert.equal(sdk.paidTowards({ ...sale, issuedMs: 1_060_000 }, entry), 999n);
  assert.equal(sdk.paidTowards({ ...sale, issuedMs: 1_060_001 }, entry), 0n);
  assert.equal(sdk.paidTowards({ payee, amount: 999n }, { ...entry, reference: undefined }), 0n);
});

test("a request's reference may be a UUID", () => {
  const transfer = { ...sale, amount: "999", payer: customer } as sdk.Transfer;
  assert.equal(sdk.paidTowards({ ...sale, reference: "ABABABAB-abab-abab-abab-abababababab" }, transfer), 999n);
});

const [staking, burn] = ["larchmont/account/staking/v1/003", "larchmont/account/burnt/v1/00000"].map((name) =>
  sdk.encodeAddress(Buffer.from(name)),
) as [string, string];

test("no bundle is signed that misuses the staking or the burn account", async () => {
  const sign = (step: sdk.Step) => sdk.signOffline(network, signer!, { steps: [step] });
  const { grant } = sdk.subscription(sale, { keys: [tax], start: Date.now(), periodMs: sdk.MONTH_MS, periods: 11 });
  await sign(steps.pay(customer, burn, 1n));
  for (const step of [
    steps.pay(customer, staking, 1n),
    steps.pay(burn, payee, 1n),
    steps.hold(customer, burn, 1n, 9),
    steps.grant(customer, { ...grant, party: burn }),
    steps.revoke(customer, { ...grant, keys: [staking] }),
  ])
    await assert.rejects(sign(step), /staking account/, JSON.stringify(step));
});

test("a request for a deposit, an exit or a stay is not paid as an invoice", async () => {
  for (const asked of [
    { payee: staking, amount: 1_000_000n, memo: new Uint8Array(144).fill(255) },
    { payee: customer, amount: 1n, memo: "exit".padEnd(52, "k") },
    { payee: customer, amount: 1n, memo: "stay".padEnd(52, "k") },
  ]) {
    const uri = sdk.formatRequest(chain_id, asked);
    const read = sdk.parseRequest(chain_id, uri);
    for (const order of [uri, { ...read, amount: asked.amount }])
      await assert.rejects(sdk.signOffline(network, signer!, order), /validator pay/);
    assert.throws(() => sdk.accept(read, customer), /validator pay/);
    await sdk.signOffline(network, signer!, asked);
  }
  const hotel = { payee, amount: 1n, memo: "stay at the Hotel Larch".padEnd(52, ".") };
  await sdk.signOffline(network, signer!, sdk.formatRequest(chain_id, hotel));
});
