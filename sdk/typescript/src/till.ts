// A till waits for one reference. It polls every node for that, and proves what they list, which costs a few kilobytes.
// Only "expired" needs a list that is proved whole.
import type { Feed, FeedEntry, Receipt } from "./api.js";
import type { ProvedClock } from "./clock.js";
import { HistoryMissingError, LegacyNodeError, NoValidatorsError, UnavailableError, type Failure } from "./errors.js";
import { freshEnd, stopwatch } from "./fresh.js";
import { ANSWER_TIMEOUT_MS, type Node } from "./node.js";
import { HEDGE_DELAY_MS } from "./nodes.js";
import { backOffMs } from "./overload.js";
import { fastByMs } from "./price.js";
import type { PaymentRequest } from "./request.js";
import { ISSUED_EARLY_MS, paidTowards } from "./request-terms.js";
import { fetchHeader } from "./run.js";
import { search } from "./search.js";
import { Deadline, pause, RETRY_PAUSE_MS } from "./time.js";
import type { StrictChain } from "./verdict.js";

const [POLL_LIMIT, SEARCH_LIMIT] = [20, 1000];
const HANDOFF_POLL_MS = 2000;
/** How long the other nodes have to list a request's payments, once one has. */
const LIST_GRACE_MS = 250;
/** The largest lead of this machine's clock that a payer waits out. */
const FAST_CLOCK_WAIT_MS_MAX = 30_000;
/**
 * How many searches in a row must lack history before a wait ends. One that fails to find the block of the request's date
 * begins too far back, and so may lack history that it does not need.
 */
const MISSES_MAX = 3;

export interface AwaitOptions {
  /** How long to wait before the outcome is `unknown`. By default it waits until the request is paid or has expired. */
  timeoutMs?: number;
  /** Aborting also makes the outcome `unknown`. */
  signal?: AbortSignal;
}

/** A finalized transfer that pays a request. */
export interface Payment {
  /** What it paid to the payee, or held for it, which is at least what was asked. */
  amount: bigint;
  receipt: Receipt;
}

export type RequestOutcome =
  /** The first payment. `others` is there if later ones were seen: refund them. */
  | (Payment & { status: "paid"; others?: Payment[] })
  /**
   * The chain is proved to hold no payment up to the request's expiry. Refund the transfers that paid too little, which
   * are `short`. A payer who ignores the expiry can still send money later.
   */
  | { status: "expired"; short: FeedEntry[] }
  /**
   * It may have been paid, or may yet be: wait again. If the cause's `errors` has a `HistoryMissingError`, first add a
   * node that goes back to the request's date.
   */
  | { status: "unknown"; cause: UnavailableError };

export async function awaitPayment(
  chain: StrictChain,
  clock: ProvedClock,
  request: PaymentRequest,
  { timeoutMs = Infinity, signal }: AwaitOptions,
  checkValidators: (signal: AbortSignal) => Promise<void>,
): Promise<RequestOutcome> {
  if (!request.reference)
    throw new Error("the request has no reference, by which its payment could be told from others");
  const calls = new Deadline(timeoutMs, signal);
  const sale = new Sale(chain, request, calls.signal);
  const watch = async (): Promise<never> => {
    for (; ; calls.signal.throwIfAborted()) {
      await checkValidators(calls.signal);
      await pause(HANDOFF_POLL_MS, calls.signal);
    }
  };
  try {
    const expiry = request.expiresMs === undefined ? [] : [sale.outlive(request.expiresMs, clock)];
    const verdict = Promise.any([...chain.nodes.all.map((node) => sale.poll(node)), ...expiry]);
    const outcome = await Promise.race([verdict, watch()]);
    if (outcome.status !== "paid") return outcome;
    const [first, ...others] = await sale.payments([{ amount: outcome.amount, receipt: outcome.receipt }]);
    return { status: "paid", ...first!, ...(others.length > 0 && { others }) };
  } catch (error) {
    if (error instanceof NoValidatorsError) throw error;
    return { status: "unknown", cause: new UnavailableError(sale.failures) };
  } finally {
    calls.end();
  }
}

/** Says that there is none only if a search proves it, or a trusted node says so. */
export async function paymentsOf(chain: StrictChain, request: PaymentRequest, signal = new AbortController().signal) {
  if (!request.reference) return [];
  const [sale, passedMs] = [new Sale(chain, request, signal), stopwatch()];
  const found = await sale.payments([]);
  if (found.length > 0) return found;
  const gap = await chain.predecessors.gapSince(request.issuedMs, signal);
  if (gap) throw gap;
  if (!chain.verifier && sale.isListed) return found;
  const aheadMs = await fastByMs(chain, signal); // The nodes' word delays the read, and makes no block fresh.
  if (aheadMs > 0 && aheadMs <= FAST_CLOCK_WAIT_MS_MAX) await pause(aheadMs, signal);
  const outcome = await sale.searchBlocks(passedMs);
  return outcome.status === "paid" ? [{ amount: outcome.amount, receipt: outcome.receipt }] : [];
}

