import { decodeAddress } from "./address.js";
import type { Feed, FeedEntry, Transfer, TransferStatus } from "./api.js";
import { fromHex } from "./bytes.js";
import { CutShortError, ensure, hasCode, HistoryMissingError, UnavailableError } from "./errors.js";
import type { Node } from "./node.js";
import type { Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";
import { judge, REFUSAL_PATIENCE_MS, type Outcome } from "./settle.js";
import { Deadline, pause, RETRY_PAUSE_MS } from "./time.js";
import { checkTransfer, referenceOf } from "./transfer.js";

/** A screenful. Each transfer that is found costs a call for its receipt. */
const LIMIT_DEFAULT = 20;
/** How much longer than the quickest node the others may take over a list. */
const LIST_GRACE_MS = 5000;
/**
 * How long the others may search on, once a node has come to the end of its history. A liar's empty pages look just
 * like those of an archive that is reading a busy account.
 */
const ARCHIVE_PATIENCE_MS = 20_000;
/** How often a busy node is asked again, a second apart. It may be the only honest one. */
const BUSY_RETRIES_MAX = 4;

/** A transfer's fields, and how it stands. */
export type Found = Outcome | { status: "pending"; final: false; id: string; transfer: Transfer };

/** The entries that one node has proved so far, by id. */
type Listed = Map<string | undefined, FeedEntry>;

export interface SearchOptions {
  /** Only the transfers that carry this UUID, or these 16 bytes in hex. */
  reference?: string;
  order?: "oldest" | "newest";
  /** That of the last entry of an earlier search, which this one goes on from. */
  cursor?: string;
  /** At most 1,000. Defaults to 20. */
  limit?: number;
  signal?: AbortSignal;
}

export async function lookup(
  nodes: Nodes,
  verifier: Verifier | undefined,
  id: string,
  signal?: AbortSignal,
): Promise<Found> {
  fromHex("a transfer's id", id, 32);
  // A status that is not final has no proof, so it stands only if the other nodes have had time to give one.
  let open: Found | undefined;
  const calls = new Deadline(Infinity, signal);
  const proved = nodes.any(async (node, signal) => {
    const claim = await node.call<TransferStatus>(`/v1/transfers/${id}`, { signal });
    const { transfer } = claim;
    ensure(transfer, "it does not hold the transfer");
    ensure(checkTransfer(nodes.chainId!, transfer) === id, "the fields that it gave are not those of that transfer");
    const outcome = await judge(node, verifier, { id, transfer }, claim, signal);
    if (outcome?.final) return outcome;
    if (!open) calls.reset(REFUSAL_PATIENCE_MS);
    // To hide a decline is the lie that gets goods shipped.
    if (outcome?.status === "included" && outcome.would_decline) open = outcome;
    open ??= outcome ?? { status: "pending", final: false, id, transfer };
    throw new Error("it is not final there");
  }, calls.signal);
  return proved.catch((error: unknown) => open ?? Promise.reject(error)).finally(() => calls.end());
}

/** A receipt cannot show that none was left out, so the lists of all the nodes are merged. */
export async function search(
  nodes: Nodes,
  verifier: Verifier | undefined,
  account: string,
  { order = "oldest", limit = LIMIT_DEFAULT, ...options }: SearchOptions,
): Promise<FeedEntry[]> {
  decodeAddress(account);
  const reference = options.reference === undefined ? undefined : referenceOf(options.reference);
  const matches = (entry: FeedEntry) =>
    (entry.payer === account || entry.payee === account) && entry.reference === (reference ?? entry.reference);
  const compare = (a: string, b: string) => (order === "newest" ? compareCursors(b, a) : compareCursors(a, b));
  const listAt = async (node: Node, signal: AbortSignal, from = options.cursor, found: Listed = new Map()) => {
    for (let [cursor, pageLimit] = [from, limit]; ;) {
      const query = { order, limit: `${pageLimit}`, ...(reference && { reference }), ...(cursor && { cursor }) };
      let page: Feed;
      try {
        page = await node.call<Feed>(`/v1/accounts/${account}/transfers?${new URLSearchParams(query)}`, { signal });
      } catch (error) {
        if (!(error instanceof CutShortError && pageLimit > 1) || signal.aborted) throw error;
        pageLimit = Math.max(1, Math.floor(pageLimit / 8));
        continue;
      }
      if (page.history_missing && order === "oldest") throw new HistoryMissingError();
      // Fees and withdrawals have no receipts.
      for (const entry of page.transfers.filter(({ kind }) => kind === "transfer")) {
        ensure(matches(entry) && !found.has(entry.id), "it listed a transfer that was not asked for, or one twice");
        if (verifier) {
          // With a false cursor a liar could put its entries first, or have the next search skip some.
          const { block, index } = await verifier.proveEntry(node, entry, { signal });
          entry.cursor = `${block.height}-${order === "newest" ? index : index + 1}`;
          const seen = from && from !== "now" && compare(entry.cursor, from) <= 0;
          ensure(!seen, "it listed a transfer from before the cursor");
        }
        if (found.set(entry.id, entry).size === limit) return [...found.values()];
      }
      if (!page.has_more && page.history_missing) throw new HistoryMissingError([...found.values()]);
      if (!page.has_more) return [...found.values()];
      cursor = page.next_cursor;
    }
  };

  const lists: [Node, FeedEntry[]][] = [];
  const searching = new Deadline(Infinity, options.signal);
  const list = (node: Node, signal: AbortSignal, retries = BUSY_RETRIES_MAX): Promise<unknown> => {
    const found: Listed = new Map();
    return listAt(node, signal, options.cursor, found).then(
      (entries) => lists.push([node, entries]),
      (error: unknown) => {
        if (retries > 0 && hasCode(error, "busy"))
          return pause(1000, signal).then(() => list(node, signal, retries - 1));
        const pruned = error instanceof HistoryMissingError;
        if (pruned && verifier) void pause(ARCHIVE_PATIENCE_MS, searching.signal).then(() => searching.end());
        const cut = verifier && searching.signal.aborted && found.size > 0;
        if ((pruned && order === "newest") || cut) lists.push([node, [...found.values()]]);
        throw error;
      },
    );
  };
  const merged = () =>
    [...new Map(lists.flatMap(([, entries]) => entries.map((entry) => [entry.id, entry] as const))).values()]
      .sort((a, b) => compare(a.cursor, b.cursor))
      .slice(0, limit);
  let cutShort = false;
  try {
    await (verifier
      ? listEverywhere(nodes, list, searching.signal)
      : nodes.any((node, signal) => list(node, signal), options.signal));
  } catch (error) {
    cutShort = error instanceof UnavailableError && error.errors.some((e) => e instanceof HistoryMissingError);
    if (!cutShort) throw error;
  } finally {
    searching.end();
  }
  const latest = merged().at(order === "newest" ? 0 : -1);
  if (verifier && latest) await levelLists(lists, latest, listAt, { ...options, order, limit });
  if (cutShort) throw new HistoryMissingError(merged());
  return merged();
}

/**
 * A node that has failed is asked again each second, since the one that is still searching may be a liar that never
 * ends. Only first tries keep a search going, so failures cannot do so by turns.
 */
function listEverywhere(
  nodes: Nodes,
  list: (node: Node, signal: AbortSignal) => Promise<unknown>,
  signal: AbortSignal,
): Promise<unknown> {
  let untried = nodes.all.length;
  const retrying = new Deadline(Infinity, signal);
  const callees = new Map<Node, Node>();
  const ask = async (node: Node, signal: AbortSignal) => {
    await nodes.usable(node, signal);
    const callee = callees.get(node) ?? node;
    return list(callee, signal).catch((error: unknown) => {
      callees.set(node, callee.after(error));
      throw error;
    });
  };
  const again = async (node: Node, first: unknown): Promise<unknown> => {
    while (!(first instanceof HistoryMissingError)) {
      await pause(1000, retrying.signal);
      if (retrying.signal.aborted) break;
      try {
        return await ask(node, retrying.signal);
      } catch (error) {
        if (error instanceof HistoryMissingError) throw error;
      }
    }
    throw first;
  };
  const attempt = (node: Node, signal: AbortSignal) =>
    ask(node, signal)
      .finally(() => --untried === 0 && retrying.end())
      .catch((error: unknown) => again(node, error));
  return nodes.each(attempt, LIST_GRACE_MS, signal);
}

/**
 * Brings each list up to the latest entry of them all, and no further. A liar could otherwise wait for blocks
 * that the honest nodes' lists do not have, and give an entry without those before it.
 */
async function levelLists(
  lists: [Node, FeedEntry[]][],
  latest: FeedEntry,
  listAt: (node: Node, signal: AbortSignal, from?: string) => Promise<FeedEntry[]>,
  { order, limit, signal }: SearchOptions,
): Promise<void> {
  const [height, index] = latest.cursor.split("-");
  const from = order === "newest" ? `${height}-${Number(index) + 1}` : undefined;
  const isLevel = (entries: FeedEntry[]) =>
    (order === "oldest" && entries.length === limit) || entries.some(({ id }) => id === latest.id);
  const calls = new Deadline(LIST_GRACE_MS, signal);
  const levelling = lists.map(async ([node, list]) => {
    for (let [entries, pruned] = [list, false]; !pruned && !isLevel(entries) && !calls.signal.aborted;) {
      await pause(RETRY_PAUSE_MS, calls.signal);
      entries = await listAt(node, calls.signal, from).catch((error: unknown) => {
        pruned = error instanceof HistoryMissingError; // A node that is behind says syncing.
        return error instanceof HistoryMissingError ? error.found : [];
      });
      list.push(...entries.filter(({ cursor }) => compareCursors(cursor, latest.cursor) <= 0));
    }
  });
  await Promise.all(levelling).finally(() => calls.end());
  signal?.throwIfAborted();
}

function compareCursors(a: string, b: string): number {
  const [x, y] = [a.split("-").map(Number), b.split("-").map(Number)];
  return x[0]! - y[0]! || x[1]! - y[1]!;
}
