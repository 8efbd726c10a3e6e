// Makes the steps of a bundle. docs/bundles.md says what each does.
import { concatBytes } from "@noble/hashes/utils.js";
import { decodeAddress } from "./address.js";
import type { Grant, Hold, Step } from "./api.js";
import { bundleTerms, NO_REFERENCE, type Unsigned } from "./bundle.js";
import { fromDecimal, fromHex, fromNumber, toHex, uint64 } from "./bytes.js";
import { ensure, OutsideGrantError } from "./errors.js";
import { periodAt } from "./grant.js";
import { referenceOf } from "./transfer.js";

type Money = bigint | string;

/** A payment that can be refunded: a plain transfer, or a bundle's `pay` or `capture`. */
export interface Sale {
  payer: string;
  payee: string;
  amount: string;
  /** The transfer's terms, and the number of the step. */
  terms: string;
  step: number;
}

export function amountOf(amount: Money): string {
  ensure(typeof amount !== "number", "give the amount as a bigint or a string; a number may have been rounded");
  return String(fromDecimal("the amount", String(amount)));
}

/** Lists what a transfer pays to one account, if it applies. */
export function salesOf(transfer: Unsigned, payee: string): Sale[] {
  const terms = toHex(termsOf(transfer));
  const all = transfer.bundle?.steps ?? [steps.pay(transfer.payer, transfer.payee, transfer.amount)];
  return all.flatMap(({ kind, from, to, amount }, step) =>
    to === payee && (kind === "pay" || kind === "capture") ? [{ payer: from, payee, amount, terms, step }] : [],
  );
}

function termsOf(transfer: Unsigned): Uint8Array {
  if (transfer.bundle) return concatBytes(Uint8Array.of(1), bundleTerms(transfer));
  return concatBytes(
    Uint8Array.of(0),
    decodeAddress(transfer.payer),
    decodeAddress(transfer.payee),
    uint64(fromDecimal("the amount", transfer.amount)),
    uint64(fromDecimal("the fee", transfer.fee)),
    uint64(fromNumber("the expiry", transfer.expires_at_ms)),
    fromHex("the reference", transfer.reference, 16),
    fromHex("the memo", transfer.memo ?? ""),
  );
}

function atMost(amount: Money, most: string, what: string): string {
  ensure(BigInt(amountOf(amount)) <= BigInt(most), `${amount} is more than the ${what} of ${most}`);
  return amountOf(amount);
}

function end(kind: Step["kind"], { id, owner, taker, amount: held, deadline_ms }: Hold, amount: Money = held): Step {
  return { kind, from: owner, to: taker, amount: atMost(amount, held, "hold"), deadline_ms, hold: id, held };
}

/** Give a list of these as an order's `steps`. They all apply, or none does. */
export const steps = {
  pay: (from: string, to: string, amount: Money): Step => ({ kind: "pay", from, to, amount: amountOf(amount) }),
  /** Sets money aside for `to`. Keep what `holdsOpenedBy` says of the bundle, since only those terms end the hold. */
  hold: (from: string, to: string, amount: Money, deadline: Date | number): Step => ({
    ...steps.pay(from, to, amount),
    kind: "hold",
    deadline_ms: Number(deadline),
  }),
  /** The taker takes that much by the deadline, and the owner gets the rest. */
  capture: (hold: Hold, amount: Money): Step => end("capture", hold, amount),
  /** The taker gives it all back. */
  release: (hold: Hold): Step => end("release", hold),
  /** Anyone gives it all back, after the deadline. */
  return: (hold: Hold): Step => end("return", hold),
  /** For a refund that is one step of several. Otherwise use `client.refund`. */
  refund: (sale: Sale, amount: Money, reference: string): Step => ({
    kind: "refund",
    from: sale.payee,
    to: sale.payer,
    amount: atMost(amount, sale.amount, "sale"),
    ...(referenceOf(reference) !== NO_REFERENCE && { reference: referenceOf(reference) }),
    sale: sale.terms,
    ...(sale.step > 0 && { sale_step: sale.step }),
  }),
  /** Has the ledger count the entries in an account's feed. */
  count: (account: string): Step => ({ kind: "count", from: account, to: account, amount: "0" }),
  /** Opens a grant. It is declined if the grant is open, or ever was. */
  grant: (owner: string, grant: Grant): Step => ({
    kind: "grant",
    from: owner,
    to: grant.party ?? owner,
    amount: "0",
    grant,
  }),
  /** Ends a grant for good. */
  revoke: (owner: string, grant: Grant): Step => ({ ...steps.grant(owner, grant), kind: "revoke" }),
  /** Has a grant's keys sign a step in place of its account. It applies only in the grant's period in which `at` lies. */
  under(grant: Grant, step: Step, at: Date | number = Date.now()): Step {
    const period = periodAt(grant, at);
    if (period === undefined) throw new OutsideGrantError(`the grant has no period at ${new Date(at).toISOString()}`);
    return { ...step, under: grant, ...(period > 0 && { period }) };
  },
};
