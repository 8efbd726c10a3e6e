// Checks the answers of /v1/accounts/{address}/extract. docs/api.md has the layout and the rules.
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { decodeAddress } from "./address.js";
import type { FeedEntry } from "./api.js";
import { hash, toHex, uint64 } from "./bytes.js";
import { ensure } from "./errors.js";
import type { Chain } from "./fresh.js";
import type { Node } from "./node.js";
import { accountKey, counterKey, heldUnder } from "./receipt/balance.js";
import { LEDGER_HEADER_BYTES, ledgerHeader, ROOT_LAG, type LedgerHeader } from "./receipt/header.js";
import { includes, leafOf } from "./receipt/merkle.js";
import { ancestorLeaf, openState } from "./receipt/proof.js";
import { HASH_BYTES, list, Struct } from "./receipt/ssz.js";
import { accountSet, compareCursors, entriesOf, entryOfTerms, holdsBody, items, placed } from "./run.js";
import { giveWay } from "./time.js";

/**
 * No entry can be given out before all have come, so a span has at most ENTRIES_MAX. One that has over ENTRIES_MIN, and
 * DENSE_ENTRIES more for each block that is wanted, is cheaper to read from those blocks.
 */
const [ENTRIES_MAX, ENTRIES_MIN, DENSE_ENTRIES] = [200_000, 4096, 256];
const ENTRIES_BITS = 44;

/** All of an account's entries in the blocks from `first` to `last`. If `first` is above `last`, only the count is known. */
export interface Span {
  first: number;
  last: number;
  /** After block `last`. It is zero if the account is not counted, or if nothing was proved. */
  count: number;
  entries: FeedEntry[];
}

/** Asks for an account's entries from a height up to a node's finalized block. */
export interface SpanQuery {
  account: string;
  from: number;
  /** The lowest finalized block that will do. It is no lower than the one before `from`. */
  reach: number;
  /** That before block `from`, or zero if it is not known. Then a span will do that is short only because roots trail. */
  count: number;
  /** Has the node hold the call until it can prove `reach`. Only a node whose roots trail knows how. */
  awaited?: boolean;
}

export const emptySpan = (last = 0, count = 0): Span => ({ first: last + 1, last, count, entries: [] });

/** Whether an entry is the first that an account's count includes. */
export const beginsCount = (account: string, { outcome, steps = [] }: FeedEntry) =>
  outcome === "applied" && steps.some(({ kind, from }) => kind === "count" && from === account);

const dayOf = ({ timeMs }: LedgerHeader) => Number(timeMs / 86_400_000n) + 1;

function countUnder({ stateRoot }: LedgerHeader, counter: string, path: Uint8Array) {
  const count = heldUnder(stateRoot, counter, ...new Struct(path, 8).variable(0, 4));
  return { day: Number(count >> BigInt(ENTRIES_BITS)), entries: Number(BigInt.asUintN(ENTRIES_BITS, count)) };
}

/** One node's extract, being checked. */
export class Extraction {
  /** What has been proved of the count, even if the entries then fail. */
  counted = emptySpan();
  readonly #wanted: Set<string>;
  readonly #key: Uint8Array;
  readonly #entries: FeedEntry[] = [];
  #final!: LedgerHeader;
  /** How many entries the counts call for. If the earlier count was not known, they are those from `#day` on. */
  #due = 0;
  #day = 0;
  /** The lowest block that is known to be among theirs. */
  #first: number;
  /** Set while the bundle that began the counting is yet to come. What lies before it was not counted. */
  #unbegun = false;
  /** The place after the last entry. */
  #after: string;

