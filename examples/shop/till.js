// A till sells for 1,000, takes back one item for 300, and then cancels the sale, which returns only the other 700.
import { NotRefundableError } from "@larchmont/sdk";
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { business as till, client, customer, finalized, once } from "./connect.js";

const basket = { payee: till.address, amount: 1000n };
const sale = finalized(await client.pay(customer, basket, { save: (transfer) => once("sale", transfer) }));

// The reference names the return, as its slip's number would. Any till may repeat this, and it is paid once.
const item = { amount: 300n, reference: once("slip", randomUUID()) };
finalized(await client.refund(till, sale.id, item));
await assert.rejects(client.refund(till, sale.id, { amount: 800n, reference: randomUUID() }), NotRefundableError);

const { transfer } = finalized(await client.refund(till, sale.id));
console.log(`300 went back, and then the remaining ${transfer.bundle.steps[0].amount}`);
