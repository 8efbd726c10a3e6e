// When a new transfer expires.
import { ensure } from "./errors.js";
import type { OrderTerms } from "./transfer.js";

export const LIFETIME_MS_MAX = 60 * 60_000;
/** Outlasts any wait that the network promises. */
const LIFETIME_MS_DEFAULT = 5 * 60_000;
/**
 * How far from a fixed time a process's first transfer may expire. Another process that signs an equal order, as after a
 * decline, then very likely gives it another id.
 */
const SCATTER_MS = 1000;

/**
 * Dates a transfer that has all its other terms, on a machine whose clock is slow by `leadMs`. The ledger has no start time,
 * but takes no transfer until an hour before its expiry, and so a later start is an expiry an hour after it.
 *
 * A time that has passed is no error here. The caller may be repeating a payment that was saved and paid in time, or have a
 * fast clock. Otherwise the transfer is proved to have expired.
 */
export function expiryOf(order: OrderTerms, terms: string, leadMs: number): number {
  const { lifetimeMs = LIFETIME_MS_DEFAULT, startMs, expiresMs } = order;
  ensure(lifetimeMs > 0 && lifetimeMs <= LIFETIME_MS_MAX, "a transfer lives for up to an hour");
  if (startMs !== undefined) {
    const endMs = Math.ceil(startMs) + LIFETIME_MS_MAX;
    ensure(
      order.lifetimeMs === undefined && expiresMs === undefined,
      "a transfer with a start lives for the hour after it, so it can have no lifetime, and pay no request that expires",
    );
    return endMs + nextOffsetMs(terms, endMs);
  }
  const ownMs = signingTimeMs(terms) + leadMs + Math.ceil(lifetimeMs);
  if (expiresMs === undefined || ownMs < expiresMs - SCATTER_MS) return ownMs;
  return Math.floor(expiresMs) - nextOffsetMs(terms, expiresMs);
}

/**
 * Whether an earlier process may have given an order that has just been signed the same id: it ends at a fixed time, and
 * its reference is not random.
 */
export function hasFewIds({ reference, startMs, expiresMs }: OrderTerms): boolean {
  // The offsets from a time that has passed may have been dropped.
  const endsWithRequest = expiresMs !== undefined && (offsetsMs.has(expiresMs) || expiresMs < Date.now());
  return reference !== undefined && (startMs !== undefined || endsWithRequest);
}

/** All clients share these, since they may share a key. They are dropped once the clock has passed them all. */
const signedAtMs = new Map<string, number>();
let [clockMs, latestMs] = [0, 0];
/** A clock that goes back by more than this was wrong, and its times must not linger. */
const CLOCK_STEP_MS = 60_000;

/** Dates equal orders a millisecond apart. Only the expiry can give them different ids, and an id is paid once. */
function signingTimeMs(terms: string): number {
  const nowMs = Date.now();
  if (nowMs > latestMs || nowMs < clockMs - CLOCK_STEP_MS) {
    signedAtMs.clear();
    latestMs = 0;
  }
  const atMs = Math.max(nowMs, (signedAtMs.get(terms) ?? -1) + 1);
  signedAtMs.set(terms, atMs);
  [clockMs, latestMs] = [nowMs, Math.max(latestMs, atMs)];
  return atMs;
}

/** For each fixed time that has not passed, the last offset that was given to each order. */
const offsetsMs = new Map<number, Map<string, number>>();

/** Is for an order that ends at a fixed time. It returns how far from that its transfer is to expire. */
function nextOffsetMs(terms: string, endMs: number): number {
  if (!offsetsMs.has(endMs)) {
    for (const otherMs of offsetsMs.keys()) if (otherMs < Date.now()) offsetsMs.delete(otherMs);
    offsetsMs.set(endMs, new Map());
  }
  const given = offsetsMs.get(endMs)!;
  given.set(terms, (given.get(terms) ?? Date.now() % SCATTER_MS) + 1);
  return given.get(terms)!;
}
