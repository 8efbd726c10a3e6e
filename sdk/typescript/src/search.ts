import { decodeAddress } from "./address.js";
import type { Feed as Page, FeedEntry, Transfer, TransferStatus } from "./api.js";
import { partiesOf } from "./bundle.js";
import { fromHex } from "./bytes.js";
import { CutShortError, ensure, hasCode, HistoryMissingError, NotWholeError, UnavailableError } from "./errors.js";
import { Feed, spanOf } from "./entries.js";
import { emptySpan, type Span } from "./extract.js";
import { FRESH_WAIT_MS, freshEnd, lastBefore, stopwatch, type Chain } from "./fresh.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { anyWithBlock, compareCursors, fetchHeader } from "./run.js";
import { judge, REFUSAL_PATIENCE_MS, type Outcome } from "./settle.js";
import { Deadline } from "./time.js";
import { bare, checkTransfer, referenceOf } from "./transfer.js";

export const [LIMIT_DEFAULT, LIMIT_MAX] = [20, 1000];
/** How many blocks a search for the newest reads first. */
const FIRST_STRETCH = 16;
/** Each span repeats the later ones, so a search leaps to where its list should fill, by up to this many times as far. */
const LEAP_MAX = 10;
const PATIENCE_MS_DEFAULT = 20_000;
/** How long a node that is answering has to prove an outcome, once another has said that there is none. */
const PROOF_PATIENCE_MS = 15_000;

/** A transfer's fields, and how it stands. */
export type Found = Outcome | { status: "pending"; final: false; id: string; transfer: Transfer; past_expiry?: true };

export interface SearchOptions {
  /** Only the transfers that carry this UUID, or these 16 bytes in hex. */
  reference?: string;
  order?: "oldest" | "newest";
  /** That of the last entry of an earlier search, which this one goes on from. */
  cursor?: string;
  /** At most 1,000. Defaults to 20. */
  limit?: number;
  /** Leaves out the blocks that are dated before this, which then need not be read. */
  since?: Date;
  /** How long blocks are read, and then how long untrusted nodes have for the rest of the list. Defaults to 20 s. */
  patienceMs?: number;
  signal?: AbortSignal;
}

export async function lookup(
  nodes: Nodes,
  verifier: Verifier | undefined,
  id: string,
  signal?: AbortSignal,
): Promise<Found> {
  fromHex("a transfer's id", id, 32);
  let open: Found | undefined;
  // Some node has called the transfer final and given no fields, or has not heard of it.
  let [ended, unknown] = [false, false];
  const ask = async (node: Node, signal: AbortSignal, fields?: Transfer) => {
    const claim = await node.current<TransferStatus>(`/v1/transfers/${id}`, signal).catch((error): TransferStatus => {
      if (!verifier || !hasCode(error, "unknown_transfer")) throw error;
      unknown = true;
      if (!fields) throw error;
      return { id, status: "rejected", final: true }; // It is asked to prove this.
    });
    ended ||= claim.final && !claim.transfer;
    const transfer = claim.transfer ? bare(claim.transfer) : claim.final && fields;
    ensure(transfer, "it does not hold the transfer");
    ensure(checkTransfer(nodes.chainId!, transfer) === id, "the fields that it gave are not those of that transfer");
    const outcome = await judge(node, verifier, { id, transfer }, claim, signal);
    if (outcome?.final) return outcome;
    // To hide a decline is the lie that gets goods shipped.
    if (outcome?.status === "included" && outcome.would_decline) open = outcome;
    open ??= outcome ?? {
      status: "pending",
      final: false,
      id,
      transfer,
      ...(claim.past_expiry && { past_expiry: true }),
    };
    throw new Error("it is not final there");
  };
  // A status that is not final has no proof, so it ends the calls only when the nodes that are answering have finished,
  // and the silent ones have had their time.
  const askAll = (fields?: Transfer) => {
    const calls = new Deadline(Infinity, signal);
    let answering = 0;
    let openSinceMs: number | undefined;
    const count = (more: number) => {
      answering += more;
      if (!open || calls.signal.aborted) return;
      openSinceMs ??= performance.now();
      const patienceMs = answering > 0 ? PROOF_PATIENCE_MS : REFUSAL_PATIENCE_MS;
      calls.reset(Math.max(0, openSinceMs + patienceMs - performance.now()));
    };
    const attempt = (node: Node, signal: AbortSignal) => (count(1), ask(node, signal, fields).finally(() => count(-1)));
    return nodes.any(attempt, calls.signal).finally(() => calls.end());
  };
  return askAll().catch((error: unknown) => {
    if (!open) throw error;
    // With the fields, a node that lacks them can prove an expiry.
    const mayBeOver = ended || (unknown && open.transfer.expires_at_ms < Date.now());
    return mayBeOver ? askAll(open.transfer).catch(() => open!) : open;
  });
}

