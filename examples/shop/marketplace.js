// A buyer pays 1,000, which goes to a seller, the tax office and the marketplace, or to none. The marketplace pays the fee.
import { encodeAddress, steps } from "@larchmont/sdk";
import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { business as market, client, customer as buyer, finalized, once } from "./connect.js";

const [seller, tax] = ["a seller", "the tax office"].map((name) => encodeAddress(hash("sha256", name, "buffer")));
const basket = [
  steps.pay(buyer.address, seller, 900n),
  steps.pay(buyer.address, tax, 50n),
  steps.pay(buyer.address, market.address, 50n),
];

// The marketplace signs first, as the fee's payer, and saves that before it hands it to the buyer as JSON.
const offer = once("offer", await client.sign(market, { steps: basket }));

// The buyer's signature consents to every step, and to the fee if the buyer is its payer, so a wallet reads them first.
assert.deepEqual([offer.payer, offer.bundle.steps], [market.address, basket]);
const signed = await client.cosign(buyer, offer);

// Either may send it. Its id is the offer's, so it is paid once.
const { block } = finalized(await client.settle(signed));
console.log(`all three were paid in block ${block.height}, and the marketplace paid the fee of ${signed.fee}`);
