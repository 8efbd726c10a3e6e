// The account's key. A passkey gives it anew for each payment, through WebAuthn's PRF extension, and nothing secret is stored.
// Where the authenticator cannot, the key is random, and is stored under a password.
import { signerFromSeed } from "../src/index.js";
import { Database, resultOf } from "./database.js";
import { Refusal } from "./dom.js";

/** Every address depends on this text, so it must never change. */
const PRF = { prf: { eval: { first: new TextEncoder().encode("larchmont/wallet/v1") } } };
/** OWASP's figure for PBKDF2 with SHA-256. */
const ITERATIONS = 600_000;
export const PASSWORD_LENGTH_MIN = 10;

type Bytes = Uint8Array<ArrayBuffer>;
export const random = (length: number): Bytes => crypto.getRandomValues(new Uint8Array(length));

type Sealed = { salt: Bytes; iv: Bytes; iterations: number; seed: ArrayBuffer };
export type Account = { address: string } & ({ passkey: ArrayBuffer } | { sealed: Sealed });

export class NoPasskeyError extends Refusal {
  constructor() {
    super("That passkey cannot hold a wallet on this device.");
  }
}

export class Keys {
  private constructor(readonly database: Database) {}

  static async open(): Promise<Keys> {
    return new Keys(await Database.open("keys", "accounts"));
  }

  account(): Promise<Account | undefined> {
    return this.database.get("accounts", "own");
  }

  async createPasskey(): Promise<void> {
    if (!globalThis.PublicKeyCredential) throw new NoPasskeyError();
    const name = `Larchmont wallet of ${new Date().toLocaleDateString()}`;
    const made = (await navigator.credentials.create({
      publicKey: {
        challenge: random(32),
        rp: { name: "Larchmont wallet" },
        // A passkey replaces any that has the same user, and its key would be lost with it.
        user: { id: random(16), name, displayName: name },
        pubKeyCredParams: [-7, -8, -257].map((alg) => ({ type: "public-key", alg })),
        authenticatorSelection: { residentKey: "required", userVerification: "required" },
        extensions: PRF,
      },
    })) as PublicKeyCredential;
    // Some authenticators give the secret now too. It is asked for as a payment will ask, before any money depends on that.
    await this.usePasskey(made.rawId);
  }

  /** Without an id, the browser offers every passkey that it has for this domain. */
  async usePasskey(id?: ArrayBuffer): Promise<void> {
    const { seed, passkey } = await askPasskey(id);
    await this.#adopt({ address: signerFromSeed(seed).address, passkey });
  }

  async usePassword(seed: Bytes, password: string): Promise<void> {
    const lock = { salt: random(16), iv: random(12), iterations: ITERATIONS };
    const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv: lock.iv }, await keyOf(password, lock), seed);
    await this.#adopt({ address: signerFromSeed(seed).address, sealed: { ...lock, seed: sealed } });
  }

  /** The payments stay, so that none is made again if the account comes back. */
  async forget({ address }: Account): Promise<void> {
    await this.database.change(async (store) => {
      if ((await resultOf<Account | undefined>(store("accounts").get("own")))?.address === address)
        store("accounts").delete("own");
    });
  }

  async #adopt(account: Account): Promise<void> {
    await this.database.change(async (store) => {
      if (await resultOf(store("accounts").count("own")))
        throw new Refusal("Another tab has set up a wallet meanwhile. Reload this page to use it.");
      store("accounts").add(account, "own");
    });
    void navigator.storage?.persist?.();
  }
}

/** Returns the account's seed. Use it at once, and keep it nowhere. */
export async function unlock(account: Account, password: string): Promise<Bytes> {
  const seed = "passkey" in account ? (await askPasskey(account.passkey)).seed : await unseal(account.sealed, password);
  if (signerFromSeed(seed).address !== account.address) throw new Refusal("That is the key of another wallet.");
  return seed;
}

async function askPasskey(id?: ArrayBuffer): Promise<{ seed: Bytes; passkey: ArrayBuffer }> {
  if (!globalThis.PublicKeyCredential) throw new NoPasskeyError();
  const allowCredentials = id && [{ type: "public-key" as const, id }];
  const given = (await navigator.credentials.get({
    publicKey: { challenge: random(32), allowCredentials, userVerification: "required", extensions: PRF },
  })) as PublicKeyCredential;
  const seed = new Uint8Array((given.getClientExtensionResults().prf?.results?.first as ArrayBuffer) ?? 0);
  if (seed.length !== 32) throw new NoPasskeyError();
  return { seed, passkey: given.rawId };
}

async function unseal(sealed: Sealed, password: string): Promise<Bytes> {
  const key = await keyOf(password, sealed);
  try {
    return new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv: sealed.iv }, key, sealed.seed));
  } catch {
    throw new Refusal("That is not this wallet's password.");
  }
}

async function keyOf(password: string, { salt, iterations }: Omit<Sealed, "seed">): Promise<CryptoKey> {
  const bytes = new TextEncoder().encode(password.normalize("NFKC"));
  const material = await crypto.subtle.importKey("raw", bytes, "PBKDF2", false, ["deriveKey"]);
  const [from, to] = [
    { name: "PBKDF2", hash: "SHA-256", salt, iterations },
    { name: "AES-GCM", length: 256 },
  ];
  return crypto.subtle.deriveKey(from, material, to, false, ["encrypt", "decrypt"]);
}
