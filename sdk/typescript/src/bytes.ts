// Each value has one spelling here, so that what was verified can be compared as text.
import { sha256 } from "@noble/hashes/sha2.js";
import { abytes, bytesToHex, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { ensure } from "./errors.js";

/** Node's own hex is several times as quick, and a receipt has kilobytes of it. A browser has none. */
const native = globalThis.process?.getBuiltinModule?.("node:buffer").Buffer;

/** Its SHA-256 is ten times as quick on a block, three times on a header, and slower on a few bytes. */
const nativeCrypto = globalThis.process?.getBuiltinModule?.("node:crypto");

export function toHex(bytes: Uint8Array): string {
  return native ? native.from(abytes(bytes)).toString("hex") : bytesToHex(bytes);
}

export const UINT64_MAX = 2n ** 64n - 1n;

export function fromHex(what: string, text: string, size?: number): Uint8Array {
  ensure(typeof text === "string" && !/[^0-9a-f]/.test(text), `${what} must be lower-case hex`);
  ensure(size === undefined || text.length === 2 * size, `${what} must be ${size} bytes`);
  return native && text.length % 2 === 0 ? new Uint8Array(native.from(text, "hex")) : hexToBytes(text);
}

export function fromDecimal(what: string, text: string): bigint {
  const plain = typeof text === "string" && /^(0|[1-9][0-9]{0,19})$/.test(text);
  ensure(plain && BigInt(text) <= UINT64_MAX, `${what} must be a whole number from 0 to 2^64 - 1`);
  return BigInt(text);
}

export function fromNumber(what: string, value: number): bigint {
  ensure(Number.isSafeInteger(value) && value >= 0, `${what} must be a whole number`);
  return BigInt(value);
}

export function uint64(value: bigint): Uint8Array {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, value, true);
  return bytes;
}

export function uint32(value: number): Uint8Array {
  return uint64(BigInt(value)).subarray(0, 4);
}

/** SHA-256 of a domain and then the parts, in hex: hashes are only ever compared or shown. */
export function hash(domain: string, parts: Iterable<Uint8Array>): string {
  const sum = sha256.create().update(utf8ToBytes(domain));
  for (const part of parts) sum.update(part);
  return toHex(sum.digest());
}

/** Is {@link hash} for one long part. */
export function hashLong(domain: string, part: Uint8Array): string {
  return nativeCrypto?.createHash("sha256").update(domain).update(part).digest("hex") ?? hash(domain, [part]);
}
