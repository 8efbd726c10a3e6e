// A refund pays at most once, with nothing saved. Within a window of the chain's time every caller signs the same
// transfer, which expires with the window. A caller signs for a window only once it has read every finalized
// block from the payment up to that window, and found no refund there.
//
// The fee is part of the id, so callers must agree on it too, and they take it from those blocks. It is the genesis's
// least, or the highest fee of a raise in an earlier window: a payment from the signer to itself, with the refund's
// reference. A caller sends one if its refund waits while a node suggests more, within the usual limit.
import { hexToBytes } from "@noble/hashes/utils.js";
import type { FeedEntry, Transfer, TransferStatus } from "./api.js";
import { fromHex, hash, toHex } from "./bytes.js";
import { ensure, UnavailableError } from "./errors.js";
import { Follower } from "./feed.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { accountSet, anyWithBlock, entriesOf, fetchRun, type Block } from "./run.js";
import { settle, type Outcome } from "./settle.js";
import { Deadline, pause } from "./time.js";
import { feeOf, signOrder, transferId, type Fees, type Order, type Signer } from "./transfer.js";

/** Every library must use the same. */
const WINDOW_MS = 10 * 60_000;
/** How long a refund waits before its fee is suspected. */
const RAISE_AFTER_MS = 60_000;
const TIMEOUT_MS_DEFAULT = 60 * 60_000;
const INSIST = { insistent: true, timeoutMs: Infinity };

export interface RefundOptions {
  /** How long to read the chain and wait for the outcome. Defaults to an hour. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

/** Time may run out before there is a transfer to name. It is always safe to ask for the refund again. */
export type RefundOutcome = Outcome | { status: "unknown"; final: false; cause: UnavailableError };

type AskFees = (order: Order, signal: AbortSignal) => Promise<Fees>;

export async function refund(
  nodes: Nodes,
  verifier: Verifier | undefined,
  signer: Signer,
  { id, firstFee, fees }: { id: string; firstFee: bigint; fees: AskFees },
  options: RefundOptions,
): Promise<RefundOutcome> {
  const reference = hash("larchmont/refund/v1", [fromHex("a transfer's id", id, 32)]).slice(0, 32);
  const deadline = new Deadline(options.timeoutMs ?? TIMEOUT_MS_DEFAULT, options.signal);
  const [chainId, signal] = [nodes.chainId!, deadline.signal];
  let cause = new UnavailableError([]);
  try {
    const paid = await findPayment(nodes, verifier, id, signer.address, signal);
    const unsigned = {
      ...{ payer: paid.payee, payee: paid.payer!, amount: paid.amount, reference },
      ...{ fee: String(firstFee), expires_at_ms: 0 },
    };
    /** The next window's fee, so far. */
    let raised = firstFee;
    /** Takes every block in turn, and says whether it paid the refund. */
    const read = (block: Block) => {
      const endMs = Math.ceil(Number(block.header.timeMs) / WINDOW_MS) * WINDOW_MS;
      if (endMs !== unsigned.expires_at_ms) Object.assign(unsigned, { fee: String(raised), expires_at_ms: endMs });
      for (const entry of entriesOf(chainId, block, 0, accountSet([paid.payee]))) {
        const isRaise = entry.payer === paid.payee && entry.payee === paid.payee && entry.reference === reference;
        if (isRaise && BigInt(entry.fee) > raised) raised = BigInt(entry.fee);
      }
      return applied(chainId, block, transferId(chainId, unsigned), paid.payer!);
    };
    const follower = new Follower(nodes, verifier, { signal, onStall: (why) => (cause = why) });
    for await (const blocks of follower.runs(paid.block.height)) {
      const refunded = blocks.some(read);
      // The clock only spares us the windows that are past. Signing for one would be safe.
      if (!refunded && unsigned.expires_at_ms <= Date.now()) continue;
      const signature = toHex(await signer.sign(hexToBytes(transferId(chainId, unsigned))));
      const waiting = new Deadline(Infinity, signal);
      void raise(nodes, verifier, signer, { reference, raised, fees }, waiting.signal);
      const settling = settle(nodes, verifier, { ...unsigned, signature }, { ...INSIST, signal });
      const outcome = await settling.finally(() => waiting.end());
      if (outcome.status !== "rejected" || outcome.reason !== "expired") return outcome;
    }
    return { status: "unknown", final: false, cause };
  } finally {
    deadline.end();
  }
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

/** Takes from a node only where to look. */
function findPayment(nodes: Nodes, verifier: Verifier | undefined, id: string, payee: string, signal: AbortSignal) {
  const find = async (node: Node, signal: AbortSignal) => {
    const { block } = await node.call<TransferStatus>(`/v1/transfers/${id}`, { signal });
    const [held] = block ? await fetchRun(node, verifier, Number(block.height), signal) : [];
    const paid = held && applied(nodes.chainId!, held, id, payee);
    ensure(paid, `it is not a finalized payment to ${payee}`);
    return paid;
  };
  return anyWithBlock(nodes, find, signal);
}

function applied(chainId: string, block: Block, id: string, payee: string): FeedEntry | undefined {
  const entries = entriesOf(chainId, block, 0, accountSet([payee]));
  return entries.find((entry) => entry.id === id && entry.payee === payee && entry.outcome === "applied");
}
