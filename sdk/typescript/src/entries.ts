// No node can invent, alter or omit an entry. One account that is counted is read by its count, and all else from whole blocks.
import { decodeAddress, encodeAddress } from "./address.js";
import type { FeedEntry } from "./api.js";
import { ensure } from "./errors.js";
import { beginsCount, emptySpan, type Span } from "./extract.js";
import { Follower, type FollowOptions } from "./feed.js";
import type { Chain } from "./fresh.js";
import { HEDGE_DELAY_MS } from "./nodes.js";
import { locate } from "./now.js";
import { ROOT_LAG } from "./receipt/header.js";
import { accountSet, compareCursors, entriesOf, type Block } from "./run.js";
import { mayHaveCounts, SpanFinder } from "./span.js";

/** How often a counted feed with no entries proves that, and moves its cursor. */
const QUIET_MS = 5 * 60_000;
/** How long a feed reads blocks, when no node has proved whether its account is counted. */
const COUNT_AGAIN_MS = 10_000;

/** Spells an address as an entry does. */
const spelt = (address: string) => encodeAddress(decodeAddress(address));

export async function* follow(
  chain: Chain,
  addresses: readonly string[],
  options: FollowOptions,
  passedMs: () => number,
): AsyncGenerator<FeedEntry, void> {
  const feed = new Feed(chain, addresses, options);
  let cursor: string | undefined = options.cursor ?? "";
  ensure(/^(|now|@\d{1,15}|\d{1,15}-\d{1,9})$/.test(cursor), `"${cursor}" is not a cursor; give an entry's, or "now"`);
  if (cursor === "now") {
    cursor = await locate(chain, passedMs, options);
    // No block may become final for weeks, and a restart meanwhile would fix another "now".
    if (cursor) await options.onProgress?.(cursor);
  }
  if (cursor?.startsWith("@")) cursor = await locate(chain, Number(cursor.slice(1)), options);
  if (cursor === undefined) return;
  if (parseInt(cursor) > 0) feed.cursor = cursor;
  for await (const entries of feed.wanted.size === 1 ? feed.followOne(spelt(addresses[0]!)) : feed.readBlocks()) {
    for (const entry of entries) {
      if (options.signal?.aborted) return;
      yield entry;
    }
    await options.onProgress?.(feed.cursor);
  }
}

/** Returns what the count proves from one height up to another, at least. The span may begin anywhere. */
export async function spanOf(chain: Chain, account: string, from: number, reach: number, signal: AbortSignal) {
  const query = { account: spelt(account), from, reach, count: 0 };
  const offered = (await mayHaveCounts(chain, signal)) || (await mayHaveCounts(chain, signal, HEDGE_DELAY_MS));
  let span = offered && (await new SpanFinder(chain, { signal }).find(query));
  if (span && span.count && span.last < reach && span.last + ROOT_LAG >= reach)
    span = await withRest(chain, query.account, span, reach, signal);
  return span && span.last >= reach ? span : emptySpan(reach);
}

/** Extends a span that is a few blocks short, because roots trail. In a stall only those blocks themselves can. */
async function withRest(chain: Chain, account: string, span: Span, reach: number, signal: AbortSignal): Promise<Span> {
  const [from, entries] = [span.last + 1, [...span.entries]];
  const more = await new SpanFinder(chain, { signal }).find({ account, from, reach, count: span.count, awaited: true });
  const feed = Object.assign(new Feed(chain, [account], { signal }), { cursor: `${from}-0` });
  for await (const some of feed.readSpan(more.last >= reach ? more : emptySpan(reach), reach)) entries.push(...some);
  return { ...span, last: feed.height - 1, entries };
}

/** Gives out entries in order, a few at a time, whether they come from blocks or from spans. It ends if its signal aborts. */
export class Feed {
  /** The place after all that has been yielded. */
  cursor = "1-0";
  readonly wanted: Set<string>;

  constructor(
    readonly chain: Chain,
    addresses: readonly string[],
    readonly options: FollowOptions,
  ) {
    this.wanted = accountSet(addresses);
  }

  get height(): number {
    return parseInt(this.cursor);
  }

  async *followOne(account: string): AsyncGenerator<FeedEntry[], void> {
    const [finder, { signal }] = [new SpanFinder(this.chain, this.options), this.options];
    // The proof is awaited if the count began in the last block that was read, whose root trails.
    let [first, awaited] = [this.height, false];
    for (let [span, ask] = [emptySpan(), await mayHaveCounts(this.chain, signal)]; !signal?.aborted; ask = true) {
      const { count } = span;
      const from = count ? span.last + 1 : this.height; // If roots trail, that may be before the cursor.
      if (ask)
        span = await finder.find({ account, from, reach: count ? from : from - 1, count, awaited }, count && QUIET_MS);
      awaited = false;
      // The count may have begun in a block that is neither proved nor read.
      const againMs = span.last > 0 && span.last + 1 >= first ? Infinity : performance.now() + COUNT_AGAIN_MS;
      const mayBeCounted = ({ header }: Block, entries: FeedEntry[]) => {
        const begun = entries.some((entry) => beginsCount(account, entry));
        if (begun && header.rootTrails) [first, awaited] = [this.height, true];
        return begun || (header.hasBundles && performance.now() >= againMs);
      };
      yield* span.count ? this.readSpan(span) : this.readBlocks(mayBeCounted);
    }
  }

  /** Goes on to the end of a span, or to block `last` if that is sooner. What lies before the span is read from blocks. */
  async *readSpan(span: Span, last = span.last): AsyncGenerator<FeedEntry[], void> {
    const before = Math.min(span.first - 1, last);
    if (this.height <= before) yield* this.readBlocks(({ header }) => header.height >= before);
    if (this.height <= before || this.height > last) return;
    const entries = span.entries.filter((e) => compareCursors(this.cursor, e.cursor) < 0 && e.block.height <= last);
    this.cursor = `${last + 1}-0`;
    yield entries;
  }

  async *readBlocks(isLast?: (block: Block, entries: FeedEntry[]) => boolean): AsyncGenerator<FeedEntry[], void> {
    const { nodes, verifier } = this.chain;
    const follower = new Follower(nodes, verifier, this.options);
    try {
      for await (const blocks of follower.runs(this.height)) {
        const all: FeedEntry[][] = [];
        const ended = blocks.some((block) => {
          all.push(entriesOf(nodes.chainId!, block, Number(this.cursor.split("-")[1]), this.wanted));
          this.cursor = `${block.header.height + 1n}-0`;
          return isLast?.(block, all.at(-1)!);
        });
        yield all.flat();
        if (ended) return;
      }
    } finally {
      follower.calls.end();
    }
  }
}
