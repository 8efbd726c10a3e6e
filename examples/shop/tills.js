// A chain gives each of twelve tills a key that can only refund, up to 500 a day. The account's own key stays in the safe.
// That limit is a till's only guard: a stolen key can send 500 a day to an accomplice, until its grant is revoked.
import { inBundles, limitedGrant, OutsideGrantError, steps } from "@larchmont/sdk";
import { business, client, customer, finalized, keyOf, once, payOnce } from "./connect.js";

const owner = business.address;
const daily = {
  kinds: ["refund"],
  limit: 500n,
  start: once("opened", Date.now() - 60_000),
  periodMs: 86_400_000,
  periods: 365,
};
const tills = Array.from({ length: 12 }, (_, i) => keyOf(`till ${i}`)).map((key) => ({
  key,
  grant: limitedGrant({ ...daily, keys: [key.address] }),
}));

// Each till pays its own fees, so it gets a little money with its grant. That is too many steps for one bundle.
const setUp = tills.flatMap(({ key, grant }) => [steps.grant(owner, grant), steps.pay(owner, key.address, 30n)]);
for (const [i, some] of inBundles(owner, setUp).entries())
  finalized(await payOnce(`tills ${i}`, business, { steps: some }));

const { id } = finalized(await payOnce("large sale", customer, { payee: owner, amount: 1000n }));
const refund = ({ key, grant }, amount, slip) =>
  client.refund(key, id, { amount, reference: slip.padStart(32, "0"), under: { owner, grant } });

finalized(await refund(tills[0], 400n, "1"));
const refusal = await refund(tills[0], 200n, "2").catch((error) => error);
if (!(refusal instanceof OutsideGrantError)) throw new Error("a till went over its limit", { cause: refusal });
console.log(`the first till returned 400, and not 200 more: ${refusal.message}`);

// The first till is stolen.
finalized(await payOnce("stolen till", business, { steps: [steps.revoke(owner, tills[0].grant)] }));
const { open } = await client.grants(owner);
if (open.length !== tills.length - 1) throw new Error(`${open.length} grants are open`);
console.log(`${open.length} tills are left`);
