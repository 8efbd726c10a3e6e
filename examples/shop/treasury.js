// Three officers share an account that has no key of its own. Any two can pay, and can replace a key that is stolen.
import { accountOf, awaitedOf, fullGrant, replaceGrant, steps } from "@larchmont/sdk";
import { business as supplier, client, customer as investor, finalized, keyOf, once, payOnce } from "./connect.js";

const [ana, ben, cai, newCai] = ["ana", "ben", "cai", "cai's new key"].map(keyOf);
const board = fullGrant(2, [ana.address, ben.address, cai.address]);
const treasury = accountOf(board);

// The treasury pays no fees, so whoever proposes a payment needs a little money.
const funding = [steps.pay(investor.address, treasury, 5000n), steps.pay(investor.address, ana.address, 100n)];
finalized(await payOnce("funding", investor, { steps: funding }));

// Ana proposes. What she signs is plain JSON, which reaches Ben in any way, and they must meet within its lifetime.
async function propose(name, proposed) {
  return once(name, await client.sign(ana, { steps: proposed, lifetimeMs: 55 * 60_000 }));
}

const invoice = await propose("invoice 7", [steps.under(board, steps.pay(treasury, supplier.address, 700n))]);
console.log(`the invoice waits for one of ${awaitedOf(invoice).length} other officers`);

// Ben and Cai each read its steps, sign and send it. It has one id whoever signs, so it is paid once.
const approveAndSend = async (officer, proposal) =>
  finalized(await client.settle(await client.cosign(officer, proposal)));
await Promise.all([approveAndSend(ben, invoice), approveAndSend(cai, invoice)]);
finalized(await client.outcome(invoice)); // Ana learns of it from her own copy.

// Cai's key is stolen. It is worthless alone, and the others replace it. The address stays.
const newBoard = fullGrant(2, [ana.address, ben.address, newCai.address]);
await approveAndSend(ben, await propose("new board", replaceGrant(treasury, board, newBoard)));

const [{ state }, { balance }] = await Promise.all([client.grant(treasury, board), client.account(treasury)]);
if (state !== "revoked" || balance !== "4300") throw new Error(`the old board is ${state}, and ${balance} is left`);
console.log(`the old board is ${state}, and the treasury holds ${balance}`);
