import { hashLong } from "../bytes.js";
import { Struct } from "./ssz.js";

export const LEDGER_HEADER_BYTES = 345;

/** How many blocks a state root trails, from version 4. Go's protocol/ledger/block.go has the same number. */
export const ROOT_LAG = 2;

export type LedgerHeader = ReturnType<typeof ledgerHeader>;

/** Reads a ledger header. Hashes are in hex. */
export function ledgerHeader(bytes: Uint8Array) {
  const header = new Struct(bytes, LEDGER_HEADER_BYTES);
  return {
    hash: hashLong("larchmont/header/v1", bytes),
    parent: header.hash(0),
    height: header.uint64(32),
    timeMs: header.uint64(40),
    mined: header.slice(48, 1)[0] === 0,
    feeAccount: header.slice(49, 32),
    bodyHash: header.hash(81),
    transferCount: BigInt(header.uint32(113)),
    outcomesRoot: header.hash(117),
    stateRoot: header.hash(149),
    ancestorsRoot: header.hash(181),
    gapCount: BigInt(header.uint32(265)),
    gapsRoot: header.hash(269),
    hasBundles: header.uint32(301) >= 2,
    rootTrails: header.uint32(301) >= 3,
  };
}
