import type { FeedEntry, Problem } from "./api.js";

const REMARK_LENGTH_MAX = 600;

/** One node's refusal. It is never a verdict on a correct transfer. */
export class NodeError extends Error {
  override readonly name = "NodeError";

  constructor(readonly problem: Problem) {
    super(printable(`${problem.code}: ${problem.detail}`));
  }
}

/** A node was passed over, since others have upgraded and it has not. */
export class LegacyNodeError extends Error {
  override readonly name = "LegacyNodeError";

  constructor() {
    super("it is on the old rules");
  }
}

export interface Failure {
  url: string;
  error: unknown;
}

/** No node could do what was asked. `errors` holds each one's reason. */
export class UnavailableError extends AggregateError {
  override readonly name = "UnavailableError";

  constructor(failures: readonly Failure[]) {
    super(
      failures.map(({ error }) => error),
      failures.map(({ url, error }) => `${url}: ${printable(messageOf(error))}`).join("; "),
    );
  }

  /** Whether any node refused with this code. */
  has(code: Problem["code"]): boolean {
    return this.errors.some((error) => hasCode(error, code));
  }
}

/** An answer began and did not end. The line may be too slow for it. */
export class CutShortError extends Error {
  constructor(cause: unknown) {
    super(`its answer was cut short: ${messageOf(cause)}`, { cause });
  }
}

/** A node proves only a block that is too old to answer from. It is never a "no". */
export class NotFreshError extends Error {
  override readonly name = "NotFreshError";
  /** This machine's clock is well ahead of the node's. */
  readonly clockIsFast: boolean;

  constructor(ageMs: number | undefined, clockRemark = "") {
    const age = ageMs === undefined ? "withheld" : `${Math.round(ageMs / 1000)} s old by this machine's clock`;
    super(
      `cannot tell what is final now: its finalized block is ${age}; ` +
        "the node is cut off or behind, finality has stalled, or a clock is wrong" +
        clockRemark,
    );
    this.clockIsFast = clockRemark !== "";
  }
}

/** A search could not show that its list is whole. The entries that it `found` are true, and there may be others. */
export class NotWholeError extends Error {
  override readonly name: string = "NotWholeError";

  constructor(
    readonly found: FeedEntry[] = [],
    message = "the list may not be whole, as its blocks were not read in time; the option since leaves fewer to read",
  ) {
    super(message);
  }
}

/** The nodes have pruned, or never held, the part of a feed or a list that follows the cursor. */
export class HistoryMissingError extends NotWholeError {
  override readonly name = "HistoryMissingError";

  constructor(
    found: FeedEntry[] = [],
    message = "the history after that cursor is not held; add a node that keeps all of it",
  ) {
    super(found, message);
  }
}

/** A question reaches back to an earlier chain, of which this one's blocks say nothing. */
export class BeforeRelaunchError extends HistoryMissingError {
  constructor(detail: string) {
    super([], `the network was launched again, and only a node of the old chain knows what was paid before; ${detail}`);
  }
}

/** The receipt proves nothing. Any other error from a verifier means that it could not be checked. */
export class InvalidReceiptError extends Error {
  override readonly name = "InvalidReceiptError";

  constructor(cause: unknown) {
    super(`invalid receipt: ${messageOf(cause)}`, { cause });
  }
}

/** Nothing can be final yet. */
export class NoValidatorsError extends Error {
  override readonly name = "NoValidatorsError";

  constructor(detail: string) {
    super(`there are no validators yet: ${detail}`);
  }
}

/** The validators whom the verifier knows may have withdrawn their stake, and so could sign anything at no cost. */
export class StaleCheckpointError extends Error {
  override readonly name = "StaleCheckpointError";

  constructor(detail: string) {
    super(`the checkpoint is too old to trust: ${detail}`);
  }
}

/** The chain has moved to rules that this library does not know, under which a proof may mean something else. */
export class NewerRulesError extends Error {
  override readonly name = "NewerRulesError";

  constructor(version: number) {
    super(`the chain has newer rules than this library: they are version ${version}; install a newer release`);
  }
}

/** A proof is not signed by the validators in office, and no node gave what would mend that. */
export class OtherEraError extends Error {
  override readonly name = "OtherEraError";

  constructor(
    readonly signers: "retired" | "later",
    cause?: unknown,
  ) {
    const node = cause ? `, and the node did not tie it to a recent finalization: ${messageOf(cause)}` : "";
    const why = signers === "retired" ? "its signers have been replaced" : "the verifier has not followed that far";
    super(`the proof is from another era: ${why}${node}`, { cause });
  }
}

/** Runs checks whose failure means that a receipt is false. */
export function orInvalid<Result>(check: () => Result): Result {
  try {
    return check();
  } catch (error) {
    throw new InvalidReceiptError(error);
  }
}

export function hasCode(error: unknown, code: Problem["code"]): boolean {
  return error instanceof NodeError && error.problem.code === code;
}

export const lacksHistory = (error: unknown): boolean => hasCode(error, "history_unavailable");

/** Whether every upgraded node failed in the same way. One that is merely down may be the honest one. */
export function allSay(same: (error: unknown) => boolean, errors: unknown[]): boolean {
  return errors.some(same) && errors.every((error) => same(error) || error instanceof LegacyNodeError);
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Makes a node's words one short line. In a terminal a liar could otherwise erase ours, and write its own verdict. */
function printable(remark: string): string {
  return remark.slice(0, REMARK_LENGTH_MAX).replace(/\p{C}/gu, "?");
}

export function ensure(condition: unknown, otherwise: string): asserts condition {
  if (!condition) throw new Error(otherwise);
}

/** The ledger will never take a refund as it was asked for. */
export class NotRefundableError extends Error {
  override readonly name = "NotRefundableError";
}

/** A grant does not allow something now: it is not open, has no period, or has too little left. */
export class OutsideGrantError extends Error {
  override readonly name = "OutsideGrantError";
}
