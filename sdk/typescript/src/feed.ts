// A feed is read from whole, proved blocks, so no node can invent, alter or omit an entry. All that is left
// to a liar is to stall, and so the nodes are asked in turn and none is ever waited for.
import type { FeedEntry } from "./api.js";
import { ensure, hasCode, HistoryMissingError, LegacyNodeError, UnavailableError } from "./errors.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { accountSet, entriesOf, fetchRun, type Block } from "./run.js";
import { Deadline, pause } from "./time.js";

/** How often a follower that has caught up asks the next node for new blocks. */
const TURN_INTERVAL_MS = 200;
/** How long no block may come before `onStall` is told. */
const STALL_AFTER_MS = 10_000;
const END_TIMEOUT_MS_MIN = 2000;
const END_TIMEOUT_MS_MAX = 60_000;

export interface FollowOptions {
  /** The last cursor that was handled, or `now`. Defaults to the beginning, which means reading the whole chain. */
  cursor?: string;
  /** Aborting ends the loop, without an error. */
  signal?: AbortSignal;
  /**
   * Is awaited once every entry before this cursor has been handled, even if there were none. Save it,
   * or a quiet account's cursor falls behind the history that nodes keep.
   */
  onProgress?: (cursor: string) => unknown;
  /** Is told every ten seconds while no node proves a new block. Following goes on. */
  onStall?: (why: UnavailableError) => void;
}

export async function* follow(
  nodes: Nodes,
  verifier: Verifier | undefined,
  addresses: readonly string[],
  options: FollowOptions,
): AsyncGenerator<FeedEntry, void> {
  const { cursor = "", signal } = options;
  const wanted = accountSet(addresses);
  ensure(/^(|now|\d{1,15}-\d{1,9})$/.test(cursor), `"${cursor}" is not a cursor; give an entry's, or "now"`);
  const follower = new Follower(nodes, verifier, options);
  try {
    const [height = 0, index = 0] = cursor === "now" ? [await follower.end()] : cursor.split("-").map(Number);
    for await (const blocks of follower.runs(Math.max(height, 1))) {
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

/** Its calls end with the signal of its options, or when `calls` is ended. */
export class Follower {
  readonly calls: Deadline;
  /** Why each node's last call failed, if no block has come since. */
  readonly #failures = new Map<Node, unknown>();
  /** The nodes that have no call under way, in the order in which they will be asked. */
  readonly #idle: Node[];
  readonly #arrived: { node: Node; from: number; blocks: Block[]; error?: unknown }[] = [];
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

  /** Returns the height after the highest that any node proves final. A liar can make it too low, never too high. */
  async end(): Promise<number> {
    const { signal } = this.calls;
    for (let ms = END_TIMEOUT_MS_MIN; !signal.aborted; ms = Math.min(2 * ms, END_TIMEOUT_MS_MAX)) {
      const asking = new Deadline(ms, signal);
      const ends = await Promise.all(
        this.nodes.all.map((node) =>
          this.#fetch(node, "finalized", asking.signal).then(
            (blocks) => Number(blocks.at(-1)?.header.height ?? -1) + 1,
            // Before the handoff the feed is empty, so its end is its beginning.
            (error: unknown) => (this.#failures.set(node, error), hasCode(error, "no_finality_yet") ? 1 : 0),
          ),
        ),
      );
      asking.end();
      if (Math.max(...ends) > 0) return Math.max(...ends);
      this.#complain();
      await pause(1000, signal);
    }
    return 0;
  }

  async *runs(next: number): AsyncGenerator<Block[], void> {
    this.#failures.clear();
    for (let turnMs = 0, stallMs = performance.now() + STALL_AFTER_MS; !this.calls.signal.aborted;) {
      if (performance.now() >= turnMs) {
        this.#askNext(next);
        turnMs = performance.now() + TURN_INTERVAL_MS;
      }
      const blocks = await this.#take(next, turnMs);
      if (blocks.length > 0) {
        yield blocks;
        [next, turnMs, stallMs] = [next + blocks.length, 0, performance.now() + STALL_AFTER_MS];
      } else if (this.#historyMissing) {
        throw new HistoryMissingError();
      } else if (performance.now() > stallMs) {
        this.#complain();
        stallMs = performance.now() + STALL_AFTER_MS;
      }
    }
  }

  #askNext(from: number): void {
    const node = this.#idle.shift();
    if (!node) return;
    void this.#fetch(node, from, this.calls.signal)
      .then(
        (blocks) => this.#arrived.push({ node, from, blocks }),
        (error: unknown) => this.#arrived.push({ node, from, blocks: [], error }),
      )
      .then(() => this.#wake());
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
    if (blocks.length > 0) this.#failures.clear();
    return blocks;
  }

  async #fetch(node: Node, from: number | "finalized", signal: AbortSignal): Promise<Block[]> {
    await this.nodes.usable(node, signal);
    return fetchRun(node, this.verifier, from, signal);
  }

  /** Every node must say so. One that is merely down may be the honest one. */
  get #historyMissing(): boolean {
    const upgraded = this.nodes.all.filter((node) => !(this.#failures.get(node) instanceof LegacyNodeError));
    return upgraded.length > 0 && upgraded.every((node) => hasCode(this.#failures.get(node), "history_unavailable"));
  }

  #complain(): void {
    if (this.calls.signal.aborted) return;
    const why = (node: Node) => ({ url: node.url, error: this.#failures.get(node) ?? new Error("it gave no block") });
    this.options.onStall?.(new UnavailableError(this.nodes.all.map(why)));
  }
}
