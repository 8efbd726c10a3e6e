// Pays each thing once. A payment has a name, and a name has one signed transfer at a time, which is on the disk before it is
// sent. Every tab sends that one, until its outcome is proved, and never once someone else has paid its request.
import { misusesReserved } from "../src/bundle.js";
import type { Client, PaymentRequest, Receipt, Transfer } from "../src/index.js";
import { parseRequest, transferId } from "../src/index.js";
import { Database, resultOf } from "./database.js";
import { sleep } from "./dom.js";
import { stepsOf } from "./effects.js";
import type { Site } from "./site.js";

const RESEND_MS = 2000;
/** How long a transfer is sent for, before the nodes are asked again whether someone else has paid. */
const SENDING_MS = 5000;
/** The most by which the clock that dated a saved transfer can have been fast, since no node would have taken it otherwise. */
const CLOCK_LEAD_MS_MAX = 3_600_000;

/** A transfer that this browser has signed, or has seen proved. */
export interface Saved {
  id: string;
  transfer: Transfer;
  /** When it was signed, or else the date of its block. */
  timeMs: number;
  /** What its request called the payee. */
  label?: string;
  /** The request that it pays. The first release did not save it. */
  request?: string;
  /** It has been checked. Without one the transfer may yet apply. */
  receipt?: Receipt;
}

/** Why a transfer has no outcome yet. */
export interface Delay {
  unfunded?: boolean;
  /** The receipt of another's payment of its request. Ours is then only looked up, until it has expired. */
  paidByAnother?: Receipt;
}

export const savedOf = (receipt: Receipt): Saved => {
  return { id: receipt.id, transfer: receipt.transfer, timeMs: receipt.block.time_ms, receipt };
};

export class Payments {
  private constructor(
    readonly client: Client,
    readonly chainId: string,
    readonly address: string,
    readonly database: Database,
  ) {}

  /** It goes on with whatever a closed tab left unsettled. */
  static async open({ client, chainId }: Site, address: string): Promise<Payments> {
    const database = await Database.open(`payments/${chainId}/${address}`, "transfers", "names");
    const payments = new Payments(client, chainId, address, database);
    for (const saved of await payments.all()) {
      // The first release signed such bundles. No node reads one, so it can neither apply nor be proved to have expired.
      if (saved.transfer.bundle?.steps.some(misusesReserved))
        await database.change((store) => void store("transfers").delete(saved.id));
      else payments.settle(saved).catch(console.error);
    }
    return payments;
  }

  /** Newest first. */
  async all(): Promise<Saved[]> {
    return (await this.database.all<Saved>("transfers")).sort((a, b) => b.timeMs - a.timeMs);
  }

  byId(id: string): Promise<Saved | undefined> {
    return this.database.get("transfers", id);
  }

  async named(name: string): Promise<Saved | undefined> {
    const id = await this.database.get<string>("names", name);
    return id === undefined ? undefined : this.byId(id);
  }

  /**
   * Saves a transfer that has just been signed under a name, begins to send it, and returns it. It returns another if the name
   * has had one since `last`, which is the one that the payer has chosen to replace, if any.
   */
  async claim(
    name: string,
    last: Saved | undefined,
    signed: Pick<Saved, "transfer" | "label" | "request">,
  ): Promise<Saved> {
    const saved: Saved = { ...signed, id: transferId(this.chainId, signed.transfer), timeMs: Date.now() };
    const standing = await this.database.change(async (store) => {
      const id = await resultOf<string | undefined>(store("names").get(name));
      const other = id && id !== last?.id && (await resultOf<Saved | undefined>(store("transfers").get(id)));
      if (other) return other;
      store("transfers").put(saved, saved.id);
      store("names").put(saved.id, name);
      return saved;
    });
    this.#begin(standing, standing === saved).done.catch(console.error);
    return standing;
  }

  readonly #settling = new Map<string, { done: Promise<Saved>; delay?: Delay; onDelay?: (delay: Delay) => void }>();
  /** The ids of the transfers that this tab has sent since it was loaded. */
  readonly sent = new Set<string>();

