// A refund pays at most once, with nothing saved. Within a window of the chain's time every caller signs the same
// transfer, which expires with the window. A caller signs for a window only once it has read every finalized
// block from the payment up to that window, and found no refund there.
import { hexToBytes } from "@noble/hashes/utils.js";
import type { FeedEntry, TransferStatus } from "./api.js";
import { fromHex, hash, toHex } from "./bytes.js";
import { ensure, UnavailableError } from "./errors.js";
import { Follower } from "./feed.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { accountSet, entriesOf, fetchRun, type Block } from "./run.js";
import { settle, type Outcome } from "./settle.js";
import { Deadline } from "./time.js";
import { transferId, type Signer } from "./transfer.js";

/** Every library must use the same. */
const WINDOW_MS = 10 * 60_000;
const TIMEOUT_MS_DEFAULT = 60 * 60_000;

export interface RefundOptions {
  /** How long to read the chain and wait for the outcome. Defaults to an hour. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

/** Time may run out before there is a transfer to name. It is always safe to ask for the refund again. */
export type RefundOutcome = Outcome | { status: "unknown"; final: false; cause: UnavailableError };

export async function refund(
  nodes: Nodes,
  verifier: Verifier | undefined,
  signer: Signer,
  { id, fee }: { id: string; fee: string },
  options: RefundOptions,
): Promise<RefundOutcome> {
  const reference = hash("larchmont/refund/v1", [fromHex("a transfer's id", id, 32)]).slice(0, 32);
  const deadline = new Deadline(options.timeoutMs ?? TIMEOUT_MS_DEFAULT, options.signal);
  const [chainId, signal] = [nodes.chainId!, deadline.signal];
  let cause = new UnavailableError([]);
  try {
    const paid = await findPayment(nodes, verifier, id, signer.address, signal);
    const refundIn = ({ header }: Block) => ({
      ...{ payer: paid.payee, payee: paid.payer!, amount: paid.amount, fee, reference },
      expires_at_ms: Math.ceil(Number(header.timeMs) / WINDOW_MS) * WINDOW_MS,
    });
    const follower = new Follower(nodes, verifier, { signal, onStall: (why) => (cause = why) });
    for await (const blocks of follower.runs(paid.block.height)) {
      const refunded = blocks.find((block) =>
        applied(chainId, block, transferId(chainId, refundIn(block)), paid.payer!),
      );
      const unsigned = refundIn(refunded ?? blocks.at(-1)!);
      // The clock only spares us the windows that are past. Signing for one would be safe.
      if (!refunded && unsigned.expires_at_ms <= Date.now()) continue;
      const signature = toHex(await signer.sign(hexToBytes(transferId(chainId, unsigned))));
      const outcome = await settle(nodes, verifier, { ...unsigned, signature }, { signal, timeoutMs: Infinity });
      if (outcome.status !== "rejected" || outcome.reason !== "expired") return outcome;
    }
    return { status: "unknown", final: false, cause };
  } finally {
    deadline.end();
  }
}

/** Takes from a node only where to look. */
function findPayment(nodes: Nodes, verifier: Verifier | undefined, id: string, payee: string, signal: AbortSignal) {
  return nodes.any(async (node, signal) => {
    const { block } = await node.call<TransferStatus>(`/v1/transfers/${id}`, { signal });
    const [held] = block ? await fetchRun(node, verifier, Number(block.height), signal) : [];
    const paid = held && applied(nodes.chainId!, held, id, payee);
    ensure(paid, `it is not a finalized payment to ${payee}`);
    return paid;
  }, signal);
}

function applied(chainId: string, block: Block, id: string, payee: string): FeedEntry | undefined {
  const entries = entriesOf(chainId, block, 0, accountSet([payee]));
  return entries.find((entry) => entry.id === id && entry.payee === payee && entry.outcome === "applied");
}
