import { hasCode } from "./errors.js";

/** Bounds what a node, or a proxy before it, can ask for. It keeps us only from that node. */
const RETRY_AFTER_MAX_MS = 30_000;
/** How long a node that has said `busy` counts as overloaded, and the most that several make us wait. */
const BUSY_LASTS_MS = 8000;

/** What one node has lately said of its load, which all of a client's calls go by. */
export class Refusals {
  #retryAtMs = -Infinity;
  #busyAtMs = -Infinity;

  /** Takes only a count of seconds, which is what nodes send. */
  noteRetryAfter(headers: Headers): void {
    const text = headers.get("Retry-After") ?? "";
    if (/^\d+$/.test(text)) this.#retryAtMs = performance.now() + Math.min(1000 * Number(text), RETRY_AFTER_MAX_MS);
  }

  note<Refusal>(error: Refusal): Refusal {
    if (hasCode(error, "busy")) this.#busyAtMs = performance.now();
    return error;
  }

  /** What is left of the node's last `Retry-After`. */
  get retryAfterMs(): number {
    return Math.max(0, this.#retryAtMs - performance.now());
  }

  get busy(): boolean {
    return performance.now() - this.#busyAtMs < BUSY_LASTS_MS;
  }
}

/**
 * How long to leave a node alone after a call to it has failed. Busy nodes share one call for each `Retry-After`, so
 * naming more nodes adds nothing to an overload. Jitter keeps refused payments from returning together.
 */
export function backOffMs({ retryAfterMs }: Refusals, error: unknown, busyNodes: number): number {
  if (error === undefined) return 0;
  const sharedMs = hasCode(error, "busy") ? Math.min(retryAfterMs * busyNodes, BUSY_LASTS_MS) : 0;
  return Math.max(retryAfterMs, sharedMs) * (1 + Math.random() / 4);
}
