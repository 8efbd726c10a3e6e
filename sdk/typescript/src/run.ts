// Reads an answer of /v1/ledger: consecutive finalized blocks, whole. docs/api.md has the layout.
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { decodeAddress, encodeAddress } from "./address.js";
import type { FeedEntry, Step } from "./api.js";
import { BUNDLE_FIXED_BYTES, decodeSteps, holdsOpenedBy, splitSteps, weightOf, type Unsigned } from "./bundle.js";
import { hash, hashLong, toHex } from "./bytes.js";
import { CutShortError, ensure, hasCode } from "./errors.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import { LEDGER_HEADER_BYTES, ledgerHeader } from "./receipt/header.js";
import { list, Struct } from "./receipt/ssz.js";
import type { Verifier } from "./receipt/verifier.js";
import { STAKING_ACCOUNT, transferId } from "./transfer.js";

const OFFSET_BYTES = 4;
const TRANSFER_FIXED_BYTES = 172;
/** A transfer begins with the fields that its id covers, all but the memo. */
const TRANSFER_SIGNED_BYTES = 104;
const WITHDRAWAL_BYTES = 40;
const WITHDRAWALS_MAX = 256;
/** A node ends a run at either. */
const [RUN_BLOCKS_MAX, RUN_BYTES_TARGET] = [1024, 2 << 20];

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
  return checkRun(node, verifier, from, await askForRun(node, from, signal, limit ? `&limit=${limit}` : ""), signal);
}

export const askForRun = (node: Node, from: number | "finalized", signal: AbortSignal, query = "") =>
  node.fetchFlowing(`/v1/ledger?from=${from}${query}`, signal);

const partsOf = (answer: Uint8Array) => new Struct(answer, 2 * OFFSET_BYTES).variable(0, OFFSET_BYTES);

/** Returns how many blocks an unchecked answer has, if it is as long as nodes make one, so that more probably follow. */
export function countIfFull(answer: Uint8Array): number | undefined {
  const { length } = items(partsOf(answer)[0]);
  return length > 0 && (length >= RUN_BLOCKS_MAX || answer.length >= RUN_BYTES_TARGET) ? length : undefined;
}

/** Is {@link fetchRun} for an answer that has come. */
export async function checkRun(
  node: Node,
  verifier: Verifier | undefined,
  from: number | "finalized",
  answer: Uint8Array,
  signal: AbortSignal,
): Promise<Block[]> {
  const blocks = await checkChain(node, verifier, from, answer, signal);
  for (const block of blocks) ensure(holdsBody(block), `its block ${block.header.height} is not the finalized one`);
  return blocks;
}

export const holdsBody = ({ header, body }: Block) => header.bodyHash === hashLong("larchmont/body/v1", body);

/** Is {@link fetchRun} for one block's header. The first release cannot leave the body out. */
export async function fetchHeader(
  node: Node,
  verifier: Verifier | undefined,
  at: number | "finalized",
  signal: AbortSignal,
  parameters = "",
) {
  const fetch = async (query: string) =>
    checkChain(node, verifier, at, await askForRun(node, at, signal, `&limit=1${query}${parameters}`), signal);
  const blocks = await fetch("&headers=true").catch((error: unknown) =>
    hasCode(error, "malformed") ? fetch("") : Promise.reject(error),
  );
  ensure(blocks[0], `it did not give block ${at}`);
  return blocks[0].header;
}

