// A receipt must not say anything that is not checked. Were it to hold both "amount" and "Amount",
// or "amount" twice, another program or a person might read the one that the verifier did not.
import type { Receipt } from "../api.js";
import { ensure, orInvalid } from "../errors.js";

function hasJust(value: object, ...names: string[]): boolean {
  return Object.keys(value).length === names.length && names.every((name) => Object.hasOwn(value, name));
}

export function checkShape(receipt: Receipt): void {
  const { transfer, block } = receipt;
  const memo = transfer.memo ? ["memo"] : [];
  ensure(
    hasJust(receipt, "chain_id", "id", "transfer", "outcome", "block", "era", "proof") &&
      hasJust(transfer, "payer", "payee", "amount", "fee", "expires_at_ms", "reference", "signature", ...memo) &&
      hasJust(block, "view", "height", "hash", "time_ms"),
    "it has a field that is missing or unknown",
  );
}

/**
 * Reads a receipt that someone has handed over as text. Use it in place of `JSON.parse`, which lets
 * the later of two equal keys win. The result is unchecked until a `Verifier` has accepted it.
 *
 * @throws `InvalidReceiptError` unless the text, white space and the order of keys aside, is as a node writes it.
 */
export function parseReceipt(text: string): Receipt {
  return orInvalid(() => {
    const receipt = JSON.parse(text) as Receipt;
    checkShape(receipt);
    // Parsing keeps the order of the keys, so only a repeat or a second spelling can make these differ.
    ensure(JSON.stringify(receipt) === text.replace(/\s/g, ""), "it has a field that is repeated or oddly spelt");
    return receipt;
  });
}
