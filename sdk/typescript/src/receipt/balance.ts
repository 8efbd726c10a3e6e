// docs/ledger.md has the rules of the state's tree.
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hash, toHex, uint64 } from "../bytes.js";
import { ensure } from "../errors.js";
import { HASH_BYTES, list, Struct } from "./ssz.js";

/** A hash and a number: a sibling and its count of accounts, or an account's key and its balance. */
const PAIR_BYTES = HASH_BYTES + 8;
const LEAF_ACCOUNTS_MAX = 64;

const numberOf = (pair: Uint8Array) => new Struct(pair, PAIR_BYTES).uint64(HASH_BYTES);

export function accountKey(address: Uint8Array): Uint8Array {
  const key = hexToBytes(hash("larchmont/state/key/v1", [address]));
  key[0] = address[0]!;
  return key;
}

/** A counter's key is the first 16 bytes of its name, and then a tag. Both keys are in hex. */
export const counterKey = (name: string, kind: "feed" | "days" | "sale" | "used") =>
  name.slice(0, 32) + toHex(utf8ToBytes(`larchmont/${kind}/1`));

export const balanceUnder = (root: string, address: Uint8Array, siblings: Uint8Array, leaf: Uint8Array): bigint =>
  heldUnder(root, toHex(accountKey(address)), siblings, leaf);

/** Returns what its leaf gives a row. It can be in no other leaf, so one that is not there holds nothing. */
export function heldUnder(root: string, key: string, siblings: Uint8Array, leaf: Uint8Array): bigint {
  const row = rowsUnder(root, hexToBytes(key), siblings, leaf).find((row) => toHex(row).startsWith(key));
  return row ? numberOf(row) : 0n;
}

/** Hashes a leaf up to a state root, along a key, and returns its rows. */
function rowsUnder(root: string, key: Uint8Array, siblings: Uint8Array, leaf: Uint8Array): Uint8Array[] {
  const [path, rows] = [list(siblings, PAIR_BYTES, 8 * HASH_BYTES), list(leaf, PAIR_BYTES, LEAF_ACCOUNTS_MAX)];
  let sum = rows.length > 0 ? hash("larchmont/state/leaf/v1", [leaf]) : "00".repeat(HASH_BYTES);
  let accounts = BigInt(rows.length);
  // Every step is hashed, whatever the counts say, so no false count can pass for an empty subtree.
  for (let depth = path.length - 1; depth >= 0; depth--) {
    const halves = [concatBytes(hexToBytes(sum), uint64(accounts)), path[depth]!];
    sum = hash("larchmont/state/branch/v1", (key[depth >> 3]! >> (7 - (depth % 8))) & 1 ? halves.reverse() : halves);
    accounts += numberOf(path[depth]!);
  }
  ensure(sum === root, "its leaf is not the account's under the block's state root");
  return rows;
}
