import { utf8ToBytes } from "@noble/hashes/utils.js";
import { bech32m } from "@scure/base";
import { ensure } from "./errors.js";

const PREFIX = "larch";
const KEY_BYTES = 32;

/** A payment's addresses are read each time that its id is. */
const decoded = new Map<string, Uint8Array>();
const DECODED_MAX = 16_384;

/** Returns the address of an Ed25519 public key. */
export function encodeAddress(publicKey: Uint8Array): string {
  ensure(publicKey.length === KEY_BYTES, `a public key is ${KEY_BYTES} bytes`);
  return bech32m.encode(PREFIX, bech32m.toWords(publicKey));
}

/** The two accounts that nobody owns. */
export const STAKING_ADDRESS = /* @__PURE__ */ encodeAddress(utf8ToBytes("larchmont/account/staking/v1/003"));
export const BURN_ADDRESS = /* @__PURE__ */ encodeAddress(utf8ToBytes("larchmont/account/burnt/v1/00000"));

/** Returns the public key in an address, and throws on a typing error. */
export function decodeAddress(address: string): Uint8Array {
  const known = decoded.get(address);
  if (known) return known.slice();
  // The library's own error suggests the checksum that would fit, and a "repaired" address loses money.
  const words = bech32m.decodeUnsafe(address)?.words;
  const key = words && bech32m.fromWordsUnsafe(words);
  ensure(
    key && key.length === KEY_BYTES && encodeAddress(key) === address,
    `an address is 64 lower-case characters that begin ${PREFIX}1; look for a typing error`,
  );
  if (decoded.size === DECODED_MAX) decoded.clear();
  decoded.set(address, key.slice());
  return key;
}
