import { decodeAddress } from "./address.js";
import type { Account, FeedEntry, Status, Transfer } from "./api.js";
import { fromHex } from "./bytes.js";
import { follow, type FollowOptions } from "./feed.js";
import { Nodes } from "./nodes.js";
import type { Proved, Verifier } from "./receipt/verifier.js";
import { settle, type Outcome, type SettleOptions } from "./settle.js";
import { signOrder, transferId, type Order, type Signer } from "./transfer.js";

export interface ClientOptions {
  /** The nodes' URLs, best first. Name several. */
  nodes: readonly string[];
  /** Pins the chain. Without it, the first node to answer is believed. */
  chainId?: string;
  fetch?: typeof fetch;
}

export interface PayOptions extends SettleOptions {
  /**
   * Is awaited after signing and before sending. Store the transfer with what it pays for, and after
   * a crash give it to {@link Client.settle}. If this throws, nothing is sent.
   */
  save?: (transfer: Transfer, id: string) => unknown;
}

/** Spreads calls over several nodes, and passes over those that are down, syncing, or on other rules. */
export class Client {
  readonly #nodes: Nodes;

  constructor(options: ClientOptions) {
    this.#nodes = new Nodes(options.nodes, options.chainId, options.fetch ?? fetch);
  }

  /**
   * Signs an order once, saves it, and settles it. It throws only if nothing has been sent. Each call
   * is a new payment: to retry one, {@link settle} its transfer.
   */
  async pay(signer: Signer, order: Order, options: PayOptions = {}): Promise<Outcome> {
    const status = await this.status(options.signal);
    const transfer = await signOrder(status.chain_id, status.min_fee, signer, order);
    await options.save?.({ ...transfer }, transferId(status.chain_id, transfer));
    return this.settle(transfer, options);
  }

  /** Makes an order into a transfer, which is plain JSON. It sends nothing. */
  async sign(signer: Signer, order: Order): Promise<Transfer> {
    const status = await this.status();
    return signOrder(status.chain_id, status.min_fee, signer, order);
  }

  /**
   * Sends the same bytes to one node after another until the outcome is final or time runs out. It is
   * safe to repeat, from anywhere, at any time. It throws only if this is no signed transfer of the chain.
   */
  settle(transfer: Transfer, options: SettleOptions = {}): Promise<Outcome> {
    return settle(this.#nodes, transfer, options);
  }

  /**
   * Yields each finalized entry of an account, in order and once, and then each new one, moving between
   * nodes as they fail. It throws a `HistoryMissingError` rather than skip any.
   */
  follow(address: string, options: FollowOptions = {}): AsyncGenerator<FeedEntry, void> {
    return follow(this.#nodes, address, options);
  }

  /**
   * Returns the first receipt for a transfer that the verifier accepts, so no node need be trusted.
   * Look at its `outcome`: a receipt can also prove that a transfer was declined.
   */
  async receipt(id: string, verifier: Verifier, signal?: AbortSignal): Promise<Proved> {
    fromHex("a transfer's id", id, 32);
    return this.#nodes.any((node) => verifier.proveId(node, id, { signal }), signal);
  }

  /** Reads a balance. Before the handoff there is only the one at `head`, which may be undone. */
  async account(address: string, at: "finalized" | "head" = "finalized", signal?: AbortSignal): Promise<Account> {
    decodeAddress(address);
    return this.#nodes.any((node) => node.call<Account>(`/v1/accounts/${address}?at=${at}`, { signal }), signal);
  }

  /** Returns the status of the best node that answers. It may be two seconds old. */
  status(signal?: AbortSignal): Promise<Status> {
    return this.#nodes.any(async (_, status) => status, signal);
  }
}
