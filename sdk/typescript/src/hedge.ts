import { hasCode } from "./errors.js";
import type { Node } from "./node.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import { Deadline } from "./time.js";

/**
 * Decides when each node is offered a payment or a batch: the preferred one at once, and all the others when that has
 * failed or had its time. In an overload that would multiply the load, so after `busy` only the next node is added.
 */
export class Hedge {
  readonly order: Node[];
  /** Some node had lately said `busy` when this began. One that takes the offer then keeps it for longer. */
  readonly overloaded: boolean;
  readonly #all = new Deadline(HEDGE_DELAY_MS);
  readonly #turns: Deadline[];

  constructor(nodes: Nodes) {
    this.order = nodes.inOrder;
    this.overloaded = nodes.busyCount > 0;
    this.#turns = this.order.map(() => new Deadline(Infinity, this.#all.signal));
  }

  /** Resolves when the node at that place of the order may be asked. */
  turn(place: number): Promise<unknown> {
    return this.#turns[place]!.passed;
  }

  /** Gives the nodes that are being asked that much more time to themselves. */
  postpone(ms: number): void {
    if (!this.#all.signal.aborted) this.#all.reset(Math.max(0, ms));
  }

  failed(node: Node, error: unknown): void {
    if (hasCode(error, "busy")) this.#turns[this.order.indexOf(node) + 1]?.end();
    else this.askAll();
  }

  askAll(): void {
    this.#all.end();
  }
}
