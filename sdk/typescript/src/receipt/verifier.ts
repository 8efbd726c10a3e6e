import type { Era, Receipt } from "../api.js";
import { ensure, InvalidReceiptError } from "../errors.js";
import { openEra } from "./finality.js";
import { beaconIdOf, chainIdOf, firstValidatorsOf, type NetworkFile } from "./network.js";
import { openReceipt } from "./proof.js";
import type { Validators } from "./validators.js";

/** Where the proofs that close eras come from, usually a `Client`. It need not be trusted. */
export interface EraSource {
  /** Returns `check` of the era's proof, in hex. If `check` throws, the proof is false: try another. */
  era<Checked>(era: number, check: (proof: string) => Checked): Promise<Checked>;
}

/** Keeps eras' proofs between runs. They are checked on every use, so it need not be trusted. A `Map` will do. */
export interface EraCache {
  get(era: number): string | null | undefined | Promise<string | null | undefined>;
  set(era: number, proof: string): unknown;
}

/** With neither, a verifier is offline and knows only its first era. */
export interface VerifierOptions {
  source?: EraSource;
  cache?: EraCache;
}

/** Checks receipts, following the validators from era to era as the receipts require. */
export class Verifier {
  readonly chainId: string;
  readonly #beaconId: string;
  readonly #options: VerifierOptions;
  readonly #first: Validators;
  #latest: Validators;
  #checkpoint: Era | undefined;
  /** The hash of each set that has been followed to. A set is large, so an old one is fetched again. */
  readonly #followed = new Map<number, string>();
  /** The step under way, which receipts that arrive together share. */
  #advancing: Promise<void> | undefined;

  private constructor(file: NetworkFile, first: Validators, options: VerifierOptions) {
    this.chainId = chainIdOf(file);
    this.#beaconId = beaconIdOf(this.chainId, file);
    this.#first = this.#latest = first;
    this.#options = options;
  }

  /** Trusts a network file's first validators. Get the file from a source that you trust, and not from a node. */
  static fromNetwork(file: NetworkFile, options: VerifierOptions = {}): Verifier {
    return new Verifier(file, firstValidatorsOf(file), options);
  }

  /**
   * Trusts an answer of `/v1/eras/{n}`, and starts at the era after it. It must be newer than the
   * withdrawal delay: validators who have left have nothing to lose. The file says only what they sign for.
   */
  static fromCheckpoint(file: NetworkFile, checkpoint: Era, options: VerifierOptions = {}): Verifier {
    const verifier = new Verifier(file, openEra(checkpoint.proof).next, options);
    verifier.#checkpoint = checkpoint;
    return verifier;
  }

  /** The last era followed, if any. Keep it somewhere safe for {@link fromCheckpoint}, to start there next time. */
  get checkpoint(): Era | undefined {
    return this.#checkpoint;
  }

  /**
   * Resolves if the transfer is final with the receipt's `outcome`, which may be `declined`. Compare
   * that, and the payee, amount and reference, with what you expected.
   *
   * @throws {@link InvalidReceiptError} if the receipt is false. Other errors mean that it could not be checked.
   */
  async verify(receipt: Receipt): Promise<void> {
    // What needs no validators comes first, so that a plainly false receipt is called so and fetches nothing.
    const finality = orInvalid(() => openReceipt(this.chainId, receipt));
    const validators = await this.#validatorsOf(finality.era);
    orInvalid(() => finality.check(this.#beaconId, validators));
  }

  async #validatorsOf(era: number): Promise<Validators> {
    ensure(era >= this.#first.era, "the receipt is from before the checkpoint; fetch it again, and it will be newer");
    while (this.#latest.era < era) {
      await (this.#advancing ??= this.#advance().finally(() => (this.#advancing = undefined)));
    }
    if (era === this.#latest.era) return this.#latest;
    if (era === this.#first.era) return this.#first;
    const [validators] = await this.#load(era - 1, (proof) => {
      const { closing, next } = openEra(proof);
      ensure(closing.nextSet === this.#followed.get(era), `it is not the proof that closed era ${era - 1}`);
      return next;
    });
    validators.learnKeys(this.#latest);
    return validators;
  }

  async #advance(): Promise<void> {
    const { era } = this.#latest;
    const [{ closing, next }, proof] = await this.#load(era, (proof) => {
      const opened = openEra(proof);
      opened.closing.check(this.#beaconId, this.#latest);
      return opened;
    });
    next.learnKeys(this.#latest);
    this.#followed.set(next.era, closing.nextSet);
    this.#latest = next;
    this.#checkpoint = { era, proof };
  }

  /** Finds a proof of an era that passes `check`. Only such a proof is cached. */
  async #load<Checked>(era: number, check: (proof: string) => Checked): Promise<[Checked, string]> {
    const { source, cache } = this.#options;
    const cached = await cache?.get(era);
    try {
      if (cached) return [check(cached), cached];
    } catch (error) {
      if (!source) throw error; // With a source, a damaged entry is simply replaced.
    }
    ensure(source, `the receipt needs the proof that closes era ${era}; give the verifier a source`);
    const found = await source.era(era, (proof): [Checked, string] => [check(proof), proof]);
    await cache?.set(era, found[1]);
    return found;
  }
}

function orInvalid<Result>(check: () => Result): Result {
  try {
    return check();
  } catch (error) {
    throw new InvalidReceiptError(error);
  }
}
