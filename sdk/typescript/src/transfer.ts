import { hexToBytes, isBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { decodeAddress, encodeAddress, STAKING_ADDRESS } from "./address.js";
import type { Step, Transfer } from "./api.js";
import {
  ABSENT,
  alike,
  bundleTerms,
  checkBundle,
  MEMO_BYTES_MAX,
  NO_REFERENCE,
  sealOf,
  signaturesOf,
  signersOf,
  weightOf,
} from "./bundle.js";
import { fromDecimal, fromHex, fromNumber, hash, toHex, uint64, UINT64_MAX } from "./bytes.js";
import { keyFromSeed, verify } from "./ed25519.js";
import { ensure } from "./errors.js";
import { expiryOf } from "./expiry.js";
import { markedSteps, unmarked } from "./mark.js";
import type { PaymentRequest } from "./request.js";
import { looksSalted, salted, unsalted } from "./salt.js";

const REFERENCE_BYTES = 16;
export const STAKING_ACCOUNT = toHex(utf8ToBytes("larchmont/account/staking/v1/003"));
const [DEPOSIT_MIN, DEPOSIT_MEMO_BYTES] = [1_000_000n, 144];
/** "exit" or "stay", and a validator's key. */
const EXIT_OR_STAY_MEMO = /^(65786974|73746179).{96}$/;
const FIELDS = ["payer", "payee", "amount", "fee", "expires_at_ms", "reference", "memo", "bundle", "signature"];
/** How many times the network's least fee is paid without being asked for. */
const FEE_MULTIPLE_MAX = 100n;
const NO_PAYEE = encodeAddress(new Uint8Array(32));
const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;

/** Holds a payer's key, perhaps in a hardware module or a wallet. */
export interface Signer {
  readonly address: string;
  /** Returns the Ed25519 signature of the 32 bytes of `id`. */
  sign(id: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** The address of each key that this library holds. Their signatures need no check, which costs three times what signing does. */
const ownKeys = new WeakMap<Signer["sign"], string>();

/** Returns a signer that keeps its key in memory. The seed is 32 bytes, or their hex as in a key file. */
export function signerFromSeed(seed: Uint8Array | string): Signer {
  const { publicKey, sign } = keyFromSeed(
    typeof seed === "string" ? fromHex("a seed", seed.trim(), 32) : Uint8Array.from(seed),
  );
  const address = encodeAddress(publicKey);
  ownKeys.set(sign, address);
  return { address, sign };
}

/** A payment before it is signed. Money is a bigint or a decimal string, since a number would round. */
export interface Order extends OrderTerms {
  payee: string;
  amount: bigint | string;
}

/** A bundle before it is signed. Its signer pays the fee, whose default and limit are for each unit of its weight. */
export interface BundleOrder extends OrderTerms {
  steps: readonly Step[];
  /** The other signers that are at hand. Any that are not must `cosign` the transfer before it is settled. */
  cosigners?: readonly Signer[];
}

export interface OrderTerms {
  /** Defaults to the lowest that any node suggests, so that no single node can raise it. */
  fee?: bigint | string;
  /**
   * Takes the highest suggestion instead, so that no single node can hold the fee down while blocks are full. It is off
   * because a lying node can then cost the payer up to `feeMax`, while a low fee costs only time. Turn it on for a payment
   * that cannot wait. The time that it saves was not measured (journal/fees.md).
   */
  urgent?: boolean;
  /** Catches a slip of the hand. Defaults to 100 times the network's least fee. */
  feeMax?: bigint | string;
  /** A UUID or 16 bytes in hex, by which the payee can tell what is being paid for. Defaults to random bytes. */
  reference?: string;
  /**
   * Says that no other order has both this reference and this memo, so that they name the payment. A deposit, or a bundle
   * that several parties sign, needs it to bring a reference.
   */
  uniqueReference?: boolean;
  /** Up to 160 bytes, or 146 beside a reference, which everyone can read. Text is sent as UTF-8. */
  memo?: string | Uint8Array;
  /** Defaults to five minutes, and may be up to an hour. */
  lifetimeMs?: number;
  /** A Unix time, which goes without `lifetimeMs`. The transfer can apply only in the hour after it. */
  startMs?: number;
  /** The expiry of the request that this pays, beyond which the transfer does not live. */
  expiresMs?: number;
}

/** Returns the id of a transfer on one chain, and throws if its fields could never apply. */
export function transferId(chainId: string, transfer: Omit<Transfer, "signature">): string {
  const amount = fromDecimal("the amount", transfer.amount);
  const fee = fromDecimal("the fee", transfer.fee);
  const memo = fromHex("the memo", transfer.memo ?? "");
  ensure(memo.length <= MEMO_BYTES_MAX, `the memo has ${memo.length} bytes, and at most ${MEMO_BYTES_MAX} fit`);
  if (transfer.bundle)
    return hash("larchmont/bundle/v1", [fromHex("the chain id", chainId, 32), bundleTerms(transfer)]);
  ensure(amount > 0n && amount + fee <= UINT64_MAX, "the amount must be at least 1, and below 2^64 with the fee");
  return hash("larchmont/transfer/v1", [
    fromHex("the chain id", chainId, 32),
    decodeAddress(transfer.payer),
    decodeAddress(transfer.payee),
    uint64(amount),
    uint64(fee),
    uint64(fromNumber("the expiry", transfer.expires_at_ms)),
    fromHex("the reference", transfer.reference, REFERENCE_BYTES),
    memo,
  ]);
}

/** Leaves out whatever else was saved with a transfer, such as its id, for which a node would refuse it. */
export function bare(transfer: Transfer): Transfer {
  const fields = Object.fromEntries(
    Object.entries(transfer).filter(([name, value]) => FIELDS.includes(name) && value !== null),
  );
  const { bundle } = transfer;
  return { ...fields, ...(bundle && { bundle: { steps: bundle.steps, signatures: bundle.signatures } }) } as Transfer;
}

/** The ids and signatures that were last found true. A transfer is checked when it is signed, sent and proved. */
let checked = new Set<string>();
const CHECKED_MAX = 32_768;

function noteChecked(id: string, signature: string): void {
  if (checked.size === CHECKED_MAX) checked = new Set([...checked].slice(CHECKED_MAX / 2));
  checked.add(id + signature);
}

/** Is {@link transferId}, and also throws unless all who must have signed that id. */
export function checkTransfer(chainId: string, transfer: Transfer): string {
  const id = transferId(chainId, transfer);
  const signatures = signaturesOf(transfer);
  if (checked.has(id + transfer.signature)) return id;
  for (const [signer, signature] of signatures) checkSignature(chainId, id, signer, signature);
  noteChecked(id, transfer.signature);
  return id;
}

/** Returns the signatures that a transfer has so far, by signer. It throws if there are none, or one is not good on that chain. */
export function checkSigned(chainId: string, transfer: Transfer): Map<string, string> {
  const [id, all] = [transferId(chainId, transfer), transfer.bundle?.signatures ?? [transfer.signature]];
  const given = new Map(signersOf(transfer).map((signer, i) => [signer, all[i] ?? ABSENT]));
  for (const [signer, signature] of given) {
    if (signature === ABSENT || !/[^0]/.test(signature))
      given.delete(signer); // Earlier releases left zeros.
    else checkSignature(chainId, id, signer, fromHex("a signature", signature, 64));
  }
  ensure(given.size > 0, "nobody has signed the transfer");
  return given;
}

function checkSignature(chainId: string, id: string, signer: string, signature: Uint8Array): void {
  ensure(
    verify(signature, hexToBytes(id), decodeAddress(signer)),
    `${signer} did not sign this transfer for chain ${chainId}; if it is from before a relaunch, the old chain may have paid it`,
  );
}

export const newReference = (): string => toHex(randomBytes(REFERENCE_BYTES));

/** Returns a reference as a transfer holds it: 16 bytes in hex. */
export function referenceOf(uuidOrHex: string): string {
  const hex = UUID.test(uuidOrHex) ? uuidOrHex.replaceAll("-", "").toLowerCase() : uuidOrHex;
  fromHex("a reference that is not a UUID", hex, REFERENCE_BYTES);
  return hex;
}

/** Is {@link referenceOf} for an order or a request, where Go takes zero for none. */
export function orderReference(uuidOrHex: string): string {
  const hex = referenceOf(uuidOrHex);
  ensure(hex !== NO_REFERENCE, "a reference of zero stands for none; number orders from 1");
  return hex;
}

export function amountOf({ amount }: Pick<Order, "amount">): string {
  ensure(typeof amount !== "number", "give the amount as a bigint or a string; a number may have been rounded");
  return String(amount);
}

export interface Fees {
  least: bigint;
  suggested: bigint;
}

/** No node would take a fee below the least, and its payer could not safely sign again until it had expired. */
export function feeOf(order: OrderTerms, each: Fees, weight = 1): bigint {
  const [least, suggested] = [each.least * BigInt(weight), each.suggested * BigInt(weight)];
  const most = feeLimit(order, each.least, weight);
  const capped = suggested < most ? suggested : most;
  const fee = givenAmount("the fee", order.fee) ?? (capped > least ? capped : least);
  ensure(fee >= least, `a fee of ${fee} is below the network's least, ${least}; raise it, or leave it out`);
  ensureFeeWithin(fee, most);
  return fee;
}

const givenAmount = (what: string, value?: bigint | string) =>
  value === undefined ? undefined : fromDecimal(what, String(value));

export function feeLimit({ feeMax }: OrderTerms, leastEach: bigint, weight: number): bigint {
  return givenAmount("feeMax", feeMax) ?? FEE_MULTIPLE_MAX * (leastEach || 1n) * BigInt(weight);
}

export function ensureFeeWithin(fee: bigint, most: bigint): void {
  ensure(fee <= most, `a fee of ${fee} is over the limit of ${most}; if you mean it, raise feeMax`);
}

export async function signOrder(
  chainId: string,
  fees: Fees,
  signer: Signer,
  order: Order | BundleOrder,
  leadMs = 0,
): Promise<Transfer> {
  const [ordered, moves] = [memoOf(order), movesOf(signer.address, order)];
  const mayBeEqual = order.reference !== undefined && order.reference !== null;
  ensure(
    !mayBeEqual || takesSalt(moves, ordered) || isDoneOnce(moves, ordered) || order.uniqueReference,
    "a deposit or a bundle of several signers has no salt, so an equal order could become the same payment; " +
      "leave the reference out, or set uniqueReference if no other order has both this reference and this memo",
  );
  const memo = (mayBeEqual || looksSalted(ordered)) && takesSalt(moves, ordered) ? salted(ordered) : ordered;
  const unsigned = {
    ...moves,
    fee: String(feeOf(order, fees, weightOf(moves))),
    expires_at_ms: expiryOf(order, leadMs, mayBeEqual && memo === ordered),
    reference: orderReference(order.reference ?? newReference()),
    ...(memo && { memo }),
  };
  let transfer = await cosign(chainId, signer, unsigned);
  for (const other of ("steps" in order && order.cosigners) || []) transfer = await cosign(chainId, other, transfer);
  return transfer;
}

/** Whether some call could sign an order, given nodes, a fee that suits and signers that work. */
export async function canBeSigned(payer: string, order: Order | BundleOrder): Promise<boolean> {
  let isAsked = false;
  const absent = { address: payer, sign: () => ((isAsked = true), Promise.reject(new Error("no key is at hand"))) };
  const anyFee = { ...order, fee: undefined, feeMax: undefined };
  await signOrder("00".repeat(32), { least: 1n, suggested: 1n }, absent, anyFee).catch(() => {});
  return isAsked;
}

/**
 * Leaves out the memos that the chain reads, refunds, which the ledger pays once for a reference, and what other parties
 * have to consent to.
 */
function takesSalt(moves: ReturnType<typeof movesOf>, memo: string): boolean {
  const { payee, bundle } = moves;
  if (bundle) return signersOf(moves).length === 1 && !unmarked(bundle.steps).some(({ kind }) => kind === "refund");
  return toHex(decodeAddress(payee)) !== STAKING_ACCOUNT && !isDoneOnce(moves, memo);
}

/** Whether the ledger would decline an equal transfer, so that nothing is lost if the two are one. */
function isDoneOnce({ payer, payee, bundle }: ReturnType<typeof movesOf>, memo: string): boolean {
  if (bundle) return bundle.steps.some(({ kind }) => kind !== "pay" && kind !== "hold");
  return payee === payer && EXIT_OR_STAY_MEMO.test(memo);
}

/** Whether an order is a request for a hold, a split or a subscription. */
export function needsConsent(order: object): boolean {
  const { grant, holdUntilMs, splits } = order as PaymentRequest;
  return Boolean(grant || splits?.length) || holdUntilMs !== undefined;
}

/** Whether a plain transfer is a deposit, or would be an exit or a stay if its payee paid it. The memo is in hex. */
export const mayMoveStake = (payee: string, memo: string): boolean =>
  payee === STAKING_ADDRESS || EXIT_OR_STAY_MEMO.test(memo);

/** Anyone can write a request, and owners and their validators' keys are public. So none may pass for an invoice. */
export function ensureNoStake(order: object, payer: string): void {
  const { mayMoveStake, payee } = order as PaymentRequest;
  ensure(
    !mayMoveStake || ![payer, STAKING_ADDRESS].includes(payee),
    "the request would stake money, or retire or keep a validator; if you mean that, pay it with `larchmont validator pay`",
  );
}

/** Returns the fields that say who pays whom. */
export function movesOf(
  payer: string,
  order: Order | BundleOrder,
): Pick<Transfer, "payer" | "payee" | "amount" | "bundle"> {
  ensure(
    !needsConsent(order),
    "the request asks the payer to hold, split or subscribe; once the payer has agreed, pay what accept(request, payer) returns",
  );
  ensureNoStake(order, payer);
  if ("steps" in order) {
    ensure(!("payee" in order || "amount" in order), "a bundle has steps in place of a payee and an amount");
    return unsignedBundle(payer, order.steps);
  }
  ensure(
    order.payee && decodeAddress(order.payee).some(Boolean),
    "the order has no payee; give the address to be paid",
  );
  ensure(order.amount !== "any", "the request leaves the amount to the payer: pay { ...parseRequest(…), amount }");
  return { payer, payee: order.payee, amount: amountOf(order) };
}

/**
 * Returns a bundle's order with a mark for each payee. The ledger then declines it if the same account has marked one of those
 * and its reference before, so such a rejection does not mean that the invoice is unpaid. Call it last, after `steps.under`.
 */
export function marked(order: BundleOrder & { reference: string }, feePayer: string): BundleOrder {
  return { ...order, steps: markedSteps(order.steps, orderReference(order.reference), feePayer) };
}

export function unsignedBundle(payer: string, steps: readonly Step[]) {
  return { payer, payee: NO_PAYEE, amount: "0", bundle: { steps: structuredClone(steps) as Step[], signatures: [] } };
}

/**
 * Returns a transfer with one more of the signatures that it needs. Read a bundle's steps first if another made it:
 * the signature consents to all of them, and to the fee if the signer is the payer.
 */
export async function cosign(
  chainId: string,
  signer: Signer,
  transfer: Omit<Transfer, "signature">,
): Promise<Transfer> {
  const [id, signers, { bundle }] = [transferId(chainId, transfer), signersOf(transfer), transfer];
  ensure(signers.includes(signer.address), `the transfer needs no signature from ${signer.address}`);
  if (bundle) checkBundle(transfer);
  ensure(
    toHex(decodeAddress(transfer.payee)) !== STAKING_ACCOUNT ||
      (BigInt(transfer.amount) >= DEPOSIT_MIN && transfer.memo?.length === 2 * DEPOSIT_MEMO_BYTES),
    `the staking account takes only deposits of ${DEPOSIT_MIN} or more, with a validator's key and proof as the memo`,
  );
  const signature = toHex(await signer.sign(hexToBytes(id)));
  // A module that holds the wrong key is found out before anything is saved.
  if (ownKeys.get(signer.sign) !== signer.address)
    checkSignature(chainId, id, signer.address, fromHex("the signature", signature, 64));
  if (!bundle) {
    noteChecked(id, signature);
    return { ...transfer, signature };
  }
  const signatures = signers.map((who, i) => (who === signer.address ? signature : (bundle.signatures[i] ?? ABSENT)));
  return { ...transfer, signature: sealOf(signatures), bundle: { steps: bundle.steps, signatures } };
}

export function memoOf({ memo = "" }: OrderTerms): string {
  ensure(typeof memo === "string" || isBytes(memo), "give the memo as a string or a Uint8Array");
  return toHex(typeof memo === "string" ? utf8ToBytes(memo) : memo);
}

/** Whether a transfer pays an order, with whatever fee, time, salt and marks it was signed. */
export function pays(transfer: Transfer, payer: string, order: Order | BundleOrder): boolean {
  const { payee, amount, bundle } = movesOf(payer, order);
  transfer = bare(transfer); // A table gives null for what is left out.
  return (
    transfer.payer === payer &&
    transfer.payee === payee &&
    transfer.amount === amount &&
    alike(unmarked(transfer.bundle?.steps ?? []), unmarked(bundle?.steps ?? [])) &&
    [transfer.memo ?? "", unsalted(transfer.memo)].includes(memoOf(order)) &&
    transfer.reference === referenceOf(order.reference ?? transfer.reference)
  );
}
