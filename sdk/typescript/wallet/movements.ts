// What a transfer does to one account. It is read from the transfer alone, so a receipt shows what was signed and proved.
import { isFull, steps, type Step, type Transfer } from "../src/index.js";
import type { Icon } from "./dom.js";

export interface Movement {
  step: Step;
  /** What it does, to stand before the other party's name. */
  verb: string;
  icon: Icon;
  other: string | undefined;
  /** To the balance, if the transfer applies. */
  change: bigint;
}

export function movementsOf(transfer: Transfer, own: string): Movement[] {
  const all = transfer.bundle?.steps ?? [steps.pay(transfer.payer, transfer.payee, transfer.amount)];
  return all
    .filter(({ from, to }) => from === own || to === own)
    .map((step) => {
      const other = [step.from, step.to].find((party) => party !== own);
      return { step, other, change: changeOf(step, own), ...describe(step, step.from === own) };
    });
}

function changeOf({ kind, from, to, amount, held }: Step, own: string): bigint {
  const [ofSender, ofTaker] = [from === own ? 1n : 0n, to === own ? 1n : 0n];
  const moved = BigInt(amount);
  if (kind === "hold") return -moved * ofSender;
  if (kind === "release" || kind === "return") return BigInt(held!) * ofSender;
  if (kind === "capture") return (BigInt(held!) - moved) * ofSender + moved * ofTaker;
  return moved * (ofTaker - ofSender);
}

function describe({ kind, grant, under }: Step, isOurs: boolean): { verb: string; icon: Icon } {
  const what = grant && (isFull(grant) ? "Spare key" : "Subscription");
  switch (kind) {
    case "pay":
      if (isOurs && under) return { verb: isFull(under) ? "Paid by a spare key" : "Subscription bill", icon: "repeat" };
      return isOurs ? { verb: "Paid", icon: "up" } : { verb: "Received", icon: "down" };
    case "refund":
      return isOurs ? { verb: "Refunded", icon: "up" } : { verb: "Refund", icon: "down" };
    case "hold":
      return { verb: isOurs ? "Held" : "Held for you, not yet paid", icon: "lock" };
    case "capture":
      return { verb: isOurs ? "Hold charged, the rest returned" : "Hold taken", icon: "lock" };
    case "release":
    case "return":
      return { verb: "Hold returned", icon: "lock" };
    case "grant":
      if (!isOurs) return { verb: "Subscribed to you", icon: "repeat" };
      return { verb: `${what} ${isFull(grant!) ? "added" : "started"}`, icon: isFull(grant!) ? "key" : "repeat" };
    case "revoke":
      if (!isOurs) return { verb: "Unsubscribed from you", icon: "repeat" };
      return { verb: `${what} ${isFull(grant!) ? "removed" : "cancelled"}`, icon: isFull(grant!) ? "key" : "repeat" };
    case "count":
      return { verb: "Counting started", icon: "check" };
  }
}

export const totalOf = (movements: Movement[]): bigint => movements.reduce((sum, { change }) => sum + change, 0n);

/** The one that names them all. It goes the way that their total does, so no biller can pass a bill off as money received. */
export function leadOf(movements: Movement[]): Movement | undefined {
  const total = totalOf(movements);
  return movements.find(({ change, icon }) => icon === "key" || change * total > 0n) ?? movements[0];
}
