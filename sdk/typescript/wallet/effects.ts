// What a transfer does to one account, in words. Unlike a statement's rows, it covers grants, and transfers that have yet to apply.
import { changeBy, depositsOf, isFull, steps, unmarked, type Receipt, type Step, type Transfer } from "../src/index.js";
import type { Icon } from "./dom.js";

export interface Effect {
  step: Step;
  /** What it did, is to do or failed to do, as its transfer's outcome is. */
  verb: string;
  icon: Icon;
  other: string | undefined;
  /** To the balance, if the transfer applies. */
  change: bigint;
}

type Moves = Pick<Transfer, "payer" | "payee" | "amount" | "bundle">;

export const stepsOf = ({ payer, payee, amount, bundle }: Moves): Step[] =>
  bundle ? unmarked(bundle.steps) : [steps.pay(payer, payee, amount)];

/** Every page takes its words for a step from here, so that none can word as done what has not applied. */
export function effectsOf({ transfer, receipt }: { transfer: Transfer; receipt?: Receipt }, own: string): Effect[] {
  return stepsOf(transfer)
    .filter(({ from, to }) => from === own || to === own)
    .map((step) => {
      const other = [step.from, step.to].find((party) => party !== own);
      const [icon, done, underWay, failed] = describe(step, step.from === own);
      const verb = !receipt ? underWay : receipt.outcome === "applied" ? done : failed;
      return { step, other, change: changeBy(step, own), icon, verb };
    });
}

type Wording = [icon: Icon, done: string, underWay: string, failed: string];

function describe({ kind, grant, under, amount, held }: Step, isOurs: boolean): Wording {
  switch (kind) {
    case "pay":
      if (!isOurs) return ["down", "Received", "Sending", "Not received"];
      if (!under) return ["up", "Paid", "Sending", "Not paid"];
      return ["repeat", isFull(under) ? "Paid by a spare key" : "Subscription bill", "Sending", "Not paid"];
    case "refund":
      return [isOurs ? "up" : "down", isOurs ? "Refunded" : "Refund", "Refunding", "Not refunded"];
    case "hold":
      return ["lock", isOurs ? "Held" : "Held for you, not yet paid", "Sending", "Not held"];
    case "capture": {
      const charged = amount === held ? "Hold charged" : "Hold charged, the rest returned";
      return ["lock", isOurs ? charged : "Hold taken", "Charging", "Not charged"];
    }
    case "release":
    case "return":
      return ["lock", "Hold returned", "Returning", "Not returned"];
    case "grant":
      if (isOurs && isFull(grant!)) return ["key", "Spare key added", "Adding a spare key", "Spare key not added"];
      return ["repeat", isOurs ? "Subscription started" : "Subscribed to you", "Subscribing", "Not subscribed"];
    case "revoke":
      if (isOurs && isFull(grant!))
        return ["key", "Spare key removed", "Removing a spare key", "Spare key not removed"];
      return ["repeat", isOurs ? "Subscription cancelled" : "Unsubscribed from you", "Cancelling", "Not cancelled"];
    case "count":
      return ["check", "Counting started", "Starting to count", "Not counted"];
  }
}

/** What a transfer's payer must have beside the fee. Money that its steps bring in comes too late to count. */
export function costOf(moves: Moves): { spent: bigint; deposits: bigint } {
  const changes = stepsOf(moves).map((step) => changeBy(step, moves.payer));
  const spent = changes.reduce((sum, change) => (change < 0n ? sum - change : sum), 0n);
  return { spent, deposits: depositsOf(moves.bundle?.steps ?? []) };
}

export const totalOf = (effects: Effect[]): bigint => effects.reduce((sum, { change }) => sum + change, 0n);

/** The one that names them all. It goes the way that their total does, so no biller can pass a bill off as money received. */
export function leadOf(effects: Effect[]): Effect | undefined {
  const total = totalOf(effects);
  return effects.find(({ change, icon }) => icon === "key" || change * total > 0n) ?? effects[0];
}
