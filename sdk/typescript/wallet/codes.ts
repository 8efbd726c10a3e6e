// Keys as people write them down. They are in bech32m, as addresses are, so a slip of the pen is caught, and opens no empty wallet.
import { bech32m, hex } from "@scure/base";
import { decodeAddress, encodeAddress } from "../src/index.js";
import { Refusal } from "./dom.js";

const [RECOVERY, SPARE] = ["secretkey", "secretspare"];

export const recoveryCode = (seed: Uint8Array): string => bech32m.encode(RECOVERY, bech32m.toWords(seed));

/** It names the account too, since nobody remembers the address of a wallet that they have lost. */
export const spareCode = (owner: string, seed: Uint8Array): string =>
  bech32m.encode(SPARE, bech32m.toWords(Uint8Array.of(...decodeAddress(owner), ...seed)), false);

/** Reads either code, or the text of a key file. Only a spare key has an owner. A key file has no checksum, and so is `unchecked`. */
export function readCode(text: string): { seed: Uint8Array<ArrayBuffer>; owner?: string; unchecked?: true } {
  const code = text.replace(/\s/g, "").toLowerCase();
  if (/^[0-9a-f]{64}$/.test(code)) return { seed: Uint8Array.from(hex.decode(code)), unchecked: true };
  const { prefix, words = [] } = bech32m.decodeUnsafe(code, false) ?? {};
  const bytes = Uint8Array.from(bech32m.fromWordsUnsafe(words) ?? []);
  if (prefix === RECOVERY && bytes.length === 32) return { seed: bytes };
  if (prefix === SPARE && bytes.length === 64)
    return { seed: bytes.slice(32), owner: encodeAddress(bytes.slice(0, 32)) };
  throw new Refusal("That is not a whole code. Look for a typing error.");
}
