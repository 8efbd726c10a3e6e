// A sale from before version 3 is refunded by a plain transfer, at most once and with nothing saved.
// Within a window of the chain's time every caller signs the same
// transfer, which expires with the window. A caller signs for a window only once it has read every finalized
// block from the payment up to that window, and found no refund there.
//
// The fee is part of the id, so callers must agree on it too, and they take it from those blocks. It is the genesis's
// least, or the highest fee of a raise in an earlier window: a payment from the signer to itself, with the refund's
// reference. A caller sends one if its refund waits while a node suggests more, as far as blocks bear that out.
import { hexToBytes } from "@noble/hashes/utils.js";
import type { Account, Problem, Transfer, TransferStatus } from "./api.js";
import { fromDecimal, toHex } from "./bytes.js";
import { hasCode, LegacyNodeError, NodeError, UnavailableError } from "./errors.js";
import { Follower } from "./feed.js";
import type { Chain } from "./fresh.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import type { RefundOutcome } from "./refund.js";
import { accountSet, entriesOf, type Block } from "./run.js";
import { settle } from "./settle.js";
import type { Sale } from "./steps.js";
import { Deadline, pause } from "./time.js";
import { feeOf, signOrder, transferId, type Fees, type OrderTerms, type Signer } from "./transfer.js";

/** Every library must use the same. */
export const WINDOW_MS = 10 * 60_000;
/** How long a refund waits before its fee is suspected. */
export const RAISE_AFTER_MS = 60_000;
export const INSIST = { insistent: true, timeoutMs: Infinity };

export type AskFees = (order: OrderTerms, signal: AbortSignal) => Promise<Fees>;

interface Asked {
  sale: Sale;
  height: number;
  reference: string;
  firstFee: bigint;
  fees: AskFees;
}

export async function refundPlainly(
  { nodes, verifier }: Chain,
  signer: Signer,
  { sale: paid, height, reference, firstFee, fees }: Asked,
  signal: AbortSignal,
): Promise<RefundOutcome> {
  const chainId = nodes.chainId!;
  let cause = new UnavailableError([]);
  const unsigned = {
    ...{ payer: paid.payee, payee: paid.payer, amount: paid.amount, reference },
    ...{ fee: String(firstFee), expires_at_ms: 0 },
  };
  /** The next window's fee, so far. */
  let raised = firstFee;
  /** Takes every block in turn, and says whether it paid the refund. */
  const read = (block: Block) => {
    const endMs = Math.ceil(Number(block.header.timeMs) / WINDOW_MS) * WINDOW_MS;
    if (endMs !== unsigned.expires_at_ms) Object.assign(unsigned, { fee: String(raised), expires_at_ms: endMs });
    const entries = entriesOf(chainId, block, 0, accountSet([paid.payee]));
    for (const entry of entries) {
      const isRaise = entry.payer === paid.payee && entry.payee === paid.payee && entry.reference === reference;
      if (isRaise && BigInt(entry.fee) > raised) raised = BigInt(entry.fee);
    }
    const id = transferId(chainId, unsigned);
    return entries.some((entry) => entry.id === id && entry.outcome === "applied");
  };
  const theirsMs = (await nodes.ranked(signal).catch(() => [])).map(({ status }) => status?.time_ms || Infinity);
  const aheadMs = Math.max(0, Date.now() - Math.min(...theirsMs));
  const follower = new Follower(nodes, verifier, { signal, onStall: (why) => (cause = why) });
  for await (const blocks of follower.runs(height)) {
    const refunded = blocks.some(read);
    // The clock only spares us the windows that are past. Signing for one would be safe, so any node may put it back.
    if (!refunded && unsigned.expires_at_ms <= Date.now() - aheadMs) continue;
    const obstacle = !refunded && (await findObstacle(nodes, unsigned, signal));
    if (obstacle === "declined") continue;
    if (obstacle) return { status: "unknown", final: false, cause: obstacle };
    const signature = toHex(await signer.sign(hexToBytes(transferId(chainId, unsigned))));
    const waiting = new Deadline(Infinity, signal);
    void raise(nodes, verifier, signer, { reference, raised, fees }, waiting.signal);
    const settling = settle(nodes, verifier, { ...unsigned, signature }, { ...INSIST, signal });
    const outcome = await settling.finally(() => waiting.end());
    if (outcome.status !== "rejected" || outcome.reason !== "expired") return outcome;
  }
  return { status: "unknown", final: false, cause };
}

export function uncovered(balance: bigint, cost: bigint): NodeError {
  const detail = `the account holds ${balance}, and needs ${cost} with the fee`;
  return new NodeError({ code: "unfunded", detail } as Problem);
}

class DeclinedError extends Error {}

/**
 * A decline uses up the window, so a refund is held back if every node says that its payer cannot cover it, or that it has
 * been declined already. Nothing is proved, so this can only delay it.
 */
async function findObstacle(nodes: Nodes, refund: Omit<Transfer, "signature">, signal: AbortSignal) {
  const cost = BigInt(refund.amount) + BigInt(refund.fee);
  const ask = async (node: Node, signal: AbortSignal) => {
    // The balance comes first, since another caller's refund may be what has emptied it.
    const balance = await node
      .call<Account>(`/v1/accounts/${refund.payer}?at=head`, { signal })
      .then(({ balance }) => fromDecimal("its balance", balance))
      .catch(() => cost);
    const status = await node
      .call<TransferStatus>(`/v1/transfers/${transferId(nodes.chainId!, refund)}`, { signal })
      .then(({ status }) => status)
      .catch((error: unknown) => hasCode(error, "unknown_transfer") && "unsent");
    if (balance < cost && (status === "unsent" || status === "rejected")) throw uncovered(balance, cost);
    if (status === "rejected") throw new DeclinedError();
  };
  const failure = await nodes.any(ask, signal).catch((error: unknown) => error);
  if (!(failure instanceof UnavailableError)) return undefined;
  const reasons = failure.errors.filter((why) => !(why instanceof LegacyNodeError));
  if (reasons.length === 0) return undefined;
  if (reasons.every((why) => why instanceof DeclinedError)) return "declined";
  return reasons.every((why) => hasCode(why, "unfunded")) ? failure : undefined;
}

/** Tries to raise the next window's fee, until a block has taken one raise or the signal aborts. */
async function raise(
  nodes: Nodes,
  verifier: Verifier | undefined,
  signer: Signer,
  { reference, raised, fees }: { reference: string; raised: bigint; fees: AskFees },
  signal: AbortSignal,
): Promise<void> {
  // It is urgent, or one lying node could hold the refund back for ever.
  const order = { payee: signer.address, amount: 1n, reference, urgent: true };
  // A node that refuses it may pass it on all the same, so no other is signed until it is proved to have expired.
  let transfer: Transfer | undefined;
  for (await pause(RAISE_AFTER_MS, signal); !signal.aborted; await pause(RAISE_AFTER_MS, signal)) {
    try {
      if (!transfer) {
        const asked = await fees(order, signal);
        if (feeOf(order, asked) <= raised) continue;
        transfer = await signOrder(nodes.chainId!, asked, signer, order);
      }
      const outcome = await settle(nodes, verifier, transfer, { ...INSIST, signal });
      if (outcome.status === "rejected" && outcome.reason === "expired") transfer = undefined;
      else if (outcome.final) return;
    } catch {
      // No node answered, or the signer failed. The refund itself is still being sent.
    }
  }
}
