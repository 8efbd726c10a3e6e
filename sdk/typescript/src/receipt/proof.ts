import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import type { Receipt } from "../api.js";
import { fromHex, fromNumber, toHex } from "../bytes.js";
import { ensure } from "../errors.js";
import { checkTransfer } from "../transfer.js";
import { Finality } from "./finality.js";
import { LEDGER_HEADER_BYTES, ledgerHeader, ROOT_LAG, type LedgerHeader } from "./header.js";
import { includes, leafOf } from "./merkle.js";
import { checkShape } from "./shape.js";
import { HASH_BYTES, list, Struct } from "./ssz.js";

/** In the order of their bytes. */
const OUTCOMES = ["applied", "declined"];
const ID_PREFIX_BYTES = 16;
const KEY_BYTES = 8 + ID_PREFIX_BYTES;
const GAP_BYTES = 2 * KEY_BYTES;

/** Ties some block to a finalization. It is the last part of a proof, and the only one that ages. */
export class Ancestry {
  readonly final: LedgerHeader;
  readonly finality: Finality;
  readonly #path: Uint8Array[];

  constructor(readonly bytes: Uint8Array) {
    const ancestry = new Struct(bytes, LEDGER_HEADER_BYTES + 8);
    const [path, finality] = ancestry.variable(LEDGER_HEADER_BYTES, LEDGER_HEADER_BYTES + 4);
    this.final = ledgerHeader(ancestry.slice(0, LEDGER_HEADER_BYTES));
    this.finality = new Finality(finality);
    this.#path = list(path, HASH_BYTES, 64);
    ensure(this.finality.payload === this.final.hash, "its finalization is of another block");
  }