/**
 * The account's count, or else whole blocks, show that none was left out. Trusted nodes are just asked.
 *
 * No later block can change a full list of the oldest. So that is read from what is final already, while a fresh block
 * is awaited, and waits for that only if it is short.
 */
export async function search(
  chain: Chain,
  account: string,
  options: SearchOptions,
  passedMs = stopwatch(),
): Promise<FeedEntry[]> {
  const list = new List(account, options);
  const calls = new Deadline(Infinity, options.signal);
  const end = freshEnd(chain, calls.signal, passedMs);
  try {
    if (chain.verifier && !list.newest && options.cursor !== "now") {
      const known = await Promise.any([end, recentEnd(chain, calls.signal)]).catch(() => end);
      await searchUpTo(chain, list, known.height).catch((error: unknown) => end.then(() => Promise.reject(error)));
      if (list.full) return list.found;
      if (parseInt(list.from) <= known.height) list.from = `${known.height + 1}-0`;
    }
    await searchUpTo(chain, list, (await end).height);
    return list.found;
  } finally {
    calls.linger();
  }
}

/** Returns a node's newest finalized block, if that is dated about now. Only a fresh read can judge any other. */
function recentEnd({ nodes, verifier, now }: Chain, signal: AbortSignal): Promise<{ height: number }> {
  const read = async (node: Node, signal: AbortSignal) => {
    const { height, timeMs } = await fetchHeader(node, verifier, "finalized", signal);
    ensure(Math.abs(now() - Number(timeMs)) < FRESH_WAIT_MS, "its block is not recent");
    return { height: Number(height) };
  };
  return anyWithBlock(nodes, read, signal);
}

/** Goes on with a list, up to a finalized block. */
async function searchUpTo(chain: Chain, list: List, height: number): Promise<void> {
  const { since, patienceMs = PATIENCE_MS_DEFAULT, signal } = list.options;
  const cursor = list.from || (list.options.cursor ?? "");
  // If that block is not found, more is read, and left out by its date.
  const before =
    since && !list.from && (await lastBefore(chain, since.getTime(), height, signal).catch(() => undefined));
  const heights = { older: before ? before.height : 0, last: height };
  if (cursor === "now" || (list.newest && !cursor)) list.from = `${height + 1}-0`;
  else list.from = list.newest || parseInt(cursor) > heights.older ? cursor : `${heights.older + 1}-0`;
  const patiently = <Result>(work: (signal: AbortSignal) => Promise<Result>) => {
    const calls = new Deadline(patienceMs, signal);
    return work(calls.signal).finally(() => calls.end());
  };
  try {
    await (chain.verifier
      ? patiently((signal) => readList(chain, list, heights, signal))
      : askList(chain, list, heights, signal));
  } catch (error) {
    if (chain.verifier) await patiently((signal) => askList(chain, list, heights, signal)).catch(() => {});
    const causes: unknown[] = error instanceof UnavailableError ? error.errors : [error];
    if (causes.some((why) => why instanceof HistoryMissingError)) throw new HistoryMissingError(list.found);
    throw chain.verifier ? new NotWholeError(list.found) : error;
  }
}

/** The last block before `since`, and the fresh one. */
interface Heights {
  older: number;
  last: number;
}

/** A search under way. */
class List {
  found: FeedEntry[] = [];
  /** Where it goes on. */
  from = "";
  readonly newest: boolean;
  readonly limit: number;
  readonly reference: string | undefined;

  constructor(
    readonly account: string,
    readonly options: SearchOptions,
  ) {
    const { order, limit = LIMIT_DEFAULT, reference, cursor = "", since } = options;
    ensure(Number.isInteger(limit) && limit >= 1 && limit <= LIMIT_MAX, `give a limit of 1 to ${LIMIT_MAX}`);
    ensure([undefined, "oldest", "newest"].includes(order), `the order is "oldest" or "newest", not "${order}"`);
    ensure(/^(|now|\d{1,15}-\d{1,9})$/.test(cursor), `"${cursor}" is not a cursor; give an entry's, or none`);
    ensure(since === undefined || (since instanceof Date && since.getTime() >= 0), "give since as a valid Date");
    decodeAddress(account);
    [this.newest, this.limit] = [order === "newest", limit];
    this.reference = reference === undefined ? undefined : referenceOf(reference);
  }

  get full(): boolean {
    return this.found.length === this.limit;
  }

  copy(): List {
    return Object.assign(new List(this.account, this.options), { from: this.from, found: [...this.found] });
  }

  tooOld({ block }: FeedEntry): boolean {
    return block.time_ms < (this.options.since?.getTime() ?? 0);
  }

