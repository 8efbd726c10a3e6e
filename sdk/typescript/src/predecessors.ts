// A chain that was launched again has its predecessors' payments in its balances, and in none of its blocks.
// client/predecessors.go is the same.
import type { Transfer } from "./api.js";
import { allSay, BeforeRelaunchError, lacksHistory, UnavailableError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import type { NetworkFile, Predecessor } from "./receipt/network.js";
import { parseRequest } from "./request.js";
import { fetchHeader } from "./run.js";
import { checkSigned, transferId } from "./transfer.js";

export class Predecessors {
  /** Without a network file it is a trusted node's word, once one has been asked. */
  #all: Predecessor[] | undefined;

  constructor(
    readonly nodes: Nodes,
    readonly network: NetworkFile | undefined,
  ) {
    this.#all = network && (network.predecessors ?? []);
  }

  /** Returns the error for a question that goes back to a time, or to any, if an earlier chain may hold the answer. */
  async gapSince(sinceMs = 0, signal?: AbortSignal): Promise<BeforeRelaunchError | undefined> {
    if ((await this.#list(signal)).length === 0) return undefined;
    const beganMs = this.network?.genesis.time_ms ?? (await this.#firstBlockMs(signal));
    if (sinceMs >= beganMs) return undefined;
    return new BeforeRelaunchError(`this chain goes back to ${new Date(beganMs).toISOString()}`);
  }

  /** Returns the error for a transfer that was signed for a predecessor, which may have paid it. */
  async gapFor(transfer: Transfer, signal?: AbortSignal): Promise<BeforeRelaunchError | undefined> {
    for (const { chain_id, block } of await this.#list(signal)) {
      try {
        checkSigned(chain_id, transfer);
      } catch {
        continue;
      }
      const which = `transfer ${transferId(chain_id, transfer)} of chain ${chain_id} at block ${block.height}`;
      return new BeforeRelaunchError(`ask one about ${which} before you pay again`);
    }
    return undefined;
  }

  /** Is {@link gapFor} for a request that names a predecessor. */
  async gapForRequest(request: string, signal?: AbortSignal): Promise<BeforeRelaunchError | undefined> {
    for (const { chain_id } of await this.#list(signal)) {
      try {
        parseRequest(chain_id, request);
      } catch {
        continue;
      }
      return new BeforeRelaunchError(`the request is for chain ${chain_id}, so ask there before you pay another`);
    }
    return undefined;
  }

  async #list(signal?: AbortSignal): Promise<Predecessor[]> {
    return (this.#all ??= await this.nodes.any(async (node, signal) => {
      const { file } = await node.call<{ file: NetworkFile }>("/v1/network", { signal });
      return file.predecessors ?? [];
    }, signal));
  }

  async #firstBlockMs(signal?: AbortSignal): Promise<number> {
    try {
      return Number((await this.nodes.any((node, signal) => fetchHeader(node, undefined, 1, signal), signal)).timeMs);
    } catch (error) {
      // The nodes say where their history ends, which is later.
      if (error instanceof UnavailableError && allSay(lacksHistory, error.errors)) return 0;
      throw error;
    }
  }
}