  /** Throws unless the block with that leaf is at that height of the finalized block's chain. */
  check(height: bigint, leaf: string): this {
    const { final } = this;
    const itself = height === final.height && leaf === ancestorLeaf(final) && this.#path.length === 0;
    ensure(
      itself || includes(final.ancestorsRoot, leaf, height, final.height, this.#path),
      "its block is not an ancestor of the finalized block",
    );
    return this;
  }

  /** Returns the same with another finalization of the same block. */
  under(finality: Finality): Ancestry {
    return new Ancestry(replaceEnd(this.bytes, this.finality.bytes, finality.bytes));
  }
}

/** Replaces the last field of a structure. No offset changes, since none points past its start. */
export function replaceEnd(whole: Uint8Array, end: Uint8Array, replacement: Uint8Array): Uint8Array {
  return concatBytes(whole.subarray(0, whole.length - end.length), replacement);
}

export const ancestorLeaf = (block: LedgerHeader) => leafOf(hexToBytes(block.hash));

export interface BlockProof {
  block: LedgerHeader;
  ancestry: Ancestry;
}

/** Makes every check of a block's proof that needs no validators. */
export function openBlockProof(bytes: Uint8Array): BlockProof {
  const proof = new Struct(bytes, LEDGER_HEADER_BYTES + 4);
  const [ancestry] = proof.variable(LEDGER_HEADER_BYTES);
  const block = ledgerHeader(proof.slice(0, LEDGER_HEADER_BYTES));
  return { block, ancestry: new Ancestry(ancestry).check(block.height, ancestorLeaf(block)) };
}

/** A block, whose `stateRoot` has been replaced by the root of its own balances if its header's trails. */
export type ProvedState = LedgerHeader;

/** Reads the state from a proof of rows. If roots trail, the finalized header must be the one that has the block's. */
export function stateOf({ block, ancestry: { final } }: BlockProof): ProvedState {
  if (!block.rootTrails) return block;
  ensure(
    final.height === block.height + BigInt(ROOT_LAG),
    "its finalized header does not have the root of its block's state",
  );
  return { ...block, stateRoot: final.stateRoot };
}

/** Is {@link stateOf} for a proof from a node that is trusted. It does not check that the block is final. */
export function openState(proof: Uint8Array): ProvedState {
  const block = ledgerHeader(proof.subarray(0, LEDGER_HEADER_BYTES));
  return block.rootTrails ? stateOf(openBlockProof(proof)) : block;
}

/** A payroll's receipts come block by block, and those of one block end alike. */
let lastOpened: (BlockProof & { hex: string }) | undefined;

/** Makes every check of a receipt that needs no validators. */
export function openReceipt(chainId: string, receipt: Receipt): BlockProof & { index: number; bytes: Uint8Array } {
  checkShape(receipt);
  ensure(receipt.chain_id === chainId, `it is not for chain ${chainId}`);
  ensure(checkTransfer(chainId, receipt.transfer) === receipt.id, "its transfer is not the one with that id");
  const proof = new Struct(fromHex("its proof", receipt.proof), 4 + GAP_BYTES + 8);
  const [path, blockProof] = proof.variable(4 + GAP_BYTES, 8 + GAP_BYTES);
  const blockProofHex = receipt.proof.slice(receipt.proof.length - 2 * blockProof.length);
  if (lastOpened?.hex !== blockProofHex) lastOpened = { hex: blockProofHex, ...openBlockProof(blockProof) };
  const { block, ancestry } = lastOpened;
  const index = proof.uint32(0);
  ensure(
    shows(receipt, block, BigInt(index), proof.slice(4, GAP_BYTES), list(path, HASH_BYTES, 32)),
    "its block does not show that outcome for that transfer",
  );
  ensure(
    receipt.block.view === "finalized" &&
      receipt.block.hash === block.hash &&
      fromNumber("its height", receipt.block.height) === block.height &&
      fromNumber("its time", receipt.block.time_ms) === block.timeMs &&
      receipt.era === ancestry.finality.era,
    "it names another block or era than its proof does",
  );
  return { block, ancestry, index, bytes: proof.bytes };
}

/** Checks only that a receipt's block shows its transfer to have expired, signed or not, and returns that block's proof. */
export function openExpiry(receipt: Receipt): Uint8Array {
  const proof = new Struct(fromHex("its proof", receipt.proof), 4 + GAP_BYTES + 8);
  const [path, blockProof] = proof.variable(4 + GAP_BYTES, 8 + GAP_BYTES);
  const [index, gap, { block }] = [BigInt(proof.uint32(0)), proof.slice(4, GAP_BYTES), openBlockProof(blockProof)];
  ensure(
    shows({ ...receipt, outcome: "expired" }, block, index, gap, list(path, HASH_BYTES, 32)),
    "its block does not show that the transfer expired",
  );
  return blockProof;
}

function shows(receipt: Receipt, block: LedgerHeader, index: bigint, gap: Uint8Array, path: Uint8Array[]): boolean {
  if (receipt.outcome === "expired") {
    const bounds = new Struct(gap, GAP_BYTES);
    const boundAt = (at: number) => expiryKey(bounds.uint64(at), toHex(bounds.slice(at + 8, ID_PREFIX_BYTES)));
    const key = expiryKey(BigInt(receipt.transfer.expires_at_ms), receipt.id.slice(0, 2 * ID_PREFIX_BYTES));
    const inside = boundAt(0) < key && key < boundAt(KEY_BYTES);
    return inside && includes(block.gapsRoot, leafOf(gap), index, block.gapCount, path);
  }
  const outcome = OUTCOMES.indexOf(receipt.outcome);
  const leaf = leafOf(concatBytes(hexToBytes(receipt.id), Uint8Array.of(outcome)));
  const noGap = gap.every((byte) => byte === 0);
  return outcome >= 0 && noGap && includes(block.outcomesRoot, leaf, index, block.transferCount, path);
}

/** One number that orders transfers by their expiry, and then by the start of their id. */
function expiryKey(atMs: bigint, idPrefix: string): bigint {
  return (atMs << BigInt(8 * ID_PREFIX_BYTES)) | BigInt(`0x${idPrefix}`);
}
