// Finds where a feed begins, if its cursor is "now" or only a time.
import type { Status } from "./api.js";
import { allSay, ensure, HistoryMissingError, lacksHistory, NoValidatorsError, UnavailableError } from "./errors.js";
import { LIFETIME_MS_MAX } from "./expiry.js";
import { FRESH_WAIT_MS, freshEnd, lastBefore, nothingIsFinal, stopwatch, type Chain } from "./fresh.js";
import { RUN_TIMEOUT_MS } from "./node.js";
import { Deadline, pause } from "./time.js";

/** How long no block may come before `onStall` is told. */
export const STALL_AFTER_MS = 10_000;
/** How old a mined head may be by our clock, and still date "now". */
const HEAD_AGE_MS_MAX = 10 * 60_000;
/**
 * How long before it is begun an honest block may be dated: a slot, by a clock that may be 2 s slow. Building it can then
 * take any time. So a block is sure to have been built before a moment only if its child is dated this much earlier.
 */
const BACKDATED_MS = 4000;

interface Waiting {
  signal?: AbortSignal;
  onStall?: (why: UnavailableError) => void;
}

/**
 * Returns the cursor of a time of the chain, or of the moment that a stopwatch began. For that it waits for a fresh
 * block, and goes back by the time that has passed, so no clock can make it late. Before the handoff no block is final,
 * so the cursor is only a time: our clock's, or a node's head's if that is earlier.
 *
 * It tries for as long as that may help, and returns nothing once the signal aborts.
 */
export async function locate(chain: Chain, when: number | (() => number), { signal, onStall }: Waiting) {
  const waitedMs = stopwatch();
  for (let [ms, toldMs] = [2 * FRESH_WAIT_MS, -Infinity]; !signal?.aborted; ms = Math.min(2 * ms, RUN_TIMEOUT_MS)) {
    const round = new Deadline(ms, signal); // A node may drip its answer, or the line be slow.
    try {
      const end = await freshEnd(chain, round.signal, waitedMs).finally(() => round.end());
      return await placeOf(chain, typeof when === "number" ? when : end.timeMs - when(), end.height, signal);
    } catch (error) {
      if (!(error instanceof UnavailableError)) throw error;
      if (allSay(lacksHistory, error.errors)) throw new HistoryMissingError();
      const unprovable = (why: unknown) => why instanceof NoValidatorsError;
      if (allSay(unprovable, error.errors)) throw error.errors.find(unprovable);
      const byHead = typeof when !== "number" && nothingIsFinal(error);
      const dated = byHead ? await dateByHead(chain, when, signal).catch((why: UnavailableError) => why) : error;
      if (typeof dated === "string") return dated;
      if (waitedMs() >= toldMs + STALL_AFTER_MS && !signal?.aborted) {
        toldMs = waitedMs();
        onStall?.(dated);
      }
      await pause(1000, signal);
      await chain.verifier?.renew(chain.nodes.all, signal).catch(() => {}); // The handoff may be weeks away.
    }
  }
  return undefined;
}

function dateByHead({ nodes, now }: Chain, passedMs: () => number, signal?: AbortSignal): Promise<string> {
  return nodes.any(async (node, signal) => {
    const { head } = await node.call<Status>("/v1/status", { signal });
    const recent = head && head.time_ms >= now() - passedMs() - HEAD_AGE_MS_MAX;
    ensure(recent, "it names no head that is recent by this machine's clock");
    return `@${Math.max(0, Math.floor(Math.min(now(), head.time_ms)) - passedMs())}`;
  }, signal);
}

/**
 * Returns the place after the last block, up to a height, that was surely built before a time. A miner may date its
 * block back by a transfer's longest life, so among mined blocks it is that much earlier.
 */
async function placeOf(chain: Chain, timeMs: number, height: number, signal?: AbortSignal): Promise<string> {
  const last = await lastBefore(chain, timeMs - BACKDATED_MS + 1, height, signal);
  if (!last.mined) return `${last.height}-0`;
  return `${(await lastBefore(chain, timeMs - LIFETIME_MS_MAX, last.height, signal)).height + 1}-0`;
}
