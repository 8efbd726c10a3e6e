import { createParser } from "eventsource-parser";
import type { BatchEvent, Transfer, TransferStatus } from "./api.js";
import { weightOf } from "./bundle.js";
import { ensure, hasCode, InvalidReceiptError, NodeError } from "./errors.js";
import { Fetches } from "./fetches.js";
import { Hedge } from "./hedge.js";
import { parse, type Node } from "./node.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import { backOffMs } from "./overload.js";
import type { Verifier } from "./receipt/verifier.js";
import {
  judge,
  POLL_WAIT_MS,
  REFUSAL_PATIENCE_MS,
  REFUSALS,
  Tally,
  TIMEOUT_MS_DEFAULT,
  UNPROVED,
  type Outcome,
} from "./settle.js";
import { Deadline, giveWay, pause } from "./time.js";
import { bare, checkTransfer, transferId } from "./transfer.js";
import { Uplink, type Upload } from "./uplink.js";

export const BATCH_TRANSFERS = 500;
/**
 * How many transfers may be open at once. Each frees its own place, when it has an outcome, or some node has refused it
 * or has it in a block.
 */
const OPEN_MAX = 16 * BATCH_TRANSFERS;
/** How long a node that has taken a batch has it to itself, if it never falls silent: longer than the usual wait. */
const BATCH_HEDGE_DELAY_MS = 6000;
/** The least time between two calls to one node about one batch, as a busy node asks. */
const BATCH_PAUSE_MS = 1000;
/** How long each transfer may take to reach a node, before that is called silent. A whole batch has 10 s in all. */
const UPLOAD_PATIENCE_MS = 16;
const EVENT_LENGTH_MAX = 1 << 20;

export interface SettleAllOptions {
  /** How long to try, for all of them together. It may be `Infinity`. By default it ends when none has become final for a minute. */
  timeoutMs?: number;
  /** Aborting makes the outcomes that are left `unknown`. */
  signal?: AbortSignal;
  /** Is told each outcome as soon as there is one. */
  onOutcome?: (outcome: Outcome, index: number) => void;
}

/** A transfer in a batch. */
export interface Member {
  index: number;
  id: string;
  transfer: Transfer;
  tally: Tally;
  /** Some node has been asked for its receipt. */
  fetched?: boolean;
}

/** Without a verifier, the nodes' word is taken. */
export async function settleAll(
  nodes: Nodes,
  verifier: Verifier | undefined,
  transfers: readonly Transfer[],
  deadline: Deadline,
  { timeoutMs, onOutcome }: SettleAllOptions,
): Promise<Outcome[]> {
  const { signal } = deadline;
  // Each try begins at the first row, so under any fixed limit a list that is long enough would never be reported.
  const noteProgress = () => timeoutMs === undefined && deadline.reset(TIMEOUT_MS_DEFAULT);
  if (nodes.chainId === undefined) await nodes.any(async () => {}, signal);
  const unsent: Member[] = [];
  const rows = new Map<string, number>();
  for (const [index, transfer] of [...transfers].entries()) {
    await giveWay();
    // After an abort nothing is sent, and an outcome needs only the id.
    const id = (signal.aborted ? transferId : checkTransfer)(nodes.chainId!, transfer);
    claimId(rows, id, index);
    unsent.push({ index, transfer, id, tally: new Tally(nodes.all) });
    noteProgress();
  }
  const outcomes: Outcome[] = [];
  const keep: OnOutcome = (outcome, index) => {
    outcomes[index] = outcome;
    if (outcome.final) noteProgress();
    tell(onOutcome, outcome, index);
  };
  const batcher = new Batcher(nodes, verifier, deadline, keep, true);
  const batches: Promise<void>[] = [];
  while (unsent.length > 0) {
    const members = unsent.splice(0, fitInACall(unsent));
    await batcher.takePlaces(members);
    batches.push(batcher.send(members));
  }
  await Promise.all(batches);
  return outcomes;
}

