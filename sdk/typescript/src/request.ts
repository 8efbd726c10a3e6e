// A payee asks to be paid by a URI: larchmont:ADDRESS?amount=N&chain=CHAIN_ID[&memo=TEXT][&reference=HEX]
import { decodeAddress } from "./address.js";
import { fromDecimal } from "./bytes.js";
import { ensure } from "./errors.js";
import { referenceOf } from "./transfer.js";

const PARAMETERS = ["amount", "chain", "memo", "reference"];

/** What a payee may ask for. The fee is the payer's to choose. */
export interface PaymentRequest {
  payee: string;
  amount: bigint | string;
  reference?: string;
  memo?: string;
}

export function formatRequest(chainId: string, { payee, amount, memo, reference }: PaymentRequest): string {
  const query = new URLSearchParams({ amount: String(amount), chain: chainId });
  if (memo) query.set("memo", memo);
  if (reference) query.set("reference", referenceOf(reference));
  const uri = `larchmont:${payee}?${query}`;
  parseRequest(chainId, uri); // The payee hears of a mistake, and not the customer.
  return uri;
}

/** Throws for another chain, and for an unknown or repeated parameter, which two readers might read differently. */
export function parseRequest(chainId: string, uri: string): PaymentRequest {
  const [, payee, text] = /^larchmont:([^?]*)\?(.*)$/s.exec(uri) ?? [];
  ensure(payee, "a payment request is larchmont:ADDRESS?amount=N&chain=CHAIN_ID");
  decodeAddress(payee);
  const query = new URLSearchParams(text);
  query.forEach((_, name) => {
    const known = PARAMETERS.includes(name) && query.getAll(name).length === 1;
    ensure(known, `the request's parameter "${name}" is unknown or repeated; ask the payee for another`);
  });
  ensure(query.get("chain") === chainId, `the request is for chain ${query.get("chain")}, and not ${chainId}`);
  const [memo, reference] = [query.get("memo"), query.get("reference")];
  return {
    payee,
    amount: fromDecimal("the request's amount", query.get("amount") ?? ""),
    ...(memo && { memo }),
    ...(reference !== null && { reference: referenceOf(reference) }),
  };
}
