// When a new transfer expires.
import { ensure } from "./errors.js";
import type { OrderTerms } from "./transfer.js";

export const LIFETIME_MS_MAX = 60 * 60_000;
/** Outlasts any wait that the network promises. */
const LIFETIME_MS_DEFAULT = 5 * 60_000;
/** How far from a fixed time a transfer may expire, if nothing else can tell it from an equal one. */
const SCATTER_MS = 1000;

/**
 * Dates a transfer, on a machine whose clock is slow by `leadMs`. The ledger has no start time,
 * but takes no transfer until an hour before its expiry, and so a later start is an expiry an hour after it.
 *
 * A time that has passed is no error here. The caller may be repeating a payment that was saved and paid in time, or have a
 * fast clock. Otherwise the transfer is proved to have expired.
 */
export function expiryOf(order: OrderTerms, leadMs: number, mayBeEqual: boolean): number {
  const { lifetimeMs = LIFETIME_MS_DEFAULT, startMs, expiresMs } = order;
  ensure(lifetimeMs > 0 && lifetimeMs <= LIFETIME_MS_MAX, "a transfer lives for up to an hour");
  const nowMs = mayBeEqual ? nextStampMs() : Date.now();
  const offsetMs = mayBeEqual ? nowMs % SCATTER_MS : 0;
  if (startMs !== undefined) {
    ensure(
      order.lifetimeMs === undefined && expiresMs === undefined,
      "a transfer with a start lives for the hour after it, so it can have no lifetime, and pay no request that expires",
    );
    return Math.ceil(startMs) + LIFETIME_MS_MAX + offsetMs;
  }
  const ownMs = nowMs + leadMs + Math.ceil(lifetimeMs);
  return expiresMs === undefined || ownMs < expiresMs ? ownMs : Math.floor(expiresMs) - offsetMs;
}

/** All clients share it, since they may share a key. */
let stampMs = 0;
/** A clock that goes back by more than this was wrong, and its times must not linger. */
const CLOCK_STEP_MS = 60_000;

/** The time, but never the same twice, for the orders that take no salt. */
function nextStampMs(): number {
  const nowMs = Date.now();
  return (stampMs = nowMs > stampMs - CLOCK_STEP_MS ? Math.max(nowMs, stampMs + 1) : nowMs);
}