/** Counts by weight, so that a call with bundles is no longer than one with plain transfers. */
function fitInACall(members: Member[]): number {
  let count = 0;
  for (let weight = 0; count < members.length && weight < BATCH_TRANSFERS;)
    weight += weightOf(members[count++]!.transfer);
  return count;
}

/** Notes which row has an id, and throws if another has it. */
export function claimId(rows: Map<string, number>, id: string, index: number): void {
  ensure(
    !rows.has(id),
    `rows ${rows.get(id)} and ${index} have one id, so only one would be paid; sign each by itself`,
  );
  rows.set(id, index);
}

/** What the callback throws is the caller's own error, and must not be blamed on a node. */
export function tell(onOutcome: OnOutcome | undefined, outcome: Outcome, index: number): void {
  if (onOutcome) queueMicrotask(() => onOutcome(outcome, index));
}

type OnOutcome = (outcome: Outcome, index: number) => void;

/** What the batches of one call share. */
export class Batcher {
  readonly #placed = new Set<number>();
  readonly uplink = new Uplink<Member>(BATCH_TRANSFERS, OPEN_MAX, fitInACall);
  readonly fetches = new Fetches();
  #wake = () => {};

  constructor(
    readonly nodes: Nodes,
    readonly verifier: Verifier | undefined,
    readonly deadline: Deadline,
    readonly onOutcome: OnOutcome,
    /**
     * The transfers age while they wait for a place, so one that lacks only its receipt gives its place up. Otherwise it
     * keeps it, which bounds the memory of a payroll.
     */
    readonly signedAhead = false,
  ) {
    allowListeners(deadline.signal);
  }

