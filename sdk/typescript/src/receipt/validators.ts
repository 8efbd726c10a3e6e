import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hexToBytes } from "@noble/hashes/utils.js";
import { hash, toHex } from "../bytes.js";
import { ensure } from "../errors.js";
import { list, Struct } from "./ssz.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const MEMBERS_MAX = 8192;
export const KEY_BYTES = 48;

const { G1, longSignatures } = bls12_381;
type Point = typeof G1.Point.BASE;

export interface Member {
  key: string;
  stake: bigint;
}

/** The validators of one era. */
export class Validators {
  readonly #points = new Map<string, Point>();

  constructor(
    readonly era: number,
    readonly members: readonly Member[],
  ) {
    ensure(members.length > 0 && members.length <= MEMBERS_MAX, `a set has 1 to ${MEMBERS_MAX} validators`);
  }

  /** Takes over the keys that another era's set has read. Each costs milliseconds, and few change. */
  learnKeys(from: Validators): void {
    for (const { key } of this.members) {
      const point = from.#points.get(key);
      if (point) this.#points.set(key, point);
    }
  }

  static decode(bytes: Uint8Array): Validators {
    const set = new Struct(bytes, 52);
    const [encoded] = set.variable(48);
    const members = list(encoded, KEY_BYTES + 8, MEMBERS_MAX).map((item) => {
      const member = new Struct(item, item.length);
      return { key: toHex(member.slice(0, KEY_BYTES)), stake: member.uint64(KEY_BYTES) };
    });
    return new Validators(Number(set.uint64(0)), members);
  }

  /** Throws unless the members in a bitmap hold two thirds of the stake, and signed the statement. */
  checkQuorum(beaconId: string, statement: Uint8Array, bitmap: Uint8Array, signature: Uint8Array): void {
    const size = this.members.length;
    const padded = bitmap.length === Math.ceil(size / 8) && bitmap.at(-1)! >> (size % 8 || 8) === 0;
    ensure(padded, "its signers are not a bitmap of the era's validators");
    const signers = this.members.filter((_, i) => (bitmap[i >> 3]! >> (i % 8)) & 1);
    ensure(3n * stakeOf(signers) >= 2n * stakeOf(this.members), "its signers hold less than two thirds of the stake");

    // Summing keys is sound because each proved possession with its deposit.
    const key = signers.reduce((sum, signer) => sum.add(this.#point(signer.key)), G1.Point.ZERO);
    const message = hexToBytes(hash("larchmont/vote/v1", [hexToBytes(beaconId), statement]));
    const signed = !key.is0() && longSignatures.verify(signature, longSignatures.hash(message, CIPHERSUITE), key);
    ensure(signed, "the validators did not sign its finalization");
  }

  #point(key: string): Point {
    const point = this.#points.get(key) ?? G1.Point.fromHex(key);
    this.#points.set(key, point);
    return point;
  }
}

function stakeOf(members: readonly Member[]): bigint {
  return members.reduce((sum, member) => sum + member.stake, 0n);
}
