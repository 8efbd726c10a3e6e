// Reads an answer of /v1/ledger: consecutive finalized blocks, whole. docs/api.md has the layout.
import { hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { decodeAddress, encodeAddress } from "./address.js";
import type { FeedEntry } from "./api.js";
import { hash, toHex } from "./bytes.js";
import { CutShortError, ensure } from "./errors.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import { LEDGER_HEADER_BYTES, ledgerHeader } from "./receipt/header.js";
import { list, Struct } from "./receipt/ssz.js";
import type { Verifier } from "./receipt/verifier.js";

const OFFSET_BYTES = 4;
const TRANSFER_FIXED_BYTES = 172;
/** A transfer begins with the fields that its id covers, all but the memo. */
const TRANSFER_SIGNED_BYTES = 104;
const WITHDRAWAL_BYTES = 40;
const WITHDRAWALS_MAX = 256;
export const STAKING_ACCOUNT = toHex(utf8ToBytes("larchmont/account/staking/v1/003"));

export interface Block {
  header: ReturnType<typeof ledgerHeader>;
  body: Uint8Array;
}

/** Returns a node's blocks, or none if it has no more. One finalization proves them all, unless there is no verifier. */
export async function fetchRun(
  node: Node,
  verifier: Verifier | undefined,
  from: number | "finalized",
  signal: AbortSignal,
  limit?: number,
): Promise<Block[]> {
  const answer = await node.fetchRun(`from=${from}${limit ? `&limit=${limit}` : ""}`, signal);
  const [encoded, proof] = new Struct(answer, 2 * OFFSET_BYTES).variable(0, OFFSET_BYTES);
  const blocks = items(encoded).map((bytes) => {
    const block = new Struct(bytes, LEDGER_HEADER_BYTES + OFFSET_BYTES);
    return { header: ledgerHeader(block.slice(0, LEDGER_HEADER_BYTES)), body: block.variable(LEDGER_HEADER_BYTES)[0] };
  });
  if (blocks.length === 0) return [];
  ensure(from === "finalized" || blocks[0]!.header.height === BigInt(from), `it did not begin at block ${from}`);
  await verifier?.ready();
  let wanted = (verifier ? await verifier.verifyBlock(node, proof, signal) : blocks.at(-1)!.header).hash;
  for (const { header, body } of [...blocks].reverse()) {
    const whole = header.hash === wanted && header.bodyHash === hash("larchmont/body/v1", [body]);
    ensure(whole, `its block ${header.height} is not the finalized one`);
    wanted = header.parent;
  }
  return blocks;
}

/**
 * Is {@link Nodes.any} for a call that fetches a block. If several nodes were cut short, they may have crowded one
 * another out of a slow line, and so are tried again one at a time.
 */
export async function anyWithBlock<Answer>(
  nodes: Nodes,
  attempt: (node: Node, signal: AbortSignal) => Promise<Answer>,
  signal: AbortSignal,
): Promise<Answer> {
  const cut: Node[] = [];
  const noting = (node: Node, signal: AbortSignal) =>
    attempt(node, signal).catch((error: unknown) => {
      if (error instanceof CutShortError) cut.push(node);
      throw error;
    });
  return nodes.any(noting, signal).catch(async (error: unknown) => {
    for (const node of cut.length > 1 ? cut : []) {
      const [result] = signal.aborted ? [] : await Promise.allSettled([attempt(node, signal)]);
      if (result?.status === "fulfilled") return result.value;
    }
    throw error;
  });
}

/** Splits a list whose items vary in size, and so begins with their offsets. */
function items(bytes: Uint8Array): Uint8Array[] {
  if (bytes.length === 0) return [];
  const offsetsBytes = new Struct(bytes, OFFSET_BYTES).uint32(0);
  ensure(offsetsBytes % OFFSET_BYTES === 0 && offsetsBytes <= OFFSET_BYTES * 16_384, "a list has a false offset");
  const places = Array.from({ length: offsetsBytes / OFFSET_BYTES }, (_, i) => i * OFFSET_BYTES);
  return new Struct(bytes, offsetsBytes).variable(...places);
}

/** The accounts that are followed, in the form in which {@link entriesOf} looks them up. */
export function accountSet(addresses: readonly string[]): Set<string> {
  return new Set(addresses.map((address) => toHex(decodeAddress(address))));
}

/** Lists what a finalized block did to some accounts, from an index on, just as an honest node's feed does. */
export function entriesOf(chainId: string, { header, body }: Block, from: number, wanted: Set<string>): FeedEntry[] {
  const [height, time_ms] = [Number(header.height), Number(header.timeMs)];
  const entries: FeedEntry[] = [];
  const add = (index: number, entry: Pick<FeedEntry, "kind" | "payee" | "amount"> & Partial<FeedEntry>) => {
    const block = { view: "finalized" as const, height, hash: header.hash, time_ms };
    if (index >= from)
      entries.push({ cursor: `${height}-${index + 1}`, fee: "0", outcome: "applied", ...entry, block });
  };

  // The body's hash has been checked, so its first offset can be believed.
  const fixedBytes = new Struct(body, OFFSET_BYTES).uint32(0);
  const [encoded, outcomes, , withdrawals] = new Struct(body, fixedBytes).variable(0, 4, 8, 12);
  const transfers = items(encoded).map((bytes) => new Struct(bytes, TRANSFER_FIXED_BYTES));
  let fees = 0n;
  transfers.forEach((transfer, index) => {
    fees += transfer.uint64(72);
    if (!wanted.has(transfer.hash(0)) && !wanted.has(transfer.hash(32))) return;
    const [memo] = transfer.variable(168);
    add(index, {
      kind: "transfer",
      id: hash("larchmont/transfer/v1", [hexToBytes(chainId), transfer.slice(0, TRANSFER_SIGNED_BYTES), memo]),
      payer: encodeAddress(transfer.slice(0, 32)),
      payee: encodeAddress(transfer.slice(32, 32)),
      amount: String(transfer.uint64(64)),
      fee: String(transfer.uint64(72)),
      outcome: outcomes[index] === 0 ? "applied" : "declined",
      reference: toHex(transfer.slice(88, 16)),
      ...(memo.length > 0 && { memo: toHex(memo) }),
    });
  });
  if (fees > 0n && wanted.has(toHex(header.feeAccount))) {
    add(transfers.length, { kind: "fees", payee: encodeAddress(header.feeAccount), amount: String(fees) });
  }
  list(withdrawals, WITHDRAWAL_BYTES, WITHDRAWALS_MAX).forEach((bytes, index) => {
    const withdrawal = new Struct(bytes, WITHDRAWAL_BYTES);
    if (!wanted.has(withdrawal.hash(0)) && !wanted.has(STAKING_ACCOUNT)) return;
    add(transfers.length + 1 + index, {
      kind: "withdrawal",
      payer: encodeAddress(hexToBytes(STAKING_ACCOUNT)),
      payee: encodeAddress(withdrawal.slice(0, 32)),
      amount: String(withdrawal.uint64(32)),
    });
  });
  return entries;
}
