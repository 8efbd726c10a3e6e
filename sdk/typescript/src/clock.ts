// A client signs by this machine's clock, moved forward to the latest time that a finalized header has proved. An old
// header proves nothing of the present, since a node may be cut off or lying, so nothing moves it back.
import type { Status, Transfer } from "./api.js";
import { LIFETIME_MS_MAX } from "./expiry.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { fetchRun } from "./run.js";
import { Deadline, unlessAborted } from "./time.js";

/** How far this machine's clock may be from the chain's before it counts as wrong. */
export const SLACK_MS = 3000;
/** The longest for which a node's status can have been on its way, and then kept. */
const STATUS_AGE_MS_MAX = 7000;
const PROOF_TIMEOUT_MS = 3000;
/** How long a node is not asked again, once it has named a later time and not proved it. */
const PROOF_REST_MS = 60_000;

interface Claim {
  node: Node;
  status?: Status;
}

export class ProvedClock {
  /** The proved time, less the monotonic clock's. So setting the machine's clock right is not counted twice. */
  #originMs = -Infinity;
  /** The date of the newest proved header, or zero. */
  #newestMs = 0;
  /** What the nodes said last, and when. */
  #claims: Claim[] = [];
  #claimedMs = 0;
  /** All callers share it, so that none signs by the wrong time meanwhile. */
  #asking: Promise<void> | undefined;
  readonly #restedMs = new Map<Node, number>();

  constructor(
    readonly nodes: Nodes,
    readonly verifier: Verifier | undefined,
  ) {}

  /** Returns how far this machine's clock is proved to be slow. A node that only claims so costs 3 s, once a minute. */
  async mend(signal?: AbortSignal): Promise<number> {
    this.#claims = await this.nodes.ranked(signal).catch(() => []);
    this.#claimedMs = performance.now();
    const claimants = this.#claims.filter(
      (claim) => this.#isBehind(claim) && performance.now() >= (this.#restedMs.get(claim.node) ?? 0),
    );
    if (claimants.length > 0) {
      this.#asking ??= this.#prove(claimants).finally(() => (this.#asking = undefined));
      await unlessAborted(this.#asking, signal);
    }
    return this.#leadMs;
  }

  /**
   * Refuses a transfer that all the nodes would turn away as too far ahead. It could otherwise be paid an hour later, when
   * its payer had given it up. One node's word stops no payment.
   */
  ensureNotFast({ expires_at_ms }: Transfer): void {
    const theirsMs = this.nodes.all.map((node) => this.#claims.find((claim) => claim.node === node)?.status?.time_ms);
    const latestMs = Math.max(...theirsMs.map((ms) => ms || Infinity)) + performance.now() - this.#claimedMs;
    if (expires_at_ms > latestMs + STATUS_AGE_MS_MAX + SLACK_MS + LIFETIME_MS_MAX)
      throw new Error(`no node would take the transfer${blameFastClock(Date.now(), latestMs)}`);
  }

  /**
   * Returns a time, no later than the wanted one, that every block to come is dated after. If no block is proved it can
   * only allow for the hour by which a miner may date a payment back. It asks the nodes that `mend` found.
   */
  async reached(wantedMs: number, signal?: AbortSignal): Promise<number> {
    const enough = () => this.#newestMs >= wantedMs;
    if (!enough()) await unlessAborted(this.#ask(this.#claims, enough), signal);
    return Math.min(wantedMs, this.#newestMs || wantedMs - LIFETIME_MS_MAX);
  }

  /** Whether a proved block is dated no earlier than that. */
  proves(timeMs: number): boolean {
    return this.#newestMs > 0 && timeMs <= this.#newestMs;
  }

  advance(provedMs: number): void {
    this.#newestMs = Math.max(this.#newestMs, provedMs);
    this.#originMs = Math.max(this.#originMs, provedMs - performance.now());
  }

  /** Returns a clock that is never behind the proved time. */
  atLeast(clock: () => number): () => number {
    return () => (this.#leadMs > 0 ? Math.max(clock(), Date.now() + this.#leadMs) : clock());
  }

  /** It is in whole seconds, so that it does not jitter. */
  get #leadMs(): number {
    return Math.max(0, 1000 * Math.floor((this.#originMs + performance.now() - Date.now()) / 1000));
  }

  #isBehind({ status }: Claim): boolean {
    return (status?.finalized?.time_ms ?? 0) > Date.now() + this.#leadMs + SLACK_MS;
  }

  /** Has the nodes prove their finalized blocks, until those that have come are enough. */
  async #ask(claimants: Claim[], enough: () => boolean): Promise<void> {
    const calls = new Deadline(PROOF_TIMEOUT_MS);
    const ask = async ({ node }: Claim) => {
      const last = (await fetchRun(node, this.verifier, "finalized", calls.signal)).at(-1);
      if (last) this.advance(Number(last.header.timeMs));
      if (enough()) calls.end();
    };
    await Promise.allSettled(claimants.map(ask));
    calls.end();
  }

  async #prove(claimants: Claim[]): Promise<void> {
    const unproved = () => claimants.filter((claim) => this.#isBehind(claim));
    await this.#ask(claimants, () => unproved().length === 0);
    for (const { node } of unproved()) this.#restedMs.set(node, performance.now() + PROOF_REST_MS);
  }
}

/** Returns a remark for the end of an error, if this machine's clock is well ahead of a node's. */
export function blameFastClock(oursMs: number, theirsMs: number | undefined): string {
  if (!(theirsMs && oursMs - theirsMs > SLACK_MS)) return "";
  return `; this machine's clock is ${Math.round((oursMs - theirsMs) / 1000)} s ahead of the node's, so check that it is right`;
}
