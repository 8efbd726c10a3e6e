// Blocks come whole and proved, so no node can invent, alter or omit an entry. All that is left
// to a liar is to stall, and so the nodes are asked in turn, and none is waited for longer than the line needs.
import { allSay, HistoryMissingError, lacksHistory, NoValidatorsError, UnavailableError } from "./errors.js";
import { RUN_TIMEOUT_MS, type Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import { STALL_AFTER_MS } from "./now.js";
import type { Verifier } from "./receipt/verifier.js";
import { askForRun, checkRun, countIfFull, type Block } from "./run.js";
import { Deadline, pause } from "./time.js";

/** How often a follower that has caught up asks the next node for new blocks. */
const TURN_INTERVAL_MS = 200;
/** How long a run may take before less is asked for. */
const SLOW_RUN_MS = 10_000;
/** The most blocks that can be named as a limit. */
const LIMIT_MAX = 999;

export interface FollowOptions {
  /** The last cursor that was handled, or `now`. Defaults to the beginning, which means reading every block before counting began. */
  cursor?: string;
  /** Aborting ends the loop, without an error. */
  signal?: AbortSignal;
  /**
   * Is awaited once every entry before this cursor has been handled, even if there were none. Save it,
   * or a quiet account's cursor falls behind the history that nodes keep. With `now` it is first called as soon as
   * that is fixed: a restart must go on from there, and not from a later `now`. Before the handoff that cursor is
   * only a time, such as `@1799000000000`, which is dated from a node's head.
   */
  onProgress?: (cursor: string) => unknown;
  /** Is told every ten seconds while no node proves a new block, or where `now` is. Following goes on. */
  onStall?: (why: UnavailableError) => void;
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
  /** What was asked for while the run before it was being checked. */
  #ahead: { node: Node; from: number; deadline: Deadline; answer: Promise<Uint8Array> } | undefined;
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

  async *runs(next: number): AsyncGenerator<Block[], void> {
    for (let turnMs = 0, stallMs = performance.now() + STALL_AFTER_MS; !this.calls.signal.aborted;) {
      if (performance.now() >= turnMs) {
        this.#askNext(next);
        turnMs = performance.now() + TURN_INTERVAL_MS;
      }
      const { blocks, failed } = await this.#take(next, turnMs);
      if (failed && this.#idle.some((node) => !this.#failures.has(node))) turnMs = 0; // Another may have the block.
      this.#checkValidators();
      if (blocks.length > 0) {
        yield blocks;
        [next, turnMs] = [next + blocks.length, 0];
        stallMs = performance.now() + STALL_AFTER_MS;
      } else if (this.#allSay(lacksHistory)) {
        throw new HistoryMissingError();
      } else if (performance.now() > stallMs) {
        this.#complain();
        stallMs = performance.now() + STALL_AFTER_MS;
      }
    }
  }

  #askNext(from: number): void {
    const beganMs = performance.now();
    const rivals = [...this.#underWay].filter((call) => call.from === from);
    const slow = rivals.filter((call) => beganMs - call.beganMs >= SLOW_RUN_MS);
    if (slow.length > 1) return this.#clearJam(slow[0]!.node);
    if (rivals.some((call) => call.node !== this.#alone.giver && beganMs - call.beganMs < this.#alone.ms)) return;
    const node = this.#idle.shift();
    if (!node) return;
    const ahead = this.#takeAhead(node, from);
    const call = { node, from, beganMs, deadline: ahead?.deadline ?? new Deadline(Infinity, this.calls.signal) };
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
      const answer = await (ahead?.answer ??
        askForRun(node, from, call.deadline.signal, limit ? `&limit=${limit}` : ""));
      const count = !limit && performance.now() - beganMs < TURN_INTERVAL_MS && countIfFull(answer);
      if (count) await this.#askAhead(this.#idle[0] ?? node, from + count);
      return checkRun(node, this.verifier, from, answer, call.deadline.signal);
    };
    void fetch().then(arrive, (error: unknown) => arrive([], error));
  }

  /** On a quick line a node takes as long to give a run as we take to check one, so the next node begins meanwhile. */
  async #askAhead(node: Node, from: number): Promise<void> {
    if (this.#ahead || this.#limits.has(node)) return;
    const deadline = new Deadline(Infinity, this.calls.signal);
    this.#ahead = { node, from, deadline, answer: askForRun(node, from, deadline.signal) };
    this.#ahead.answer.catch(() => {}); // It may never be wanted.
    await pause(0); // The request leaves only once the thread is free.
  }

  /** Gives up an answer that was asked for in vain. */
  #takeAhead(node: Node, from: number) {
    const ahead = this.#ahead;
    this.#ahead = undefined;
    return ahead?.node === node && ahead.from === from ? ahead : void ahead?.deadline.end();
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
  async #take(next: number, untilMs: number): Promise<{ blocks: Block[]; failed?: boolean }> {
    if (this.#arrived.length === 0) {
      const wait = new Deadline(Math.max(1, untilMs - performance.now()), this.calls.signal);
      this.#wake = () => wait.end();
      await wait.passed;
      wait.end();
    }
    const answer = this.#arrived.shift();
    if (!answer) return { blocks: [] };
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
    return { blocks, failed: answer.error !== undefined };
  }

  #allSay(same: (error: unknown) => boolean): boolean {
    const errors = this.nodes.all.map((node) => this.#failures.get(node));
    return allSay(same, errors);
  }

  /** Throws if the nodes give finalized blocks, which a network file from before the beacon genesis cannot prove. */
  #checkValidators(): void {
    const unprovable = (error: unknown) => error instanceof NoValidatorsError;
    if (this.#allSay(unprovable)) throw [...this.#failures.values()].find(unprovable);
  }

  #complain(): void {
    if (this.calls.signal.aborted) return;
    const why = (node: Node) => ({ url: node.url, error: this.#failures.get(node) ?? new Error("it gave no block") });
    this.options.onStall?.(new UnavailableError(this.nodes.all.map(why)));
  }
}
