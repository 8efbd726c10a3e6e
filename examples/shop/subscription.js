// A customer subscribes from a request, the business bills each period with a key of its own, and the customer cancels.
import { accept, MONTH_MS, parseRequest, steps, subscription } from "@larchmont/sdk";
import { business, client, customer, finalized, keyOf, once, payOnce } from "./connect.js";

// The biller's key can pay only the business, and no more than the price in a period. It needs money just for fees.
const biller = keyOf("biller");
finalized(await payOnce("biller's fees", business, { payee: biller.address, amount: 50n }));

// The request pays the first bill, and its grant covers the next eleven. It is dated four weeks back, so that we need not wait.
const terms = { keys: [biller.address], start: Date.now() - 28 * 86_400_000, periodMs: MONTH_MS, periods: 11 };
const sale = subscription({ payee: business.address, amount: 999n, label: "Tea of the month" }, terms);
const request = once("request", await client.newRequest(sale));

// The wallet shows the terms, and asks. parseRequest has refused any grant that could do more than pay this payee.
const asked = parseRequest(client.verifier.chainId, request);
console.log(`${asked.amount} now, and up to ${asked.grant.limit} in each of ${asked.grant.periods} periods`);
finalized(await payOnce("consent", customer, accept(asked, customer.address)));

// The business learns who subscribed, and keeps the terms: the ledger has only their hash.
const { receipt } = await client.awaitPayment(request);
const { from: subscriber, grant } = receipt.transfer.bundle.steps.find(({ kind }) => kind === "grant");

// A bill is signed for the period of its date, and is declined in any other. So a late one never uses the next month's limit.
const bill = (name, amount) =>
  payOnce(name, biller, {
    steps: [steps.under(grant, steps.pay(subscriber, business.address, amount), once("due", Date.now()))],
  });

function rejected({ status }) {
  if (status !== "rejected") throw new Error(`a bill that the grant does not allow was ${status}`);
}

finalized(await bill("second bill", 900n));
rejected(await bill("over the month's limit", 100n));

// Cancelling needs nobody's consent, and nothing saved: client.grants(customer.address) lists the terms too.
finalized(await payOnce("cancel", customer, { steps: [steps.revoke(customer.address, grant)] }));
rejected(await bill("after the cancellation", 99n));
console.log("the second bill was paid, and the customer has cancelled");
