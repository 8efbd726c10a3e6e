import type { Problem } from "./api.js";

/** One node's refusal. It is never a verdict on a correct transfer. */
export class NodeError extends Error {
  override readonly name = "NodeError";

  constructor(readonly problem: Problem) {
    super(`${problem.code}: ${problem.detail}`);
  }
}

/** No node could do what was asked. `errors` holds each one's reason. */
export class UnavailableError extends AggregateError {
  override readonly name = "UnavailableError";

  constructor(failures: readonly { url: string; error: unknown }[]) {
    super(
      failures.map(({ error }) => error),
      failures.map(({ url, error }) => `${url}: ${messageOf(error)}`).join("; "),
    );
  }

  /** Whether any node refused with this code. */
  has(code: Problem["code"]): boolean {
    return this.errors.some((error) => hasCode(error, code));
  }
}

/** The nodes have pruned, or never held, the part of a feed that follows the cursor. */
export class HistoryMissingError extends Error {
  override readonly name = "HistoryMissingError";

  constructor() {
    super("the history after that cursor is not held; add a node that keeps all of it");
  }
}

/** The receipt proves nothing. Any other error from a verifier means that it could not be checked. */
export class InvalidReceiptError extends Error {
  override readonly name = "InvalidReceiptError";

  constructor(cause: unknown) {
    super(`invalid receipt: ${messageOf(cause)}`, { cause });
  }
}

export function hasCode(error: unknown, code: Problem["code"]): boolean {
  return error instanceof NodeError && error.problem.code === code;
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

export function ensure(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Error(otherwise);
}
