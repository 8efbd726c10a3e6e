import type { Status } from "./api.js";
import { fromDecimal } from "./bytes.js";
import type { Node } from "./node.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import type { NetworkFile } from "./receipt/network.js";
import { newestMinFee, type Verifier } from "./receipt/verifier.js";
import { Deadline } from "./time.js";
import type { Fees, OrderTerms } from "./transfer.js";

/** It allows for two calls: the eras, and the newest finalization. */
const PROOF_TIMEOUT_MS = 2 * HEDGE_DELAY_MS;
/**
 * A node that does not prove its lower fee is left alone for this many times as long as it took. So a liar wastes a
 * twentieth of a payer's time at most, and an honest node that spoke a moment early is soon asked again.
 */
const PROOF_REST = 20;

/** Finds out what an order should pay. */
export class FeeQuoter {
  readonly #nodes: Nodes;
  readonly #network: NetworkFile | undefined;
  readonly #verifier: Verifier | undefined;
  /** Each node's latest attempt to prove a lower fee, which all orders share, and when it may have another. */
  readonly #attempts = new Map<Node, { done: Promise<void>; dueMs: number }>();

  constructor(nodes: Nodes, network: NetworkFile | undefined, verifier: Verifier | undefined) {
    this.#nodes = nodes;
    this.#network = network;
    this.#verifier = verifier;
  }

  /** The network's least fee, and the suggestion that an order goes by. */
  async quote(best: Status, order: OrderTerms, signal?: AbortSignal): Promise<Fees> {
    const [network, verifier] = [this.#network, this.#verifier];
    const first = fromDecimal("the least fee", network?.genesis.min_fee ?? best.min_fee);
    // Only validators lower it.
    const floor = network && (network.handoff?.beacon || !verifier) ? newestMinFee(first) : first;
    // The quickest node may be a liar, so the others get longer to answer if that could change the fee.
    const doubted = order.fee === undefined && (order.urgent || feeOr(best.suggested_fee, floor) > floor);
    const ranked = await this.#nodes.ranked(signal, doubted ? HEDGE_DELAY_MS : undefined);
    const saysLower = (status?: Status) => status !== undefined && feeOr(status.min_fee, first) < first;
    if (verifier && verifier.minFee > floor && Number(order.fee ?? 0) < verifier.minFee) {
      await this.#prove(verifier, saysLower, order.fee !== undefined, signal);
    }
    const least = verifier?.minFee ?? (ranked.some(({ status }) => saysLower(status)) ? floor : first);
    const statuses = [best, ...ranked.map(({ status }) => status ?? best)];
    const suggestions = statuses.map((status) => feeOr(status.suggested_fee, least)).sort((a, b) => Number(a - b));
    return { least, suggested: suggestions.at(order.urgent ? -1 : 0)! };
  }

  /**
   * Takes no node's word, that the minimum has fallen or that it has not. It asks each node that says so, as its status
   * comes, until one proves it. If the proof is needed, since the payer's own fee would be refused without it, every
   * such node gets all the time it takes.
   */
  async #prove(
    verifier: Verifier,
    saysLower: (status?: Status) => boolean,
    needed: boolean,
    signal?: AbortSignal,
  ): Promise<void> {
    const [before, calls] = [verifier.minFee, new Deadline(Infinity, signal)];
    const through = async (node: Node) => {
      const ask = async () => {
        const call = new Deadline(needed ? Infinity : PROOF_TIMEOUT_MS, calls.signal);
        await verifier.catchUp(node, call.signal).catch(() => {});
        call.end();
      };
      if (saysLower(await this.#nodes.timelyStatus(node, calls.signal))) {
        await (needed ? ask() : this.#sparingly(node, ask, signal));
      }
      if (verifier.minFee === before) throw new Error("not proved");
    };
    await Promise.any(this.#nodes.all.map(through)).catch(() => {});
    calls.end();
  }

  /** Begins an attempt if one is due, and otherwise returns the last. */
  #sparingly(node: Node, ask: () => Promise<void>, signal?: AbortSignal): Promise<void> {
    const [last, beganMs] = [this.#attempts.get(node), performance.now()];
    if (last && beganMs < last.dueMs) return last.done;
    const rest = () => {
      attempt.dueMs = beganMs + (signal?.aborted ? 0 : PROOF_REST * (performance.now() - beganMs));
    };
    const attempt = { done: ask().then(rest), dueMs: Infinity };
    this.#attempts.set(node, attempt);
    return attempt.done;
  }
}

/** One node's nonsense must not stop a payment. */
function feeOr(text: string, otherwise: bigint): bigint {
  try {
    return fromDecimal("its fee", text);
  } catch {
    return otherwise;
  }
}
