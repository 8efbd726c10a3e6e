// The terms of a grant, which lets some keys take steps in an account's name. docs/bundles.md has the layout.
import { concatBytes } from "@noble/hashes/utils.js";
import { decodeAddress, encodeAddress } from "./address.js";
import type { Grant, Step } from "./api.js";
import { fromDecimal, fromHex, fromNumber, hash, toHex, uint32, uint64 } from "./bytes.js";
import { canSign } from "./ed25519.js";
import { ensure } from "./errors.js";
import { counterKey } from "./receipt/balance.js";
import { Struct } from "./receipt/ssz.js";

/** In the order of their numbers, from 1. */
export const KINDS: Step["kind"][] = [
  "pay",
  "hold",
  "capture",
  "release",
  "return",
  "refund",
  "count",
  "grant",
  "revoke",
];
const SPENDING_KINDS = ["pay", "hold", "capture", "release", "refund"];
const [FIXED_BYTES, KEYS_MAX] = [80, 7];

export const endsHold = ({ kind }: Step) => kind === "capture" || kind === "release" || kind === "return";
export const namesGrant = ({ kind }: Step) => kind === "grant" || kind === "revoke";

/** Whether a grant may do all that the account's own key may. */
export const isFull = (grant: Grant): boolean => !grant.kinds?.length;

export function encodeGrant(grant: Grant): Uint8Array {
  const kinds = (grant.kinds ?? []).reduce((set, kind) => set | (2 << KINDS.indexOf(kind)), 0);
  return concatBytes(
    Uint8Array.of(grant.keys.length, grant.threshold),
    grant.reference ? fromHex("a grant's reference", grant.reference, 16) : new Uint8Array(16),
    uint32(kinds).subarray(0, 2),
    grant.party ? decodeAddress(grant.party) : new Uint8Array(32),
    uint64(fromDecimal("a grant's limit", grant.limit ?? "0")),
    uint64(fromNumber("a grant's start", grant.start_ms ?? 0)),
    uint64(fromNumber("a grant's period", grant.period_ms ?? 0)),
    uint32(grant.periods ?? 0),
    ...grant.keys.map(decodeAddress),
  );
}

/** Gives the grant with which `bytes` begin as a node writes it, and what follows it. */
export function decodeGrant(bytes: Uint8Array): [Grant, Uint8Array] {
  const end = FIXED_BYTES + 32 * bytes[0]!;
  const fields = new Struct(bytes, end);
  const keys = Array.from({ length: bytes[0]! }, (_, i) => encodeAddress(fields.slice(FIXED_BYTES + 32 * i, 32)));
  const grant: Grant = { keys, threshold: bytes[1]! };
  const kinds = KINDS.filter((_, i) => (bytes[18]! + 256 * bytes[19]!) & (2 << i));
  if (fields.slice(2, 16).some(Boolean)) grant.reference = toHex(fields.slice(2, 16));
  if (kinds.length > 0) grant.kinds = kinds as Grant["kinds"] & {};
  if (fields.slice(20, 32).some(Boolean)) grant.party = encodeAddress(fields.slice(20, 32));
  if (fields.uint64(52)) grant.limit = String(fields.uint64(52));
  if (fields.uint64(60)) grant.start_ms = Number(fields.uint64(60));
  if (fields.uint64(68)) grant.period_ms = Number(fields.uint64(68));
  if (fields.uint32(76)) grant.periods = fields.uint32(76);
  return [grant, bytes.subarray(end)];
}

/** Throws for terms that no node would take. */
export function checkGrant(grant: Grant): void {
  const { threshold, kinds = [], party, limit, start_ms, period_ms, periods } = grant;
  const keys = grant.keys.map((key) => toHex(decodeAddress(key)));
  ensure(
    keys.every((key, i) => i === 0 || keys[i - 1]! < key),
    "a grant's keys rise by their bytes, without repeats",
  );
  ensure(
    Number.isInteger(threshold) && threshold >= 1 && threshold <= keys.length && keys.length <= KEYS_MAX,
    `a grant has up to ${KEYS_MAX} keys, and needs from one to all of them`,
  );
  if (isFull(grant)) {
    const bounded = [grant.kinds, party, limit, start_ms, period_ms, periods].some((field) => field !== undefined);
    return ensure(!bounded, "a grant that names no kinds of step is full, and has no party, limit or periods");
  }
  ensure(
    kinds.every((kind) => SPENDING_KINDS.includes(kind)),
    `only a full grant allows more than ${SPENDING_KINDS.join(", ")}`,
  );
  ensure(
    BigInt(limit ?? 0) > 0n && period_ms && periods && periods === periods >>> 0,
    "a grant that is not full has a limit, a period's length and a number of periods",
  );
}

/** Is {@link checkGrant} with what the rules leave to tools, and returns the grant. */
export function checkNewGrant(grant: Grant): Grant {
  checkGrant(grant);
  encodeGrant(grant);
  for (const key of grant.keys)
    ensure(canSign(decodeAddress(key)), `${key} cannot be a grant's key, since anyone can sign for it, or nobody`);
  return grant;
}

export const sameGrant = (a: Grant, b: Grant): boolean => toHex(encodeGrant(a)) === toHex(encodeGrant(b));

/** Throws if a step is outside the grant that it is under. */
export function checkUnder(step: Step, grant: Grant): void {
  checkGrant(grant);
  ensure(step.kind !== "return", "a return needs no signature, and so no grant");
  ensure((step.period ?? 0) < (grant.periods ?? 1), `the step's grant has no period ${step.period}; they count from 0`);
  if (isFull(grant)) return;
  const [other, counted] = [endsHold(step) ? step.from : step.to, step.held ?? step.amount];
  ensure(grant.kinds!.includes(step.kind as never), `the step's grant allows ${grant.kinds}, and no ${step.kind}`);
  ensure((grant.party ?? other) === other, `the step's grant allows no other party than ${grant.party}`);
  ensure(BigInt(counted) <= BigInt(grant.limit!), `the step uses ${counted}, and its grant's limit is ${grant.limit}`);
}

/** Returns the number of the period in which a time lies, if it lies in one. A full grant has one endless period. */
export function periodAt(grant: Grant, at: Date | number): number | undefined {
  if (isFull(grant)) return 0;
  const period = Math.floor((Number(at) - (grant.start_ms ?? 0)) / grant.period_ms!);
  return period >= 0 && period < grant.periods! ? period : undefined;
}

/** Returns the address that a full grant founds. Nobody has its key, so only grants can move its money. */
export function accountOf(grant: Grant): string {
  ensure(isFull(grant), "only a full grant founds an account");
  return encodeAddress(fromHex("an account", hash("larchmont/account/v1", [encodeGrant(grant)])));
}

export const founds = (grant: Grant, owner: string): boolean => isFull(grant) && accountOf(grant) === owner;

/** Returns the id of an owner's grant, which is the row of the state that says whether it is open. */
export function grantId(owner: string, grant: Grant): string {
  return hash("larchmont/state/grant/v1", [decodeAddress(owner), encodeGrant(grant)]);
}

/** Names the counter of what has been used in one period of the grant at that row. */
export function periodRow(row: string, period: number): string {
  return counterKey(hash("larchmont/state/period/v1", [fromHex("a row", row, 32), uint32(period)]), "used");
}
