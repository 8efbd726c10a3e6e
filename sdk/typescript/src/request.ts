// A payee asks to be paid by a URI, whose times are in Unix milliseconds:
// larchmont:ADDRESS?amount=N|any&chain=CHAIN_ID[&expires=TIME][&grant=HEX][&hold=TIME][&issued=TIME][&label=TEXT][&memo=TEXT]
// [&reference=HEX][&split=ADDRESS:N,…]
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeQR } from "qr";
import { decodeAddress, encodeAddress } from "./address.js";
import type { Grant } from "./api.js";
import { MEMO_BYTES_MAX } from "./bundle.js";
import { fromDecimal, fromHex, toHex } from "./bytes.js";
import { ensure } from "./errors.js";
import { decodeGrant, encodeGrant } from "./grant.js";
import { checkRequestedTerms } from "./request-terms.js";
import { amountOf, mayMoveStake, memoOf, orderReference } from "./transfer.js";

const PARAMETERS = ["amount", "chain", "expires", "grant", "hold", "issued", "label", "memo", "reference", "split"];
const LABEL_BYTES_MAX = 160;
/** A scanner may frame what it read with control characters, and begin with the kind of code, such as ]Q1. Then may come a wallet's URL. */
const SCANNED = /^[\p{C}\p{Z}]*(?:\][a-z]\d)?(?:https?:\/\/[^#]*#)?larchmont:([^?]*)\?(.*[^\p{C}\p{Z}])/isu;
/** Passkeys need HTTPS, or else localhost. */
const WALLET = /^(https:\/\/[^\s/?#@]+|http:\/\/localhost(:\d+)?)(\/[^\s?#]*)?$/;
/** With these a label could rewrite what a wallet shows around it: controls, ends of lines, and changes of direction. */
const UNFIT_FOR_LABEL = /[\p{Cc}\u2028-\u202e\u2066-\u2069\ufffd]/u;

/** What a payee may ask for. The fee is the payer's to choose. */
export interface PaymentRequest {
  payee: string;
  /** `"any"` leaves it to the payer. */
  amount: bigint | string;
  reference?: string;
  /** It is read as bytes only if it is not UTF-8, as in a request for a deposit or an exit. */
  memo?: string | Uint8Array;
  /** The payee's name, for a wallet to show. Nothing vouches for it, and it is no part of the transfer. */
  label?: string;
  /** A subscription that it asks for, beside its first bill. `subscription` makes one, and `accept` agrees to it. */
  grant?: Grant;
  /** Asks for the amount to be held for the payee until this time, and not paid. */
  holdUntilMs?: number;
  /** Others who are to be paid in the same bundle, on top of the amount. */
  splits?: readonly { payee: string; amount: bigint | string }[];
  /**
   * {@link parseRequest} sets it if paying could stake money, or retire or keep the payer's validator. Such a request is refused.
   * An owner who has checked it pays an order of its `payee`, `amount`, `memo` and `reference`.
   */
  mayMoveStake?: true;
  /** When the request was made. */
  issuedMs?: number;
  /** No transfer that is signed for the request lives beyond this. */
  expiresMs?: number;
}

export function formatRequest(chainId: string, request: PaymentRequest): string {
  const { payee, expiresMs: expires, holdUntilMs: hold, issuedMs: issued, label, memo } = request;
  const query = new URLSearchParams({ amount: amountOf(request), chain: chainId });
  const hex = memoOf({ memo: memo ?? "" });
  const [text, bytes] = memo && typeof memo !== "string" ? ["", `&memo=${hex.replace(/../g, "%$&")}`] : [memo, ""];
  const grant = request.grant && toHex(encodeGrant(request.grant));
  const reference = request.reference && orderReference(request.reference);
  const split = request.splits?.map((each) => `${each.payee}:${amountOf(each)}`).join();
  const optional = { expires, grant, hold, issued, label, memo: text, reference, split };
  for (const [name, value] of Object.entries(optional)) if ((value ?? "") !== "") query.set(name, String(value));
  const uri = `larchmont:${payee}?${query}${bytes}`;
  parseRequest(chainId, uri); // The payee hears of a mistake, and not the customer.
  return uri;
}

/**
 * Returns the link that opens a request in the wallet at that URL, as a phone's camera can. Whatever reads a request reads
 * its link too. The request comes after the #, so the wallet's server never sees it.
 */
export function requestLink(wallet: string, request: string): string {
  ensure(
    WALLET.test(wallet),
    `a wallet's URL begins https://, or http://localhost, and has no ? or #; "${wallet}" is not one`,
  );
  return `${wallet}#${request.replace(/^https?:\/\/[^#]*#/i, "")}`;
}

/**
 * Reads a request or its link, also as a scanner delivers it. It throws for another chain, and for an unknown or repeated parameter,
 * which two readers might read differently.
 */
export function parseRequest(chainId: string, uri: string): PaymentRequest {
  const [, payee, text] = SCANNED.exec(uri) ?? [];
  ensure(
    payee,
    "a payment request is larchmont:ADDRESS?amount=N&chain=CHAIN_ID; " +
      "if a scanner typed this one, check that it has this machine's keyboard layout",
  );
  const { amount = "", chain, expires, grant, hold, issued, label = "", reference, split } = readParameters(text!);
  const memo = readMemo(text!);
  ensure(chain?.toLowerCase() === chainId, `the request is for chain ${chain}, and not ${chainId}`);
  ensure(!/^0+$/.test(amount), "the request's amount is 0; ask for more, or for any");
  ensure(memo.length <= MEMO_BYTES_MAX, `the request's memo has over ${MEMO_BYTES_MAX} bytes`);
  ensure(
    utf8ToBytes(label).length <= LABEL_BYTES_MAX && !UNFIT_FOR_LABEL.test(label),
    `the request's label must be one line of text, of up to ${LABEL_BYTES_MAX} bytes`,
  );
  const address = encodeAddress(decodeAddress(/^[A-Z0-9]+$/.test(payee) ? payee.toLowerCase() : payee));
  return checkRequestedTerms({
    payee: address,
    ...(mayMoveStake(address, toHex(memo)) && { mayMoveStake: true }),
    amount: amount.toLowerCase() === "any" ? "any" : fromDecimal("the request's amount", amount.replace(/^0+/, "")),
    ...(memo.length > 0 && { memo: asTextIfAny(memo) }),
    ...(label && { label }),
    ...(reference !== undefined && { reference: orderReference(reference.toLowerCase()) }),
    ...(issued !== undefined && { issuedMs: readTime("issued", issued) }),
    ...(expires !== undefined && { expiresMs: readTime("expires", expires) }),
    ...(grant !== undefined && { grant: readGrant(grant) }),
    ...(hold !== undefined && { holdUntilMs: readTime("hold", hold) }),
    ...(split !== undefined && { splits: split.toLowerCase().split(",").map(readSplit) }),
  });
}

function readSplit(pair: string): { payee: string; amount: bigint } {
  const [, payee = "", amount = ""] = /^([^:]*):0*(.*)$/s.exec(pair) ?? [];
  return { payee: encodeAddress(decodeAddress(payee)), amount: fromDecimal("a split's amount", amount) };
}

function readGrant(text: string): Grant {
  const terms = fromHex("the request's grant", text.toLowerCase());
  const [grant] = decodeGrant(terms);
  ensure(toHex(encodeGrant(grant)) === toHex(terms), "the request's grant is not a grant's terms");
  return grant;
}

function readParameters(text: string): Record<string, string> {
  ensure(
    !/;|%(?![0-9a-f]{2})/i.test(text),
    "the request has a ; or a % that is not escaped; ask the payee for another",
  );
  const query: Record<string, string> = {};
  // Without the &, URLSearchParams would drop a leading ?, which is part of the first name.
  new URLSearchParams(`&${text}`).forEach((value, spelt) => {
    const name = spelt.toLowerCase();
    const known = PARAMETERS.includes(name) && !(name in query);
    ensure(known, `the request's parameter "${spelt}" is unknown or repeated; ask the payee for another`);
    ensure(
      name === spelt || !["memo", "label"].includes(name),
      `the request's ${name} has had its case changed; turn off Caps Lock, or the scanner's capitals, and scan again`,
    );
    query[name] = value;
  });
  return query;
}

/** URLSearchParams would replace the bytes that are not UTF-8. */
function readMemo(query: string): Uint8Array {
  const pair = query.split("&").find((each) => new URLSearchParams(each).has("memo")) ?? "";
  const value = pair.replace(/^[^=]*=?/, "").replaceAll("+", " ");
  const parts = value.split(/%([0-9a-f]{2})/i);
  return Uint8Array.from(parts.flatMap((part, i) => (i % 2 ? parseInt(part, 16) : [...utf8ToBytes(part)])));
}

function asTextIfAny(bytes: Uint8Array): string | Uint8Array {
  try {
    return new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
  } catch {
    return bytes;
  }
}

function readTime(name: string, text: string): number {
  ensure(/^\d+$/.test(text) && Number(text) < 2 ** 48, `the request's ${name} is no time in Unix milliseconds`);
  return Number(text);
}

/** Returns a request's QR code, black on white, as a `data:` URL for an image's `src`. */
export function qrCode(request: string): string {
  return encodeQR(request, "data-url", { ecc: "medium", border: 4, scale: 4 });
}
