import { toHex } from "../bytes.js";
import { messageOf, NoValidatorsError, OtherEraError, orInvalid, StaleCheckpointError } from "../errors.js";
import { NewerRulesError } from "../errors.js";
import { NEWEST_VERSION } from "../rules.js";
import { decodeCheckpoint, encodeCheckpoint, isAfter, nextCheckpoint, type Checkpoint } from "./checkpoint.js";
import type { Finality } from "./finality.js";
import { beaconIdOf, beaconOf, firstValidatorsOf, type NetworkFile } from "./network.js";

const REMEDY =
  "take a new one with `larchmont receipt checkpoint --network FILE --node URL`, from a node that you trust";
/** How many checked finalizations are remembered, so that a block's receipts cost one pairing. */
const FINALIZATIONS_MAX = 64;
export const WARN_EVERY_MS = 60 * 60_000;
const SAVES_PER_LIFETIME = 64;

/** Keeps a verifier's checkpoint between runs. Whoever can write to it can make the verifier believe anything. */
export interface CheckpointStore {
  /** Returns what was last saved, or nothing. */
  load(): string | null | undefined | Promise<string | null | undefined>;
  /** Replaces it, at once: a crash must leave the old text or the new. */
  save(text: string): unknown;
}

export interface VerifierOptions {
  /** Without one each run starts from the network file, which works only in the first days of the beacon chain. */
  store?: CheckpointStore;
  /**
   * Stands in for the hash of the genesis section, for a file that has only `min_fee` there. Validators sign
   * the chain id, so with a wrong one nothing verifies.
   */
  chainId?: string;
  /** The clock, in Unix milliseconds, by which a checkpoint's age is judged. */
  now?: () => number;
  /** Is told when the checkpoint cannot be saved, or the eras followed. Neither spoils a proof. Without it, the first goes to `console.warn`. */
  onError?: (error: unknown) => void;
  /** Is told, once an hour, while a node gives notice of rules that this release does not know. Defaults to `console.warn`. */
  onNotice?: (warning: string) => void;
}

/** Whose word a verifier takes, and until when. It calls no node. */
export class Trust {
  /** How long a checkpoint may be trusted. */
  readonly lifetimeMs: number;
  readonly #beaconId: string;
  readonly #timeOf: (slot: number) => number;
  readonly #options: VerifierOptions;
  readonly #first: Checkpoint;
  readonly #checked = new Set<string>();
  #at: Checkpoint;
  #saved: Checkpoint;
  #loaded = false;
  #warnedMs = -Infinity;
  #saving = Promise.resolve();

  constructor(chainId: string, file: NetworkFile, options: VerifierOptions) {
    const beacon = beaconOf(file);
    this.lifetimeMs = file.checkpoint_lifetime_ms || (beacon.withdrawal_delay_slots * beacon.slot_ms * 2) / 3;
    this.#beaconId = beaconIdOf(chainId, file);
    this.#timeOf = (slot) => beacon.time_ms + slot * beacon.slot_ms;
    this.#options = options;
    this.#first = this.#at = this.#saved = { validators: firstValidatorsOf(file), slot: 0 };
  }

  get era(): number {
    return this.#at.validators.era;
  }

  /** The newest rules that are proved to be in force. Work blocks have the first, whichever the genesis names. */
  get version(): number {
    const { version } = this.#at.validators;
    return this.#at.handedOff || version > this.#first.validators.version ? version : 1;
  }

  get ageMs(): number {
    return (this.#options.now ?? Date.now)() - this.#timeOf(this.#at.slot);
  }

  /** Throws unless the checkpoint is recent. A clock that is far behind it would call any recent, so that is refused too. */
  async ready(): Promise<void> {
    // The user may have taken a new checkpoint while this process ran.
    if (!this.#loaded || Math.abs(this.ageMs) > this.lifetimeMs) await this.#load();
    if (Math.abs(this.ageMs) <= this.lifetimeMs) return this.#checkVersion();
    const dated = new Date(this.#timeOf(this.#at.slot)).toISOString();
    if (this.ageMs < 0 && this.#at.slot === 0) throw new NoValidatorsError(`by this clock they begin only at ${dated}`);
    throw new StaleCheckpointError(`it is dated ${dated}; if this machine's clock is right, ${REMEDY}`);
  }

  /** Returns a true finalization of the same block: this one, or one that is already believed. */
  check(finality: Finality): Finality {
    this.#checkVersion();
    const { validators, opening, slot } = this.#at;
    if (finality.era > validators.era) throw new OtherEraError("later");
    // Until the new validators have finalized a block, the newest is the one that put them in office.
    if (finality.finalHash === opening?.finalHash) {
      this.#noteHandoff();
      return opening;
    }
    if (finality.era < validators.era) throw new OtherEraError("retired");

    const text = toHex(finality.bytes);
    if (this.#checked.has(text)) return finality;
    orInvalid(() => finality.check(this.#beaconId, validators));
    if (this.#checked.size === FINALIZATIONS_MAX) this.#checked.delete(this.#checked.values().next().value!);
    this.#checked.add(text);
    this.#noteHandoff();
    if (finality.slot > slot) this.#at = { ...this.#at, slot: finality.slot };
    return finality;
  }

  /** Closes an era, unless another caller has done so meanwhile. */
  step(era: number, change: string): void {
    if (era === this.era) this.#at = nextCheckpoint(this.#beaconId, this.#at, change);
  }

  /** Writes the checkpoint if it has come far enough to be worth a write. It never rejects. */
  save(): Promise<void> {
    const { store, onError = this.#warn } = this.#options;
    const write = async () => {
      const movedMs = this.#timeOf(this.#at.slot) - this.#timeOf(this.#saved.slot);
      const learned = this.era !== this.#saved.validators.era || (this.#at.handedOff && !this.#saved.handedOff);
      if (!learned && movedMs <= this.lifetimeMs / SAVES_PER_LIFETIME) return;
      await this.#load(); // Another process may have come further, and must not be set back.
      const at = this.#at;
      if (at !== this.#saved) await store?.save(encodeCheckpoint(this.#beaconId, at));
      [this.#saved, this.#warnedMs] = [at, -Infinity];
    };
    return (this.#saving = this.#saving.then(write).catch((error: unknown) => onError(error)));
  }

  /** Every proof tries the save again, so this speaks once an hour. */
  readonly #warn = (error: unknown): void => {
    if (Math.abs(Date.now() - this.#warnedMs) < WARN_EVERY_MS) return;
    this.#warnedMs = Date.now();
    console.warn(`Larchmont: the checkpoint was not saved, so a later run may find it too old: ${messageOf(error)}`);
  };

  /** It is worth saving only if it changes the rules. The next run may find no node that can prove it. */
  #noteHandoff(): void {
    if (!this.#at.handedOff && this.#first.validators.version > 1) this.#at = { ...this.#at, handedOff: true };
  }

  #checkVersion(): void {
    const { version } = this.#at.validators;
    if (version > NEWEST_VERSION) throw new NewerRulesError(version);
  }

  async #load(): Promise<void> {
    const text = await this.#options.store?.load();
    try {
      const stored = text ? decodeCheckpoint(this.#beaconId, this.#first, text) : this.#first;
      const handedOff = this.#at.handedOff || stored.handedOff;
      if (isAfter(stored, this.#at)) this.#at = this.#saved = stored;
      if (handedOff) this.#noteHandoff();
      this.#loaded = true;
    } catch (cause) {
      throw new Error(`the saved checkpoint is of no use: ${messageOf(cause)}; ${REMEDY}`, { cause });
    }
  }
}
