import { bls12_381 } from "@noble/curves/bls12-381.js";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { hash, toHex, uint32, uint64 } from "../bytes.js";
import { ensure } from "../errors.js";
import { list, Struct } from "./ssz.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const MEMBERS_MAX = 8192;
export const KEY_BYTES = 48;
const MEMBER_BYTES = KEY_BYTES + 8;
const SET_FIXED_BYTES = 56;

const { G1, longSignatures, fields } = bls12_381;
type Point = typeof G1.Point.BASE;

/** The validators of one era, read from the encoding of their set. */
export class Validators {
  readonly era: number;
  readonly anchorSlot: number;
  /** Of the rules of their era, from 1. */
  readonly version: number;
  readonly #members: Uint8Array[];
  #points = new Map<string, Point>();
  /** The sum of all the keys, or how to find it. With it, a certificate needs only the keys of those who did not sign. */
  #sum: Point | (() => Point) = () => this.#add(this.#members);

  /** `keySum` is what {@link keySum} gave for the same set, if that was kept. */
  constructor(
    readonly bytes: Uint8Array,
    keySum?: string,
  ) {
    if (keySum !== undefined) this.#sum = G1.Point.fromHex(keySum);
    const set = new Struct(bytes, SET_FIXED_BYTES);
    this.era = Number(set.uint64(0));
    this.anchorSlot = Number(set.uint64(8));
    this.version = set.uint32(48) + 1;
    this.#members = list(set.variable(52)[0], MEMBER_BYTES, MEMBERS_MAX);
    ensure(this.#members.length > 0, "a set has at least one validator");
  }

  /** `terms` is the anchor, the seed and the version, encoded. Each member is a key and then a stake. */
  static of(era: number, terms: Uint8Array, members: Uint8Array[]): Validators {
    return new Validators(concatBytes(uint64(BigInt(era)), terms, uint32(SET_FIXED_BYTES), ...members));
  }

  get hash(): string {
    return hash("larchmont/set/v1", [this.bytes]);
  }

  get keySum(): string {
    return this.#total().toHex();
  }

  /** Returns the next era's set, from a difference. It means nothing until its hash has been vouched for. */
  changed(terms: Uint8Array, left: Uint8Array, joined: Uint8Array): Validators {
    const hasLeft = this.#bitmap(left, "those who left");
    const members = this.#members.filter((_, i) => !hasLeft(i));
    const joiners = list(joined, 4 + MEMBER_BYTES, MEMBERS_MAX);
    let last = -1;
    for (const joiner of joiners) {
      const place = new Struct(joiner, 4).uint32(0);
      ensure(last < place && place <= members.length, "one who joined has no place in the next set");
      members.splice(place, 0, joiner.subarray(4));
      last = place;
    }
    const next = Validators.of(this.era + 1, terms, members);
    // Reading a key is most of the work, and few keys change, so the sets share what has been read.
    if (this.#points.size <= 2 * members.length) next.#points = this.#points;
    // No key of the next set is read before it has been vouched for.
    next.#sum = () =>
      this.#total()
        .subtract(this.#add(this.#members.filter((_, i) => hasLeft(i))))
        .add(next.#add(joiners.map((joiner) => joiner.subarray(4))));
    return next;
  }

  /** Throws unless the members in a bitmap hold two thirds of the stake, and signed the statement. */
  checkQuorum(beaconId: string, statement: Uint8Array, bitmap: Uint8Array, signature: Uint8Array): void {
    const hasSigned = this.#bitmap(bitmap, "its signers");
    const signers = this.#members.filter((_, i) => hasSigned(i));
    ensure(3n * stakeOf(signers) >= 2n * stakeOf(this.#members), "its signers hold less than two thirds of the stake");

    // Summing keys is sound because each proved possession with its deposit.
    const key = this.#total().subtract(this.#add(this.#members.filter((_, i) => !hasSigned(i))));
    const message = hexToBytes(hash("larchmont/vote/v1", [hexToBytes(beaconId), statement]));
    const point = signatureOf(signature);
    const signed = point && !key.is0() && longSignatures.verify(point, longSignatures.hash(message, CIPHERSUITE), key);
    ensure(signed, "the validators did not sign its finalization");
  }

  #bitmap(bitmap: Uint8Array, what: string): (place: number) => boolean {
    const size = this.#members.length;
    const padded = bitmap.length === Math.ceil(size / 8) && bitmap.at(-1)! >> (size % 8 || 8) === 0;
    ensure(padded, `${what} are not a bitmap of the era's validators`);
    return (place) => ((bitmap[place >> 3]! >> (place % 8)) & 1) === 1;
  }

  #total(): Point {
    if (typeof this.#sum === "function") this.#sum = this.#sum();
    return this.#sum;
  }

  #add(members: Uint8Array[]): Point {
    return members.reduce((sum, member) => sum.add(this.#point(member)), G1.Point.ZERO);
  }

  #point(member: Uint8Array): Point {
    const key = toHex(member.subarray(0, KEY_BYTES));
    const point = this.#points.get(key) ?? decompress(BigInt(`0x${key}`));
    this.#points.set(key, point);
    return point;
  }
}

/**
 * Reads a member's key. It leaves out the check that the point is in the group, which would be most
 * of a verifier's start: the chain made that check at the deposit, and only trusted sets are read.
 */
function decompress(key: bigint): Point {
  const { Fp } = fields;
  const x = BigInt.asUintN(381, key);
  const y = Fp.sqrt(Fp.add(Fp.mul(Fp.sqr(x), x), 4n));
  const wantsLarger = ((key >> 381n) & 1n) === 1n;
  return G1.Point.fromAffine({ x, y: 2n * y > Fp.ORDER === wantsLarger ? y : Fp.neg(y) });
}

/** Given bytes, `verify` would decode them just so, but first spend a third of a process's first check on learning their length. */
function signatureOf(bytes: Uint8Array) {
  try {
    return longSignatures.Signature.fromBytes(bytes);
  } catch {
    return undefined;
  }
}

function stakeOf(members: Uint8Array[]): bigint {
  return members.reduce((sum, member) => sum + new Struct(member, MEMBER_BYTES).uint64(KEY_BYTES), 0n);
}
