import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import type { Receipt } from "../api.js";
import { fromHex, fromNumber, hash } from "../bytes.js";
import { ensure } from "../errors.js";
import { checkTransfer } from "../transfer.js";
import { Finality } from "./finality.js";
import { includes } from "./merkle.js";
import { HASH_BYTES, list, Struct } from "./ssz.js";

const HEADER_BYTES = 281;
/** In the order of their bytes. */
const OUTCOMES = ["applied", "declined"];

function ledgerHeader(bytes: Uint8Array) {
  const header = new Struct(bytes, HEADER_BYTES);
  return {
    hash: hash("larchmont/header/v1", [bytes]),
    height: header.uint64(32),
    timeMs: header.uint64(40),
    transferCount: BigInt(header.uint32(113)),
    outcomesRoot: header.hash(117),
    ancestorsRoot: header.hash(181),
  };
}

/** Makes every check of a receipt that needs no validators, and returns the finality that it rests on. */
export function openReceipt(chainId: string, receipt: Receipt): Finality {
  ensure(receipt.chain_id === chainId, `it is not for chain ${chainId}`);
  ensure(checkTransfer(chainId, receipt.transfer) === receipt.id, "its transfer is not the one with that id");
  const proof = new Struct(fromHex("its proof", receipt.proof), 578);
  const [outcomePath, ancestorPath, finalityProof] = proof.variable(566, 570, 574);
  const block = ledgerHeader(proof.slice(4, HEADER_BYTES));
  const final = ledgerHeader(proof.slice(285, HEADER_BYTES));
  const finality = new Finality(finalityProof);

  const outcome = OUTCOMES.indexOf(receipt.outcome);
  const item = concatBytes(hexToBytes(receipt.id), Uint8Array.of(outcome));
  const index = BigInt(proof.uint32(0));
  ensure(
    outcome >= 0 && includes(block.outcomesRoot, item, index, block.transferCount, list(outcomePath, HASH_BYTES, 32)),
    "its block does not hold that transfer with that outcome",
  );
  ensure(
    receipt.block.view === "finalized" &&
      receipt.block.hash === block.hash &&
      fromNumber("its height", receipt.block.height) === block.height &&
      fromNumber("its time", receipt.block.time_ms) === block.timeMs &&
      receipt.era === finality.era,
    "it names another block or era than its proof does",
  );
  const ancestors = list(ancestorPath, HASH_BYTES, 64);
  ensure(
    block.hash === final.hash
      ? ancestors.length === 0
      : includes(final.ancestorsRoot, hexToBytes(block.hash), block.height, final.height, ancestors),
    "its block is not an ancestor of the finalized block",
  );
  ensure(finality.payload === final.hash, "its finalization is of another block");
  return finality;
}
