// Blocks with no finalization, which only a client that trusts its nodes takes.
import { createHash } from "node:crypto";
import { decodeAddress, encodeAddress } from "../src/address.js";
import { BUNDLE_FIXED_BYTES, bundleTerms } from "../src/bundle.js";
import type { Transfer } from "../src/index.js";

const HEADER_BYTES = 345;
const sha256 = (domain: string, bytes: Buffer) => createHash("sha256").update(domain).update(bytes).digest();
const offsets = (...values: number[]) => Buffer.from(Uint32Array.from(values).buffer);

const [TRANSFER_BYTES, STEPS_IN_TERMS_AT] = [172, 65];

/** It must have no memo. A bundle's further signatures are left out. */
function encode(transfer: Transfer): Buffer {
  const { payer, payee, amount, fee, expires_at_ms, reference, signature, bundle } = transfer;
  const numbers = Buffer.from(BigUint64Array.from([amount, fee, expires_at_ms], (n) => BigInt(n)).buffer);
  const fields = [decodeAddress(payer), decodeAddress(payee), numbers, Buffer.from(reference + signature, "hex")];
  if (!bundle) return Buffer.concat([...fields, offsets(TRANSFER_BYTES)]);
  const [steps, at] = [bundleTerms(transfer).subarray(STEPS_IN_TERMS_AT), BUNDLE_FIXED_BYTES];
  return Buffer.concat([...fields, offsets(at, at, at + steps.length), steps]);
}

/** Returns an answer of /v1/ledger with the one block at that height, which applies the transfers. */
export function runOf(height: number, timeMs: number, transfers: Transfer[] = [], mined = false): Response {
  const encoded = transfers.map(encode);
  let at = 4 * transfers.length;
  const places = offsets(...encoded.map(({ length }) => (at += length) - length));
  const [listed, outcomes] = [Buffer.concat([places, ...encoded]), Buffer.alloc(transfers.length)];
  const end = 16 + listed.length + outcomes.length;
  const body = Buffer.concat([offsets(16, 16 + listed.length, end, end), listed, outcomes]);
  const header = Buffer.alloc(HEADER_BYTES);
  header.writeBigUInt64LE(BigInt(height), 32);
  header.writeBigUInt64LE(BigInt(timeMs), 40);
  header.writeUInt8(mined ? 0 : 1, 48);
  sha256("larchmont/body/v1", body).copy(header, 81);
  const blocks = Buffer.concat([offsets(4), header, offsets(HEADER_BYTES + 4), body]);
  return new Response(Buffer.concat([offsets(8, 8 + blocks.length), blocks]));
}

/** Returns an answer of /v1/rows/{row}/proof for a state of one leaf, which has those rows. */
export async function proofOf(height: number, timeMs: number, rows: Iterable<[string, bigint]>): Promise<Response> {
  const numbered = ([key, held]: [string, bigint]) => key + Buffer.from(BigUint64Array.of(held).buffer).toString("hex");
  const leaf = [...rows].map(numbered).join("");
  const header = Buffer.from(await runOf(height, timeMs).arrayBuffer()).subarray(12, 12 + HEADER_BYTES);
  sha256("larchmont/state/leaf/v1", Buffer.from(leaf, "hex")).copy(header, 149);
  return Response.json({ block: header.toString("hex"), siblings: "", leaf });
}

/** Returns an answer of /v1/ledger with so many empty blocks. */
export function emptyRun(from: number, count: number): Response {
  const body = offsets(16, 16, 16, 16);
  const parts = [offsets(...Array.from({ length: count }, (_, i) => 4 * count + i * (HEADER_BYTES + 4 + body.length)))];
  for (let [height, parent] = [from, Buffer.alloc(32)]; height < from + count; height++) {
    const header = Buffer.concat([parent], HEADER_BYTES);
    header.writeBigUInt64LE(BigInt(height), 32);
    sha256("larchmont/body/v1", body).copy(header, 81);
    parts.push(header, offsets(HEADER_BYTES + 4), body);
    parent = sha256("larchmont/header/v1", header);
  }
  const blocks = Buffer.concat(parts);
  return new Response(Buffer.concat([offsets(8, 8 + blocks.length), blocks]));
}

/** The neutral point's signature holds for any transfer, and is quick to check. */
const neutral = `01${"00".repeat(31)}`;
export const neutralPayer = encodeAddress(Buffer.from(neutral, "hex"));

/** Makes transfers like one, from {@link neutralPayer}, each with an id of its own. */
export function manyLike(transfer: Transfer, length: number): Transfer[] {
  const signed = { ...transfer, payer: neutralPayer, signature: neutral.padEnd(128, "0") };
  return Array.from({ length }, (_, i) => ({ ...signed, expires_at_ms: transfer.expires_at_ms + i }));
}
