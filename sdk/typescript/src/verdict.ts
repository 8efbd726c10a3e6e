// A proof that something happened holds for ever, but one that it did not holds only for its block. So whatever says unpaid,
// expired, not refunded or not allowed takes a `StrictChain`, and only `strictly` makes one. That accepts no age, and goes by
// this machine's clock, which a node can only put forward. client/verdict.go does the same.
import type { Chain } from "./fresh.js";

class StrictChain implements Chain {
  readonly maxAgeMs = 0;
  readonly nodes: Chain["nodes"];
  readonly verifier: Chain["verifier"];
  readonly predecessors: Chain["predecessors"];
  /** Being private, it keeps a copy with another clock or age from having this type. */
  readonly #now: () => number;
  readonly now = () => this.#now();

  constructor({ nodes, verifier, predecessors, now }: Chain) {
    [this.nodes, this.verifier, this.predecessors, this.#now] = [nodes, verifier, predecessors, now];
  }
}

export type { StrictChain };

/** Only a client calls this, once, with its own clock. */
export const strictly = (chain: Chain) => new StrictChain(chain);

/** Whether what is read through a chain may say no. */
export const isStrict = (chain: Chain): chain is StrictChain => chain instanceof StrictChain;
