// Makes grants and the steps that use them. It calls no node. docs/grants.md is the guide.
import { decodeAddress } from "./address.js";
import type { Grant, Step, Transfer } from "./api.js";
import { ABSENT, fitsBundle, sealOf, signersOf } from "./bundle.js";
import { toHex } from "./bytes.js";
import { ensure } from "./errors.js";
import { checkNewGrant, KINDS } from "./grant.js";
import type { PaymentRequest } from "./request.js";
import { amountOf, steps } from "./steps.js";
import { checkSigned, orderReference, transferId } from "./transfer.js";

/** The `periodMs` that follows the calendar. */
export const MONTH_MS = 2_629_746_000;
/** If mean months begin this long before a day up to the 28th, that day of each month is in a period of its own. */
const MONTH_LEAD_MS = 5 * 86_400_000;
const LAST_BILLING_DAY = 28;

/**
 * A grant that only spends, up to a limit in each period. That limit is its only guard: the ledger cannot tell a true bill or
 * refund from a false one. Across the end of a period, twice the limit can go within seconds.
 */
export interface Allowance {
  keys: readonly string[];
  /** Defaults to all of the keys. */
  threshold?: number;
  kinds: NonNullable<Grant["kinds"]>;
  /** If given, the only other account that its steps may name. */
  party?: string;
  limit: bigint | string;
  /**
   * When the first period begins. With {@link MONTH_MS} it is the first billing day instead, in UTC and at latest the 28th:
   * each period then begins two to eight days before that day of a month.
   */
  start: Date | number;
  periodMs: number;
  periods: number;
  /** A UUID that tells equal grants apart, since one that was revoked never opens again. */
  reference?: string;
}

/**
 * Returns a grant that may do all that an account's own key may, if so many of those keys sign. Its `accountOf` is an address
 * that has no key of its own, and that the keys and the threshold are enough to find again.
 */
export function fullGrant(threshold: number, keys: readonly string[]): Grant {
  const bytesOf = (key: string) => toHex(decodeAddress(key));
  return checkNewGrant({ keys: [...keys].sort((a, b) => (bytesOf(a) < bytesOf(b) ? -1 : 1)), threshold });
}

/** Returns an allowance's terms. Keep them, since the ledger has only their hash. */
export function limitedGrant(allowance: Allowance): Grant {
  const { keys, threshold = keys.length, kinds, party, start, periodMs, periods, reference } = allowance;
  ensure(
    kinds?.length && Number(start) > MONTH_LEAD_MS,
    "an allowance needs the kinds of step that it allows, and a start",
  );
  return checkNewGrant({
    ...fullGrant(threshold, keys),
    ...(reference && { reference: orderReference(reference) }),
    kinds: [...new Set(kinds)].sort((a, b) => KINDS.indexOf(a) - KINDS.indexOf(b)),
    ...(party !== undefined && { party }),
    limit: amountOf(allowance.limit),
    start_ms: periodMs === MONTH_MS ? billingDay(start) - MONTH_LEAD_MS : Number(start),
    period_ms: periodMs,
    periods,
  });
}

function billingDay(start: Date | number, monthsLater = 0): number {
  const day = new Date(start);
  return day.setUTCMonth(day.getUTCMonth() + monthsLater, Math.min(day.getUTCDate(), LAST_BILLING_DAY));
}

/**
 * Returns the request for a subscription whose first bill is `sale`. The payer pays that one outright, at `start`, and the grant
 * covers the `periods` bills that follow. It may only pay the sale's payee, and its limit defaults to the sale's amount.
 */
export function subscription<Sale extends PaymentRequest>(
  sale: Sale,
  terms: Omit<Allowance, "kinds" | "party" | "limit"> & Partial<Pick<Allowance, "limit">>,
): Sale & { grant: Grant } {
  const { limit = sale.amount, reference = sale.reference, periodMs } = terms;
  const start = periodMs === MONTH_MS ? billingDay(terms.start, 1) : Number(terms.start) + periodMs;
  return { ...sale, grant: limitedGrant({ ...terms, kinds: ["pay"], party: sale.payee, limit, reference, start }) };
}

/**
 * Returns the steps that put one full grant in another's place, as after a key is stolen. The quorums of both must sign, which
 * shows that the new keys work. It leaves open any grants that were opened under the old one: see `client.grants`.
 */
export function replaceGrant(owner: string, old: Grant, next: Grant): Step[] {
  return [steps.under(old, steps.grant(owner, next)), steps.under(next, steps.revoke(owner, old))];
}

/**
 * Cuts steps that need not apply together into the fewest runs that each fit a bundle of that payer's, with any memo.
 * Each step spells out its grants, so a few may fill one.
 */
export function inBundles(payer: string, all: readonly Step[]): Step[][] {
  const runs: Step[][] = [];
  for (const step of all) {
    if (runs.length > 0 && fitsBundle(payer, [...runs.at(-1)!, step])) runs.at(-1)!.push(step);
    else runs.push([step]);
  }
  return runs;
}

/** Returns a bundle with all the signatures that its copies have, so that approvers need not wait for each other. */
export function mergeSignatures(chainId: string, first: Transfer, ...copies: Transfer[]): Transfer {
  ensure(first.bundle, "only a bundle has several signatures");
  const id = transferId(chainId, first);
  const given = [first, ...copies].map((copy) => {
    ensure(transferId(chainId, copy) === id, "those are not copies of one bundle");
    return checkSigned(chainId, copy);
  });
  const signatures = signersOf(first).map((signer) => given.find((some) => some.has(signer))?.get(signer) ?? ABSENT);
  return { ...first, signature: sealOf(signatures), bundle: { steps: first.bundle.steps, signatures } };
}