  async takePlaces(rows: { index: number }[]): Promise<void> {
    while (this.#placed.size + rows.length > OPEN_MAX) await new Promise<void>((resolve) => (this.#wake = resolve));
    for (const { index } of rows) this.#placed.add(index);
  }

  send(members: Member[], done: OnOutcome = this.finish): Promise<void> {
    return new Batch(this.nodes, this.verifier, this, members, done, this.#freePlace).send(this.deadline);
  }

  readonly finish: OnOutcome = (outcome, index) => {
    this.#freePlace(index);
    this.onOutcome(outcome, index);
  };

  readonly #freePlace = (index: number) => void (this.#placed.delete(index) && this.#wake());
}

/**
 * Goes to the preferred node, and what is left of it to all the others once that node has failed,
 * refused any of it, stayed silent or had its time.
 */
class Batch {
  readonly #open: Set<Member>;
  readonly #calls = new Deadline(Infinity);
  readonly #hedge: Hedge;
  readonly #over = new Deadline(Infinity);
  /** These are not heard again, since each lie costs us a pairing. */
  readonly #liars = new Set<Node>();
  readonly #clocks = new Set<Deadline>();
  readonly #beganMs = performance.now();

  constructor(
    readonly nodes: Nodes,
    readonly verifier: Verifier | undefined,
    readonly shared: Batcher,
    members: Member[],
    readonly done: (outcome: Outcome, index: number) => void,
    readonly freePlace: (index: number) => void,
  ) {
    this.#open = new Set(members);
    this.#hedge = new Hedge(nodes);
    allowListeners(this.#calls.signal, this.#over.signal);
  }

  async send(deadline: Deadline): Promise<void> {
    const wait = new Deadline(Infinity, deadline.signal);
    void this.#over.passed.then(() => wait.end());
    if (!wait.signal.aborted) this.#hedge.order.forEach((node, place) => void this.#offer(node, place));
    await wait.passed;
    for (const member of this.#open) this.#finish(member, member.tally.unknown(member.id, member.transfer));
    this.#hedge.askAll();
    for (const clock of this.#clocks) clock.end();
    this.#calls.linger();
  }

  /** Keeps sending one node the members that are open, in as many calls as the uplink needs. */
  async #offer(node: Node, place: number): Promise<void> {
    if (place > 0) await this.#hedge.turn(place);
    while (this.#open.size > 0 && !this.#liars.has(node)) {
      const members = [...this.#open];
      let againMs = performance.now() + BATCH_PAUSE_MS;
      const silence = this.#silence(node, members, REFUSAL_PATIENCE_MS);
      try {
        await this.nodes.usable(node, this.#calls.signal).finally(silence.stop);
        const calls: Promise<unknown>[] = [];
        const isOpen = (member: Member) => this.#open.has(member) && !this.#liars.has(node);
        for await (const upload of this.shared.uplink.admit(node, members, isOpen))
          calls.push(this.#call(node, upload));
        for (const error of await Promise.all(calls)) {
          againMs = Math.max(againMs, performance.now() + backOffMs(node.refusals, error, this.nodes.busyCount));
        }
      } catch (error) {
        for (const member of members) this.#fail(node, member, error);
      }
      await pause(Math.max(0, againMs - performance.now()), this.#over.signal);
    }
  }

  /**
   * Returns why the call failed, if it did. A node that has no room holds the members without a word on any, so it is
   * silent only once its signs of life stop.
   */
  async #call(node: Node, upload: Upload<Member>): Promise<unknown> {
    const { members, callee } = upload;
    const silence = this.#silence(node, members, REFUSAL_PATIENCE_MS + members.length * UPLOAD_PATIENCE_MS);
    const proofs: Promise<void>[] = [];
    try {
      await this.nodes.usable(node, this.#calls.signal); // It may have gone while we waited for the uplink.
      for await (const event of submit(callee, members, this.verifier !== undefined, this.#calls.signal)) {
        upload.end(true);
        const headStartMs = this.#hedge.overloaded ? POLL_WAIT_MS : BATCH_HEDGE_DELAY_MS;
        this.#hedge.postpone(Math.min(HEDGE_DELAY_MS, this.#beganMs + headStartMs - performance.now()));
        silence.reset();
        const member = event && members[event.index]!;
        if (!member || !this.#open.has(member)) continue;
        if (this.verifier && lacksReceipt(member, event))
          proofs.push(this.#fetchReceipt(node, member, event.status!.status));
        else await this.#hear(node, member, event);
        if (this.#liars.has(node)) break;
      }
      return undefined;
    } catch (error) {
      silence.stop(); // Otherwise the clock runs on, for a stream that ended without a word on some.
      upload.note(error);
      for (const member of members) this.#fail(node, member, error);
      return error;
    } finally {
      upload.end(false);
      await Promise.all(proofs);
    }
  }

  /**
   * Proves a verdict while the stream is read on. So that the nodes share the work, a receipt that another has been asked
   * for goes to the back of the line. That one may never answer, and so has it to itself only for a while.
   */
  async #fetchReceipt(node: Node, member: Member, status: TransferStatus["status"]): Promise<void> {
    member.tally.fail(node, UNPROVED);
    if (this.shared.signedAhead) this.freePlace(member.index);
    this.#hedge.askAll();
    for (const insist of [false, true]) {
      if (insist) await pause(HEDGE_DELAY_MS, this.#over.signal);
      const release = await this.shared.fetches.turn(node);
      try {
        if (!this.#open.has(member) || this.#liars.has(node)) return;
        if (member.fetched && !insist) continue;
        member.fetched = true;
        return await this.#hear(node, member, { status: { id: member.id, status, final: true } });
      } finally {
        release();
      }
    }
  }

  /** Starts the clock by which a node is called silent on some members. */
  #silence(node: Node, members: Member[], afterMs: number) {
    const clock = new Deadline(this.#open.size > 0 ? afterMs : 0);
    this.#clocks.add(clock);
    let stopped = false;
    void clock.passed.then(() => {
      clock.end();
      this.#clocks.delete(clock);
      for (const member of stopped ? [] : members) {
        member.tally.noteSilence(node);
        this.#giveUpIfRefused(member);
      }
    });
    return {
      reset: () => void (clock.signal.aborted || clock.reset(REFUSAL_PATIENCE_MS)),
      stop: () => ((stopped = true), clock.end()),
    };
  }

  /** Judges an event as if it answered a single call. */
  async #hear(node: Node, member: Member, { status, problem }: Pick<BatchEvent, "status" | "problem">): Promise<void> {
    try {
      if (problem) throw node.refusals.note(new NodeError(problem));
      const outcome = await this.shared.uplink.call(node, (callee) =>
        judge(callee, this.verifier, member, status!, this.#calls.signal),
      );
      if (outcome?.final) {
        this.nodes.prefer(node);
        this.#finish(member, outcome);
      } else {
        member.tally.take(node, outcome?.status ?? "pending");
        // It is no backlog, and before the handoff it stays open for weeks.
        if (outcome?.status === "included") this.freePlace(member.index);
      }
    } catch (error) {
      if (showsALie(error)) this.#liars.add(node);
      for (const failed of showsALie(error) ? this.#open : [member]) this.#fail(node, failed, error);
    }
  }

  #fail(node: Node, member: Member, error: unknown): void {
    member.tally.fail(node, error);
    // A liar that takes it can keep it open until it expires.
    if (REFUSALS.some((code) => hasCode(error, code))) this.freePlace(member.index);
    this.#hedge.failed(node, error);
    this.#giveUpIfRefused(member);
  }

  #giveUpIfRefused(member: Member): void {
    if (member.tally.refused) this.#finish(member, member.tally.unknown(member.id, member.transfer));
  }

  #finish(member: Member, outcome: Outcome): void {
    if (this.#open.delete(member)) this.done(outcome, member.index);
    if (this.#open.size === 0) this.#over.end();
  }
}

/** Each open batch and call listens, and Node takes over ten listeners for a leak. */
function allowListeners(...signals: AbortSignal[]): void {
  globalThis.process?.getBuiltinModule?.("node:events").setMaxListeners(0, ...signals);
}

/** A verdict that is over a few blocks old comes without its receipt. */
function lacksReceipt({ id }: Member, { status: claim, problem }: BatchEvent): boolean {
  const verdict = claim?.status === "finalized" || claim?.status === "rejected";
  return !problem && verdict && claim.id === id && claim.final === true && !claim.receipt;
}

/** The false proof may be the receipt, or one that the node gave to tie it to the validators in office. */
function showsALie(error: unknown): boolean {
  return error instanceof InvalidReceiptError || (error instanceof Error && showsALie(error.cause));
}

/**
 * Makes one call, and yields its events. Each is the node's word, but its index is in range. A node fills a
 * silence with comments, so it also yields nothing for whatever else arrives, as a sign of life.
 */
async function* submit(node: Node, members: Member[], receipts: boolean, signal: AbortSignal) {
  const path = `/v1/transfers/batch?wait=${POLL_WAIT_MS}ms&receipt=${receipts}`;
  const body = JSON.stringify({ transfers: members.map(({ transfer }) => bare(transfer)) });
  const arrived: { event?: string | undefined; data: string }[] = [];
  const parser = createParser({ onEvent: (message) => arrived.push(message) });
  let [left, unended] = [2 * members.length, 0];
  for await (const text of node.stream(path, POLL_WAIT_MS + node.patienceMs, signal, body)) {
    parser.feed(text);
    unended = arrived.length > 0 ? 0 : unended + text.length;
    ensure(
      unended <= EVENT_LENGTH_MAX && arrived.every(({ data }) => data.length <= EVENT_LENGTH_MAX),
      "its event is too long",
    );
    yield undefined;
    for (const message of arrived.splice(0)) {
      ensure(message.event !== "problem", "it ended the stream early");
      const event = parse(new TextEncoder().encode(message.data)) as BatchEvent;
      ensure(
        left-- > 0 && Number.isInteger(event.index) && members[event.index],
        "its stream is not that of this batch",
      );
      yield event;
    }
  }
}
