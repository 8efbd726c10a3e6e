// A payee asks to be paid by a URI, whose times are in Unix milliseconds:
// larchmont:ADDRESS?amount=N|any&chain=CHAIN_ID[&expires=TIME][&grant=HEX][&issued=TIME][&label=TEXT][&memo=TEXT][&reference=HEX]
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { encodeQR } from "qr";
import { decodeAddress, encodeAddress } from "./address.js";
import type { Grant } from "./api.js";
import { MEMO_BYTES_MAX } from "./bundle.js";
import { fromDecimal, fromHex, toHex } from "./bytes.js";
import { ensure } from "./errors.js";
import { checkNewGrant, decodeGrant, encodeGrant, isFull } from "./grant.js";
import { amountOf, memoOf, orderReference } from "./transfer.js";

const PARAMETERS = ["amount", "chain", "expires", "grant", "issued", "label", "memo", "reference"];
const LABEL_BYTES_MAX = 160;
/** It keeps a request from passing off a drain as a small limit, by renewing that every millisecond. */
const GRANT_PERIOD_MIN_MS = 86_400_000;
/** A scanner may frame what it read with control characters, and begin with the kind of code, such as ]Q1. */
const SCANNED = /^[\p{C}\p{Z}]*(?:\][a-z]\d)?larchmont:([^?]*)\?(.*[^\p{C}\p{Z}])/isu;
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
  /** A subscription that it asks for, beside its first bill. `subscription` makes one, and `subscribe` accepts it. */
  grant?: Grant;
  /** When the request was made. */
  issuedMs?: number;
  /** No transfer that is signed for the request lives beyond this. */
  expiresMs?: number;
}

export function formatRequest(chainId: string, request: PaymentRequest): string {
  const { payee, expiresMs: expires, issuedMs: issued, label, memo, reference } = request;
  const query = new URLSearchParams({ amount: amountOf(request), chain: chainId });
  const hex = memoOf({ memo: memo ?? "" });
  const [text, bytes] = memo && typeof memo !== "string" ? ["", `&memo=${hex.replace(/../g, "%$&")}`] : [memo, ""];
  const grant = request.grant && toHex(encodeGrant(request.grant));
  const optional = { expires, grant, issued, label, memo: text, reference: reference && orderReference(reference) };
  for (const [name, value] of Object.entries(optional)) if ((value ?? "") !== "") query.set(name, String(value));
  const uri = `larchmont:${payee}?${query}${bytes}`;
  parseRequest(chainId, uri); // The payee hears of a mistake, and not the customer.
  return uri;
}

/**
 * Reads a request, also as a scanner delivers it. It throws for another chain, and for an unknown or repeated parameter,
 * which two readers might read differently.
 */
export function parseRequest(chainId: string, uri: string): PaymentRequest {
  const [, payee, text] = SCANNED.exec(uri) ?? [];
  ensure(
    payee,
    "a payment request is larchmont:ADDRESS?amount=N&chain=CHAIN_ID; " +
      "if a scanner typed this one, check that it has this machine's keyboard layout",
  );
  const { amount = "", chain, expires, grant, issued, label = "", reference } = readParameters(text!);
  const memo = readMemo(text!);
  ensure(chain?.toLowerCase() === chainId, `the request is for chain ${chain}, and not ${chainId}`);
  ensure(!/^0+$/.test(amount), "the request's amount is 0; ask for more, or for any");
  ensure(memo.length <= MEMO_BYTES_MAX, `the request's memo has over ${MEMO_BYTES_MAX} bytes`);
  ensure(
    utf8ToBytes(label).length <= LABEL_BYTES_MAX && !UNFIT_FOR_LABEL.test(label),
    `the request's label must be one line of text, of up to ${LABEL_BYTES_MAX} bytes`,
  );
  return checkRequestedGrant({
    payee: encodeAddress(decodeAddress(/^[A-Z0-9]+$/.test(payee) ? payee.toLowerCase() : payee)),
    amount: amount.toLowerCase() === "any" ? "any" : fromDecimal("the request's amount", amount.replace(/^0+/, "")),
    ...(memo.length > 0 && { memo: asTextIfAny(memo) }),
    ...(label && { label }),
    ...(reference !== undefined && { reference: orderReference(reference.toLowerCase()) }),
    ...(issued !== undefined && { issuedMs: readTime("issued", issued) }),
    ...(expires !== undefined && { expiresMs: readTime("expires", expires) }),
    ...(grant !== undefined && { grant: readGrant(grant) }),
  });
}

function readGrant(text: string): Grant {
  const terms = fromHex("the request's grant", text.toLowerCase());
  const [grant] = decodeGrant(terms);
  ensure(toHex(encodeGrant(grant)) === toHex(terms), "the request's grant is not a grant's terms");
  return grant;
}

/**
 * Throws if a request asks for a full grant, which is the whole account, or for any other but to pay its payee up to a limit.
 * {@link parseRequest} calls it. A wallet that gets a request in another way must call it too.
 */
export function checkRequestedGrant<Request extends Pick<PaymentRequest, "payee" | "grant">>(
  request: Request,
): Request {
  const { payee, grant } = request;
  if (!grant) return request;
  ensure(!isFull(grant), "the request asks for a full grant, which would hand over the whole account");
  ensure(
    String(grant.kinds) === "pay" && grant.party === payee,
    "the request asks for a grant that may do more than pay its payee",
  );
  ensure(
    grant.period_ms! >= GRANT_PERIOD_MIN_MS,
    "the request asks for a grant whose limit is renewed in under a day, which is hardly a limit",
  );
  checkNewGrant(grant);
  return request;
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
