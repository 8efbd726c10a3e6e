// A feed is read from whole, proved blocks, so no node can invent, alter or omit an entry. All that is left
// to a liar is to stall, and so the nodes are asked in turn, and none is waited for longer than the line needs.
import type { FeedEntry } from "./api.js";
import {
  CutShortError,
  ensure,
  hasCode,
  HistoryMissingError,
  LegacyNodeError,
  NoValidatorsError,
  UnavailableError,
} from "./errors.js";
import { ANSWER_TIMEOUT_MS, LONG_TIMEOUT_MS, RUN_TIMEOUT_MS, type Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { accountSet, anyWithBlock, entriesOf, fetchRun, type Block } from "./run.js";
import { Deadline, pause } from "./time.js";

/** How often a follower that has caught up asks the next node for new blocks. */
const TURN_INTERVAL_MS = 200;
/** How long no block may come before `onStall` is told. */
const STALL_AFTER_MS = 10_000;
const END_TIMEOUT_MS_MIN = 2000;
/** How long a run may take before less is asked for. */
const SLOW_RUN_MS = 10_000;
/** The most blocks that can be named as a limit. */
const LIMIT_MAX = 999;
/** How much older than a feed's start a block must be, before it is passed over. */
const CLOCK_SLACK_MS = 60 * 60_000;

export interface FollowOptions {
  /** The last cursor that was handled, or `now`. Defaults to the beginning, which means reading the whole chain. */
  cursor?: string;
  /** Aborting ends the loop, without an error. */
  signal?: AbortSignal;
  /**
   * Is awaited once every entry before this cursor has been handled, even if there were none. Save it,
   * or a quiet account's cursor falls behind the history that nodes keep. With `now` it is first called as soon as
   * that is fixed: a restart must go on from there, and not from a later `now`.
   */
  onProgress?: (cursor: string) => unknown;
  /**
   * Is told every ten seconds while no node proves a new block, or only blocks from over an hour before `now`. It is
   * also told of any such blocks that are passed over, since every node lacks them. Following goes on.
   */
  onStall?: (why: UnavailableError) => void;
}

/** A moment by `Date.now` and by `performance.now`. */
interface Moment {
  clockMs: number;
  monotonicMs: number;
}

/** It errs on the long side: the monotonic clock stops while a machine sleeps, and the other can be put back. */
function passedMs(since: Moment): number {
  return Math.max(Math.ceil(performance.now() - since.monotonicMs), Date.now() - since.clockMs);
}

export async function* follow(
  nodes: Nodes,
  verifier: Verifier | undefined,
  addresses: readonly string[],
  options: FollowOptions,
  began: Moment,
): AsyncGenerator<FeedEntry, void> {
  const { cursor = "", signal } = options;
  const wanted = accountSet(addresses);
  ensure(/^(|now|\d{1,15}-\d{1,9})$/.test(cursor), `"${cursor}" is not a cursor; give an entry's, or "now"`);
  const follower = new Follower(nodes, verifier, options);
  try {
    const [height = 0, index = 0] = cursor === "now" ? [await follower.now(began)] : cursor.split("-").map(Number);
    if (signal?.aborted) return;
    // No block may become final for weeks, and a restart meanwhile would fix another "now".
    if (cursor === "now") await options.onProgress?.(`${height}-0`);
    for await (const blocks of follower.runs(Math.max(height, 1), cursor === "now" ? began : undefined)) {
      for (const block of blocks) {
        const from = Number(block.header.height) === height ? index : 0;
        for (const entry of entriesOf(nodes.chainId!, block, from, wanted)) {
          if (signal?.aborted) return;
          yield entry;
        }
      }
      await options.onProgress?.(`${blocks.at(-1)!.header.height + 1n}-0`);
    }
  } finally {
    follower.calls.end();
  }
}

/** A call for the blocks from a height on. */
interface Call {
  node: Node;
  from: number;
  beganMs: number;
  deadline: Deadline;
}

/**
 * Its calls end with the signal of its options, or when `calls` is ended.
 *
 * They share one line, on which each would be cut short if it is slow. So each node is asked for no more blocks than
 * it has lately been quick to give, and has the line to itself for twice the time that the last blocks took.
 * No node sets its own time, and on a quick line that is less than a turn.
 */
export class Follower {
  readonly calls: Deadline;
  /** Why each node's last call failed, if no block has come since. */
  readonly #failures = new Map<Node, unknown>();
  /** The nodes that have no call under way, in the order in which they will be asked. */
  readonly #idle: Node[];
  /** The calls that are under way, oldest first. */
  readonly #underWay = new Set<Call>();
  /** `tookMs` is with the call for the node's status, and `fetchMs` without it. */
  readonly #arrived: { node: Node; from: number; tookMs: number; fetchMs: number; blocks: Block[]; error?: unknown }[] =
    [];
  /** The most blocks to ask of each node, if that is fewer than it would give. */
  readonly #limits = new Map<Node, number>();
  /** How long a call has before another node is asked, and whose blocks set that, unless a jam did. */
  #alone: { ms: number; giver?: Node; jammed?: true } = { ms: 0 };
  #wake = () => {};
  #keepingUp: Promise<void> | undefined;

  constructor(
    readonly nodes: Nodes,
    readonly verifier: Verifier | undefined,
    readonly options: FollowOptions,
  ) {
    this.calls = new Deadline(Infinity, options.signal);
    this.#idle = nodes.inOrder;
  }

  /**
   * Returns the height after the highest that any node proves final, less any that may have been made since
   * `began`. A liar can make it too low, never too high. Before the handoff it is the beginning.
   */
  async now(began: Moment): Promise<number> {
    for (;;) {
      const { height, timeMs, priorMs } = await this.#findEnd(began);
      if (timeMs <= priorMs) return height + 1;
      try {
        // If that is a mined block, we began before the handoff, and a miner dates its block as it likes.
        const prior = await this.#lastBefore(priorMs + 1, height - 1);
        return prior.mined ? 1 : prior.height + 1;
      } catch {
        this.#complain();
        await pause(1000, this.calls.signal);
      }
    }
  }

  /**
   * Asks all the nodes, until one proves a block or says that none is final yet. It returns the newest block's
   * height and time. A block that is dated up to `priorMs` was made before we began to ask.
   *
   * A legacy node says that none is final after the handoff too, so its word counts only if every node agrees,
   * and while there is no sign that it may have missed one.
   */
  async #findEnd(began: Moment) {
    const { signal } = this.calls;
    const end = { height: 0, timeMs: 0, priorMs: 0 };
    const note = ({ header }: Block) => {
      const [height, timeMs] = [Number(header.height), Number(header.timeMs)];
      // A node may have looked at any moment of its wait, so by the chain's clock we began no earlier than this.
      // Our own clock could say more, but it may be ahead.
      end.priorMs = Math.max(end.priorMs, timeMs - passedMs(began));
      if (height > end.height) Object.assign(end, { height, timeMs });
    };
    const legacy = new Set<Node>();
    const ask = async (node: Node, ms: number) => {
      const asking = new Deadline(ms, signal);
      try {
        const { rules, syncing } = await this.nodes.usable(node, asking.signal);
        if (rules === "legacy") legacy.add(node);
        if (rules === "legacy" && (syncing || this.nodes.mayHaveHandedOff)) throw new LegacyNodeError();
        (await fetchRun(node, this.verifier, "finalized", asking.signal)).slice(-1).forEach(note);
      } catch (error) {
        this.#failures.set(node, error);
      }
      asking.end();
    };
    for (let [ms, crowded] = [END_TIMEOUT_MS_MIN, false]; !signal.aborted; ms = Math.min(2 * ms, LONG_TIMEOUT_MS)) {
      this.#failures.clear();
      legacy.clear();
      if (crowded) for (const node of this.nodes.all) await ask(node, ms);
      else await Promise.all(this.nodes.all.map((node) => ask(node, ms)));
      // If more time has not helped, the line may have room for only one answer at a time.
      crowded = ms > SLOW_RUN_MS && [...this.#failures.values()].some((error) => error instanceof CutShortError);
      const early = this.nodes.all.filter((node) => hasCode(this.#failures.get(node), "no_finality_yet"));
      if (end.height > 0 || early.some((node) => !legacy.has(node)) || early.length === this.nodes.all.length) break;
      this.#checkValidators();
      this.#complain();
      await pause(1000, signal);
    }
    return end;
  }

  /**
   * With `began`, blocks that are proved to be an hour older than that are passed over, if every node lacks the first.
   * While any node may hold a block it is waited for, however old: after a stall it has only just become final.
   */
  async *runs(next: number, began?: Moment): AsyncGenerator<Block[], void> {
    this.#failures.clear();
    for (let turnMs = 0, stallMs = performance.now() + STALL_AFTER_MS; !this.calls.signal.aborted;) {
      if (performance.now() >= turnMs) {
        this.#askNext(next);
        turnMs = performance.now() + TURN_INTERVAL_MS;
      }
      const blocks = await this.#take(next, turnMs);
      this.#checkValidators();
      if (blocks.length > 0) {
        yield blocks;
        if (blocks.at(-1)!.header.timeMs >= (began?.clockMs ?? 0) - CLOCK_SLACK_MS) began = undefined;
        [next, turnMs] = [next + blocks.length, 0];
        // A liar that drips old blocks must not keep the feed quiet.
        if (began && performance.now() <= stallMs) continue;
        if (began) this.#tell(`the feed is still reading blocks from before it began, and is at ${next}`);
        stallMs = performance.now() + STALL_AFTER_MS;
      } else if (this.#historyMissing) {
        const lacked = next;
        if (began) next = await this.#skipOlder(next, began);
        if (next === lacked && !this.calls.signal.aborted) throw new HistoryMissingError();
        this.#tell(`it lacks block ${lacked}, so those up to ${next - 1}, from before the feed began, are passed over`);
      } else if (performance.now() > stallMs) {
        this.#complain();
        stallMs = performance.now() + STALL_AFTER_MS;
      }
    }
  }

  /**
   * "Now" can be far too early: before the handoff it is the beginning, and a liar may name any old block. Our clock
   * may be ahead, so that moment is also dated by the chain: the newest block's time, less the time that has passed.
   */
  async #skipOlder(next: number, began: Moment): Promise<number> {
    const { height, priorMs } = await this.#findEnd(began);
    const older = await this.#lastBefore(Math.min(began.clockMs, priorMs) - CLOCK_SLACK_MS, height).catch(() => null);
    this.#failures.clear();
    return Math.max(next, (older?.height ?? 0) + 1);
  }

  /**
   * Returns the highest block up to a height that is dated before a time, or height 0. It throws if no node gives that one.
   *
   * Its guesses may fall far back, where the honest nodes have pruned and a liar can say anything or nothing. So a
   * block that does not come soon is taken to be too old. Only one that may be the answer itself is waited for.
   */
  async #lastBefore(timeMs: number, high: number): Promise<{ height: number; mined: boolean }> {
    // The answer lies from found up to high, and is guessed to be no lower than low. For "now" it is nearly always high.
    let [found, mined, low, patienceMs] = [0, true, high, ANSWER_TIMEOUT_MS];
    while (found < high) {
      const [middle, beganMs] = [Math.ceil((low + high) / 2), performance.now()];
      const read = async (node: Node, signal: AbortSignal) => {
        const [block] = await fetchRun(node, this.verifier, middle, signal, 1);
        ensure(block, `it did not give block ${middle}`);
        return block.header;
      };
      const call = new Deadline(low === high ? Infinity : patienceMs, this.calls.signal);
      try {
        const header = await anyWithBlock(this.nodes, read, call.signal);
        if (header.timeMs < timeMs) [found, mined, low] = [middle, header.mined, middle];
        else [low, high] = [low === high ? found : low, middle - 1];
        patienceMs = Math.max(patienceMs, 2 * (performance.now() - beganMs)); // The line may be slow.
      } catch (error) {
        if (low === high || this.calls.signal.aborted) throw error;
        low = middle;
      } finally {
        call.end();
      }
    }
    return { height: found, mined };
  }

  #askNext(from: number): void {
    const beganMs = performance.now();
    const rivals = [...this.#underWay].filter((call) => call.from === from);
    const slow = rivals.filter((call) => beganMs - call.beganMs >= SLOW_RUN_MS);
    if (slow.length > 1) return this.#clearJam(slow[0]!.node);
    if (rivals.some((call) => call.node !== this.#alone.giver && beganMs - call.beganMs < this.#alone.ms)) return;
    const node = this.#idle.shift();
    if (!node) return;
    const call = { node, from, beganMs, deadline: new Deadline(Infinity, this.calls.signal) };
    let askedMs = beganMs;
    const arrive = (blocks: Block[], error?: unknown) => {
      this.#underWay.delete(call);
      call.deadline.end();
      const endedMs = performance.now();
      this.#arrived.push({ node, from, tookMs: endedMs - beganMs, fetchMs: endedMs - askedMs, blocks, error });
      this.#wake();
    };
    this.#underWay.add(call);
    const limit = this.#limits.get(node);
    const fetch = async () => {
      await this.nodes.usable(node, call.deadline.signal);
      askedMs = performance.now();
      return fetchRun(node, this.verifier, from, call.deadline.signal, limit);
    };
    void fetch().then(arrive, (error: unknown) => arrive([], error));
  }

  /**
   * Ends all calls, since two nodes have long been at the next block, which one liar cannot bring about. They are
   * then asked for that block only, each with twice the time to itself, and the one that was first last.
   */
  #clearJam(first: Node): void {
    const ms = Math.min(Math.max(2 * this.#alone.ms, SLOW_RUN_MS), RUN_TIMEOUT_MS);
    this.#alone = { ms, jammed: true };
    for (const node of this.nodes.all) this.#limits.set(node, 1);
    for (const { node, deadline } of this.#underWay) {
      if (node === first) deadline.reset(TURN_INTERVAL_MS / 2);
      else deadline.end();
    }
    this.#underWay.clear();
  }

  /** A status has half of {@link SLOW_RUN_MS}, so no round trip that a usable node can have keeps its limit down. */
  #setLimit(node: Node, given: number, fetchMs: number, failed: boolean): void {
    let limit = this.#limits.get(node) ?? Infinity;
    if (failed) limit = 1;
    else if (fetchMs >= SLOW_RUN_MS) limit = Math.max(1, Math.floor(given / 2));
    else if (fetchMs < SLOW_RUN_MS / 2 && given >= limit) limit *= 2;
    if (limit <= LIMIT_MAX) this.#limits.set(node, limit);
    else this.#limits.delete(node);
  }

  /** Returns the new blocks of the next answer, if one comes in time. A slow node's may overlap what has come since. */
  async #take(next: number, untilMs: number): Promise<Block[]> {
    if (this.#arrived.length === 0) {
      const wait = new Deadline(Math.max(1, untilMs - performance.now()), this.calls.signal);
      this.#wake = () => wait.end();
      await wait.passed;
      wait.end();
    }
    const answer = this.#arrived.shift();
    if (!answer) return [];
    this.#idle.push(answer.node);
    this.#failures.delete(answer.node);
    if (answer.error && answer.from === next) this.#failures.set(answer.node, answer.error);
    // Each proved block renews the checkpoint. While none comes, as for weeks before the handoff, the eras must.
    if (answer.error) this.#keepingUp ??= this.verifier?.follow(this.nodes.all, this.calls.signal);
    const blocks = answer.blocks.slice(next - answer.from);
    this.#setLimit(answer.node, answer.blocks.length, answer.fetchMs, answer.error !== undefined);
    if (blocks.length > 0) {
      this.#failures.clear();
      this.#alone = { ms: 2 * answer.tookMs, giver: answer.node };
    } else if (!answer.error && answer.blocks.length === 0 && !this.#alone.jammed) {
      this.#alone = { ms: 0 }; // We have caught up.
    }
    return blocks;
  }

  /** Every upgraded node must say so. One that is merely down may be the honest one. */
  #allSay(same: (error: unknown) => boolean): boolean {
    const errors = this.nodes.all.map((node) => this.#failures.get(node));
    return errors.some(same) && errors.every((error) => same(error) || error instanceof LegacyNodeError);
  }

  get #historyMissing(): boolean {
    return this.#allSay((error) => hasCode(error, "history_unavailable"));
  }

  /** Throws if the nodes give finalized blocks, which a network file from before the beacon genesis cannot prove. */
  #checkValidators(): void {
    const unprovable = (error: unknown) => error instanceof NoValidatorsError;
    if (this.#allSay(unprovable)) throw [...this.#failures.values()].find(unprovable);
  }

  #tell(what: string): void {
    if (this.calls.signal.aborted) return;
    this.options.onStall?.(new UnavailableError(this.nodes.all.map(({ url }) => ({ url, error: new Error(what) }))));
  }

  #complain(): void {
    if (this.calls.signal.aborted) return;
    const why = (node: Node) => ({ url: node.url, error: this.#failures.get(node) ?? new Error("it gave no block") });
    this.options.onStall?.(new UnavailableError(this.nodes.all.map(why)));
  }
}