/** Checks the headers of a run. */
async function checkChain(
  node: Node,
  verifier: Verifier | undefined,
  from: number | "finalized",
  answer: Uint8Array,
  signal: AbortSignal,
): Promise<Block[]> {
  const [encoded, proof] = partsOf(answer);
  const blocks = items(encoded).map((bytes) => {
    const block = new Struct(bytes, LEDGER_HEADER_BYTES + OFFSET_BYTES);
    return { header: ledgerHeader(block.slice(0, LEDGER_HEADER_BYTES)), body: block.variable(LEDGER_HEADER_BYTES)[0] };
  });
  if (blocks.length === 0) return [];
  ensure(from === "finalized" || blocks[0]!.header.height === BigInt(from), `it did not begin at block ${from}`);
  await verifier?.ready();
  let wanted = (verifier ? await verifier.verifyBlock(node, proof, signal) : blocks.at(-1)!.header).hash;
  for (const { header } of [...blocks].reverse()) {
    ensure(header.hash === wanted, `its block ${header.height} is not the finalized one`);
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
export function items(bytes: Uint8Array): Uint8Array[] {
  if (bytes.length === 0) return [];
  const offsetsBytes = new Struct(bytes, OFFSET_BYTES).uint32(0);
  ensure(offsetsBytes % OFFSET_BYTES === 0 && offsetsBytes <= OFFSET_BYTES * 65_536, "a list has a false offset");
  const places = Array.from({ length: offsetsBytes / OFFSET_BYTES }, (_, i) => i * OFFSET_BYTES);
  return new Struct(bytes, offsetsBytes).variable(...places);
}

/** The accounts that are followed, in the form in which {@link entriesOf} looks them up. */
export function accountSet(addresses: readonly string[]): Set<string> {
  return new Set(addresses.map((address) => toHex(decodeAddress(address))));
}

export function compareCursors(a: string, b: string): number {
  const [x, y] = [a.split("-").map(Number), b.split("-").map(Number)];
  return x[0]! - y[0]! || x[1]! - y[1]!;
}

type Unplaced = Pick<FeedEntry, "kind" | "payee" | "amount"> & Partial<FeedEntry>;

/** Gives an entry its place in a block. */
export function placed(header: Block["header"], index: number, entry: Unplaced): FeedEntry {
  const [height, time_ms] = [Number(header.height), Number(header.timeMs)];
  const block = { view: "finalized" as const, height, hash: header.hash, time_ms };
  return { cursor: `${height}-${index + 1}`, fee: "0", outcome: "applied", ...entry, block };
}

/** Lists what a finalized block did to some accounts, from an index on, just as an honest node's feed does. */
export function entriesOf(chainId: string, { header, body }: Block, from: number, wanted: Set<string>): FeedEntry[] {
  const entries: FeedEntry[] = [];
  const add = (index: number, entry: Unplaced) => index >= from && entries.push(placed(header, index, entry));

  const { encoded, count, outcomes, withdrawals } = listsOf(body);
  const [earnsFees, prefixes] = [wanted.has(toHex(header.feeAccount)), prefixesOf(wanted)];
  let fees = 0n;
  for (let index = 0; index < count; index++) {
    // Nearly all transfers are other people's, and are passed over where they lie.
    const at = encoded.uint32(index * OFFSET_BYTES);
    if (earnsFees) fees += encoded.uint64(at + 72);
    const mayBeParty = prefixes.has(encoded.uint32(at)) || prefixes.has(encoded.uint32(at + 32));
    if (!mayBeParty && encoded.uint32(at + 168) !== BUNDLE_FIXED_BYTES) continue;
    const transfer = transferIn(encoded, index);
    const [memo, steps] =
      transfer.uint32(168) === BUNDLE_FIXED_BYTES
        ? new Struct(transfer.bytes, BUNDLE_FIXED_BYTES).variable(168, 172, 176)
        : transfer.variable(168);
    const entry = transferEntry(chainId, { transfer, memo, steps }, outcomes[index]!, wanted);
    if (entry) add(index, entry);
  }
  if (fees > 0n) {
    add(count, { kind: "fees", payee: encodeAddress(header.feeAccount), amount: String(fees) });
  }
  list(withdrawals, WITHDRAWAL_BYTES, WITHDRAWALS_MAX).forEach((bytes, index) => {
    const withdrawal = new Struct(bytes, WITHDRAWAL_BYTES);
    if (!wanted.has(withdrawal.hash(0)) && !wanted.has(STAKING_ACCOUNT)) return;
    add(count + 1 + index, {
      kind: "withdrawal",
      payer: encodeAddress(hexToBytes(STAKING_ACCOUNT)),
      payee: encodeAddress(withdrawal.slice(0, 32)),
      amount: String(withdrawal.uint64(32)),
    });
  });
  return entries;
}

const knownPrefixes = new WeakMap<Set<string>, Set<number>>();

/** Returns the first four bytes of each account. A set that has been asked about must not change. */
function prefixesOf(wanted: Set<string>): Set<number> {
  const prefixOf = (account: string) => new Struct(hexToBytes(account), OFFSET_BYTES).uint32(0);
  if (!knownPrefixes.has(wanted)) knownPrefixes.set(wanted, new Set([...wanted].map(prefixOf)));
  return knownPrefixes.get(wanted)!;
}

/** The body's hash has been checked, so its offsets can be believed. Its transfers begin with one for each. */
function listsOf(body: Uint8Array) {
  const fixedBytes = new Struct(body, OFFSET_BYTES).uint32(0);
  const [transfers, outcomes, , withdrawals] = new Struct(body, fixedBytes).variable(0, 4, 8, 12);
  const encoded = new Struct(transfers, 0);
  return { encoded, count: transfers.length && encoded.uint32(0) / OFFSET_BYTES, outcomes, withdrawals };
}

function transferIn(encoded: Struct, index: number): Struct {
  const next = (index + 1) * OFFSET_BYTES;
  const end = next < encoded.uint32(0) ? encoded.uint32(next) : undefined;
  return new Struct(encoded.bytes.subarray(encoded.uint32(index * OFFSET_BYTES), end), TRANSFER_FIXED_BYTES);
}

/** Returns the fee and the weight of each of a block's transfers. */
export function feesIn({ body }: Block): { fee: bigint; weight: number }[] {
  const { encoded, count } = listsOf(body);
  return Array.from({ length: count }, (_, index) => {
    const transfer = transferIn(encoded, index);
    const fee = transfer.uint64(72);
    if (transfer.uint32(168) !== BUNDLE_FIXED_BYTES) return { fee, weight: 1 };
    const [memo, steps] = new Struct(transfer.bytes, BUNDLE_FIXED_BYTES).variable(168, 172, 176);
    return { fee, weight: weightOf(unsignedOf(transfer, memo, decodeSteps(steps))) };
  });
}

/** Returns all that the id of an entry's transfer covers. */
export function transferAt({ body }: Block, { cursor, steps }: FeedEntry): Unsigned {
  const { bytes } = transferIn(listsOf(body).encoded, Number(cursor.split("-")[1]) - 1);
  const transfer = new Struct(bytes, steps ? BUNDLE_FIXED_BYTES : TRANSFER_FIXED_BYTES);
  return unsignedOf(transfer, (steps ? transfer.variable(168, 172, 176) : transfer.variable(168))[0], steps);
}

function unsignedOf(transfer: Struct, memo: Uint8Array, steps: Step[] | undefined): Unsigned {
  const expires_at_ms = Number(transfer.uint64(80));
  return { ...fieldsOf(transfer, memo), expires_at_ms, ...(steps && { bundle: { steps, signatures: [] } }) };
}

function fieldsOf(transfer: Struct, memo: Uint8Array) {
  return {
    payer: encodeAddress(transfer.slice(0, 32)),
    payee: encodeAddress(transfer.slice(32, 32)),
    amount: String(transfer.uint64(64)),
    fee: String(transfer.uint64(72)),
    reference: toHex(transfer.slice(88, 16)),
    ...(memo.length > 0 && { memo: toHex(memo) }),
  };
}

/** Reads a transfer's terms, whose layout is in docs/bundles.md. It returns nothing if none of the accounts is a party. */
export function entryOfTerms(chainId: string, terms: Uint8Array, outcome: number, wanted: Set<string>) {
  if (terms[0] === 0) {
    const transfer = new Struct(terms.subarray(1), TRANSFER_SIGNED_BYTES);
    return transferEntry(chainId, { transfer, memo: terms.subarray(1 + TRANSFER_SIGNED_BYTES) }, outcome, wanted);
  }
  // A bundle's terms leave out the payee and the amount, which are zeros.
  const fields = concatBytes(terms.subarray(1, 33), new Uint8Array(40), terms.subarray(33, 65));
  const [transfer, stepsAt] = [new Struct(fields, TRANSFER_SIGNED_BYTES), 66 + terms[65]!];
  const parts = { transfer, memo: terms.subarray(66, stepsAt), steps: terms.subarray(stepsAt) };
  return transferEntry(chainId, parts, outcome, wanted);
}

function transferEntry(
  chainId: string,
  { transfer, memo, steps: encoded }: { transfer: Struct; memo: Uint8Array; steps?: Uint8Array },
  outcomeByte: number,
  wanted: Set<string>,
): (Unplaced & { id: string }) | undefined {
  const named = encoded
    ? splitSteps(encoded).some((step) => wanted.has(step.hash(2)) || wanted.has(step.hash(34)))
    : wanted.has(transfer.hash(32));
  if (!named && !wanted.has(transfer.hash(0))) return undefined;
  const [steps, outcome] = [encoded && decodeSteps(encoded), outcomeByte === 0 ? "applied" : "declined"] as const;
  const unsigned = steps && unsignedOf(transfer, memo, steps);
  const id = unsigned
    ? transferId(chainId, unsigned)
    : hash("larchmont/transfer/v1", [hexToBytes(chainId), transfer.slice(0, TRANSFER_SIGNED_BYTES), memo]);
  const holds = unsigned && outcome === "applied" ? holdsOpenedBy(unsigned) : [];
  return {
    kind: "transfer",
    id,
    outcome,
    ...fieldsOf(transfer, memo),
    ...(steps && { steps }),
    ...(holds.length > 0 && { holds }),
  };
}
