// Reads and checks bundles, which may turn up in anyone's feed. docs/bundles.md has the layout.
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { decodeAddress, encodeAddress } from "./address.js";
import type { FeedEntry, Hold, Step, Transfer } from "./api.js";
import { fromDecimal, fromHex, fromNumber, hash, toHex, uint32, uint64 } from "./bytes.js";
import { ensure } from "./errors.js";
import { counterKey } from "./receipt/balance.js";
import { Struct } from "./receipt/ssz.js";

const KINDS: Step["kind"][] = ["pay", "hold", "capture", "release", "return", "refund", "count"];
const STEPS_MAX = 16;
const STEP_FIXED_BYTES = 76;
const BUNDLE_TERMS = Uint8Array.of(1);
const SALE_BYTES_PER_WEIGHT = 256;
const [SIGNERS_MAX, BYTES_MAX] = [8, 4096];
export const BUNDLE_FIXED_BYTES = 180;
export const NO_REFERENCE = "00".repeat(16);

export type Unsigned = Omit<Transfer, "signature">;

const endsHold = ({ kind }: Step) => kind === "capture" || kind === "release" || kind === "return";

function encodeStep(step: Step): Uint8Array {
  ensure(KINDS.includes(step.kind), "a step is of no known kind");
  const rest = [];
  if (step.kind === "hold" || endsHold(step)) rest.push(uint64(fromNumber("a deadline", step.deadline_ms!)));
  if (endsHold(step)) rest.push(fromHex("a hold", step.hold!, 32), uint64(fromDecimal("what is held", step.held!)));
  if (step.kind === "refund") {
    const reference = fromHex("a refund's reference", step.reference ?? NO_REFERENCE, 16);
    rest.push(reference, Uint8Array.of(step.sale_step ?? 0), fromHex("a sale", step.sale!));
  }
  const restBytes = concatBytes(...rest);
  return concatBytes(
    Uint8Array.of(KINDS.indexOf(step.kind) + 1, 0),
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
    const rest = new Struct(fixed.bytes.subarray(STEP_FIXED_BYTES), 0);
    const [from, to] = [encodeAddress(fixed.slice(2, 32)), encodeAddress(fixed.slice(34, 32))];
    const step: Step = { kind: KINDS[fixed.bytes[0]! - 1]!, from, to, amount: String(fixed.uint64(66)) };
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
  const text = (list: readonly object[]) => JSON.stringify(list.map((item) => Object.entries(item).sort()));
  return text(a) === text(b);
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

/** Lists who must sign a transfer, in the order of its signatures. */
export function signersOf({ payer, bundle }: Pick<Transfer, "payer" | "bundle">): string[] {
  const signed = (bundle?.steps ?? []).filter(({ kind }) => kind !== "return");
  return [...new Set([payer, ...signed.map((step) => (endsHold(step) ? step.to : step.from))])];
}

export function sealOf(signatures: string[]): string {
  return toHex(sha512(concatBytes(...signatures.map((text) => fromHex("a signature", text, 64)))));
}

/** How many plain transfers a transfer counts as, in a block's room and in the least fee. */
export function weightOf(transfer: Pick<Transfer, "payer" | "bundle">): number {
  const weigh = (sum: number, { sale = "" }: Step) => sum + 1 + Math.ceil(sale.length / 2 / SALE_BYTES_PER_WEIGHT);
  return transfer.bundle?.steps.reduce(weigh, signersOf(transfer).length) ?? 1;
}

/** Throws for the slips that no node would take, so that they are found before anything is signed. */
export function checkBundle(transfer: Unsigned): void {
  const [{ steps }, signers] = [transfer.bundle!, signersOf(transfer).length];
  for (const { kind, to, amount, deadline_ms } of steps) {
    ensure(decodeAddress(to).some(Boolean), "a step has no payee; give the address to be paid");
    ensure(kind === "count" || amount !== "0", "a step's amount must be at least 1");
    ensure(deadline_ms !== 0, "a hold has a deadline");
  }
  const stepBytes = concatBytes(...steps.map(encodeStep)).length;
  const bytes = BUNDLE_FIXED_BYTES + (transfer.memo ?? "").length / 2 + stepBytes + 64 * signers;
  ensure(signers <= SIGNERS_MAX, `the bundle needs ${signers} signers, and at most ${SIGNERS_MAX} fit`);
  ensure(bytes <= BYTES_MAX, `the bundle has ${bytes} bytes, and at most ${BYTES_MAX} fit`);
}

/** Names the counter of what has been refunded of a refund's sale, and the row that marks its reference as used. */
export function refundRows({ sale, sale_step = 0, reference = NO_REFERENCE }: Step): { total: string; mark: string } {
  const sum = hash("larchmont/state/sale/v1", [Uint8Array.of(sale_step), fromHex("a sale", sale!)]);
  return {
    total: counterKey(sum, "sale"),
    mark: hash("larchmont/state/refund/v1", [fromHex("a mark", sum + reference)]),
  };
}

/** Returns who must have signed a transfer, each with the signature that it carries for them. */
export function signaturesOf({ payer, signature, bundle }: Transfer): [string, Uint8Array][] {
  if (!bundle) return [[payer, fromHex("the signature", signature, 64)]];
  const signers = signersOf({ payer, bundle });
  const signatures = bundle.signatures.map((text) => fromHex("a signature", text, 64));
  ensure(signatures.length === signers.length, `the bundle needs ${signers.length} signatures`);
  ensure(signature === sealOf(bundle.signatures), "a bundle's signature is a hash of its signatures");
  return signers.map((signer, i) => [signer, signatures[i]!]);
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
