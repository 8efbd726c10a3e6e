import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { fromHex, toHex } from "../bytes.js";

const LEAF = Uint8Array.of(0);
const NODE = Uint8Array.of(1);

export const leafOf = (item: Uint8Array) => toHex(sha256(concatBytes(LEAF, item)));

/** Whether `path`, from the leaf upwards, puts a leaf at `index` of `count` in a tree of RFC 6962's shape. */
export function includes(root: string, leaf: string, index: bigint, count: bigint, path: Uint8Array[]): boolean {
  if (index >= count) return false;
  let sum = fromHex("a leaf", leaf, sha256.outputLen);
  let used = 0;
  for (let last = count - 1n; last > 0n; index >>= 1n, last >>= 1n) {
    const isRight = index % 2n === 1n;
    if (!isRight && index === last) continue; // The last node of an odd level has no sibling, and rises as it is.
    const sibling = path[used++];
    if (!sibling) return false;
    sum = sha256(isRight ? concatBytes(NODE, sibling, sum) : concatBytes(NODE, sum, sibling));
  }
  return used === path.length && toHex(sum) === root;
}