/**
 * Is for a request that may be made again, for a sale that is paid. It puts the date back to any payment that a node lists.
 * If none can list, as before the handoff, it gives no date, which hides nothing.
 */
export async function dateOfSale(
  chain: StrictChain,
  undated: PaymentRequest,
  nowMs: number,
  signal = new AbortController().signal,
) {
  const sale = new Sale(chain, undated, signal);
  const [first] = await sale.payments([]);
  if (first) return Math.min(first.receipt.block.time_ms, nowMs);
  return sale.isAnswered ? nowMs : undefined;
}

class ShortHistoryError extends Error {}

class Sale {
  readonly failures: Failure[] = [];
  readonly #price: bigint;
  /** The nodes that have no more to tell of the past: they have listed all that they have not pruned, or are on the old rules. */
  readonly #exhausted = new Set<Node>();
  /** An earlier transfer with the reference paid for something else. */
  readonly #since: Date | undefined;
  /** The place in its block of each payment that was proved, by its id. */
  readonly #places = new Map<string, number>();
  /** How each node's listing of the payments ended. */
  #answers: PromiseSettledResult<void>[] = [];

  constructor(
    readonly chain: StrictChain,
    readonly request: PaymentRequest,
    readonly signal: AbortSignal,
  ) {
    this.#price = request.amount === "any" ? 1n : BigInt(request.amount);
    if (request.issuedMs !== undefined) this.#since = new Date(Math.max(0, request.issuedMs - ISSUED_EARLY_MS));
  }

