// A salt is a mark and 60 random bits at the end of a memo, as in "order 7 ~KX3MZ5QWD2AB". The ledger pays an id once, so
// the libraries add one to keep equal orders apart. protocol/ledger/salt.go writes the same.
import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base32nopad } from "@scure/base";
import { toHex } from "./bytes.js";

const LETTERS = 12;
/** The mark, and then letters from A to Z and 2 to 7, in hex. */
const SALT = /207e(?:4[1-9a-f]|5[0-9a]|3[2-7]){12}$/;
const SALTED_MEMO_BYTES_MAX = 146;

export class NoRoomForSaltError extends Error {}

export function ensureRoomForSalt(memo: string): void {
  if (memo.length <= 2 * SALTED_MEMO_BYTES_MAX) return;
  throw new NoRoomForSaltError(
    `the memo has ${memo.length / 2} bytes, and beside a reference at most ${SALTED_MEMO_BYTES_MAX} fit; shorten it`,
  );
}

/** Whether readers would take a memo's own end for a salt, and there is room for a real one after it. */
export const looksSalted = (memo: string): boolean => SALT.test(memo) && memo.length <= 2 * SALTED_MEMO_BYTES_MAX;

/** Returns a memo with a new salt. Both are in hex. */
export function salted(memo: string): string {
  ensureRoomForSalt(memo);
  return memo + toHex(utf8ToBytes(` ~${base32nopad.encode(randomBytes(LETTERS)).slice(0, LETTERS)}`));
}

/**
 * Returns a transfer's memo as it was ordered, for showing or matching. Both are in hex. Ids and proofs need the memo as
 * it was signed.
 */
export const unsalted = (memo = ""): string => memo.replace(SALT, "");
