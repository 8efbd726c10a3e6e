// What a transfer does to one account, in words. Unlike a statement's rows, it covers grants, and transfers that have yet to apply.
import { changeBy, isFull, steps, unmarked, type Step, type Transfer } from "../src/index.js";
import type { Icon } from "./dom.js";

export interface Effect {
  step: Step;
  /** What it does, to stand before the other party's name. */
  verb: string;
  icon: Icon;
  other: string | undefined;
  /** To the balance, if the transfer applies. */
  change: bigint;
}

export function effectsOf(transfer: Transfer, own: string): Effect[] {
  const all = unmarked(transfer.bundle?.steps ?? [steps.pay(transfer.payer, transfer.payee, transfer.amount)]);
  return all
    .filter(({ from, to }) => from === own || to === own)
    .map((step) => {
      const other = [step.from, step.to].find((party) => party !== own);
      return { step, other, change: changeBy(step, own), ...describe(step, step.from === own) };
    });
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

export const totalOf = (effects: Effect[]): bigint => effects.reduce((sum, { change }) => sum + change, 0n);

/** The one that names them all. It goes the way that their total does, so no biller can pass a bill off as money received. */
export function leadOf(effects: Effect[]): Effect | undefined {
  const total = totalOf(effects);
  return effects.find(({ change, icon }) => icon === "key" || change * total > 0n) ?? effects[0];
}
