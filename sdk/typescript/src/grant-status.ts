// Reads grants and holds from the state, and what became of a bundle that others may have completed.
import { concatBytes } from "@noble/hashes/utils.js";
import { proveRow } from "./account.js";
import { decodeAddress } from "./address.js";
import type { FeedEntry, Grant, GrantStatus, Grants, Hold, Holds, Receipt, Transfer } from "./api.js";
import { fromDecimal, fromHex, fromNumber, hash, toHex, uint64 } from "./bytes.js";
import { ensure, hasCode, UnavailableError } from "./errors.js";
import { fresh, freshEnd, type Chain } from "./fresh.js";
import {
  checkGrant,
  decodeGrant,
  encodeGrant,
  endsHold,
  founds,
  grantId,
  isFull,
  periodAt,
  periodRow,
} from "./grant.js";
import type { Node } from "./node.js";
import { ROOT_LAG } from "./receipt/header.js";
import { openExpiry } from "./receipt/proof.js";
import { accountSet, entriesOf, fetchRun, type Block } from "./run.js";
import { lookup } from "./search.js";
import type { Outcome } from "./settle.js";
import { Deadline } from "./time.js";
import { bare, checkSigned, transferId } from "./transfer.js";

/** How long the nodes have to list an account's grants or holds, and to prove them. */
const LIST_PATIENCE_MS = 30_000;

export type RowReader = (key: string) => ReturnType<typeof proveRow>;

/** Reads rows at one node, each at a block no older than the last one's, or than a height. */
export function rowsAt(chain: Chain, node: Node, signal: AbortSignal, height = 0): RowReader {
  return async (key) => {
    let row = await proveRow(chain, node, key, signal);
    // Proofs may trail the finalized block, by which a list was read.
    if (row.height < height && height - row.height <= ROOT_LAG) row = await proveRow(chain, node, key, signal, height);
    ensure(row.height >= height, "its finalized block went back");
    height = row.height;
    return row;
  };
}

/**
 * Is {@link rowsAt} for the rows of an account's holds and grants, from a finalized height that is past the client's last
 * payment. In a stall the header with that block's root never comes, so it takes an earlier root and the blocks since.
 */
function listedRowsAt(chain: Chain, given: Node, account: string, signal: AbortSignal, height: number): RowReader {
  const [node, since] = [given.withoutOwnWrites(), [] as { header: Block["header"]; entries: FeedEntry[] }[]];
  const waiting = rowsAt(chain, node, signal, height);
  const stalled = (error: unknown) => (hasCode(error, "syncing") ? undefined : Promise.reject(error));
  return async (key) => {
    const timely = since.length === 0 && (await waiting(key).catch(stalled));
    const row = timely || (await proveRow(chain, node, key, signal));
    if (row.height >= height) return row;
    ensure(height - row.height <= ROOT_LAG, "its finalized block went back");
    for (let next = height - since.length; next > row.height; next--) {
      const [block] = await fetchRun(node, chain.verifier, next, signal, 1);
      ensure(block, `it did not give block ${next}`);
      since.unshift({
        header: block.header,
        entries: entriesOf(chain.nodes.chainId!, block, 0, accountSet([account])),
      });
    }
    const entries = since.flatMap(({ entries }) => entries).filter(({ block }) => block.height > row.height);
    const number = entries.reduce((held, entry) => heldAfter(entry, key, held), row.number);
    const { hash, timeMs } = since.at(-1)!.header;
    return { number, height, hash, timeMs: Number(timeMs) };
  };
}

/** Returns what an entry leaves in the row of a hold, a grant or a grant's period. */
function heldAfter({ outcome, steps = [], holds = [] }: FeedEntry, key: string, held: bigint): bigint {
  if (outcome !== "applied") return held;
  for (const hold of holds) if (holdRow(hold) === key) held = BigInt(hold.amount);
  for (const step of steps) {
    const { from, to, grant, under, period = 0 } = step;
    const ended = endsHold(step) && {
      id: step.hold!,
      owner: from,
      taker: to,
      amount: step.held!,
      deadline_ms: step.deadline_ms!,
    };
    if (ended && holdRow(ended) === key) held = 0n;
    if (grant && grantId(from, grant) === key) held += 1n;
    // A capture counts as its whole hold.
    if (under && periodRow(grantId(ended ? to : from, under), period) === key) held += BigInt(step.held ?? step.amount);
  }
  return held;
}

export function holdRow({ id, owner, taker, amount, deadline_ms }: Hold): string {
  const numbers = concatBytes(uint64(fromDecimal("a hold", amount)), uint64(fromNumber("a deadline", deadline_ms)));
  return hash("larchmont/state/hold/v1", [
    fromHex("a hold", id, 32),
    decodeAddress(owner),
    decodeAddress(taker),
    numbers,
  ]);
}

export async function readGrant(read: RowReader, owner: string, given: Grant): Promise<GrantStatus> {
  checkGrant(given);
  const terms = encodeGrant(given);
  const [grant] = decodeGrant(terms); // It leaves out whatever else a node has written there.
  const [id, open] = [grantId(owner, grant), founds(grant, owner) ? 0n : 1n];
  const { number: held, height, hash, timeMs } = await read(id);
  const known = {
    id,
    owner,
    grant,
    terms: toHex(terms),
    block: { view: "finalized" as const, height, hash, time_ms: timeMs },
  };
  const [number, startMs] = [periodAt(grant, timeMs), grant.start_ms ?? 0];
  if (held !== open) return { ...known, state: held < open ? "unopened" : "revoked" };
  if (number === undefined || isFull(grant))
    return { ...known, state: number === undefined && timeMs >= startMs ? "ended" : "open" };
  const left = BigInt(grant.limit!) - (await read(periodRow(id, number))).number;
  const ends_at_ms = startMs + (number + 1) * grant.period_ms!;
  return { ...known, state: "open", period: { number, left: String(left), ends_at_ms } };
}

