// Reads and checks bundles, which may turn up in anyone's feed. docs/bundles.md has the layout.
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { BURN_ADDRESS, decodeAddress, encodeAddress, STAKING_ADDRESS } from "./address.js";
import type { FeedEntry, Hold, Step, Transfer } from "./api.js";
import { fromDecimal, fromHex, fromNumber, hash, toHex, uint32, uint64 } from "./bytes.js";
import { ensure } from "./errors.js";
import {
  checkGrant,
  checkNewGrant,
  sameGrant,
  checkUnder,
  decodeGrant,
  encodeGrant,
  endsHold,
  founds,
  KINDS,
  namesGrant,
} from "./grant.js";
import { counterKey } from "./receipt/balance.js";
import { Struct } from "./receipt/ssz.js";

export const STEPS_MAX = 16;
const STEP_FIXED_BYTES = 76;
const BUNDLE_TERMS = Uint8Array.of(1);
const SALE_BYTES_PER_WEIGHT = 256;
const [SIGNERS_MAX, BYTES_MAX] = [8, 4096];
export const BUNDLE_FIXED_BYTES = 180;
export const MEMO_BYTES_MAX = 160;
export const NO_REFERENCE = "00".repeat(16);
/** It stands in the place of a signer who has not signed, and is good for no key. */
export const ABSENT = "00".repeat(63) + "ff";

export type Unsigned = Omit<Transfer, "signature">;

export function encodeStep(step: Step): Uint8Array {
  ensure(KINDS.includes(step.kind), "a step is of no known kind");
  const rest = step.under ? [uint32(step.period ?? 0), encodeGrant(step.under)] : [];
  ensure(namesGrant(step) === !!step.grant, "a grant or a revoke spells out its grant, and no other step has one");
  if (step.grant) rest.push(encodeGrant(step.grant));
  if (step.kind === "hold" || endsHold(step)) rest.push(uint64(fromNumber("a deadline", step.deadline_ms!)));
  if (endsHold(step)) rest.push(fromHex("a hold", step.hold!, 32), uint64(fromDecimal("what is held", step.held!)));
  if (step.kind === "refund") {
    const reference = fromHex("a refund's reference", step.reference ?? NO_REFERENCE, 16);
    rest.push(reference, Uint8Array.of(step.sale_step ?? 0), fromHex("a sale", step.sale!));
  }
  const restBytes = concatBytes(...rest);
  return concatBytes(
    Uint8Array.of(KINDS.indexOf(step.kind) + 1, step.under ? 1 : 0),
    decodeAddress(step.from),
    decodeAddress(step.to),
    uint64(fromDecimal("an amount", step.amount)),
    uint32(restBytes.length).subarray(0, 2),
    restBytes,
  );
}

export function splitSteps(bytes: Uint8Array): Struct[] {
  if (bytes.length === 0) return [];
  const end = STEP_FIXED_BYTES + bytes[74]! + 256 * bytes[75]!;
  return [new Struct(bytes.subarray(0, end), STEP_FIXED_BYTES), ...splitSteps(bytes.subarray(end))];
}

/** Gives each step as a node writes it. */
export function decodeSteps(bytes: Uint8Array): Step[] {
  return splitSteps(bytes).map((fixed) => {
    let rest = new Struct(fixed.bytes.subarray(STEP_FIXED_BYTES), 0);
    const [from, to] = [encodeAddress(fixed.slice(2, 32)), encodeAddress(fixed.slice(34, 32))];
    const step: Step = { kind: KINDS[fixed.bytes[0]! - 1]!, from, to, amount: String(fixed.uint64(66)) };
    if (fixed.bytes[1]) {
      const [under, own] = decodeGrant(rest.bytes.subarray(4));
      Object.assign(step, { under }, rest.uint32(0) && { period: rest.uint32(0) });
      rest = new Struct(own, 0);
    }
    if (namesGrant(step)) [step.grant] = decodeGrant(rest.bytes);
    if (step.kind === "hold" || endsHold(step)) step.deadline_ms = Number(rest.uint64(0));
    if (endsHold(step)) [step.hold, step.held] = [rest.hash(8), String(rest.uint64(40))];
    if (step.kind === "refund") {
      if (toHex(rest.slice(0, 16)) !== NO_REFERENCE) step.reference = toHex(rest.slice(0, 16));
      step.sale = toHex(rest.bytes.subarray(17));
      if (rest.bytes[16]) step.sale_step = rest.bytes[16];
    }
    return step;
  });
}

