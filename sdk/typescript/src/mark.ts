// A mark has the ledger decline an account's second payment of one payee and reference. protocol/ledger/mark.go makes the same.
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { decodeAddress } from "./address.js";
import type { Step } from "./api.js";
import { encodeStep, STEPS_MAX } from "./bundle.js";
import { fromHex, hash, toHex, uint32, uint64, UINT64_MAX } from "./bytes.js";
import { isFull } from "./grant.js";

/** It leaves a bundle short enough to be spelt out in a refund, even under a grant. */
const MARKED_BYTES_MAX = 2816;
const SALE_END = [UINT64_MAX, 0n, 0n].map(uint64).concat(utf8ToBytes("larchmont/once/1")).map(toHex).join("");

/** The terms of a transfer to oneself that never took place, and that refunds of 1 never use up. */
const saleOf = (account: string) => `00${toHex(decodeAddress(account)).repeat(2)}${SALE_END}`;

/** Returns the step that the ledger takes only once from the account `by`. Its bytes must never change. */
export function markOf(name: { payer: string; payee: string; reference: string }, by: string, attempt = 0): Step {
  const parts = [decodeAddress(name.payer), decodeAddress(name.payee), fromHex("a reference", name.reference, 16)];
  const reference = hash("larchmont/once/v1", [...parts, uint32(attempt)]).slice(0, 32);
  return { kind: "refund", from: by, to: by, amount: "1", reference, sale: saleOf(by) };
}

const isMark = ({ kind, from, amount, sale }: Step) => kind === "refund" && amount === "1" && sale === saleOf(from);

/** Returns a bundle's steps as they were ordered, to show or compare. Marks that stand alone are kept. */
export function unmarked(steps: readonly Step[]): Step[] {
  const rest = steps.filter((step) => !isMark(step));
  return rest.length > 0 ? rest : [...steps];
}

/** Returns the first step that pays each payee from each account. The shares of a capture are left out. */
function namedSteps(steps: readonly Step[]): Step[] {
  const [named, captured] = [[] as Step[], new Map<string, bigint>()];
  for (const step of steps) {
    const { kind, from, to } = step;
    const [amount, left] = [BigInt(step.amount), captured.get(from) ?? 0n];
    if (kind === "capture") captured.set(to, amount);
    if ((kind !== "pay" && kind !== "hold") || from === to) continue;
    if (kind === "pay" && left >= amount) captured.set(from, left - amount);
    else if (!named.some((other) => other.from === from && other.to === to)) named.push(step);
  }
  return named;
}

/** Returns steps behind a mark for each payee, as far as those fit. Under a grant with a limit, the fee's payer makes it. */
export function markedSteps(given: readonly Step[], reference: string, feePayer: string): Step[] {
  const [steps, marks] = [unmarked(given), [] as Step[]];
  for (const { from, to, under } of namedSteps(steps)) {
    const mark = markOf({ payer: from, payee: to, reference }, under && !isFull(under) ? feePayer : from);
    if (under && isFull(under)) mark.under = under;
    const all = [...marks, mark, ...steps];
    if (all.length > STEPS_MAX || all.reduce((sum, step) => sum + encodeStep(step).length, 0) > MARKED_BYTES_MAX) break;
    marks.push(mark);
  }
  return [...marks, ...steps];
}
