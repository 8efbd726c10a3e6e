import type { Status } from "./api.js";
import { ensure, UnavailableError } from "./errors.js";
import { Node } from "./node.js";

/** One pass over the nodes, which remembers why each was of no use. */
export class Round {
  readonly failures: { url: string; error: unknown }[] = [];
  /** How many nodes were passed over for being on the old rules. */
  legacy = 0;

  fail(node: Node, error: unknown): void {
    this.failures.push({ url: node.url, error });
  }

  get error(): UnavailableError {
    return new UnavailableError(this.failures);
  }
}

/** Chooses among a client's nodes. */
export class Nodes {
  readonly #nodes: Node[];
  #chainId: string | undefined;
  /** The node that succeeded last, and so is asked first. */
  #first = 0;

  constructor(urls: readonly string[], chainId: string | undefined, fetcher: typeof fetch) {
    ensure(urls.length > 0, "a client needs the URL of at least one node");
    this.#nodes = urls.map((url) => new Node(url, fetcher));
    this.#chainId = chainId;
  }

  /** Known from the start if it was pinned, and otherwise once a node has answered. */
  get chainId(): string | undefined {
    return this.#chainId;
  }

  /**
   * Yields the nodes that are worth asking, best first. Syncing nodes come last, since they may still
   * serve what is final. Legacy nodes come only if all are legacy: a merchant who has not upgraded must
   * still be able to pay, but their head may be a shadow chain's.
   */
  async *candidates(round: Round, signal?: AbortSignal): AsyncGenerator<[Node, Status]> {
    const syncing: [Node, Status][] = [];
    const legacy: [Node, Status][] = [];
    for (const node of [...this.#nodes.slice(this.#first), ...this.#nodes.slice(0, this.#first)]) {
      const status = await this.#survey(node, signal).catch((error: unknown) => round.fail(node, error));
      if (!status) continue;
      if (status.rules === "legacy") legacy.push([node, status]);
      else if (status.syncing) syncing.push([node, status]);
      else yield [node, status];
    }
    yield* syncing;
    if (legacy.length === this.#nodes.length) return yield* legacy;
    for (const [node] of legacy) round.fail(node, new Error("it is on the old rules"));
    round.legacy = legacy.length;
  }

  /** Returns the first attempt that succeeds, or throws an {@link UnavailableError}. */
  async any<Answer>(attempt: (node: Node, status: Status) => Promise<Answer>, signal?: AbortSignal): Promise<Answer> {
    const round = new Round();
    for await (const [node, status] of this.candidates(round, signal)) {
      try {
        const answer = await attempt(node, status);
        this.#first = this.#nodes.indexOf(node);
        return answer;
      } catch (error) {
        round.fail(node, error);
      }
    }
    throw round.error;
  }

  async #survey(node: Node, signal?: AbortSignal): Promise<Status> {
    const status = await node.status(signal);
    ensure(typeof status?.chain_id === "string", "its status is not a node's");
    this.#chainId ??= status.chain_id;
    ensure(status.chain_id === this.#chainId, `it follows chain ${status.chain_id}, not ${this.#chainId}`);
    return status;
  }
}