/** Whether two lists of steps or holds say the same, whatever the order of their keys. */
export function alike(a: readonly object[] = [], b: readonly object[] = []): boolean {
  const byName = ([a]: [string, unknown], [b]: [string, unknown]) => (a < b ? -1 : 1);
  const sorted = (_: string, value: unknown) =>
    value && typeof value === "object" && !Array.isArray(value)
      ? ["object", ...Object.entries(value).sort(byName)]
      : value;
  return JSON.stringify(a, sorted) === JSON.stringify(b, sorted);
}

/** Returns what a bundle's id covers, but for the chain. It throws if the bundle says anything more. */
export function bundleTerms({
  payer,
  payee,
  amount,
  fee,
  expires_at_ms,
  reference,
  memo,
  bundle,
}: Unsigned): Uint8Array {
  const { steps } = bundle!;
  ensure(amount === "0" && !decodeAddress(payee).some(Boolean), "a bundle has steps in place of a payee and an amount");
  ensure(steps.length > 0 && steps.length <= STEPS_MAX, `a bundle has 1 to ${STEPS_MAX} steps`);
  const encoded = concatBytes(...steps.map(encodeStep));
  for (const step of steps) {
    if (step.grant) checkGrant(step.grant);
    if (step.under) checkUnder(step, step.under);
  }
  ensure(alike(steps, decodeSteps(encoded)), "a step has a field that is unknown or oddly spelt");
  const memoBytes = fromHex("the memo", memo ?? "");
  return concatBytes(
    decodeAddress(payer),
    uint64(fromDecimal("the fee", fee)),
    uint64(fromNumber("the expiry", expires_at_ms)),
    fromHex("the reference", reference, 16),
    Uint8Array.of(memoBytes.length),
    memoBytes,
    encoded,
  );
}

/** Returns the keys that may sign a step, and how many of them must. */
function quorumOf(step: Step): { keys: string[]; threshold: number } {
  if (step.kind === "return") return { keys: [], threshold: 0 };
  return step.under ?? { keys: [endsHold(step) ? step.to : step.from], threshold: 1 };
}

/** Lists who may sign a transfer, in the order of its signatures. All must, but for the keys of a grant beyond its threshold. */
export function signersOf({ payer, bundle }: Pick<Transfer, "payer" | "bundle">): string[] {
  return [...new Set([payer, ...(bundle?.steps ?? []).flatMap((step) => quorumOf(step).keys)])];
}

/** Lists those whose signatures would bring a bundle nearer to having enough. It is empty once the bundle can be sent. */
export function awaitedOf({ payer, bundle }: Pick<Transfer, "payer" | "bundle">): string[] {
  if (!bundle) return [];
  const signers = signersOf({ payer, bundle });
  const isAbsent = (key: string) => (bundle.signatures[signers.indexOf(key)] ?? ABSENT) === ABSENT;
  const awaited = [{ keys: [payer], threshold: 1 }, ...bundle.steps.map(quorumOf)].flatMap(({ keys, threshold }) =>
    keys.filter((key) => !isAbsent(key)).length < threshold ? keys.filter(isAbsent) : [],
  );
  return [...new Set(awaited)];
}

export function sealOf(signatures: string[]): string {
  return toHex(sha512(concatBytes(...signatures.map((text) => fromHex("a signature", text, 64)))));
}

/** How many plain transfers a transfer counts as, in a block's room and in the least fee. */
export function weightOf(transfer: Pick<Transfer, "payer" | "bundle">): number {
  const weigh = (sum: number, { sale = "", grant, under }: Step) =>
    sum + 1 + Math.ceil(sale.length / 2 / SALE_BYTES_PER_WEIGHT) + Number(!!grant) + Number(!!under);
  return transfer.bundle?.steps.reduce(weigh, signersOf(transfer).length) ?? 1;
}

/** Whether a step names the staking account, or does anything with the burn account but pay it. No node reads such a step. */
export function misusesReserved({ kind, from, to, grant, under }: Step): boolean {
  const ofGrants = [grant, under].flatMap((each) => (each ? [...each.keys, each.party] : []));
  const named = [from, ...ofGrants, ...(kind === "pay" && to === BURN_ADDRESS ? [] : [to])];
  return named.some((account) => account === STAKING_ADDRESS || account === BURN_ADDRESS);
}

export const RESERVED_RULE = "no step may name the staking account, and the burn account can only be paid";

