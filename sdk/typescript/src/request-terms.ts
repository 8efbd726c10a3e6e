// What a request may ask for beside a plain payment, the steps that accept it, and what counts as paying it.
import { decodeAddress } from "./address.js";
import type { FeedEntry, Step, Transfer } from "./api.js";
import { misusesReserved, RESERVED_RULE, STEPS_MAX } from "./bundle.js";
import { UINT64_MAX } from "./bytes.js";
import { ensure } from "./errors.js";
import { checkNewGrant, isFull, sameGrant } from "./grant.js";
import type { PaymentRequest } from "./request.js";
import { steps } from "./steps.js";
import { ensureNoStake, needsConsent, referenceOf, type BundleOrder, type Order } from "./transfer.js";

/** It leaves a bundle room for the payee's step and a subscription's. */
const SPLITS_MAX = STEPS_MAX - 2;
/** It keeps a request from passing off a drain as a small limit, by renewing that every millisecond. */
const GRANT_PERIOD_MIN_MS = 86_400_000;
/**
 * How long before a request's date a payment of it may be dated. The till's clock may be fast, so it dates a request at
 * most that long after a proved block.
 */
export const ISSUED_EARLY_MS = 60_000;

/**
 * Returns the order by which a payer does all that a request asks. Show the payer its `holdUntilMs`, `splits` and `grant`
 * first. A request that has any of them makes a bundle, and cannot be signed without this call.
 */
export function accept(request: PaymentRequest, payer: string): Order | BundleOrder {
  const { payee, amount, reference, memo, expiresMs } = checkRequestedTerms(request);
  ensureNoStake(request, payer);
  if (!needsConsent(request)) return { payee, amount, reference, memo, expiresMs };
  return { steps: stepsOf(request, payer), reference, memo, expiresMs };
}

function stepsOf({ payee, amount, grant, holdUntilMs, splits = [] }: PaymentRequest, payer: string): Step[] {
  return [
    holdUntilMs === undefined ? steps.pay(payer, payee, amount) : steps.hold(payer, payee, amount, holdUntilMs),
    ...(grant ? [steps.grant(payer, grant)] : []),
    ...splits.map((split) => steps.pay(payer, split.payee, split.amount)),
  ];
}

export function checkRequestedTerms(request: PaymentRequest): PaymentRequest {
  const { payee, amount, grant, holdUntilMs, splits = [] } = request;
  ensure(
    [request, ...splits].every((each) => decodeAddress(each.payee).some(Boolean)),
    "the request is to the zero address, which stands for no payee",
  );
  // Neither who pays nor how much bears on this rule.
  const asked = needsConsent(request) ? stepsOf({ ...request, amount: 1n }, "") : [];
  ensure(!asked.some(misusesReserved), `the request cannot be paid: ${RESERVED_RULE}`);
  ensure(
    holdUntilMs === undefined || (!grant && splits.length === 0),
    "the request asks for a hold, which goes with no split or subscription",
  );
  if (splits.length === 0) return checkRequestedGrant(request);
  ensure(splits.length <= SPLITS_MAX, `the request has ${splits.length} splits, and at most ${SPLITS_MAX} fit`);
  ensure(amount !== "any", "the request has a split on top of any amount, so the payer would pay more than it chose");
  const all = [{ payee, amount }, ...splits];
  const distinct = new Set(all.map((each) => each.payee)).size === all.length;
  ensure(
    distinct && all.every((each) => BigInt(each.amount) > 0n) && sumOf(all) <= UINT64_MAX,
    "each of the request's splits must pay a further account at least 1, and the total must be below 2^64",
  );
  return checkRequestedGrant(request);
}

/**
 * Throws if a request asks for a full grant, which is the whole account, or for any other but to pay its payee up to a limit.
 * {@link parseRequest} calls it. A wallet that gets a request in another way must call it too.
 */
export function checkRequestedGrant<Request extends Pick<PaymentRequest, "payee" | "grant">>(
  request: Request,
): Request {
  const { payee, grant } = request;
  if (!grant) return request;
  ensure(!isFull(grant), "the request asks for a full grant, which would hand over the whole account");
  ensure(
    String(grant.kinds) === "pay" && grant.party === payee,
    "the request asks for a grant that may do more than pay its payee",
  );
  ensure(
    grant.period_ms! >= GRANT_PERIOD_MIN_MS,
    "the request asks for a grant whose limit is renewed in under a day, which is hardly a limit",
  );
  checkNewGrant(grant);
  return request;
}

/**
 * Returns what a feed's entry or a webhook's `data` gave a request's payee, or set aside for it if the request is for a hold.
 * That is nothing unless it applied, is no older than the request, has the reference, pays the splits, and opens the
 * subscription from the account that pays. A bare transfer has no outcome, so for one it says what it gives if it applies.
 */
export function paidTowards(request: PaymentRequest, paid: Transfer | FeedEntry): bigint {
  const { payee, grant, holdUntilMs, splits = [] } = request;
  const { outcome, block } = paid as Partial<FeedEntry>;
  if ((outcome || block) && outcome !== "applied") return 0n;
  if (block && block.time_ms < (request.issuedMs ?? 0) - ISSUED_EARLY_MS) return 0n;
  if (!request.reference || paid.reference !== referenceOf(request.reference)) return 0n;
  const given = (paid as Transfer).bundle?.steps ?? (paid as FeedEntry).steps;
  const all: Step[] = given?.length ? given : [{ kind: "pay", from: paid.payer!, to: paid.payee, amount: paid.amount }];
  const paymentsTo = (payee: string) => all.filter(({ kind, to }) => to === payee && ["pay", "capture"].includes(kind));
  if (splits.some((split) => sumOf(paymentsTo(split.payee)) < BigInt(split.amount))) return 0n;
  if (holdUntilMs !== undefined) {
    // The largest counts, and not their sum, since a capture takes from one hold.
    return all
      .filter(({ kind, from, to }) => kind === "hold" && to === payee && from !== to)
      .filter(({ deadline_ms }) => deadline_ms! >= holdUntilMs)
      .reduce((most, { amount }) => (BigInt(amount) > most ? BigInt(amount) : most), 0n);
  }
  // Another step that names a grant could revoke this one at once, or be mistaken for it.
  const [opening, ...others] = all.filter((step) => step.grant);
  const subscribed = grant && opening?.kind === "grant" && others.length === 0 && sameGrant(opening.grant!, grant);
  const counts = (from: string) => from !== payee && (!grant || (subscribed && from === opening.from));
  return sumOf(paymentsTo(payee).filter(({ from }) => counts(from)));
}

const sumOf = (all: readonly { amount: bigint | string }[]) =>
  all.reduce((sum, { amount }) => sum + BigInt(amount), 0n);