  /**
   * Goes on until a transfer's outcome is proved, however long that takes. It returns one with no receipt only if that is
   * past its expiry and the nodes no longer have its history.
   */
  settle(saved: Saved, onDelay?: (delay: Delay) => void): Promise<Saved> {
    if (saved.receipt) return Promise.resolve(saved);
    const settling = this.#begin(saved, false);
    if (onDelay) settling.onDelay = onDelay;
    if (settling.delay) onDelay?.(settling.delay);
    return settling.done;
  }

  #begin(saved: Saved, isNew: boolean) {
    const { id } = saved;
    if (!this.#settling.has(id))
      this.#settling.set(id, { done: this.#pursue(saved, isNew).finally(() => this.#settling.delete(id)) });
    return this.#settling.get(id)!;
  }

  /** A transfer that `isNew` was signed just after the nodes said that its request is unpaid. */
  async #pursue(saved: Saved, isNew: boolean): Promise<Saved> {
    const { id, transfer } = saved;
    const delay: Delay = {};
    for (let maySend = isNew; !saved.receipt; maySend = false) {
      let harmless = false;
      if (!maySend) {
        const known = await this.client.outcome(transfer);
        if (known.final && known.receipt) return this.keep(known.receipt);
        const forgotten = known.status === "unknown" && known.cause.has("history_unavailable");
        if (forgotten && (await this.isExpired(saved))) break;
        // One that is proved to have expired can do no harm, and only sending it brings its receipt.
        harmless = known.final;
        maySend = !harmless && !delay.paidByAnother && (await this.#isStillDue(saved, delay));
      }
      if (maySend) this.sent.add(id);
      if (maySend || harmless) {
        const outcome = await this.client.settle(transfer, { timeoutMs: SENDING_MS });
        if (outcome.final) return this.keep(outcome.receipt!);
        delay.unfunded = outcome.status === "unknown" && outcome.cause.has("unfunded");
      }
      Object.assign(this.#settling.get(id)!, { delay }).onDelay?.(delay);
      await sleep(RESEND_MS);
    }
    return saved;
  }

  async #isStillDue(saved: Saved, delay: Delay): Promise<boolean> {
    try {
      delay.paidByAnother = await this.paidByAnother(saved);
      return !delay.paidByAnother;
    } catch (error) {
      console.warn(error);
      return false;
    }
  }

  async isExpired({ transfer }: Saved): Promise<boolean> {
    return (await this.client.now()) > transfer.expires_at_ms;
  }

  /**
   * Returns the receipt of another transfer that pays the request of one of ours. It throws if the nodes cannot tell.
   * What came long before the signing was asked about then, and may have been pruned.
   */
  async paidByAnother(saved: Saved): Promise<Receipt | undefined> {
    const request = this.#requestOf(saved);
    if (!request?.reference) return undefined;
    const issuedMs = Math.max(request.issuedMs ?? 0, saved.timeMs - CLOCK_LEAD_MS_MAX);
    const found = await this.client.paymentsOf(this.client.request({ ...request, issuedMs }));
    return found.find(({ receipt }) => receipt.id !== saved.id)?.receipt;
  }

  /** If none was saved, the transfer's first step stands for it. */
  #requestOf({ request, transfer }: Saved): PaymentRequest | undefined {
    if (request) return parseRequest(this.chainId, request);
    const { kind, from, to, amount, deadline_ms } = stepsOf(transfer)[0]!;
    if (from !== this.address || !["pay", "hold"].includes(kind)) return undefined;
    return { payee: to, amount, reference: transfer.reference, holdUntilMs: deadline_ms };
  }

  /** Takes a receipt that has been checked. */
  keep(receipt: Receipt): Promise<Saved> {
    return this.database.change(async (store) => {
      const saved = { ...savedOf(receipt), ...(await resultOf<Saved>(store("transfers").get(receipt.id))), receipt };
      store("transfers").put(saved, saved.id);
      return saved;
    });
  }

  /** Fetches and keeps the receipts of the account's latest transfers. */
  async catchUp(limit: number, signal: AbortSignal): Promise<void> {
    const known = new Set((await this.all()).filter(({ receipt }) => receipt).map(({ id }) => id));
    for (const receipt of await this.client.recent(this.address, { limit, known, signal })) await this.keep(receipt);
  }
}