/** Throws for the slips that no node would take, so that they are found before anything is signed. */
export function checkBundle(transfer: Unsigned): void {
  const [{ steps }, signers] = [transfer.bundle!, signersOf(transfer).length];
  for (const step of steps) {
    const { kind, from, to, amount, deadline_ms, grant } = step;
    ensure(decodeAddress(to).some(Boolean), "a step has no payee; give the address to be paid");
    ensure(!misusesReserved(step), RESERVED_RULE);
    ensure(kind !== "count" || (to === from && amount === "0"), "a count is from an account to itself, and for 0");
    ensure(kind === "count" || grant || amount !== "0", "a step's amount must be at least 1");
    ensure(deadline_ms !== 0, "a hold has a deadline");
    if (endsHold(step)) {
      const fits = kind === "capture" ? BigInt(amount) <= BigInt(step.held!) : amount === step.held;
      ensure(fits, `a ${kind} of ${amount} does not fit a hold of ${step.held}`);
    }
    if (!grant) continue;
    ensure(
      amount === "0" && to === (grant.party ?? from),
      `a ${kind} is for 0, and to the grant's party, or else to its owner`,
    );
    ensure(kind === "revoke" || !founds(grant, from), "the grant that founds an account is open from the start");
    // If no full grant is ever revoked under itself, a keyless account always has one left.
    if (kind === "grant") checkNewGrant(grant);
    else
      ensure(
        !step.under || !sameGrant(step.under, grant),
        "a grant that revokes itself may leave the account's money with nobody; revoke it under the one that replaces it",
      );
  }
  const bytes = bytesOf(steps, signers) + (transfer.memo ?? "").length / 2;
  ensure(signers <= SIGNERS_MAX, `the bundle needs ${signers} signers, and at most ${SIGNERS_MAX} fit`);
  ensure(bytes <= BYTES_MAX, `the bundle has ${bytes} bytes, and at most ${BYTES_MAX} fit`);
}

const bytesOf = (steps: Step[], signers: number) =>
  BUNDLE_FIXED_BYTES + concatBytes(...steps.map(encodeStep)).length + 64 * signers;

/** Whether some steps fit in one bundle of that payer's, beside the longest memo. */
export function fitsBundle(payer: string, steps: Step[]): boolean {
  const signers = signersOf({ payer, bundle: { steps, signatures: [] } }).length;
  return steps.length <= STEPS_MAX && signers <= SIGNERS_MAX && bytesOf(steps, signers) + MEMO_BYTES_MAX <= BYTES_MAX;
}

/** Names the counter of what has been refunded of a refund's sale, and the row that marks its reference as used. */
export function refundRows({ sale, sale_step = 0, reference = NO_REFERENCE }: Step): { total: string; mark: string } {
  const sum = hash("larchmont/state/sale/v1", [Uint8Array.of(sale_step), fromHex("a sale", sale!)]);
  return {
    total: counterKey(sum, "sale"),
    mark: hash("larchmont/state/refund/v1", [fromHex("a mark", sum + reference)]),
  };
}

/** Returns who is said to have signed a transfer, each with the signature. It throws if they would be too few. */
export function signaturesOf({ payer, signature, bundle }: Transfer): [string, Uint8Array][] {
  if (!bundle) return [[payer, fromHex("the signature", signature, 64)]];
  const signers = signersOf({ payer, bundle });
  const signatures = bundle.signatures.map((text) => fromHex("a signature", text, 64));
  ensure(signatures.length === signers.length, `the bundle needs ${signers.length} signatures`);
  ensure(signature === sealOf(bundle.signatures), "a bundle's signature is a hash of its signatures");
  const awaited = awaitedOf({ payer, bundle });
  ensure(awaited.length === 0, `the bundle has too few signatures: ${awaited.join(" or ")} did not sign this transfer`);
  return signers.flatMap((signer, i) => (bundle.signatures[i] === ABSENT ? [] : [[signer, signatures[i]!]]));
}

/** Lists the holds that a transfer opens, if it applies. */
export function holdsOpenedBy(transfer: Unsigned): Hold[] {
  const terms = transfer.bundle && bundleTerms(transfer);
  return (transfer.bundle?.steps ?? []).flatMap(({ kind, from, to, amount, deadline_ms }, i) => {
    if (kind !== "hold") return [];
    const id = hash("larchmont/hold/v1", [Uint8Array.of(i), BUNDLE_TERMS, terms!]);
    return { id, owner: from, taker: to, amount, deadline_ms: deadline_ms! };
  });
}

/** Lists the accounts in whose feeds a transfer's entry belongs. */
export function partiesOf({ payer, payee, steps }: Pick<FeedEntry, "payer" | "payee" | "steps">): string[] {
  return [payer!, ...(steps?.flatMap(({ from, to }) => [from, to]) ?? [payee])];
}