  /** Reads one node's list for the reference, forwards from now and backwards too, until it has proved a payment. */
  poll(node: Node): Promise<RequestOutcome> {
    const [{ nodes }, { signal }] = [this.chain, this];
    const cursors = new Map(Object.entries({ oldest: "now", newest: "now" }));
    let gap: Feed["history_missing"];
    const turnPages = async () => {
      await nodes.usable(node, signal).catch((why: unknown) => {
        if (why instanceof LegacyNodeError) this.#exhausted.add(node);
        throw why;
      });
      if (!gap) this.#exhausted.delete(node);
      for (const [order, cursor] of cursors) {
        const page = await this.#page(node, order, cursor, signal);
        const paid = page.transfers.find((entry) => this.#received(entry) >= this.#price);
        if (paid) return { status: "paid" as const, ...(await this.#prove(node, paid, signal)) }; // The cursor stays, in case the receipt does not come.
        if (order === "newest" && !page.has_more) {
          cursors.delete(order);
          gap = page.history_missing;
        } else cursors.set(order, page.next_cursor);
      }
      if (!gap) return undefined;
      this.#exhausted.add(node);
      throw new Error(
        `it lists no payment from block ${gap.below_height} on; for an older one, add a node that keeps all history`,
      );
    };
    const restMs = (error: unknown) => Math.max(RETRY_PAUSE_MS, backOffMs(node.refusals, error, nodes.busyCount));
    return this.#repeat(node.url, turnPages, restMs);
  }

  /**
   * Waits for the request's expiry, and then tries until it has a verdict that rests on no node's word.
   * It gives up only if every node lacks the blocks. One that is merely down may have them.
   */
  outlive(expiresMs: number, clock: ProvedClock): Promise<RequestOutcome> {
    const attempt = async () => {
      if ((await clock.mend(this.signal)) + Date.now() < expiresMs) return undefined;
      // The search must reach the expiry, even if our clock is slow and a liar plays along.
      const { timeMs } = await freshEnd(this.chain, this.signal);
      clock.advance(timeMs);
      const outcome = timeMs > expiresMs + 1000 ? await this.searchBlocks().catch(giveUp) : undefined;
      const error =
        outcome?.status === "expired" && (await this.chain.predecessors.gapSince(this.request.issuedMs, this.signal));
      return error
        ? { status: "unknown" as const, cause: new UnavailableError([{ url: "the chain", error }]) }
        : outcome;
    };
    let misses = 0;
    const giveUp = (error: unknown): RequestOutcome => {
      const missed = error instanceof HistoryMissingError && this.#exhausted.size === this.chain.nodes.all.length;
      misses = missed ? misses + 1 : 0;
      if (misses < MISSES_MAX) throw error;
      return { status: "unknown", cause: new UnavailableError([{ url: "the chain", error }]) };
    };
    return this.#repeat("the chain", attempt, () => 1000);
  }

  /** Adds all that the nodes list and prove to the payments that are known. */
  async payments(known: Payment[]): Promise<Payment[]> {
    const [calls, { all }] = [new Deadline(ANSWER_TIMEOUT_MS, this.signal), this.chain.nodes];
    // Until some payment is known, a node that has listed one has time to prove it, however soon another has listed none.
    const proofs = new Deadline(ANSWER_TIMEOUT_MS, this.signal);
    const lists = all.map((): Payment[] => []);
    let [heard, paid] = [false, false];
    const hear = async (node: Node, i: number) => {
      await this.#listAt(node, known, lists[i]!, calls.signal, proofs.signal);
      // A search can use the longer time, since it waits longer still for its block.
      if (!heard) calls.reset(this.chain.verifier ? HEDGE_DELAY_MS : LIST_GRACE_MS);
      heard = true;
      if (paid || known.length + lists[i]!.length === 0) return;
      for (const deadline of [calls, proofs]) deadline.reset(LIST_GRACE_MS);
      paid = true;
    };
    this.#answers = await Promise.allSettled(all.map(hear));
    calls.end();
    proofs.end();
    const found = [...new Map([...lists.flat(), ...known].map((each) => [each.receipt.id, each])).values()];
    const place = ({ receipt }: Payment) => this.#places.get(receipt.id) ?? 0;
    return found.sort((a, b) => a.receipt.block.height - b.receipt.block.height || place(a) - place(b));
  }

  /** Whether some node has given a whole list. */
  get isListed(): boolean {
    return this.#answers.some(({ status }) => status === "fulfilled");
  }

  /** Whether some node has listed all that it has. */
  get isAnswered(): boolean {
    return this.#answers.some((answer) => answer.status === "fulfilled" || answer.reason instanceof ShortHistoryError);
  }

  /** Goes back through one node's list to the request's date, and fills `found` oldest first. */
  async #listAt(node: Node, known: Payment[], found: Payment[], signal: AbortSignal, proving: AbortSignal) {
    await this.chain.nodes.usable(node, signal);
    for (let cursor = "now"; ; signal.throwIfAborted()) {
      const page = await this.#page(node, "newest", cursor, signal);
      for (const entry of page.transfers) {
        if (this.#tooOld(entry)) return;
        if (this.#received(entry) < this.#price) continue;
        found.unshift(
          known.find(({ receipt }) => receipt.id === entry.id) ?? (await this.#prove(node, entry, proving)),
        );
      }
      cursor = page.next_cursor;
      if (page.has_more) continue;
      const oldest = page.history_missing?.below_height ?? 1;
      if (oldest <= 1 || known.length + found.length > 0) return;
      // The list is only its word, so its date may be too.
      const block = this.#since && (await fetchHeader(node, undefined, oldest, signal));
      if (block && block.timeMs < this.#since.getTime()) return;
      throw new ShortHistoryError(`it has no history below block ${oldest}`);
    }
  }

  #page(node: Node, order: string, cursor: string, signal: AbortSignal): Promise<Feed> {
    const query = new URLSearchParams({ reference: this.request.reference!, order, cursor, limit: `${POLL_LIMIT}` });
    const path = `/v1/accounts/${this.request.payee}/transfers?${query}`;
    return cursor === "now" ? node.current<Feed>(path, signal) : node.call<Feed>(path, { signal });
  }

  #tooOld(entry: FeedEntry): boolean {
    return this.#since !== undefined && entry.block.time_ms < this.#since.getTime();
  }

  /** Throws only once the signal has aborted, and leaves its last reason among the failures. */
  async #repeat(url: string, attempt: () => Promise<RequestOutcome | undefined>, restMs: (error: unknown) => number) {
    const failure: Failure = { url, error: new Error("it has not answered") };
    for (this.failures.push(failure); ; this.signal.throwIfAborted()) {
      let error: unknown;
      const outcome = await attempt().catch((why: unknown) => void (error = why));
      if (outcome) return outcome;
      if (!this.signal.aborted) failure.error = error ?? new Error("it lists no payment");
      await pause(restMs(error), this.signal);
    }
  }

  /** Finds the first payment, or proves that none was final when the stopwatch was started, which is then `expired`. */
  async searchBlocks(passedMs = stopwatch()): Promise<RequestOutcome> {
    const [{ payee, reference }, { signal }, short] = [this.request, this, [] as FeedEntry[]];
    const since = this.#since;
    for (let cursor: string | undefined; ;) {
      const entries = await search(
        this.chain,
        payee,
        { reference, since, cursor, limit: SEARCH_LIMIT, signal },
        passedMs,
      );
      const paid = entries.find((entry) => this.#received(entry) >= this.#price);
      if (paid)
        return { status: "paid", ...(await this.chain.nodes.any((node) => this.#prove(node, paid, signal), signal)) };
      short.push(...entries.filter((entry) => this.#received(entry) > 0n));
      if (entries.length < SEARCH_LIMIT) return { status: "expired", short };
      cursor = entries.at(-1)!.cursor;
    }
  }

  /** Returns what an entry paid towards the request. */
  #received(entry: FeedEntry): bigint {
    // A node may leave out the outcome, which would pass its entry off as a bare transfer.
    return entry.id && entry.outcome ? paidTowards(this.request, entry) : 0n;
  }

  async #prove(node: Node, entry: FeedEntry, signal: AbortSignal): Promise<Payment> {
    const proved = await this.chain.verifier?.proveEntry(node, entry, { signal });
    if (proved) this.#places.set(proved.id, proved.index);
    const receipt = proved ?? (await node.call<Receipt>(`/v1/transfers/${entry.id}/receipt`, { signal }));
    return { amount: this.#received(entry), receipt };
  }
}