  /** Whether an entry is yet to be listed. Its cursor must be the place just after it, whatever the order. */
  wants(entry: FeedEntry): boolean {
    if (this.tooOld(entry)) return false;
    const { kind, payer, payee, steps, reference, cursor } = entry;
    const matches =
      partiesOf({ payer, payee, steps }).includes(this.account) && reference === (this.reference ?? reference);
    return kind === "transfer" && matches && !this.full && compareCursors(this.from, cursor) < 0 !== this.newest;
  }

  add(entry: FeedEntry): void {
    if (!this.wants(entry)) return;
    this.from = moved(entry.cursor, this.newest ? -1 : 0);
    this.found.push({ ...entry, cursor: this.from });
  }
}

/** Fills a list that is proved whole. Entries come oldest first, so for the newest it goes back in ever longer stretches. */
async function readList(chain: Chain, list: List, { older, last }: Heights, signal: AbortSignal): Promise<void> {
  const [height = 0, index] = list.from.split("-").map(Number);
  if (!list.newest) {
    if (height > last) return;
    return readStretch(chain, list, await spanOf(chain, list.account, height, last, signal), height, last, signal);
  }
  let [span, counted] = [emptySpan(), true];
  for (let [high, length] = [index ? height : height - 1, FIRST_STRETCH]; high > older && !list.full; length *= 2) {
    let low = Math.max(older, high - length);
    if (counted) {
      span = await spanOf(chain, list.account, low + 1, high, signal);
      counted = span.first <= low + 1;
      if (span.first <= high) low = Math.max(span.first - 1, older);
      length = Math.max(FIRST_STRETCH, counted ? Math.floor((span.last - low) / 2) : 0);
    }
    await readStretch(chain, list, span, low + 1, high, signal);
    high = low;
    if (counted && list.found.length > 0) length *= Math.min(Math.floor(list.limit / list.found.length), LEAP_MAX);
  }
}

async function readStretch(chain: Chain, list: List, span: Span, first: number, last: number, signal: AbortSignal) {
  const feed = Object.assign(new Feed(chain, [list.account], { signal }), { cursor: `${first}-0` });
  let entries: FeedEntry[] = [];
  for await (const more of feed.readSpan(span, last)) {
    if (list.newest) entries = [...entries, ...more.filter((entry) => list.wants(entry))].slice(-list.limit);
    else for (const entry of more) list.add(entry);
    if (list.full || feed.height > last) return entries.reverse().forEach((entry) => list.add(entry));
  }
  throw new NotWholeError();
}

/** Finishes a list from the nodes' indexes. Unless they are trusted it hears them all, and keeps the longest. */
async function askList({ nodes, verifier }: Chain, list: List, heights: Heights, signal?: AbortSignal): Promise<void> {
  const begun = list.copy();
  list.found = await nodes.any(async (node, signal) => {
    const own = begun.copy();
    await askListAt(node, verifier, own, heights, signal).finally(() => {
      if (own.found.length > list.found.length) list.found = own.found;
    });
    ensure(!verifier || own.full, "another node may list more");
    return own.found;
  }, signal);
}

async function askListAt(
  node: Node,
  verifier: Verifier | undefined,
  list: List,
  heights: Heights,
  signal: AbortSignal,
) {
  const { account, reference, newest } = list;
  for (let [cursor, limit] = [list.from, list.limit]; ;) {
    const query = { order: newest ? "newest" : "oldest", limit: `${limit}`, cursor, ...(reference && { reference }) };
    let page: Page;
    try {
      page = await node.call<Page>(`/v1/accounts/${account}/transfers?${new URLSearchParams(query)}`, { signal });
    } catch (error) {
      if (!(error instanceof CutShortError && limit > 1) || signal.aborted) throw error;
      limit = Math.max(1, Math.floor(limit / 8));
      continue;
    }
    ensure(verifier || page.block.height >= heights.last, "it is behind another node");
    const missing = page.history_missing && page.history_missing.below_height - 1 > heights.older;
    if (missing && !newest) throw new HistoryMissingError();
    for (const entry of page.transfers) {
      if (entry.block.height <= heights.older || (newest && list.tooOld(entry))) return;
      if (entry.kind !== "transfer" || list.tooOld(entry)) continue;
      const proved = await verifier?.proveEntry(node, entry, { signal });
      entry.cursor = proved ? `${proved.block.height}-${proved.index + 1}` : moved(entry.cursor, newest ? 1 : 0);
      ensure(list.wants(entry), "it listed a transfer that was not asked for, or out of order");
      list.add(entry);
      if (list.full) return;
    }
    if (missing) throw new HistoryMissingError();
    if (!page.has_more) return;
    cursor = page.next_cursor;
  }
}

function moved(cursor: string, by: number): string {
  const [height, index] = cursor.split("-");
  return `${height}-${Number(index) + by}`;
}
