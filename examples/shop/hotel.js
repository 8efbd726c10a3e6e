// A hotel reserves 2,000 at check-in, and takes the bill of 1,500 at check-out.
import { holdsOpenedBy, steps } from "@larchmont/sdk";
import { business as hotel, client, customer as guest, finalized, once } from "./connect.js";

// If the hotel has done nothing by then, anyone can give the money back with steps.return.
const deadline = once("deadline", (await client.now()) + 3 * 86_400_000);
const reserve = { steps: [steps.hold(guest.address, hotel.address, 2000n, deadline)], memo: "room 12" };
const checkIn = finalized(await client.pay(guest, reserve, { save: (transfer) => once("check-in", transfer) }));

// The ledger keeps only a hash of these terms, so the hotel must keep them.
const hold = once("hold", holdsOpenedBy(checkIn.transfer)[0]);
console.log(`${hold.amount} is held until ${new Date(hold.deadline_ms).toISOString()}`);

const bill = { steps: [steps.capture(hold, 1500n)] }; // For a cancellation, steps.release(hold).
finalized(await client.pay(hotel, bill, { save: (transfer) => once("check-out", transfer) }));
console.log("the hotel took 1500, and the guest has the rest back");
