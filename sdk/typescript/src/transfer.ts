import { ed25519 } from "@noble/curves/ed25519.js";
import { hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { decodeAddress, encodeAddress } from "./address.js";
import type { Transfer } from "./api.js";
import { fromDecimal, fromHex, fromNumber, hash, toHex, uint64, UINT64_MAX } from "./bytes.js";
import { ensure } from "./errors.js";

const MEMO_BYTES_MAX = 160;
const REFERENCE_BYTES = 16;
const LIFETIME_MS_MAX = 60 * 60_000;
/** Outlasts any wait that the network promises. */
const LIFETIME_MS_DEFAULT = 5 * 60_000;
/** How many times the network's least fee is paid without being asked for. */
const FEE_MULTIPLE_MAX = 100n;
const UUID = /^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$/i;

/** Holds a payer's key, perhaps in a hardware module or a wallet. */
export interface Signer {
  readonly address: string;
  /** Returns the Ed25519 signature of the 32 bytes of `id`. */
  sign(id: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

/** Returns a signer that keeps its key in memory. The seed is 32 bytes, or their hex as in a key file. */
export function signerFromSeed(seed: Uint8Array | string): Signer {
  const key = typeof seed === "string" ? fromHex("a seed", seed.trim(), 32) : Uint8Array.from(seed);
  return { address: encodeAddress(ed25519.getPublicKey(key)), sign: (id) => ed25519.sign(id, key) };
}

/** A payment before it is signed. Money is a bigint or a decimal string, since a number would round. */
export interface Order {
  payee: string;
  amount: bigint | string;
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
  /** Up to 160 bytes, which everyone can read. Text is sent as UTF-8. */
  memo?: string | Uint8Array;
  /** Defaults to five minutes, and may be up to an hour. */
  lifetimeMs?: number;
}

/** Returns the id of a transfer on one chain, and throws if its fields could never apply. */
export function transferId(chainId: string, transfer: Omit<Transfer, "signature">): string {
  const amount = fromDecimal("the amount", transfer.amount);
  const fee = fromDecimal("the fee", transfer.fee);
  const memo = fromHex("the memo", transfer.memo ?? "");
  ensure(amount > 0n && amount + fee <= UINT64_MAX, "the amount must be at least 1, and below 2^64 with the fee");
  ensure(memo.length <= MEMO_BYTES_MAX, `the memo has ${memo.length} bytes, and at most ${MEMO_BYTES_MAX} fit`);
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

/** Is {@link transferId}, and also throws unless the payer signed that id. */
export function checkTransfer(chainId: string, transfer: Transfer): string {
  const id = transferId(chainId, transfer);
  const signature = fromHex("the signature", transfer.signature, 64);
  ensure(
    ed25519.verify(signature, hexToBytes(id), decodeAddress(transfer.payer), { zip215: true }),
    `${transfer.payer} did not sign this transfer for chain ${chainId}`,
  );
  return id;
}

/** Returns a reference as a transfer holds it: 16 bytes in hex. */
export function referenceOf(uuidOrHex: string): string {
  const hex = UUID.test(uuidOrHex) ? uuidOrHex.replaceAll("-", "").toLowerCase() : uuidOrHex;
  fromHex("a reference that is not a UUID", hex, REFERENCE_BYTES);
  return hex;
}

export interface Fees {
  least: bigint;
  suggested: bigint;
}

/** No node would take a fee below the least, and its payer could not safely sign again until it had expired. */
export function feeOf(order: Order, { least, suggested }: Fees): bigint {
  const given = (what: string, value?: bigint | string) =>
    value === undefined ? undefined : fromDecimal(what, String(value));
  const most = given("feeMax", order.feeMax) ?? FEE_MULTIPLE_MAX * (least || 1n);
  const capped = suggested < most ? suggested : most;
  const fee = given("the fee", order.fee) ?? (capped > least ? capped : least);
  ensure(fee >= least, `a fee of ${fee} is below the network's least, ${least}; raise it, or leave it out`);
  ensure(fee <= most, `a fee of ${fee} is over the limit of ${most}; if you mean it, raise feeMax`);
  return fee;
}

export async function signOrder(chainId: string, fees: Fees, signer: Signer, order: Order): Promise<Transfer> {
  const { lifetimeMs = LIFETIME_MS_DEFAULT, memo = "" } = order;
  ensure(
    order.payee && decodeAddress(order.payee).some(Boolean),
    "the order has no payee; give the address to be paid",
  );
  ensure(lifetimeMs > 0 && lifetimeMs <= LIFETIME_MS_MAX, "a transfer lives for up to an hour");
  ensure(typeof order.amount !== "number", "give the amount as a bigint or a string; a number may have been rounded");
  const unsigned = {
    payer: signer.address,
    payee: order.payee,
    amount: String(order.amount),
    fee: String(feeOf(order, fees)),
    expires_at_ms: Date.now() + Math.ceil(lifetimeMs),
    reference: referenceOf(order.reference ?? toHex(randomBytes(REFERENCE_BYTES))),
    ...(memo.length > 0 && { memo: toHex(typeof memo === "string" ? utf8ToBytes(memo) : memo) }),
  };
  const transfer = { ...unsigned, signature: toHex(await signer.sign(hexToBytes(transferId(chainId, unsigned)))) };
  checkTransfer(chainId, transfer); // A module that holds the wrong key is found out before anything is saved.
  return transfer;
}
