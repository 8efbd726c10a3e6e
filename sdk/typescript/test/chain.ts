// Empty blocks with no finalization, which only a client that trusts its nodes takes.
import { createHash } from "node:crypto";

const HEADER_BYTES = 345;
const sha256 = (domain: string, bytes: Buffer) => createHash("sha256").update(domain).update(bytes).digest();
const offsets = (...values: number[]) => Buffer.from(Uint32Array.from(values).buffer);

/** Returns an answer of /v1/ledger with the one block at that height. */
export function runOf(height: number, timeMs: number): Response {
  const [header, body] = [Buffer.alloc(HEADER_BYTES), offsets(16, 16, 16, 16)];
  header.writeBigUInt64LE(BigInt(height), 32);
  header.writeBigUInt64LE(BigInt(timeMs), 40);
  sha256("larchmont/body/v1", body).copy(header, 81);
  const blocks = Buffer.concat([offsets(4), header, offsets(HEADER_BYTES + 4), body]);
  return new Response(Buffer.concat([offsets(8, 8 + blocks.length), blocks]));
}
