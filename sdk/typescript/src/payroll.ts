// A payroll is signed a batch at a time, so that no transfer ages while it waits. Each batch is saved before it is sent,
// under a name that every run derives alike, and what is sent is what was saved first.
import type { Transfer } from "./api.js";
import { BATCH_TRANSFERS, Batcher, claimId, tell, type Member } from "./batch.js";
import { ensure, messageOf, UnavailableError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { NoRoomForSaltError } from "./salt.js";
import { Tally, TIMEOUT_MS_DEFAULT, type Outcome } from "./settle.js";
import { Deadline, giveWay } from "./time.js";
import { checkTransfer, newReference, pays, type BundleOrder, type Order } from "./transfer.js";

/**
 * How many of a row's transfers may expire before it is rejected. What has been saved depends on it, and on the size of
 * a batch, so every library and release must use the same.
 */
const ATTEMPTS_MAX = 8;

export const SAVED_FOR_OTHERS =
  "what was saved is for other orders; give the same ones, or save each new payment in its own place";

/**
 * An earlier release may have saved an order whose memo has no room for a salt. A save cannot be read without a write, so it
 * is offered this, which nobody has signed. Any other error is thrown again.
 */
export function blankAfter(refusal: unknown, payer: string): Transfer {
  if (!(refusal instanceof NoRoomForSaltError)) throw refusal;
  return {
    payer,
    payee: payer,
    amount: "1",
    fee: "0",
    expires_at_ms: 0,
    reference: newReference(),
    signature: "00".repeat(64),
  };
}

export const isBlank = (saved?: Transfer): boolean => saved?.expires_at_ms === 0 && saved.payee === saved.payer;

export interface PayAllOptions {
  /**
   * Stores one part of this payroll durably, unless something is stored under that name, and returns what is stored.
   * In SQL that is INSERT … ON CONFLICT DO NOTHING, and then SELECT.
   */
  save: (transfers: Transfer[], part: string) => Transfer[] | Promise<Transfer[]>;
  /** How long to go on while nothing is sent and no row has an outcome. Defaults to a minute, and may be `Infinity`. */
  timeoutMs?: number;
  /** Aborting makes the rows that are left `unknown`. */
  signal?: AbortSignal;
  /** Is told each outcome as soon as there is one. A row that was never reached has none. */
  onOutcome?: (outcome: Outcome, index: number) => void;
}

/** How many rows ended in each way. Those that were never reached are `unknown`, since another run may have paid them. */
export interface Totals {
  finalized: number;
  rejected: number;
  unknown: number;
}

interface Row {
  index: number;
  order: Order;
}

/** A reader may use its object again, and any array in it. */
function copyOf(order: Order & Partial<BundleOrder>): Order {
  const { memo, steps, cosigners } = order;
  return {
    ...order,
    memo: memo instanceof Uint8Array ? new Uint8Array(memo) : memo,
    ...(steps && { steps: structuredClone(steps) }),
    ...(cosigners && { cosigners: [...cosigners] }),
  };
}

export class Payroll {
  readonly #totals: Totals = { finalized: 0, rejected: 0, unknown: 0 };
  readonly #deadline: Deadline;
  readonly #batcher: Batcher;
  readonly #batches = new Set<Promise<void>>();
  /** The ids of the rows that bring a reference. What was saved for two of them may lack a salt, and be one transfer. */
  readonly #rows = new Map<string, number>();

  constructor(
    readonly nodes: Nodes,
    verifier: Verifier | undefined,
    readonly payer: string,
    readonly sign: (orders: Order[]) => Promise<Transfer[]>,
    readonly options: PayAllOptions,
  ) {
    this.#deadline = new Deadline(Infinity, options.signal);
    this.#batcher = new Batcher(nodes, verifier, this.#deadline, (outcome, index) => {
      if (outcome.final) {
        this.#totals[outcome.status]++;
        this.#totals.unknown--;
      }
      this.#noteProgress();
      tell(options.onOutcome, outcome, index);
    });
  }

  async pay(orders: Iterable<Order> | AsyncIterable<Order>): Promise<Totals> {
    try {
      const rows: Row[] = [];
      let index = 0;
      for await (const order of orders) {
        this.#totals.unknown++;
        if (rows.push({ index: index++, order: copyOf(order) }) === BATCH_TRANSFERS) await this.#begin(rows.splice(0));
      }
      if (rows.length > 0) await this.#begin(rows);
    } finally {
      await Promise.all(this.#batches);
      this.#deadline.end();
    }
    return this.#totals;
  }

  /** Time runs only while something is out, so that a slow signer or reader is not taken for a stall. */
  #noteProgress(): void {
    this.#deadline.reset(this.#batches.size > 0 ? (this.options.timeoutMs ?? TIMEOUT_MS_DEFAULT) : Infinity);
  }

  async #begin(rows: Row[]): Promise<void> {
    if (!this.#deadline.signal.aborted) await this.#batcher.takePlaces(rows);
    const members = await this.#prepare(rows, 0).catch((cause: unknown) => {
      if (this.#deadline.signal.aborted) return undefined;
      throw new Error(`this call sent nothing from row ${rows[0]!.index} on: ${messageOf(cause)}`, { cause });
    });
    if (!members) return;
    const batch = this.#settle(rows, members, 0).finally(() => (this.#batches.delete(batch), this.#noteProgress()));
    this.#batches.add(batch);
    this.#noteProgress();
  }

  /** Rows that were corrected after a blank took their place go under a second name. */
  async #signAndSave(rows: Row[], part: string): Promise<Transfer[]> {
    let refusal: unknown;
    const signed = await this.sign(rows.map(({ order }) => order)).catch((error: unknown) => [
      blankAfter((refusal = error), this.payer),
    ]);
    const saved = await this.options.save(signed, part);
    if (saved?.length !== 1 || !isBlank(saved[0])) return saved;
    if (refusal) throw refusal;
    return this.options.save(signed, `${part}-corrected`);
  }

  /** Signs rows, and returns what is saved for them, which may be another run's. */
  async #prepare(rows: Row[], attempt: number): Promise<Member[]> {
    this.#deadline.signal.throwIfAborted();
    const saved = await this.#signAndSave(rows, `${Math.floor(rows[0]!.index / BATCH_TRANSFERS)}-${attempt}`);
    const [chainId, payer] = [this.nodes.chainId!, this.payer];
    ensure(Array.isArray(saved), "save must return the transfers that are stored");
    ensure(
      saved.length === rows.length && rows.every(({ order }, i) => pays(saved[i]!, payer, order)),
      SAVED_FOR_OTHERS,
    );
    const members: Member[] = [];
    for (const [i, { index, order }] of rows.entries()) {
      await giveWay();
      const id = checkTransfer(chainId, saved[i]!);
      if (order.reference) claimId(this.#rows, id, index);
      members.push({ index, id, transfer: saved[i]!, tally: new Tally(this.nodes.all) });
    }
    return members;
  }

  /** Makes the next attempt only once all of this one are final. Every run then finds the same rows expired. */
  async #settle(rows: Row[], members: Member[], attempt: number): Promise<void> {
    const expired = new Map<number, Outcome>();
    let cause: UnavailableError | undefined;
    await this.#batcher.send(members, (outcome, index) => {
      if (outcome.status === "unknown") cause = outcome.cause;
      const again = outcome.status === "rejected" && outcome.reason === "expired" && attempt + 1 < ATTEMPTS_MAX;
      if (again) expired.set(index, outcome);
      else this.#batcher.finish(outcome, index);
    });
    if (expired.size > 0 && !cause) {
      const left = rows.filter(({ index }) => expired.has(index));
      const next = await this.#prepare(left, attempt + 1).catch((error: unknown) => {
        if (!(error instanceof NoRoomForSaltError)) cause = new UnavailableError([{ url: "signing it anew", error }]);
      });
      if (next) return this.#settle(left, next, attempt + 1);
    }
    // Another run may pay them, unless a blank has taken the next attempt's place.
    for (const [index, outcome] of expired) {
      const { id, transfer } = outcome;
      this.#batcher.finish(cause ? { status: "unknown", final: false, id, transfer, cause } : outcome, index);
    }
  }
}
