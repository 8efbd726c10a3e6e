import type { BlockRef, Transfer, TransferStatus } from "./api.js";
import { ensure, type UnavailableError } from "./errors.js";
import type { Nodes } from "./nodes.js";
import { Deadline, pause, RETRY_PAUSE_MS } from "./time.js";
import { checkTransfer } from "./transfer.js";

const TIMEOUT_MS_DEFAULT = 60_000;
/** Past the usual wait, and short enough to leave a node that is cut off. */
const WAIT_PER_NODE_MS = 8000;

export interface SettleOptions {
  /** How long to try before the outcome is `unknown`. Defaults to a minute, and may be `Infinity`. */
  timeoutMs?: number;
  /** Aborting also makes the outcome `unknown`: a transfer that has been sent cannot be called back. */
  signal?: AbortSignal;
  /** Before the handoff nothing is final. With `included`, any block will do, though it may be undone. */
  until?: "final" | "included";
}

/** How a payment ended, or that it has not. Sign another transfer for it only after `rejected`. */
export type Outcome = { transfer: Transfer } & (
  | { status: "finalized"; final: true; id: string; block: BlockRef }
  | { status: "rejected"; final: true; id: string; reason: NonNullable<TransferStatus["reason"]> }
  /** Only with `until: "included"`. The block may be undone, and may have declined the transfer. */
  | { status: "included"; final: false; id: string; block: BlockRef }
  /** It may still apply: settle the same transfer again. `cause` is what the nodes last said. */
  | { status: "unknown"; final: false; id: string | undefined; cause: UnavailableError }
);

export async function settle(nodes: Nodes, transfer: Transfer, options: SettleOptions): Promise<Outcome> {
  const body = JSON.stringify(transfer);
  const acceptIncluded = options.until === "included";
  const waitMs = acceptIncluded ? RETRY_PAUSE_MS : WAIT_PER_NODE_MS;
  const deadline = new Deadline(options.timeoutMs ?? TIMEOUT_MS_DEFAULT, options.signal);
  const { signal } = deadline;
  let id: string | undefined;
  let cause: UnavailableError | undefined;
  const remember = (error: UnavailableError) => {
    // The round that the deadline cut short would hide what the nodes really said.
    if (!cause || !signal.aborted) cause = error;
  };

  try {
    for (; !cause || !signal.aborted; await pause(RETRY_PAUSE_MS, signal)) {
      if (nodes.chainId === undefined) await nodes.any(async () => {}, signal).catch(remember);
      if (nodes.chainId === undefined) continue;
      // A node's word that the bytes are bad is no verdict, but our own check is, and it throws.
      const known = (id ??= checkTransfer(nodes.chainId, transfer));
      const outcome = await nodes
        .any(async (node) => {
          const status = await node.call<TransferStatus>("/v1/transfers", { body, waitMs, signal });
          ensure(status.id === known, "it answered for another transfer");
          return outcomeOf(transfer, status, acceptIncluded);
        }, signal)
        .catch(remember);
      if (outcome) return outcome;
    }
    return { status: "unknown", final: false, id, transfer, cause };
  } finally {
    deadline.end();
  }
}

function outcomeOf(transfer: Transfer, answer: TransferStatus, acceptIncluded: boolean): Outcome {
  const { id, status, final, block, reason } = answer;
  if (status === "finalized" && final && block) return { status, final, id, transfer, block };
  if (status === "rejected" && final && reason) return { status, final, id, transfer, reason };
  if (status === "included" && acceptIncluded && block) return { status, final: false, id, transfer, block };
  throw new Error(`the transfer is ${status}`);
}
