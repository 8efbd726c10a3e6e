// A customer subscribes from a request, the business bills each period with a key of its own, and the customer cancels.
import { parseRequest, steps, subscribe, subscription } from "@larchmont/sdk";
import { setTimeout as sleep } from "node:timers/promises";
import { business, client, customer, finalized, keyOf, once, payOnce } from "./connect.js";

// The biller's key can pay only the business, and no more than the price in a period. It needs money just for fees.
const biller = keyOf("biller");
finalized(await payOnce("biller's fees", business, { payee: biller.address, amount: 50n }));

// A real business gives MONTH_MS. The request pays the first bill, and its grant covers the next eleven.
const terms = { keys: [biller.address], start: await client.now(), periodMs: 6000, periods: 11 };
const sale = subscription({ payee: business.address, amount: 999n, label: "Tea of the month" }, terms);
const request = once("request", await client.newRequest(sale));

// The wallet shows the terms, and asks. parseRequest has refused any grant that could do more than pay this payee.
const asked = parseRequest(client.verifier.chainId, request);
console.log(`${asked.amount} now, and up to ${asked.grant.limit} in each of ${asked.grant.periods} periods`);
finalized(await payOnce("consent", customer, subscribe(asked, customer.address)));

// The business learns who subscribed, and keeps the terms: the ledger has only their hash.
const { receipt } = await client.awaitPayment(request);
const { from: subscriber, grant } = receipt.transfer.bundle.steps.find(({ kind }) => kind === "grant");

// A bill is signed for its own period, and is declined in any other. So none can be paid twice, or from the next one's limit.
async function bill(period) {
  const dueMs = grant.start_ms + period * grant.period_ms + 2000; // Blocks may be dated a little behind our clock.
  await sleep(Math.max(dueMs - (await client.now()), 0));
  const charge = steps.under(grant, steps.pay(subscriber, business.address, 999n), dueMs);
  return payOnce(`bill ${period}`, biller, { steps: [charge] });
}

console.log("the second bill was", (await bill(0)).status);

// Cancelling needs nobody's consent, and nothing saved: client.grants(customer.address) lists the terms too.
finalized(await payOnce("cancel", customer, { steps: [steps.revoke(customer.address, grant)] }));
const late = await bill(1);
if (late.status !== "rejected") throw new Error(`a bill after the cancellation was ${late.status}`);
console.log("the customer cancelled, and the third was rejected");
