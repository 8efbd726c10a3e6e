import type { Eras, FeedEntry, FinalityAnswer, Receipt, Transfer } from "../api.js";
import { alike, holdsOpenedBy } from "../bundle.js";
import { fromDecimal, fromHex, toHex } from "../bytes.js";
import { ensure, hasCode, InvalidReceiptError, messageOf, NoValidatorsError, orInvalid } from "../errors.js";
import { OtherEraError } from "../errors.js";
import { Deadline } from "../time.js";
import { unsalted } from "../salt.js";
import { bare, transferId } from "../transfer.js";
import type { LedgerHeader } from "./header.js";
import { chainIdOf, unambiguous, type NetworkFile } from "./network.js";
import {
  ancestorLeaf,
  Ancestry,
  openBlockProof,
  openReceipt,
  replaceEnd,
  stateOf,
  type BlockProof,
  type ProvedState,
} from "./proof.js";
import { NEWEST_VERSION } from "../rules.js";
import { Trust, WARN_EVERY_MS, type VerifierOptions } from "./trust.js";

/** About the shortest that an era can be. */
const FOLLOW_EVERY_MS = 30_000;
/** Keeps a checkpoint fresh on a network whose withdrawal delay is only minutes. */
const FOLLOWS_PER_LIFETIME = 8;
/** Over two eras, so a checkpoint that is older can nearly always be renewed. */
const RENEW_AFTER_MS = 6 * 60 * 60_000;
/** What a frozen node costs, if no other has anything recent. */
const RENEW_TIMEOUT_MS = 5000;

/** One node, which need not be trusted. */
export interface Source {
  call<Answer>(path: string, options: { signal?: AbortSignal; long?: boolean; body?: string }): Promise<Answer>;
}

export interface ProveOptions {
  /** The receipt, if it came with a status. Otherwise it is fetched from the node. */
  given?: Receipt;
  signal?: AbortSignal;
}

/**
 * A receipt that a verifier has accepted. Its outcome is final, and need not be that the money moved.
 * `index` is the transfer's place in its block. It is not enumerable, so this is stored as a plain receipt.
 */
export type Proved = Receipt & { readonly index: number };

/** The least fee under the newest rules that this library knows. */
export const newestMinFee = (genesisFee: bigint): bigint => (genesisFee + 9n) / 10n;

/**
 * Proves outcomes, trusting no node. It takes the word only of the newest validators that it knows,
 * and only while they must still have stake to lose.
 *
 * No error is a verdict on a transfer. An `InvalidReceiptError` means that whoever gave the proof is lying.
 */
export class Verifier {
  readonly chainId: string;
  readonly #predecessors: NonNullable<NetworkFile["predecessors"]>;
  readonly #genesisFee: bigint;
  readonly #options: VerifierOptions;
  /** Undefined if the network file has no validators. */
  readonly #trust: Trust | undefined;
  /** When {@link renew} last asked the nodes. */
  #renewedMs = -Infinity;
  #warnedMs = -Infinity;

  /** Get the network file from a source that you trust, and not from a node. */
  constructor(file: NetworkFile, options: VerifierOptions = {}) {
    file = unambiguous(file);
    this.chainId = options.chainId ?? chainIdOf(file);
    this.#genesisFee = fromDecimal("the least fee", file.genesis.min_fee);
    this.#options = options;
    this.#predecessors = file.predecessors ?? [];
    this.#trust = file.handoff?.beacon && new Trust(this.chainId, file, options);
  }

  /**
   * Resolves if the verifier can prove anything: ask before signing. It calls no node.
   *
   * @throws `NoValidatorsError` if nothing can be final yet, `StaleCheckpointError` or `NewerRulesError`.
   */
  async ready(): Promise<void> {
    await this.#trusted();
  }

