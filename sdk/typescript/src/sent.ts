// Asks the nodes whether an earlier process has sent a transfer that has just been signed.
import type { TransferStatus } from "./api.js";
import { hasCode, UnavailableError, type Failure } from "./errors.js";
import type { Node } from "./node.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import { Deadline, pause, RETRY_PAUSE_MS, unlessAborted } from "./time.js";
import { checkTransfer } from "./transfer.js";

/** How many ids one node is asked for at once. */
const CALLS_MAX = 125;
/** How long a node has for a batch's ids, if others have answered for them all. */
const PATIENCE_MS = 4500;
/** How long the asking goes on while no more ids are answered for, unless the caller allows longer. */
const TIMEOUT_MS = 60_000;

/**
 * Returns the ids that a node already holds a transfer of. No liar can pretend to, since it must show the signature. It throws
 * unless some node answers for each, with a status or `unknown_transfer`. No other refusal says that it was not sent.
 */
export async function wereSent(nodes: Nodes, ids: string[], signal?: AbortSignal, timeoutMs = 0): Promise<Set<string>> {
  const limitMs = Math.max(TIMEOUT_MS, timeoutMs);
  const [heard, held, beganMs] = [new Set<string>(), new Set<string>(), performance.now()];
  const [all, unheard] = [new Deadline(limitMs, signal), new Deadline(Infinity)];
  const [ended, allHeard] = [all.passed, unheard.passed];

  const ask = async (node: Node, id: string, signal: AbortSignal): Promise<void> => {
    const claim = await node.call<TransferStatus>(`/v1/transfers/${id}`, { signal }).catch((error: unknown) => {
      if (!hasCode(error, "unknown_transfer")) throw error;
    });
    if (!heard.has(id) && !all.signal.aborted) {
      all.reset(limitMs);
      if (heard.add(id).size === ids.length) unheard.end();
    }
    if (claim && shows(nodes.chainId!, claim, id) && held.add(id).size === ids.length) all.end();
  };

  // It gives up only once others have answered for every id, and this node has failed, or been busy or silent, or had its time.
  const askNode = async (node: Node): Promise<void> => {
    let [taken, answeredMs] = [0, nodes.silentSinceMs(node)];
    const turn = new Deadline(Infinity);
    const over = turn.passed;
    const limit = () => {
      if (!unheard.signal.aborted || turn.signal.aborted) return;
      turn.reset(Math.max(0, Math.min(answeredMs + HEDGE_DELAY_MS, beganMs + PATIENCE_MS) - performance.now()));
    };
    void allHeard.then(limit);
    void ended.then(() => turn.end());
    const insist = async (attempt: (node: Node, signal: AbortSignal) => Promise<unknown>): Promise<void> => {
      const calls = new Deadline(Infinity); // It has no parent, since Node warns of a signal that has many listeners.
      void over.then(() => calls.end());
      for (let asked = node, last: unknown; ;) {
        try {
          await unlessAborted(attempt(asked, calls.signal), calls.signal);
          answeredMs = performance.now();
          return limit();
        } catch (error) {
          if (calls.signal.aborted) throw last ?? error;
          const busy = hasCode(error, "busy");
          const rest = pause(Math.max(RETRY_PAUSE_MS, node.refusals.retryAfterMs), calls.signal);
          await (busy ? rest : Promise.race([rest, allHeard]));
          if (calls.signal.aborted || (!busy && unheard.signal.aborted)) throw error;
          [asked, last] = [asked.after(error), error];
        }
      }
    };
    const call = async () => {
      for (let id; (id = ids[taken++]);) await insist((asked, signal) => ask(asked, id!, signal));
    };
    try {
      await insist((_, signal) => nodes.usable(node, signal));
      const callers = ids.slice(0, CALLS_MAX).map(call);
      await Promise.allSettled(callers);
      await Promise.all(callers);
    } finally {
      turn.end();
    }
  };

  const [order, failures] = [nodes.inOrder, new Map<Node, Failure>()];
  await Promise.all(
    order.map((node) => askNode(node).catch((error: unknown) => failures.set(node, { url: node.url, error }))),
  );
  all.end();
  signal?.throwIfAborted();
  if (heard.size < ids.length) throw new UnavailableError([...failures.values()]);
  const prompt = order.find((node) => !failures.has(node));
  if (prompt && prompt !== order[0] && held.size < ids.length) nodes.prefer(prompt); // Those before it have had their time.
  return held;
}

function shows(chainId: string, { transfer }: TransferStatus, id: string): boolean {
  try {
    return !!transfer && checkTransfer(chainId, transfer) === id;
  } catch {
    return false;
  }
}
