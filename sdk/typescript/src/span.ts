// Gets spans from whichever node first proves them. While it waits for an entry it keeps a call open at every node, so
// a liar's silence delays nothing.
import type { Status } from "./api.js";
import { CutShortError, hasCode, UnavailableError } from "./errors.js";
import { emptySpan, Extraction, type Span, type SpanQuery } from "./extract.js";
import type { Chain } from "./fresh.js";
import { ANSWER_TIMEOUT_MS, type Node } from "./node.js";
import { HEDGE_DELAY_MS } from "./nodes.js";
import { STALL_AFTER_MS } from "./now.js";
import { Deadline, timedOut } from "./time.js";

/** Under the minute after which proxies, and this library, give a silent call up. */
const ENTRY_WAIT_MS = 50_000;
/** If a node could give blocks but gives no span, the others have PATIENCE_MS to add to one, or GRACE_MS once all have failed. */
const [PATIENCE_MS, GRACE_MS] = [8000, 2000];
/** A node rests for a quarter of the time that it has been failing, within these bounds, unless all are failing. */
const [REST_MS_MIN, REST_MS_MAX] = [500, 30_000];

class NoCountsError extends Error {}

const hasCounts = (status: Status) => status.protocol_version >= 3;

/** It is true if no node answers within the grace, or else every feed that began in an outage or a crush would read blocks. */
export async function mayHaveCounts({ nodes }: Chain, signal?: AbortSignal, graceMs?: number): Promise<boolean> {
  const statuses = (await nodes.ranked(signal, graceMs)).flatMap(({ status }) => status ?? []);
  return statuses.length === 0 || statuses.some(hasCounts);
}

/** How a node has answered in this search and earlier ones. */
interface Standing {
  /** Its last answer was no failure. */
  sound?: boolean;
  failure?: { sinceMs: number; restedMs: number; error: unknown };
}

/** A node's last call in this search. */
interface Call {
  open: boolean;
  waited: boolean;
  /** When it may next be called, if every node is failing. */
  freeMs: number;
  /** It is up, and yet gave no span. */
  blocksWouldDo?: boolean;
}

interface Round {
  query: SpanQuery;
  /** When a span is wanted even if it has no entry. Each node but the first is given a little longer. */
  dueMs: number;
  /** That, or when a span last gained an entry. */
  hopedMs: number;
  calls: Map<Node, Call>;
  signal: AbortSignal;
  best: Span;
  found?: Span;
  wake: () => void;
}

export class SpanFinder {
  readonly #standings = new Map<Node, Standing>();

  constructor(
    readonly chain: Chain,
    readonly options: { signal?: AbortSignal; onStall?: (why: UnavailableError) => void },
  ) {}

