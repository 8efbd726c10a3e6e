import type { Node } from "./node.js";

/** How many receipts one node is asked for at a time. From 200 ms away that is 320 a second. */
const FETCHES_MAX = 64;

/** Takes turns among the batches that want receipts from a node. */
export class Fetches {
  readonly #lanes = new Map<Node, { free: number; waiting: (() => void)[] }>();

  /** Waits for a place, and returns what gives it up. */
  async turn(node: Node): Promise<() => void> {
    const lane = this.#lanes.get(node) ?? { free: FETCHES_MAX, waiting: [] };
    this.#lanes.set(node, lane);
    if (lane.free-- <= 0) await new Promise<void>((go) => lane.waiting.push(go));
    return () => (lane.free++, lane.waiting.shift()?.());
  }
}
