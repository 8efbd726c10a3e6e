// A receipt must not say anything that is not checked. Were it to hold both "amount" and "Amount",
// or "amount" twice, another program or a person might read the one that the verifier did not.
import type { Receipt } from "../api.js";
import { ensure } from "../errors.js";

function hasJust(value: object, ...names: string[]): boolean {
  return Object.keys(value).length === names.length && names.every((name) => Object.hasOwn(value, name));
}

export function checkShape(receipt: Receipt): void {
  const { transfer, block } = receipt;
  const optional = (["memo", "bundle"] as const).filter((name) => transfer[name]);
  ensure(
    hasJust(receipt, "chain_id", "id", "transfer", "outcome", "block", "era", "proof") &&
      hasJust(transfer, "payer", "payee", "amount", "fee", "expires_at_ms", "reference", "signature", ...optional) &&
      (!transfer.bundle || hasJust(transfer.bundle, "steps", "signatures")) &&
      hasJust(block, "view", "height", "hash", "time_ms"),
    "it has a field that is missing or unknown",
  );
}
