import { hash } from "../bytes.js";
import { ensure } from "../errors.js";
import { HASH_BYTES, list, Struct } from "./ssz.js";
import type { Validators } from "./validators.js";

const HEADER_BYTES = 314;
const STATEMENT_BYTES = 57;
const FINALIZE = 2;
const NO_HASH = "00".repeat(HASH_BYTES);

function beaconHeader(bytes: Uint8Array) {
  const header = new Struct(bytes, HEADER_BYTES);
  return {
    hash: hash("larchmont/beacon-header/v1", [bytes]),
    slot: header.uint64(40),
    era: header.uint64(48),
    round: header.uint64(56),
    payload: header.hash(144),
    nextSet: header.hash(216),
    boundary: header.hash(248),
  };
}

/** A finality proof that is consistent in itself. It means nothing until {@link check} passes. */
export class Finality {
  readonly era: number;
  /** The hash and the slot of the beacon block that it makes final. */
  readonly finalHash: string;
  readonly slot: number;
  /** The hash of the ledger block that it makes final. */
  readonly payload: string;
  /** The hash of the next era's set, if it closes its era. */
  readonly nextSet: string;
  readonly #vote: Struct;

  constructor(readonly bytes: Uint8Array) {
    const proof = new Struct(bytes, HEADER_BYTES + 8);
    const [finalization, boundaries] = proof.variable(0, HEADER_BYTES + 4);
    const certified = beaconHeader(proof.slice(4, HEADER_BYTES));
    const vote = new Struct(finalization, 157);
    ensure(
      vote.bytes[0] === FINALIZE &&
        vote.uint64(1) === certified.era &&
        vote.uint64(9) === certified.round &&
        vote.uint64(17) === certified.slot &&
        vote.hash(25) === certified.hash,
      "its vote is not the finalization of its beacon block",
    );
    // A finalization past its era's boundary makes only the boundary final, and not the block that it names.
    const [boundary] = list(boundaries, HEADER_BYTES, 1).map(beaconHeader);
    ensure((boundary?.hash ?? NO_HASH) === certified.boundary, "it does not hold its era's boundary");

    this.era = Number(certified.era);
    const final = boundary ?? certified;
    [this.finalHash, this.slot, this.payload] = [final.hash, Number(final.slot), final.payload];
    this.nextSet = certified.nextSet;
    this.#vote = vote;
  }

  check(beaconId: string, validators: Validators): void {
    ensure(this.era === validators.era, `it is of era ${this.era}, not ${validators.era}`);
    const [signers] = this.#vote.variable(153);
    const statement = this.#vote.slice(0, STATEMENT_BYTES);
    validators.checkQuorum(beaconId, statement, signers, this.#vote.slice(STATEMENT_BYTES, 96));
  }
}
