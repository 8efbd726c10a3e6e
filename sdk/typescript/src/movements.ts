// One row for each change of an account's balance. protocol/rest/movement.go gives the same rows, with the same keys.
import { hexToBytes } from "@noble/hashes/utils.js";
import { decodeAddress, encodeAddress } from "./address.js";
import type { FeedEntry, Movement, Step } from "./api.js";
import { hash, toHex } from "./bytes.js";
import { unsalted } from "./salt.js";

/** What each kind of step leaves in the state, at the cost of the bundle's payer. */
const DEPOSITS: Record<string, bigint> = { refund: 2n, count: 1n, grant: 1n, revoke: 1n };

/** Returns what some steps cost their bundle's payer beside the fee, if they apply. It is never returned. */
export const depositsOf = (steps: readonly Step[]): bigint =>
  steps.reduce((sum, { kind }) => sum + (DEPOSITS[kind] ?? 0n), 0n);

/**
 * Lists what some entries did to an account's balance, as statements and webhooks do. Give the `order` in which they
 * were listed: with `newest` their cursors lie before them, and a key has the one that lies after.
 */
export function movementsOf(
  chainId: string,
  account: string,
  entries: readonly FeedEntry[],
  order: "oldest" | "newest",
): Movement[] {
  const spelt = encodeAddress(decodeAddress(account));
  return entries.flatMap((entry) => {
    const { cursor, reference, id, block } = entry;
    const [height, index] = cursor.split("-");
    const memo = entry.memo && unsalted(entry.memo);
    const time = new Date(block.time_ms).toISOString().replace(/\.?0*Z$/, "Z");
    const shared = { time, cursor, ...(reference && { reference }), ...(memo && { memo }), ...(id && { id }) };
    return changesOf(chainId, spelt, entry).flatMap(({ line, amount, ...own }) => {
      const key = `L${height}-${Number(index) + (order === "newest" ? 1 : 0)}-${line}`;
      return amount === 0n ? [] : [{ key, amount: String(amount), ...own, ...shared }];
    });
  });
}

type Change = Pick<Movement, "kind" | "counterparty" | "sale"> & { line: string; amount: bigint };

function changesOf(chainId: string, account: string, entry: FeedEntry): Change[] {
  const paysFee = entry.payer === account;
  const changes: Change[] = paysFee ? [{ line: "0", kind: "fee", amount: -BigInt(entry.fee) }] : [];
  if (entry.outcome !== "applied") return changes;
  if (!entry.payer) return entry.payee === account ? [{ line: "0", kind: "fees", amount: BigInt(entry.amount) }] : [];
  let line = changes.length;
  for (const step of entry.steps ?? [{ kind: "pay", from: entry.payer, to: entry.payee, amount: entry.amount }]) {
    const deposits = (paysFee && DEPOSITS[step.kind]) || 0n;
    if (step.from !== account && step.to !== account && !deposits) continue;
    const kind = (entry.steps ? step.kind : entry.kind) as Movement["kind"];
    const counterparty = step.to === account ? step.from : step.to;
    const sale = step.sale && { sale: saleOf(chainId, hexToBytes(step.sale)) };
    changes.push({ line: `${line}`, kind, amount: changeBy(step, account), counterparty, ...sale });
    changes.push({ line: `${line++}d`, kind: "fee", amount: -deposits });
  }
  return changes;
}

/** Returns what a step adds to an account's balance if it applies. */
export function changeBy({ kind, from, to, amount, held }: Step, account: string): bigint {
  const received = ["pay", "capture", "refund"].includes(kind) ? BigInt(amount) : 0n;
  const spent = held ? received - BigInt(held) : BigInt(amount);
  return (to === account ? received : 0n) - (from === account ? spent : 0n);
}

/** Reads a transfer's terms, whose layout is in docs/bundles.md. */
function saleOf(chainId: string, terms: Uint8Array): Movement["sale"] {
  const [domain, referenceAt] = terms[0] === 0 ? ["larchmont/transfer/v1", 89] : ["larchmont/bundle/v1", 49];
  const reference = toHex(terms.subarray(referenceAt, referenceAt + 16));
  return { id: hash(domain, [hexToBytes(chainId), terms.subarray(1)]), reference };
}