  /**
   * The least fee under the newest rules that the verifier has proof of. Version 2 made it a tenth of the
   * network file's. It has only ever fallen, so a verifier that is behind names one that is still enough.
   */
  get minFee(): bigint {
    return (this.#trust?.version ?? 1) < 2 ? this.#genesisFee : newestMinFee(this.#genesisFee);
  }

  /** Warns if a node gives notice of rules under which the verifier would stop. That is only its word, so nothing else depends on it. */
  heed(notice: Eras["notice"]): void {
    const version = Number(notice?.version);
    if (!(version > NEWEST_VERSION) || Math.abs(Date.now() - this.#warnedMs) < WARN_EVERY_MS) return;
    this.#warnedMs = Date.now();
    (this.#options.onNotice ?? console.warn)(
      `Larchmont: a node says that version ${version} of the rules is coming, as soon as ` +
        `${new Date(Number(notice?.at_ms)).toJSON()}. This library can then prove nothing, so install a newer release.`,
    );
  }

  /** Returns the final outcome of a signed transfer: applied, declined or expired. */
  async prove(node: Source, transfer: Transfer, options: ProveOptions = {}): Promise<Proved> {
    if (transfer.bundle && !options.given) {
      // It may be too long for a URL.
      const call = { body: JSON.stringify(bare(transfer)), signal: options.signal };
      options = { ...options, given: await node.call<Receipt>("/v1/receipts", call) };
    }
    const query = `?transfer=${encodeURIComponent(JSON.stringify(bare(transfer)))}`;
    return this.#prove(node, transferId(this.chainId, transfer), query, options);
  }

  /** Is {@link prove} for a caller who has only the id. A node cannot then prove an expiry. */
  async proveId(node: Source, id: string, options: ProveOptions = {}): Promise<Proved> {
    fromHex("a transfer's id", id, 32);
    return this.#prove(node, id, "", options);
  }

  /** Is {@link prove} for an entry of a feed. It checks all of the entry but its cursor. */
  async proveEntry(node: Source, entry: FeedEntry, options: ProveOptions = {}): Promise<Proved> {
    ensure(entry.kind === "transfer" && entry.id, "only a transfer has a receipt");
    const proved = await this.proveId(node, entry.id, options);
    const { transfer, block, outcome } = proved;
    const same =
      (["payer", "payee", "amount", "fee", "reference"] as const).every((field) => entry[field] === transfer[field]) &&
      (["view", "height", "hash", "time_ms"] as const).every((field) => entry.block?.[field] === block[field]) &&
      [transfer.memo ?? "", unsalted(transfer.memo)].includes(entry.memo ?? "") && // A webhook's has no salt.
      alike(entry.steps, transfer.bundle?.steps) &&
      !entry.steps === !transfer.bundle &&
      !("bundle" in entry) && // A reader of both entries and transfers would take its steps for the proved ones.
      alike(entry.holds, outcome === "applied" ? holdsOpenedBy(transfer) : []) &&
      outcome !== "expired" &&
      entry.outcome === outcome;
    if (!same) throw new InvalidReceiptError("the feed's entry differs from the transfer that it proves");
    return proved;
  }

  /**
   * Checks a receipt for whichever transfer it names. Read one from text with `parseReceipt`. Compare
   * its outcome, payee, amount and reference with what you expected.
   *
   * The node is called only if the receipt is not signed by the validators that the verifier knows.
   * A receipt from before their time is tied to a new finalization, and returned so.
   */
  async verify(node: Source | undefined, receipt: Receipt, signal?: AbortSignal): Promise<Proved> {
    // What needs no validators comes first, so that a plainly false receipt is called so and fetches nothing.
    const old = this.#predecessors.find(({ chain_id }) => chain_id === receipt?.chain_id && chain_id !== this.chainId);
    if (old)
      throw new Error(
        "the receipt is from before the network was launched again, so check it with the old network file. " +
          `This chain's balances have what was paid there up to block ${old.block.height}`,
      );
    const opened = orInvalid(() => openReceipt(this.chainId, receipt));
    const copy = structuredClone(receipt);
    const ancestry = await this.#confirm(node, opened, signal);
    copy.era = ancestry.finality.era;
    copy.proof = toHex(replaceEnd(opened.bytes, opened.ancestry.bytes, ancestry.bytes));
    return Object.defineProperty(copy, "index", { value: opened.index }) as Proved;
  }

  /** Checks the encoded proof that a block is final, as {@link verify} does a receipt, and returns its header. */
  async verifyBlock(node: Source | undefined, proof: Uint8Array, signal?: AbortSignal): Promise<LedgerHeader> {
    const opened = orInvalid(() => openBlockProof(proof));
    await this.#confirm(node, opened, signal);
    return opened.block;
  }

  /** Is {@link verifyBlock} for a proof of rows. The result has the root of the state after its block. */
  async verifyState(node: Source | undefined, proof: Uint8Array, signal?: AbortSignal): Promise<ProvedState> {
    const opened = orInvalid(() => openBlockProof(proof));
    const [{ block, ancestry }, state] = [opened, orInvalid(() => stateOf(opened))];
    // It is the header with the root that must be confirmed. An ancestor's would leave that to retired keys.
    await this.#confirm(node, { block: block.rootTrails ? ancestry.final : block, ancestry }, signal);
    return state;
  }

  /** Follows the validators as far as one node can prove, and saves the checkpoint. */
  async catchUp(node: Source, signal?: AbortSignal): Promise<void> {
    await this.#followTo(node, Infinity, signal);
    // The newest finalization dates the checkpoint. Before the handoff only the eras do.
    await this.#fetchAncestry(node, undefined, signal).catch((error: unknown) => {
      if (!hasCode(error, "no_finality_yet")) throw error;
    });
  }

  /**
   * Keeps the checkpoint fresh until the signal aborts. It asks every node, each at its own pace, so that
   * none can hold the verifier back. It does not keep a process alive.
   */
  async follow(nodes: readonly Source[], signal?: AbortSignal): Promise<void> {
    if (!this.#trust) return;
    const pauseMs = followPauseMs(this.#trust);
    const through = async (node: Source) => {
      while (!signal?.aborted) {
        await this.catchUp(node, signal).catch((error: unknown) => signal?.aborted || this.#options.onError?.(error));
        await idle(pauseMs, signal);
      }
    };
    await Promise.all(nodes.map(through));
  }

  /**
   * Is {@link follow} for a program that runs only now and then. If the checkpoint is some hours old, it asks every node
   * until one has made it recent. It tries no more often than `follow` does, and throws only as {@link ready} does.
   */
  async renew(nodes: readonly Source[], signal?: AbortSignal): Promise<void> {
    const trust = await this.#trusted();
    const aging = () => trust.ageMs > Math.min(RENEW_AFTER_MS, trust.lifetimeMs / 4);
    if (!aging() || Math.abs(Date.now() - this.#renewedMs) < followPauseMs(trust)) return;
    this.#renewedMs = Date.now();
    const calls = new Deadline(RENEW_TIMEOUT_MS, signal);
    const through = (node: Source) => this.catchUp(node, calls.signal).finally(() => aging() || calls.end());
    await Promise.allSettled(nodes.map(through));
    calls.end();
    await trust.ready();
  }

  async #trusted(): Promise<Trust> {
    if (!this.#trust) throw new NoValidatorsError("get the current network file, which has a handoff.beacon section");
    await this.#trust.ready();
    return this.#trust;
  }

  async #prove(node: Source, id: string, query: string, { given, signal }: ProveOptions): Promise<Proved> {
    const receipt = given ?? (await node.call<Receipt>(`/v1/transfers/${id}/receipt${query}`, { signal }));
    if (receipt?.id !== id) throw new InvalidReceiptError("it is for another transfer");
    return this.verify(node, receipt, signal);
  }

  /** Has the validators in office vouch for a block. Retired keys can forge the past, so their word is not taken. */
  async #confirm(node: Source | undefined, { block, ancestry }: BlockProof, signal?: AbortSignal): Promise<Ancestry> {
    try {
      return await this.#finalized(node, ancestry, signal);
    } catch (error) {
      if (!node || !(error instanceof OtherEraError && error.signers === "retired")) throw error;
    }
    const fresh = await this.#fetchAncestry(node, block.height, signal).catch((error: unknown) => {
      throw new OtherEraError("retired", error); // The fault is the node's, so it must not mark the proof as false.
    });
    if (fresh.leaf === ancestorLeaf(block)) return fresh.ancestry;
    throw new InvalidReceiptError(`the finalized chain has another block at height ${block.height}`);
  }

  /** Returns the leaf of the block that is final at a height, or of the newest, with its checked proof. */
  async #fetchAncestry(node: Source, height: bigint | undefined, signal?: AbortSignal) {
    const query = height === undefined ? "" : `?height=${height}`;
    const { leaf, proof } = await node.call<FinalityAnswer>(`/v1/finality${query}`, { signal });
    const ancestry = orInvalid(() => new Ancestry(fromHex("its proof", proof)));
    orInvalid(() => ancestry.check(height ?? ancestry.final.height, leaf));
    return { leaf, ancestry: await this.#finalized(node, ancestry, signal) };
  }

  async #finalized(node: Source | undefined, ancestry: Ancestry, signal?: AbortSignal): Promise<Ancestry> {
    const trust = await this.#trusted();
    if (node && ancestry.finality.era > trust.era) await this.#followTo(node, ancestry.finality.era, signal);
    const finality = trust.check(ancestry.finality);
    await trust.save();
    return finality === ancestry.finality ? ancestry : ancestry.under(finality);
  }

  /**
   * Follows the eras one by one until it reaches that one, or the node has no more. It never skips one:
   * signatures are checked against sums of keys, so one invented key could cancel all the others.
   */
  async #followTo(node: Source, wanted: number, signal?: AbortSignal): Promise<void> {
    const trust = await this.#trusted();
    try {
      for (let era = trust.era; era < wanted; era = trust.era) {
        const { changes, current, notice } = await node.call<Eras>(`/v1/eras?from=${era}`, { signal, long: true });
        this.heed(notice);
        for (const change of changes) {
          await trust.ready();
          try {
            trust.step(era++, change);
          } catch (cause) {
            throw new Error(`the proof that closes era ${era - 1} is false: ${messageOf(cause)}`, {
              cause: new InvalidReceiptError(cause), // It shows that the node lies, and not that the receipt is false.
            });
          }
          // Each step takes tens of milliseconds, and the process has other things to do.
          await new Promise((resolve) => setTimeout(resolve));
        }
        if (!(changes.length > 0 && era < current)) return;
      }
    } finally {
      await trust.save();
    }
  }
}

function followPauseMs({ lifetimeMs }: Trust): number {
  return Math.max(1000, Math.min(FOLLOW_EVERY_MS, lifetimeMs / FOLLOWS_PER_LIFETIME));
}

/** Resolves after a time, or as soon as the signal aborts. Unlike a pause, it lets Node exit meanwhile. */
function idle(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => (clearTimeout(timer), signal?.removeEventListener("abort", end), resolve());
    const timer = setTimeout(end, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", end);
    if (!signal?.aborted) timer.unref?.();
  });
}
