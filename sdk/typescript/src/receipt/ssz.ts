// Just enough SSZ to read a proof. docs/receipts.md has the layouts, and the offsets here are its.
import { toHex } from "../bytes.js";
import { ensure } from "../errors.js";

export const HASH_BYTES = 32;

/** A structure: a fixed part, and after it the fields of variable size. */
export class Struct {
  readonly #view: DataView;

  constructor(
    readonly bytes: Uint8Array,
    readonly fixedBytes: number,
  ) {
    ensure(bytes.length >= fixedBytes, "the proof is cut short");
    this.#view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  uint32(at: number): number {
    return this.#view.getUint32(at, true);
  }

  uint64(at: number): bigint {
    return this.#view.getBigUint64(at, true);
  }

  slice(at: number, size: number): Uint8Array {
    return this.bytes.subarray(at, at + size);
  }

  hash(at: number): string {
    return toHex(this.slice(at, HASH_BYTES));
  }

  /** Returns the variable fields, given where their offsets are. They must cover the rest exactly. */
  variable<const Places extends number[]>(...places: Places): { [Field in keyof Places]: Uint8Array } {
    const starts = places.map((at) => this.uint32(at));
    ensure(starts[0] === this.fixedBytes, "the proof has a false offset");
    return starts.map((start, i) => {
      const end = starts[i + 1] ?? this.bytes.length;
      ensure(start <= end, "the proof has a false offset");
      return this.bytes.subarray(start, end);
    }) as { [Field in keyof Places]: Uint8Array };
  }
}

export function list(bytes: Uint8Array, itemBytes: number, countMax: number): Uint8Array[] {
  const count = bytes.length / itemBytes;
  ensure(Number.isInteger(count) && count <= countMax, "the proof has a list of a false length");
  return Array.from({ length: count }, (_, i) => bytes.subarray(i * itemBytes, (i + 1) * itemBytes));
}