export function grantStatus(chain: Chain, owner: string, grant: Grant, signal?: AbortSignal): Promise<GrantStatus> {
  checkGrant(grant);
  const read = async (node: Node, signal: AbortSignal): Promise<[GrantStatus, number]> => {
    const status = await readGrant(rowsAt(chain, node, signal), owner, grant);
    return [status, status.block.time_ms];
  };
  return fresh(chain, read, signal);
}

export function holdStatus(chain: Chain, hold: Hold, signal?: AbortSignal): Promise<{ open: boolean; height: number }> {
  const read = async (node: Node, signal: AbortSignal): Promise<[{ open: boolean; height: number }, number]> => {
    const { number, height, timeMs } = await proveRow(chain, node, holdRow(hold), signal);
    return [{ open: number > 0n, height }, timeMs];
  };
  return fresh(chain, read, signal);
}

/**
 * Each item is proved to be open, as of a fresh block. But the ledger keeps only hashes, so nothing proves that none is missing:
 * the list is whole if an honest node has read every block.
 */
export interface OpenList<Item> {
  open: Item[];
  /** It is there if no node says that it has read every block, and has what each did say. */
  doubt?: UnavailableError;
}

export function openGrants(chain: Chain, owner: string, signal?: AbortSignal): Promise<OpenList<GrantStatus>> {
  return listOpen<Grants, GrantStatus>(chain, owner, "grants", signal, async ({ grants }, read, found) => {
    for (const { grant } of grants) {
      const status = await readGrant(read, owner, grant);
      if (status.state === "open") found.set(status.id, status);
    }
  });
}

export function openHolds(chain: Chain, account: string, signal?: AbortSignal): Promise<OpenList<Hold>> {
  return listOpen<Holds, Hold>(chain, account, "holds", signal, async ({ holds }, read, found) => {
    for (const { id, owner, taker, amount, deadline_ms } of holds) {
      const hold = { id, owner, taker, amount, deadline_ms };
      if ([owner, taker].includes(account) && (await read(holdRow(hold))).number > 0n) found.set(holdRow(hold), hold);
    }
  });
}

/** Has every node list its pages, and `prove` keep what is true of each, by its row. */
async function listOpen<Page extends Grants | Holds, Item>(
  chain: Chain,
  account: string,
  what: "grants" | "holds",
  signal: AbortSignal | undefined,
  prove: (page: Page, read: RowReader, found: Map<string, Item>) => Promise<void>,
): Promise<OpenList<Item>> {
  decodeAddress(account);
  const { height } = await freshEnd(chain, signal);
  const [found, deadline] = [new Map<string, Item>(), new Deadline(LIST_PATIENCE_MS, signal)];
  const listAt = async (node: Node) => {
    await chain.nodes.usable(node, deadline.signal); // A node of another chain would list nothing, and call that whole.
    const read = listedRowsAt(chain, node, account, deadline.signal, height);
    for (let cursor = "00".repeat(32); ;) {
      const path = `/v1/accounts/${account}/${what}?cursor=${encodeURIComponent(cursor)}&min_height=${height}`;
      const page = await node.withoutOwnWrites().current<Page>(path, deadline.signal, chain.maxAgeMs);
      await prove(page, read, found);
      if (!page.next_cursor) return ensure(!page.history_missing, "it has not read every block");
      cursor = page.next_cursor;
    }
  };
  const failures = await Promise.all(
    chain.nodes.all.map((node) => listAt(node).then(undefined, (error: unknown) => ({ url: node.url, error }))),
  );
  deadline.end();
  signal?.throwIfAborted();
  const open = [...found.keys()].sort().map((row) => found.get(row)!);
  return { open, ...(failures.every(Boolean) && { doubt: new UnavailableError(failures.map((failure) => failure!)) }) };
}

export async function outcomeOf(
  { nodes, verifier }: Chain,
  proposal: Transfer,
  signal?: AbortSignal,
): Promise<Outcome> {
  checkSigned(nodes.chainId!, proposal); // Under another id it would only be proved to expire.
  const id = transferId(nodes.chainId!, proposal);
  const found = await lookup(nodes, verifier, id, signal).catch(() => undefined);
  if (found?.final) return found;
  const proveExpiry = async (node: Node, signal: AbortSignal) => {
    const said = await node.call<Receipt>("/v1/receipts", { signal, body: JSON.stringify(bare(proposal)) });
    ensure(said.outcome === "expired", "it has not expired");
    await verifier?.verifyBlock(node, openExpiry({ ...said, id, transfer: proposal }), signal);
  };
  try {
    await nodes.any(proveExpiry, signal);
    return { status: "rejected", final: true, id, reason: "expired", transfer: proposal };
  } catch (cause) {
    if (!(cause instanceof UnavailableError)) throw cause;
    return { status: "unknown", final: false, id, cause, transfer: proposal };
  }
}
