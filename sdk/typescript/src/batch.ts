import { createParser } from "eventsource-parser";
import type { BatchEvent, Transfer } from "./api.js";
import { ensure, hasCode, InvalidReceiptError, NodeError } from "./errors.js";
import type { Node } from "./node.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { judge, POLL_WAIT_MS, REFUSAL_PATIENCE_MS, Tally, TIMEOUT_MS_DEFAULT, type Outcome } from "./settle.js";
import { Deadline, pause } from "./time.js";
import { checkTransfer, transferId } from "./transfer.js";
import { Uplink, type Upload } from "./uplink.js";

const BATCH_TRANSFERS = 500;
/** So many signatures hold up the rest of the process for about a tenth of a second. */
const CHECKS_AT_ONCE = 64;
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

export interface SettleAllOptions {
  /** How long to try, for all of them together. Defaults to a minute, and may be `Infinity`. */
  timeoutMs?: number;
  /** Aborting makes the outcomes that are left `unknown`. */
  signal?: AbortSignal;
  /** Is told each outcome as soon as there is one. */
  onOutcome?: (outcome: Outcome, index: number) => void;
}

/** A transfer in a batch. */
interface Member {
  index: number;
  id: string;
  transfer: Transfer;
  tally: Tally;
}

/** Without a verifier, the nodes' word is taken. */
export async function settleAll(
  nodes: Nodes,
  verifier: Verifier | undefined,
  transfers: readonly Transfer[],
  { timeoutMs = TIMEOUT_MS_DEFAULT, signal, onOutcome }: SettleAllOptions,
): Promise<Outcome[]> {
  if (nodes.chainId === undefined) await nodes.any(async () => {}, signal);
  const unsent: Member[] = [];
  for (const [index, transfer] of [...transfers].entries()) {
    if (index % CHECKS_AT_ONCE === CHECKS_AT_ONCE - 1 && !signal?.aborted) await pause(0);
    // After an abort nothing is sent, and an outcome needs only the id.
    const id = (signal?.aborted ? transferId : checkTransfer)(nodes.chainId!, transfer);
    unsent.push({ index, transfer, id, tally: new Tally(nodes.all) });
  }
  const outcomes: Outcome[] = [];
  const deadline = new Deadline(timeoutMs, signal);
  const placed = new Set<number>();
  let wake = () => {};
  const freePlace = (index: number) => void (placed.delete(index) && wake());
  const done = (outcome: Outcome, index: number) => {
    outcomes[index] = outcome;
    freePlace(index);
    // What the callback throws is the caller's own error, and must not be blamed on a node.
    if (onOutcome) queueMicrotask(() => onOutcome(outcome, index));
  };
  const uplink = new Uplink<Member>(BATCH_TRANSFERS, OPEN_MAX);
  const batches: Promise<void>[] = [];
  while (unsent.length > 0) {
    const members = unsent.splice(0, BATCH_TRANSFERS);
    while (placed.size + members.length > OPEN_MAX) await new Promise<void>((resolve) => (wake = resolve));
    for (const { index } of members) placed.add(index);
    batches.push(new Batch(nodes, verifier, uplink, members, done, freePlace).send(deadline));
  }
  await Promise.all(batches).finally(() => deadline.end());
  return outcomes;
}

/**
 * Goes to the preferred node, and what is left of it to all the others once that node has failed,
 * refused any of it, stayed silent or had its time.
 */
class Batch {
  readonly #open: Set<Member>;
  readonly #calls = new Deadline(Infinity);
  /** The preferred node's time to itself. */
  readonly #head = new Deadline(HEDGE_DELAY_MS);
  readonly #over = new Deadline(Infinity);
  /** These are not heard again, since each lie costs us a pairing. */
  readonly #liars = new Set<Node>();
  readonly #clocks = new Set<Deadline>();
  readonly #beganMs = performance.now();

  constructor(
    readonly nodes: Nodes,
    readonly verifier: Verifier | undefined,
    readonly uplink: Uplink<Member>,
    members: Member[],
    readonly done: (outcome: Outcome, index: number) => void,
    readonly freePlace: (index: number) => void,
  ) {
    this.#open = new Set(members);
  }