  constructor(
    readonly chain: Chain,
    readonly node: Node,
    readonly query: SpanQuery,
    readonly signal: AbortSignal,
  ) {
    [this.#wanted, this.#key] = [accountSet([query.account]), accountKey(decodeAddress(query.account))];
    [this.#first, this.#after] = [query.from, `${query.count ? query.from : 0}-0`];
  }

  /** Returns nothing if the node has no block that is new enough. It calls `gained` after each page that adds an entry. */
  async read(waitMs: number, gained: () => void): Promise<Span | undefined> {
    const { from, reach, count, awaited } = this.query;
    const terms = `whole_day=${!count}&${awaited ? `min_height=${reach}` : `wait=${Math.ceil(waitMs)}ms`}`;
    let page = await this.#fetch(`from=${from}&${terms}`);
    if (!page) return undefined;
    this.#final = this.chain.verifier
      ? await this.chain.verifier.verifyState(this.node, page.proof, this.signal)
      : openState(page.proof);
    if (this.#final.height < reach - (this.#final.rootTrails && !count && !awaited ? ROOT_LAG : 0)) return undefined;
    const now = countUnder(this.#final, counterKey(toHex(this.#key), "feed"), page.account);
    const counted = (this.counted = emptySpan(Number(this.#final.height), now.entries));
    if (!counted.count || from > counted.last) return counted;
    const before = count || this.#openDay(page.opening, now);
    [this.#due, this.#unbegun] = [now.entries - before, before === 0];
    if (this.#due > Math.min(ENTRIES_MAX, ENTRIES_MIN + DENSE_ENTRIES * (counted.first - from))) return counted;
    for (let next = 0; ;) {
      const had = this.#entries.length;
      for (const excerpt of items(page.blocks)) await this.#take(excerpt);
      const lacks = this.#due - this.#entries.length;
      if (lacks === 0) return { ...counted, first: this.#first, entries: this.#entries };
      ensure(page.next > next, `it leaves out ${lacks} of the account's entries, or has pruned them`);
      if (this.#entries.length > had) gained();
      page = await this.#fetch(`from=${(next = page.next)}&until=${counted.last}`);
      ensure(page, "it gave an empty page");
    }
  }

  async #fetch(query: string) {
    const bytes = await this.node.fetchFlowing(`/v1/accounts/${this.query.account}/extract?${query}`, this.signal);
    if (bytes.length === 0) return undefined;
    const page = new Struct(bytes, 24);
    const [proof, account, opening, blocks] = page.variable(0, 4, 8, 12);
    return { proof, account, opening, blocks, next: Number(page.uint64(16)) };
  }

  /** Returns the count before the day of block `from`. */
  #openDay(given: Uint8Array, now: { day: number; entries: number }): number {
    const opening = new Struct(items(given)[0] ?? given, 16);
    const parts = opening.variable(0, 4, 12);
    const [block, first] = [this.#excerpt(parts[0]).header, this.#excerpt(parts[1]).header];
    [this.#day, this.#first] = [dayOf(block), Math.max(Number(first.height), 1)];
    ensure(
      Number(block.height) === this.query.from && first.height <= block.height && dayOf(first) === this.#day,
      `it does not prove the day of block ${this.query.from}`,
    );
    if (now.day < this.#day) return now.entries;
    const day = opening.uint32(8);
    const name = hash("larchmont/state/day/v1", [this.#key.subarray(0, 16), uint64(BigInt(day))]);
    const before = countUnder(this.#final, counterKey(name, "days"), parts[2]);
    ensure(
      before.day > 0 && day >= this.#day && (before.day < this.#day || before.entries === 0),
      "it gives the count of another day",
    );
    return before.entries;
  }

  /** Throws unless its header is on the finalized chain. */
  #excerpt(bytes: Uint8Array) {
    const at = LEDGER_HEADER_BYTES;
    const [path, transfers, body] = new Struct(bytes, at + 12).variable(at, at + 4, at + 8);
    const [header, final] = [ledgerHeader(bytes.subarray(0, at)), this.#final];
    ensure(
      header.hash === final.hash ||
        includes(final.ancestorsRoot, ancestorLeaf(header), header.height, final.height, list(path, HASH_BYTES, 64)),
      `its block ${header.height} is not the finalized one`,
    );
    return { header, transfers, body };
  }

  /** Each entry must be true, within the span and after the last, so none can stand in for another. */
  async #take(bytes: Uint8Array): Promise<void> {
    const { header, transfers, body } = this.#excerpt(bytes);
    ensure(dayOf(header) >= this.#day, `block ${header.height} was not asked for`);
    ensure(body.length === 0 || holdsBody({ header, body }), `its block ${header.height} has a false body`);
    const entries =
      body.length > 0
        ? entriesOf(this.chain.nodes.chainId!, { header, body }, 0, this.#wanted)
        : items(transfers).map((inclusion) => this.#included(header, new Struct(inclusion, 13)));
    for (const entry of entries) {
      ensure(
        compareCursors(this.#after, entry.cursor) < 0 && this.#entries.length < this.#due,
        "it lists an entry that was not asked for, or out of order",
      );
      this.#after = entry.cursor;
      if (this.#unbegun && beginsCount(this.query.account, entry)) {
        [this.#unbegun, this.#first] = [false, entry.block.height + 1];
      }
      if (!this.#unbegun) this.#entries.push(entry);
    }
    await giveWay();
  }

  #included(header: LedgerHeader, inclusion: Struct): FeedEntry {
    const [[path, terms], index, outcome] = [inclusion.variable(5, 9), inclusion.uint32(0), inclusion.slice(4, 1)];
    const entry = entryOfTerms(this.chain.nodes.chainId!, terms, outcome[0]!, this.#wanted);
    ensure(entry, "it lists another account's transfer");
    const leaf = leafOf(concatBytes(hexToBytes(entry.id), outcome));
    ensure(
      includes(header.outcomesRoot, leaf, BigInt(index), header.transferCount, list(path, HASH_BYTES, 32)),
      `block ${header.height} does not hold a transfer that it lists`,
    );
    return placed(header, index, entry);
  }
}
