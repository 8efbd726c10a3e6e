// A fresh read is answered from a finalized block that is dated over 2 s after the call. No block that was final by
// then is dated so late, so this one comes after them all, and a node that is cut off or behind has none.
import type { Status } from "./api.js";
import { blameFastClock } from "./clock.js";
import { ensure, hasCode, NotFreshError, UnavailableError } from "./errors.js";
import { ANSWER_TIMEOUT_MS, orAged, type Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Predecessors } from "./predecessors.js";
import { ROOT_LAG } from "./receipt/header.js";
import type { Verifier } from "./receipt/verifier.js";
import { anyWithBlock, fetchHeader } from "./run.js";
import { Deadline, pause, RETRY_PAUSE_MS } from "./time.js";

/**
 * How long a read waits for its block, which takes about 3 s when all is well. Where roots trail, a proof then has as
 * long again for each of the blocks that must follow.
 */
export const FRESH_WAIT_MS = 10_000;
/** The most by which honest clocks differ. */
const CLOCKS_DIFFER_MS = 2000;
const POLL_MS = 100;
/** How far back the search for a moment looks first. */
const RECENT_BLOCKS = 15;

/** Where a client reads, and what it takes as fresh. */
export interface Chain {
  nodes: Nodes;
  verifier: Verifier | undefined;
  now: () => number;
  maxAgeMs: number;
  predecessors: Predecessors;
}

/**
 * Returns what tells the time that has passed since this call. It errs on the long side: the monotonic clock stops
 * while a machine sleeps, and the other can be put back.
 */
export function stopwatch(): () => number {
  const [clockMs, monotonicMs] = [Date.now(), performance.now()];
  return () => Math.max(Math.ceil(performance.now() - monotonicMs), Date.now() - clockMs);
}

/**
 * Returns the first answer that `read` gives at a block which is fresh by our clock and by its node's. So one slow
 * clock lets no old block through, and a liar's holds up only the liar.
 */
export function fresh<Answer>(
  { nodes, now, maxAgeMs }: Chain,
  read: (node: Node, signal: AbortSignal) => Promise<[answer: Answer, dateMs: number]>,
  signal?: AbortSignal,
  passedMs = stopwatch(),
): Promise<Answer> {
  const [ourMs, waitedMs] = [now() - passedMs(), stopwatch()];
  const attempt = async (node: Node, signal: AbortSignal) => {
    const written = node.written.height;
    let awaited = { fromMs: 0, renewals: 0, height: 0 };
    for (let askedMs = ourMs; ; await pause(POLL_MS, signal)) {
      signal.throwIfAborted();
      const [sinceMs, polledMs] = [waitedMs(), now()];
      const { time_ms, head, finalized, syncing, protocol_version } = await node.call<Status>("/v1/status", { signal });
      // Whatever its clock says, the time of a node's newest block has come. Some nodes give no other time.
      askedMs = Math.max(askedMs, Math.max(time_ms ?? 0, (head ?? finalized)?.time_ms ?? 0) - sinceMs);
      const afterMs = askedMs + (maxAgeMs > 0 ? -maxAgeMs : CLOCKS_DIFFER_MS);
      const undated = !time_ms && syncing && maxAgeMs === 0;
      const behind = finalized && finalized.height < written;
      const isFresh = finalized && !undated && !behind && finalized.time_ms > afterMs;
      if (isFresh && protocol_version >= 4 && awaited.renewals < ROOT_LAG && finalized.height > awaited.height)
        awaited = { fromMs: sinceMs, renewals: awaited.renewals + 1, height: finalized.height };
      const last = sinceMs - awaited.fromMs >= FRESH_WAIT_MS;
      if (!last && finalized && !isFresh) continue;
      try {
        ensure(!behind, "it is behind this client's last payment");
        const [answer, dateMs] = await read(node, signal);
        if (dateMs > afterMs && !undated) return answer;
        throw new NotFreshError(now() - dateMs, blameFastClock(polledMs, time_ms));
      } catch (error) {
        const passes = error instanceof NotFreshError || hasCode(error, "syncing") || hasCode(error, "busy");
        if (passes && !last) await pause(Math.max(RETRY_PAUSE_MS, node.refusals.retryAfterMs), signal);
        // A node that is cut off will not show its old block.
        if (last && hasCode(error, "syncing")) throw new NotFreshError(undefined);
        if (!passes || last || signal.aborted) throw error;
      }
    }
  };
  return anyWithBlock(nodes, attempt, signal ?? new AbortController().signal);
}

/** Returns the height and the time of a fresh block. */
export function freshEnd(
  chain: Chain,
  signal?: AbortSignal,
  passedMs = stopwatch(),
): Promise<{ height: number; timeMs: number }> {
  return fresh(
    chain,
    async (node, signal) => {
      const read = (query?: string) => fetchHeader(node, chain.verifier, "finalized", signal, query);
      const last = await orAged(chain.maxAgeMs, (age) => read(age && `&${age}`));
      return [{ height: Number(last.height), timeMs: Number(last.timeMs) }, Number(last.timeMs)];
    },
    signal,
    passedMs,
  );
}

/** Whether a fresh read failed since no node proves a finalized block, and one says that the handoff is yet to come. */
export function nothingIsFinal(error: UnavailableError): boolean {
  return error.has("no_finality_yet") && !error.errors.some((why) => why instanceof NotFreshError);
}

/**
 * Returns the highest block up to a height that is dated before a time, or height 0. It throws if no node gives that one.
 *
 * Its guesses may fall far back, where the honest nodes have pruned and a liar can say anything or nothing. So a
 * block that does not come soon is taken to be too old. Only one that may be the answer itself is waited for.
 */
export async function lastBefore(
  { nodes, verifier }: Chain,
  timeMs: number,
  high: number,
  signal?: AbortSignal,
): Promise<{ height: number; mined: boolean }> {
  // The answer lies from found up to high, and is guessed to be no lower than low. For "now" it is a few blocks back.
  let [found, mined, low, patienceMs] = [0, true, Math.max(0, high - RECENT_BLOCKS), ANSWER_TIMEOUT_MS];
  while (found < high) {
    const [middle, beganMs] = [Math.ceil((low + high) / 2), performance.now()];
    const read = (node: Node, signal: AbortSignal) => fetchHeader(node, verifier, middle, signal);
    const call = new Deadline(low === high ? Infinity : patienceMs, signal);
    try {
      const header = await anyWithBlock(nodes, read, call.signal);
      if (header.timeMs < timeMs) [found, mined, low] = [middle, header.mined, middle];
      else [low, high] = [low === high ? found : low, middle - 1];
      patienceMs = Math.max(patienceMs, 2 * (performance.now() - beganMs)); // The line may be slow.
    } catch (error) {
      if (low === high || signal?.aborted) throw error;
      low = middle;
    } finally {
      call.end();
    }
  }
  return { height: found, mined };
}
