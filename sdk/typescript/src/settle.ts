import { decodeAddress } from "./address.js";
import type { BlockRef, Problem, Receipt, Transfer, TransferStatus } from "./api.js";
import { toHex } from "./bytes.js";
import { ensure, hasCode, LegacyNodeError, NodeError, UnavailableError } from "./errors.js";
import { Hedge } from "./hedge.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import { backOffMs } from "./overload.js";
import type { Verifier } from "./receipt/verifier.js";
import { Deadline, pause, RETRY_PAUSE_MS } from "./time.js";
import { bare, checkTransfer, STAKING_ACCOUNT } from "./transfer.js";

export const TIMEOUT_MS_DEFAULT = 60_000;
/** How long a node is asked to hold a call while the transfer is not final. */
export const POLL_WAIT_MS = 8000;
/**
 * How long a silent node is waited for, when the others have refused or included the transfer. It runs from when
 * that node is asked, since a liar that is asked first can choose that moment.
 */
export const REFUSAL_PATIENCE_MS = 2000;

/** What only the payer can mend. */
export const REFUSALS = ["unfunded", "fee_too_low", "no_bundles_yet"] as const;

export const UNPROVED = "it calls the transfer final, and its receipt has yet to be fetched";
const SILENT = "it has not answered";
const holding = (status: string) => `the transfer is ${status}`;

export interface SettleOptions {
  /** How long to try before the outcome is `unknown`. Defaults to a minute, and may be `Infinity`. */
  timeoutMs?: number;
  /** Aborting also makes the outcome `unknown`: a transfer that has been sent cannot be called back. */
  signal?: AbortSignal;
  /**
   * Before the handoff nothing is final. With `included`, two nodes' word for a block will do, or your only one's.
   * It may be undone, or decline.
   */
  until?: "final" | "included";
}

/**
 * How a payment ended, or that it has not. Sign another transfer for it only after `rejected`.
 * A final outcome has the receipt that proved it, unless the nodes are trusted.
 */
export type Outcome = { transfer: Transfer } & (
  | { status: "finalized"; final: true; id: string; block: BlockRef; receipt?: Receipt }
  | { status: "rejected"; final: true; id: string; reason: NonNullable<TransferStatus["reason"]>; receipt?: Receipt }
  /**
   * Only with `until: "included"`. The block may be undone. With `would_decline` it declined the transfer, so the
   * money has not moved: do not ship, and do not sign another.
   */
  | { status: "included"; final: false; id: string; block: BlockRef; would_decline?: true }
  /**
   * It may still apply: settle the same transfer again. `cause` is what the nodes last said. This comes
   * at once if no node takes the transfer, one says `unfunded` or `fee_too_low`, and none `busy` or `past_expiry`.
   */
  | { status: "unknown"; final: false; id: string | undefined; cause: UnavailableError }
);

/** An insistent payment is given up only if every node refuses it, so no liar can end it while the others are away. */
type Manner = SettleOptions & { insistent?: boolean };

/** Without a verifier, the nodes' word is taken. */
export async function settle(
  nodes: Nodes,
  verifier: Verifier | undefined,
  transfer: Transfer,
  options: Manner,
): Promise<Outcome> {
  const deadline = new Deadline(options.timeoutMs ?? TIMEOUT_MS_DEFAULT, options.signal);
  try {
    while (nodes.chainId === undefined) {
      const cause = await nodes.any(async () => {}, deadline.signal).catch((error: UnavailableError) => error);
      if (cause && deadline.signal.aborted) return { status: "unknown", final: false, id: undefined, transfer, cause };
      if (cause) await pause(RETRY_PAUSE_MS, deadline.signal);
    }
    // A node's word that the bytes are bad is no verdict, but our own check is, and it throws.
    const id = checkTransfer(nodes.chainId, transfer);
    return await new Payment(nodes, verifier, transfer, id, options).send(deadline);
  } finally {
    deadline.end();
  }
}

/** One transfer on its way. The first proof ends it, so no node can hold it up for long. */
class Payment {
  readonly #tally: Tally;
  readonly #calls = new Deadline(Infinity);
  readonly #waits = new Deadline(Infinity);
  readonly #hedge: Hedge;
  /** It has no proof, so it stands only once the other nodes have had their say. */
  #included: (Outcome & { status: "included" }) | undefined;
  #over = false;
  #finish: (outcome: Outcome) => void = () => {};

  constructor(
    readonly nodes: Nodes,
    readonly verifier: Verifier | undefined,
    readonly transfer: Transfer,
    readonly id: string,
    readonly manner: Manner,
  ) {
    this.#tally = new Tally(nodes.all);
    this.#hedge = new Hedge(nodes);
  }