  async send(deadline: Deadline): Promise<void> {
    const wait = new Deadline(Infinity, deadline.signal);
    void this.#over.passed.then(() => wait.end());
    if (!wait.signal.aborted) this.nodes.inOrder.forEach((node, place) => void this.#offer(node, place));
    await wait.passed;
    for (const member of this.#open) this.#finish(member, member.tally.unknown(member.id, member.transfer));
    for (const clock of [this.#head, ...this.#clocks]) clock.end();
    this.#calls.linger();
  }

  /** Keeps sending one node the members that are open, in as many calls as the uplink needs. */
  async #offer(node: Node, place: number): Promise<void> {
    if (place > 0) await this.#head.passed;
    while (this.#open.size > 0 && !this.#liars.has(node)) {
      const [members, againMs] = [[...this.#open], performance.now() + BATCH_PAUSE_MS];
      const silence = this.#silence(node, members, REFUSAL_PATIENCE_MS);
      try {
        await this.nodes.usable(node, this.#calls.signal).finally(silence.stop);
        const calls: Promise<void>[] = [];
        const isOpen = (member: Member) => this.#open.has(member) && !this.#liars.has(node);
        for await (const upload of this.uplink.admit(node, members, isOpen)) calls.push(this.#call(node, upload));
        await Promise.all(calls);
      } catch (error) {
        for (const member of members) this.#fail(node, member, error);
      }
      await pause(Math.max(0, againMs - performance.now()), this.#over.signal);
    }
  }

  /** A node that has no room holds the members without a word on any, so it is silent only once its signs of life stop. */
  async #call(node: Node, upload: Upload<Member>): Promise<void> {
    const { members, callee } = upload;
    const silence = this.#silence(node, members, REFUSAL_PATIENCE_MS + members.length * UPLOAD_PATIENCE_MS);
    try {
      await this.nodes.usable(node, this.#calls.signal); // It may have gone while we waited for the uplink.
      for await (const event of submit(callee, members, this.verifier !== undefined, this.#calls.signal)) {
        upload.end(true);
        const leftMs = this.#beganMs + BATCH_HEDGE_DELAY_MS - performance.now();
        if (!this.#head.signal.aborted) this.#head.reset(Math.max(0, Math.min(HEDGE_DELAY_MS, leftMs)));
        silence.reset();
        if (event) await this.#hear(node, upload, event);
      }
    } catch (error) {
      silence.stop(); // Otherwise the clock runs on, for a stream that ended without a word on some.
      upload.note(error);
      if (showsALie(error)) this.#liars.add(node);
      for (const member of members) this.#fail(node, member, error);
    } finally {
      upload.end(false);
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
  async #hear(node: Node, upload: Upload<Member>, { index, status, problem }: BatchEvent): Promise<void> {
    const member = upload.members[index]!;
    if (!this.#open.has(member)) return;
    try {
      if (problem) throw new NodeError(problem);
      const outcome = await judge(upload.callee, this.verifier, member, status!, this.#calls.signal);
      if (outcome?.final) {
        this.nodes.prefer(node);
        this.#finish(member, outcome);
      } else {
        member.tally.take(node, outcome?.status ?? "pending");
        // It is no backlog, and before the handoff it stays open for weeks.
        if (outcome?.status === "included") this.freePlace(member.index);
      }
    } catch (error) {
      if (showsALie(error)) throw error;
      upload.note(error);
      this.#fail(node, member, error);
    }
  }

  #fail(node: Node, member: Member, error: unknown): void {
    member.tally.fail(node, error);
    // A liar that takes it can keep it open until it expires.
    if (hasCode(error, "unfunded") || hasCode(error, "fee_too_low")) this.freePlace(member.index);
    this.#head.end();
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
  const body = JSON.stringify({ transfers: members.map(({ transfer }) => transfer) });
  const arrived: { event?: string | undefined; data: string }[] = [];
  const parser = createParser({ onEvent: (message) => arrived.push(message) });
  let left = 2 * members.length;
  for await (const text of node.stream(path, POLL_WAIT_MS + node.patienceMs, signal, body)) {
    parser.feed(text);
    yield undefined;
    for (const message of arrived.splice(0)) {
      ensure(message.event !== "problem", "it ended the stream early");
      const event = JSON.parse(message.data) as BatchEvent;
      ensure(
        left-- > 0 && Number.isInteger(event.index) && members[event.index],
        "its stream is not that of this batch",
      );
      yield event;
    }
  }
}
