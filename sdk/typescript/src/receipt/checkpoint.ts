import { concatBytes } from "@noble/hashes/utils.js";
import { fromHex, fromNumber, toHex, uint32 } from "../bytes.js";
import { ensure } from "../errors.js";
import { Finality } from "./finality.js";
import { foldKeys } from "./keys.js";
import { Struct } from "./ssz.js";
import { Validators } from "./validators.js";

/** All that a verifier believes. */
export interface Checkpoint {
  readonly validators: Validators;
  /** The finalization that put the validators in office. Era 0 has none. */
  readonly opening?: Finality;
  /** The last slot at which they are known to have been in office. The withdrawal delay runs from there at the soonest. */
  readonly slot: number;
  /** A payload has been proved final, and so the genesis's version of the rules is in force. */
  readonly handedOff?: boolean;
}

export function isAfter(one: Checkpoint, other: Checkpoint): boolean {
  return (one.validators.era - other.validators.era || one.slot - other.slot) > 0;
}

function openedBy(opening: Finality, validators: Validators): Checkpoint {
  ensure(opening.nextSet === validators.hash, "its validators are not those that its finalization names");
  return { validators, opening, slot: validators.anchorSlot };
}

/** Checks a change of `GET /v1/eras` against the validators whose era it closes, and returns where it leads. */
export function nextCheckpoint(beaconId: string, { validators, handedOff }: Checkpoint, encoded: string): Checkpoint {
  const change = new Struct(fromHex("an era's change", encoded), 56);
  const [closing, left, joined] = change.variable(0, 48, 52);
  const next = openedBy(new Finality(closing), validators.changed(change.slice(4, 44), left, joined));
  next.opening!.check(beaconId, validators);
  return { ...next, handedOff };
}

/** The text is what the Go client and `larchmont receipt checkpoint` keep, and `key_sum`, which halves the next start. */
export function encodeCheckpoint(beaconId: string, { validators, opening, slot, handedOff }: Checkpoint): string {
  const parts = opening ? [uint32(8), uint32(8 + opening.bytes.length), opening.bytes, validators.bytes] : [];
  const saved = { beacon_id: beaconId, slot, proof: toHex(concatBytes(...parts)), key_sum: validators.keySum };
  return `${JSON.stringify(handedOff ? { ...saved, handed_off: true } : saved)}\n`;
}

export function decodeCheckpoint(beaconId: string, first: Checkpoint, text: string): Checkpoint {
  const saved = foldKeys("it", JSON.parse(text)) as {
    beacon_id: string;
    slot: number;
    proof: string;
    key_sum?: string;
    handed_off?: boolean;
  };
  ensure(saved.beacon_id === beaconId, "it is for another network");
  let start: Checkpoint = { ...first, validators: new Validators(first.validators.bytes, saved.key_sum) };
  if (saved.proof !== "") {
    const [opening, set] = new Struct(fromHex("its proof", saved.proof), 8).variable(0, 4);
    start = openedBy(new Finality(opening), new Validators(set, saved.key_sum));
  }
  const slot = Math.max(start.slot, Number(fromNumber("its slot", saved.slot)));
  return { ...start, slot, handedOff: saved.handed_off === true };
}