  async send(deadline: Deadline): Promise<Outcome> {
    const outcome = await new Promise<Outcome>((resolve) => {
      this.#finish = resolve;
      if (deadline.signal.aborted) return this.#giveUp();
      void deadline.passed.then(() => this.#giveUp());
      this.#hedge.order.forEach((node, place) => void this.#offer(node, place));
    });
    this.#over = true;
    this.#hedge.askAll();
    this.#waits.end();
    this.#calls.linger();
    return outcome;
  }

  /** The first call asks for no wait, so that a node that has taken the transfer can be told from a frozen one. */
  async #offer(node: Node, place: number): Promise<void> {
    if (place > 0) await this.#hedge.turn(place);
    void pause(REFUSAL_PATIENCE_MS, this.#waits.signal).then(() => {
      this.#tally.noteSilence(node);
      this.#maybeEnd();
    });
    const untilIncluded = this.manner.until === "included";
    let callee = node;
    for (let waitMs = 0; !this.#over; waitMs = untilIncluded ? RETRY_PAUSE_MS : POLL_WAIT_MS) {
      let againMs = performance.now() + RETRY_PAUSE_MS;
      try {
        await this.nodes.usable(node, this.#calls.signal);
        const outcome = await this.#submit(callee, waitMs).catch((error: unknown) => {
          callee = callee.after(error);
          throw error;
        });
        if (outcome?.final) {
          if (!this.#over) this.nodes.prefer(node);
          return this.#finish(outcome);
        }
        this.#tally.take(node, outcome?.status ?? "pending");
        if (untilIncluded && outcome?.status === "included") this.#hearOf(outcome);
        this.#maybeEnd();
        // A call that was held, and brought no outcome, shows that the node is of little use.
        if (waitMs === POLL_WAIT_MS) this.#hedge.askAll();
        else if (this.#hedge.overloaded && !untilIncluded) this.#hedge.postpone(POLL_WAIT_MS);
        if (waitMs === 0) continue;
      } catch (error) {
        this.#tally.fail(node, error);
        this.#hedge.failed(node, error);
        if (untilIncluded && error instanceof LegacyNodeError) this.#tally.second(node, await this.#seconds(node));
        this.#maybeEnd();
        againMs = Math.max(againMs, performance.now() + backOffMs(node.refusals, error, this.nodes.busyCount));
      }
      await pause(Math.max(0, againMs - performance.now()), this.#waits.signal);
    }
  }

  /**
   * Whether a legacy node says that a block has applied the transfer. Its chain may be a shadow chain, so it is sent
   * nothing, its word counts only beside an upgraded node's, and not at all once any node says that mining has ended.
   */
  async #seconds(node: Node): Promise<boolean> {
    if (this.nodes.handedOff) return false;
    return node
      .call<TransferStatus>(`/v1/transfers/${this.id}`, { signal: this.#calls.signal })
      .then((claim) => claim.status === "included" && !claim.would_decline)
      .catch(() => false);
  }

  #hearOf(included: Outcome & { status: "included" }): void {
    // To hide a decline is the lie that gets goods shipped.
    if (!this.#included || included.would_decline) this.#included = included;
    this.#hedge.askAll();
  }

  async #submit(node: Node, waitMs: number): Promise<Outcome | undefined> {
    const { signal } = this.#calls;
    const path = this.verifier ? "/v1/transfers?receipt=true" : "/v1/transfers";
    const claim = await node.call<TransferStatus>(path, { body: JSON.stringify(bare(this.transfer)), waitMs, signal });
    if (claim.status === "pending" && claim.past_expiry) {
      throw new NodeError({
        code: "past_expiry",
        detail: "the transfer is pending past its expiry, which is no verdict",
      } as Problem);
    }
    return judge(node, this.verifier, this, claim, signal);
  }

  #maybeEnd(): void {
    const stands = this.#tally.heardAll && (this.#included?.would_decline || !this.#tally.disputed);
    if (this.#included && stands) this.#finish(this.#included);
    else if (this.#tally.refused && (!this.manner.insistent || this.#tally.unanimous)) this.#giveUp();
  }

  #giveUp(): void {
    if (!this.#over) this.#finish(this.#tally.unknown(this.id, this.transfer));
  }
}

/** What the nodes have said of a payment that is not final. */
export class Tally {
  /** Why each node that has answered, failed or fallen silent has not ended the payment. */
  readonly #heard = new Map<Node, unknown>();
  /** The legacy nodes that say that a block has applied it. */
  readonly #seconding = new Set<Node>();
  #taken = false;

  constructor(readonly nodes: readonly Node[]) {}

  take(node: Node, status: string): void {
    this.#taken = true;
    this.#heard.set(node, holding(status));
  }

  fail(node: Node, error: unknown): void {
    this.#heard.set(node, error);
  }

  second(node: Node, seconds: boolean): void {
    if (seconds) this.#seconding.add(node);
    else this.#seconding.delete(node);
  }

  noteSilence(node: Node): void {
    if (!this.#heard.has(node)) this.#heard.set(node, SILENT);
  }

  get heardAll(): boolean {
    return this.#heard.size === this.nodes.length;
  }

  /**
   * No node has taken the transfer, and one has refused it for a reason that only the payer can mend.
   * That one may lie, so a node that asks for it again is heard out. So is one whose receipt has yet to be fetched.
   */
  get refused(): boolean {
    if (this.#taken || !this.heardAll || [...this.#heard.values()].includes(UNPROVED)) return false;
    const said = (code: Problem["code"]) => [...this.#heard.values()].some((why) => hasCode(why, code));
    return REFUSALS.some(said) && !said("busy") && !said("past_expiry");
  }

  /**
   * The nodes' last words outweigh a claim that a block has applied the transfer. One that still has it pending may
   * only be a block behind, so it takes more of those than of the claimants. Of refusals it takes as many.
   * And a claim needs a second witness if there could be one, since a liar's looks like any other while the rest are silent.
   */
  get disputed(): boolean {
    const count = (says: (why: unknown) => boolean) => [...this.#heard.values()].filter(says).length;
    const including = count((why) => why === holding("included"));
    const pending = count((why) => why === holding("pending") || hasCode(why, "busy"));
    const refusing = count((why) => hasCode(why, "past_expiry") || REFUSALS.some((code) => hasCode(why, code)));
    const witnesses = Math.min(2, this.nodes.length - count((why) => why instanceof LegacyNodeError));
    const alone = including < witnesses || including + this.#seconding.size < Math.min(2, this.nodes.length);
    return alone || pending + refusing > including || refusing >= Math.max(including, 1);
  }

  /** Every upgraded node has refused the transfer. */
  get unanimous(): boolean {
    return this.nodes
      .map((node) => this.#heard.get(node))
      .every((why) => hasCode(why, "unfunded") || hasCode(why, "fee_too_low") || why instanceof LegacyNodeError);
  }

  unknown(id: string, transfer: Transfer): Outcome {
    const failures = this.nodes.map((node) => {
      const why = this.#heard.get(node) ?? SILENT;
      return { url: node.url, error: typeof why === "string" ? new Error(why) : why };
    });
    return { status: "unknown", final: false, id, transfer, cause: new UnavailableError(failures) };
  }
}

/** Passes on only what is proved of a node's answer, or is labelled not final. For `pending` that is nothing. */
export async function judge(
  node: Node,
  verifier: Verifier | undefined,
  { id, transfer }: { id: string; transfer: Transfer },
  claim: TransferStatus,
  signal: AbortSignal,
): Promise<Outcome | undefined> {
  const { status, final, block, reason } = claim;
  ensure(claim.id === id, "it answered for another transfer");
  ensure(final === (status === "finalized" || status === "rejected"), "its answer contradicts itself");
  const proved = final && verifier && (await verifier.prove(node, transfer, { given: claim.receipt, signal }));
  const height = final ? (proved || claim).block?.height : 0;
  if (height && height > node.written.height) node.written.height = height;
  if (proved) return outcomeOf(transfer, proved);
  if (status === "finalized" && block) return { status, final: true, id, transfer, block };
  if (status === "rejected" && reason) return { status, final: true, id, transfer, reason };
  if (status !== "included" || !block) return undefined;
  const included = { status, final: false as const, id, transfer, block: { ...block, view: "head" as const } };
  return claim.would_decline ? { ...included, would_decline: true } : included;
}

/** Reads the outcome from a proved receipt, and so takes nothing from the node's own verdict. */
function outcomeOf(transfer: Transfer, receipt: Receipt): Outcome {
  const proved = { final: true as const, id: receipt.id, transfer, receipt };
  if (receipt.outcome === "applied") return { ...proved, status: "finalized", block: receipt.block };
  if (receipt.outcome === "expired") return { ...proved, status: "rejected", reason: "expired" };
  if (transfer.bundle) return { ...proved, status: "rejected", reason: "bundle_declined" };
  const isDeposit = toHex(decodeAddress(transfer.payee)) === STAKING_ACCOUNT;
  return { ...proved, status: "rejected", reason: isDeposit ? "deposit_declined" : "insufficient_funds" };
}