  /**
   * Waits up to `quietMs` for a span that has entries, and then takes any. If the nodes could give blocks but give no
   * span, or the signal aborts, it returns whatever they proved of the count.
   */
  async find(query: SpanQuery, quietMs = 0): Promise<Span> {
    const [calls, dueMs] = [new Deadline(Infinity, this.options.signal), performance.now() + quietMs];
    const { signal } = calls;
    const round: Round = { query, dueMs, hopedMs: dueMs, calls: new Map(), signal, best: emptySpan(), wake() {} };
    try {
      for (let workedMs = performance.now(), toldMs = workedMs; !round.found && !signal.aborted;) {
        const [allFailed, wait] = [this.#allFail(round), new Deadline(this.#callNodes(round), signal)];
        round.wake = () => wait.end();
        await wait.passed.finally(round.wake);
        const nowMs = performance.now();
        if (!allFailed) workedMs = nowMs;
        const late = nowMs - workedMs >= GRACE_MS || nowMs - round.hopedMs >= PATIENCE_MS;
        if (late && [...round.calls.values()].some((call) => call.blocksWouldDo)) break;
        if (nowMs - toldMs >= STALL_AFTER_MS && (this.#allFail(round) || nowMs - round.hopedMs >= STALL_AFTER_MS)) {
          toldMs = nowMs;
          this.#complain(signal);
        }
      }
      return round.found ?? round.best;
    } finally {
      calls.linger();
    }
  }

  /** It does not count a node whose present call has lasted, since that has probably come back. */
  #allFail({ calls }: Round): boolean {
    const lasted = (call?: Call) => call?.open && performance.now() > call.freeMs;
    return this.chain.nodes.all.every((node) => this.#standings.get(node)?.failure && !lasted(calls.get(node)));
  }

  #complain(signal: AbortSignal): void {
    if (signal.aborted) return;
    const { nodes, verifier } = this.chain;
    void verifier?.renew(nodes.all, signal).catch(() => {}); // No proved block is renewing the checkpoint.
    const why = (node: Node) => this.#standings.get(node)?.failure?.error ?? new Error("it proves no newer block");
    this.options.onStall?.(new UnavailableError(nodes.all.map((node) => ({ url: node.url, error: why(node) }))));
  }

  /** Calls those whose turn it is, and returns how soon to look again. */
  #callNodes(round: Round): number {
    const [nowMs, allFail] = [performance.now(), this.#allFail(round)];
    let [againMs, dueMs] = [1000, round.dueMs];
    for (const node of this.chain.nodes.inOrder) {
      const [last, failure] = [round.calls.get(node), this.#standings.get(node)?.failure];
      let atMs = Math.max(last?.freeMs ?? 0, allFail ? 0 : (failure?.restedMs ?? 0));
      let waitMs = Math.min(Math.max(dueMs - nowMs, 0), ENTRY_WAIT_MS);
      if (!round.query.count) [atMs, waitMs] = [Math.max(atMs, dueMs), 0];
      else if (waitMs === 0 && last && !last.waited) waitMs = ANSWER_TIMEOUT_MS; // It is behind, or finality has stalled.
      if (!failure) dueMs += HEDGE_DELAY_MS;
      if (last?.open) continue;
      if (atMs > nowMs) againMs = Math.min(againMs, atMs - nowMs);
      else void this.#call(round, node, waitMs).finally(() => round.wake());
    }
    return againMs;
  }

  async #call(round: Round, node: Node, waitMs: number): Promise<void> {
    const freeMs = performance.now() + REST_MS_MIN * (1 + Math.random());
    const call = { ...round.calls.get(node), open: true, waited: waitMs > 0, freeMs };
    const extraction = new Extraction(this.chain, node, round.query, round.signal);
    round.calls.set(node, call);
    try {
      // A status for each call would be most of a quiet feed's bytes.
      if (!this.#standings.get(node)?.sound && !hasCounts(await this.chain.nodes.usable(node, round.signal))) {
        throw new NoCountsError("its rules have no counts yet");
      }
      const span = await extraction.read(waitMs, () => (round.hopedMs = Math.max(round.hopedMs, performance.now())));
      this.#standings.set(node, { sound: true });
      call.blocksWouldDo = false;
      if (span && !round.found && (span.count !== round.query.count || performance.now() >= round.dueMs)) {
        round.found = span;
        this.chain.nodes.prefer(node);
      }
    } catch (error) {
      if (extraction.counted.last > round.best.last) round.best = extraction.counted;
      if (!round.signal.aborted) await this.#fail(round, node, call, error);
    } finally {
      call.open = false;
    }
  }

  async #fail(round: Round, node: Node, call: Call, error: unknown): Promise<void> {
    // A connection that fails is a TypeError.
    const passing =
      error instanceof TypeError || error instanceof CutShortError || timedOut(error) || hasCode(error, "busy");
    const status = passing ? undefined : await this.chain.nodes.timelyStatus(node, round.signal);
    const [nowMs, syncing] = [performance.now(), hasCode(error, "syncing")];
    const sinceMs = this.#standings.get(node)?.failure?.sinceMs ?? nowMs;
    const restedMs = nowMs + Math.min((nowMs - sinceMs) / 4, REST_MS_MAX);
    this.#standings.set(node, { failure: { sinceMs, restedMs, error } });
    call.freeMs = Math.max(call.freeMs, nowMs + node.refusals.retryAfterMs);
    call.blocksWouldDo = error instanceof NoCountsError || (!!status?.finalized && !(status.syncing && syncing));
    // It has an entry that it cannot prove, and the others may be hiding that.
    if (call.blocksWouldDo && syncing && round.dueMs > nowMs) round.dueMs = round.hopedMs = nowMs;
  }
}
