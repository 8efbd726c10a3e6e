// Pays each thing once. A payment has a name, and a name has one signed transfer at a time, which is on the disk before it is
// sent. Every tab sends that one, until its outcome is proved. Only then can the name be given another.
import type { Client, Outcome, Receipt, Transfer } from "../src/index.js";
import { transferId } from "../src/index.js";
import { Database, resultOf } from "./database.js";
import { sleep } from "./dom.js";
import type { Site } from "./site.js";

const RESEND_MS = 2000;

/** A transfer that this browser has signed, or has seen proved. */
export interface Saved {
  id: string;
  transfer: Transfer;
  /** When it was signed, or else the date of its block. */
  timeMs: number;
  /** What its request called the payee. */
  label?: string;
  /** It has been checked. Without one the transfer may yet apply. */
  receipt?: Receipt;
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
    for (const saved of await payments.all()) payments.settle(saved).catch(console.error);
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
   * Saves a transfer under a name, and returns the one to send. That is another if the name has had one since `last`, which
   * is the settled one that the payer was shown, if any.
   */
  async claim(name: string, last: Saved | undefined, transfer: Transfer, label?: string): Promise<Saved> {
    if (last && !last.receipt) return last;
    const saved: Saved = { id: transferId(this.chainId, transfer), transfer, timeMs: Date.now(), label };
    return this.database.change(async (store) => {
      const current = await resultOf<string | undefined>(store("names").get(name));
      if (current !== last?.id) return resultOf<Saved>(store("transfers").get(current!));
      store("transfers").put(saved, saved.id);
      store("names").put(saved.id, name);
      return saved;
    });
  }

  readonly #settling = new Map<string, { done: Promise<Saved>; onDelay?: (outcome: Outcome) => void }>();

  /** Sends a transfer until its outcome is proved, however long that takes. */
  settle(saved: Saved, onDelay?: (outcome: Outcome) => void): Promise<Saved> {
    if (saved.receipt) return Promise.resolve(saved);
    const send = async () => {
      for (; ; await sleep(RESEND_MS)) {
        const outcome = await this.client.settle(saved.transfer);
        if (outcome.final) return this.keep(outcome.receipt!);
        this.#settling.get(saved.id)?.onDelay?.(outcome);
      }
    };
    const done = this.#settling.get(saved.id)?.done ?? send().finally(() => this.#settling.delete(saved.id));
    this.#settling.set(saved.id, { done, onDelay });
    return done;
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
