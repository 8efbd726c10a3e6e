// Addresses, ids and signatures, written from docs/api.md so that they share no mistake with the node.
import { createHash, createPrivateKey, createPublicKey, sign } from "node:crypto";

const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATORS = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
const BECH32M = 0x2bc830a3;
const PREFIX = "larch";
const PKCS8_ED25519 = "302e020100300506032b657004220420";

export const bytes = (hex) => Buffer.from(hex, "hex");
export const sha256 = (...parts) => parts.reduce((h, part) => h.update(part), createHash("sha256")).digest();

function polymod(words) {
  const codes = [...Buffer.from(PREFIX)];
  let sum = 1;
  for (const word of [...codes.map((c) => c >> 5), 0, ...codes.map((c) => c & 31), ...words]) {
    const top = sum >> 25;
    sum = GENERATORS.reduce((s, g, i) => ((top >> i) & 1 ? s ^ g : s), ((sum & 0x1ffffff) << 5) ^ word);
  }
  return sum;
}

// The 256 bits of a key fill 52 five-bit words, with four bits to spare.
function addressOf(publicKey) {
  const padded = BigInt(`0x${publicKey.toString("hex")}0`);
  const words = Array.from({ length: 52 }, (_, i) => Number((padded >> BigInt(5 * (51 - i))) & 31n));
  const sum = polymod([...words, 0, 0, 0, 0, 0, 0]) ^ BECH32M;
  const checksum = [25, 20, 15, 10, 5, 0].map((shift) => (sum >> shift) & 31);
  return `${PREFIX}1${[...words, ...checksum].map((word) => ALPHABET[word]).join("")}`;
}

const wordsOf = (address) => [...address.slice(PREFIX.length + 1)].map((c) => ALPHABET.indexOf(c));

const knownKeys = new Map();

function keyOf(address) {
  if (!knownKeys.has(address)) knownKeys.set(address, decode(address));
  return knownKeys.get(address);
}

function decode(address) {
  const padded = wordsOf(address)
    .slice(0, 52)
    .reduce((n, word) => (n << 5n) | BigInt(word), 0n);
  return bytes((padded >> 4n).toString(16).padStart(64, "0"));
}

export const isAddress = (text) => /^larch1[02-9ac-hj-np-z]{58}$/.test(text) && polymod(wordsOf(text)) === BECH32M;

export function account(seed) {
  const key = createPrivateKey({ key: bytes(PKCS8_ED25519 + seed), format: "der", type: "pkcs8" });
  return { key, address: addressOf(createPublicKey(key).export({ format: "der", type: "spki" }).subarray(-32)) };
}

function uint64(value) {
  const buffer = Buffer.alloc(8);
  buffer.writeBigUInt64LE(BigInt(value));
  return buffer;
}

export function transferId(chainId, t) {
  return sha256(
    "larchmont/transfer/v1",
    bytes(chainId),
    keyOf(t.payer),
    keyOf(t.payee),
    uint64(t.amount),
    uint64(t.fee),
    uint64(t.expires_at_ms),
    bytes(t.reference),
    bytes(t.memo ?? ""),
  ).toString("hex");
}

export function signTransfer(chainId, payer, fields) {
  const transfer = { payer: payer.address, ...fields };
  const id = transferId(chainId, transfer);
  return { id, transfer: { ...transfer, signature: sign(null, bytes(id), payer.key).toString("hex") } };
}
