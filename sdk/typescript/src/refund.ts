// The ledger pays a refund's reference once, and never lets refunds pass their sale. So a refund needs nothing saved,
// and may be signed as often as need be. client/refund.go signs the same bundles.
import { decodeAddress } from "./address.js";
import type { Feed, FeedEntry, Grant, Problem, Receipt, Step, TransferStatus } from "./api.js";
import { refundRows, weightOf } from "./bundle.js";
import { fromHex, hash, toHex } from "./bytes.js";
import {
  ensure,
  HistoryMissingError,
  NodeError,
  NotFreshError,
  NotRefundableError,
  NotWholeError,
  OutsideGrantError,
  UnavailableError,
} from "./errors.js";
import { fresh, type Chain } from "./fresh.js";
import { readGrant, rowsAt } from "./grant-status.js";
import { movementsOf } from "./movements.js";
import type { Node } from "./node.js";
import { HEDGE_DELAY_MS } from "./nodes.js";
import { fastByMs } from "./price.js";
import { accountKey } from "./receipt/balance.js";
import { openReceipt } from "./receipt/proof.js";
import { accountSet, anyWithBlock, entriesOf, fetchRun, transferAt } from "./run.js";
import { lookup, search } from "./search.js";
import { settle, type Outcome } from "./settle.js";
import { amountOf, salesOf, steps, type Sale } from "./steps.js";
import { Deadline, pause, RETRY_PAUSE_MS } from "./time.js";
import { cosign, feeOf, referenceOf, unsignedBundle, type Fees, type OrderTerms, type Signer } from "./transfer.js";
import { isStrict, type StrictChain } from "./verdict.js";

const TIMEOUT_MS_DEFAULT = 60 * 60_000;
/** What a refund's step leaves in the state. */
const DEPOSITS = 2n;
/** How long blocks are read for a refund that is known to exist. The nodes' indexes then find it. */
const EARLIER = { patienceMs: 5000, limit: 20 };
const SEARCH_LIMIT_MAX = 1000;
/** Rounds a refund's expiry, so that callers who come together sign one bundle. Every library uses the same. */
const WINDOW_MS = 10 * 60_000;
/** How long a refund waits before its fee is suspected. */
const RAISE_AFTER_MS = 60_000;
/** The age of the oldest block by which a refund is first tried. */
const RECENT_AGE_MS_MAX = 60_000;
const INSIST = { insistent: true, timeoutMs: Infinity };

type AskFees = (order: OrderTerms, signal: AbortSignal) => Promise<Fees>;

export interface RefundOptions {
  /** How much to return, if not all that is left of the sale. It needs a `reference`. */
  amount?: bigint | string;
  /** A UUID or 16 bytes in hex, which names this partial refund. The ledger pays each once for a sale. */
  reference?: string;
  /** Pays the fee and the deposits, so a seller who holds only the sale can return it. */
  sponsor?: Signer;
  /**
   * For a till: the signer refunds a sale of the owner's under a grant that needs only its key. An
   * `OutsideGrantError` means that the grant is not open, or has too little left. Another till may then be making the same refund.
   */
  under?: { owner: string; grant: Grant };
  /** How long to wait for the outcome. Defaults to an hour. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

/** Time may run out before there is a transfer to name. It is always safe to ask for the refund again. */
export type RefundOutcome = Outcome | { status: "unknown"; final: false; cause: UnavailableError };

/** With no amount it is for all that is left. */
interface Asked {
  /** The steps of one transfer to one payee. There is at least one. */
  sales: Sale[];
  /** The steps that the same whole refund will return next, in bundles of their own. */
  later: Sale[];
  height: number;
  amount: bigint | undefined;
  reference: string;
  fees: AskFees;
  grant: Grant | undefined;
  /** Of the fee. */
  payer: Signer;
}

export async function refund(
  chain: StrictChain,
  signer: Signer,
  { id, receipt, fees }: { id: string; receipt?: () => Promise<Receipt>; fees: AskFees },
  options: RefundOptions,
): Promise<RefundOutcome> {
  const whole = hash("larchmont/refund/v1", [fromHex("a transfer's id", id, 32)]).slice(0, 32);
  const amount = options.amount === undefined ? undefined : BigInt(amountOf(options.amount));
  const reference = referenceOf(options.reference ?? whole);
  ensure(
    amount === undefined ? reference === whole : amount > 0n && reference !== whole && /[^0]/.test(reference),
    "a partial refund needs an amount of at least 1, and a reference that is not zero",
  );
  const { owner = signer.address, grant } = options.under ?? {};
  ensure(
    !options.under || (grant?.threshold === 1 && grant.keys.includes(signer.address)),
    `${signer.address} cannot sign alone under that grant`,
  );
  const deadline = new Deadline(options.timeoutMs ?? TIMEOUT_MS_DEFAULT, options.signal);
  try {
    const paid = await (receipt ? readPayment(receipt, owner) : findPayment(chain, id, owner, deadline.signal)).catch(
      (error: unknown) =>
        error instanceof UnavailableError ? error : new UnavailableError([{ url: "finding the payment", error }]),
    );
    // An earlier call may have refunded it.
    if (paid instanceof UnavailableError) return { status: "unknown", final: false, cause: paid };
    const { sales, height, old } = paid;
    const [sale] = sales;
    ensure(sale, `it is not a finalized payment to ${owner}`);
    ensure(
      !amount || sales.every(({ payer }) => payer === sale.payer),
      `several accounts paid ${owner} in it, so whose part is meant? Refund it whole, or by a step of your own bundle`,
    );
    // A part is one bundle, and the whole has one for each step.
    const terms = { height, amount, reference, fees, grant, payer: options.sponsor ?? signer };
    const each = amount
      ? [{ ...terms, sales, later: [] }]
      : sales.map((sale, i) => ({ ...terms, sales: [sale], later: sales.slice(i + 1) }));
    const plain = old && (await plainRefundOf(chain, sale, height, whole, deadline.signal).catch(unproved));
    if (plain && plain.final && amount)
      throw new NotRefundableError(`transfer ${plain.id} has returned the whole sale`);
    return plain || (await refundEach(chain, signer, each, deadline.signal));
  } finally {
    deadline.end();
  }
}

function unknown(what: string, error: unknown) {
  return { status: "unknown", final: false, cause: new UnavailableError([{ url: what, error }]) } as const;
}

const unproved = (error: unknown) => unknown("an earlier release may have refunded the sale", error);

class NothingLeftError extends NotRefundableError {}

/**
 * Returns the outcome of the transfer by which an earlier release returned an old sale, or nothing if that is proved never to
 * have happened. The ledger does not count such a refund, and would pay a step beside it.
 */
async function plainRefundOf(chain: StrictChain, sale: Sale, height: number, reference: string, signal: AbortSignal) {
  const returnsSale = ({ outcome, payer, payee, amount }: FeedEntry) =>
    outcome === "applied" && payer === sale.payee && payee === sale.payer && amount === sale.amount;
  for (let cursor: string | undefined = `${height}-0`; cursor;) {
    const query = { reference, cursor, limit: SEARCH_LIMIT_MAX, patienceMs: Infinity, signal };
    const entries: FeedEntry[] = await search(chain, sale.payee, query).catch((error: unknown) => {
      if (error instanceof NotWholeError && error.found.some(returnsSale)) return error.found;
      throw error;
    });
    const { id } = entries.find(returnsSale) ?? {};
    if (id) {
      const found = await lookup(chain.nodes, chain.verifier, id, signal);
      ensure(found.final, `no node proves refund ${id}`);
      return found;
    }
    cursor = entries[SEARCH_LIMIT_MAX - 1]?.cursor;
  }
  return undefined;
}

/** Throws only while no step has been returned, since a caller may then refund in some other way. */
async function refundEach(
  chain: StrictChain,
  signer: Signer,
  each: Asked[],
  signal: AbortSignal,
): Promise<RefundOutcome> {
  let last: RefundOutcome | undefined, refusal: unknown;
  const sold = (some: Asked[]) => sumOf(some.flatMap(({ sales }) => sales.map(({ amount }) => amount)));
  for (const [i, asked] of each.entries()) {
    const returned =
      last?.final &&
      `${sold(each.slice(0, i))} of the sale's ${sold(each)} has gone back, the last of it in ${last.id}. As for the rest`;
    try {
      last = await refundByStep(chain, signer, asked, signal);
      if (last.status === "unknown" && returned) {
        const failures = last.cause.errors.map((error: unknown) => ({ url: returned, error }));
        return {
          ...last,
          cause: failures.length > 0 ? new UnavailableError(failures) : unknown(returned, last.cause).cause,
        };
      }
      if (last.status !== "finalized") break;
    } catch (error) {
      if (error instanceof NothingLeftError) refusal = error;
      else if (returned) return unknown(returned, error);
      else throw error;
    }
  }
  if (!last) throw refusal;
  return last;
}

/**
 * A bundle that is declined costs its fee, so this first reads whether it would be. To try by an old block can only
 * cost a fee. So the first try waits for no fresh block, and a fast clock may be put back to the nodes'. But a grant may
 * have been opened since, or its limit renewed, so only a fresh block refuses.
 */
async function refundByStep(
  given: StrictChain,
  signer: Signer,
  asked: Asked,
  signal: AbortSignal,
): Promise<RefundOutcome> {
  let [aheadMs, wasUsed] = [0, false];
  const { nodes, verifier } = given;
  const { sales, reference, payer } = asked;
  let [urgent, rejections, heightMin, cause] = [false, 0, 0, new UnavailableError([])];
  const later = (error: unknown) => {
    if (error instanceof UnavailableError) cause = error;
    else if (!signal.aborted && !(error instanceof NotWholeError)) throw error;
    return undefined;
  };
  for (let tries = 0; !signal.aborted; tries++, await pause(RETRY_PAUSE_MS, signal)) {
    if (aheadMs > 0 || cause.errors.some((why) => why instanceof NotFreshError && why.clockIsFast)) {
      aheadMs = await fastByMs(given, signal);
    }
    const chain: Chain = aheadMs > 0 ? { ...given, now: () => given.now() - aheadMs } : given;
    const recent = tries === 0 && (await readRecentState(chain, asked, signal).catch(() => undefined));
    const state = recent || (await readState(chain, asked, signal).catch(later));
    if (!state || state.height < heightMin) continue;
    const left = sumOf(state.left);
    if (state.used && asked.amount === undefined && left > 0n) {
      // The first read's sum may have been from just before a whole refund.
      if (wasUsed)
        throw new NotRefundableError(
          `some key has used the whole refund's reference for a part; return the other ${left} with one of your own`,
        );
      [wasUsed, heightMin] = [true, state.usedAt];
      continue;
    }
    if (state.used) {
      const earlier = await findEarlier(chain, asked, signal).catch(later);
      if (earlier) return earlier;
      continue;
    }
    const [amount, order] = [asked.amount ?? left, { steps: [] as Step[], urgent }];
    try {
      order.steps = stepsOf(state, asked);
    } catch (refusal) {
      if (isStrict(chain)) throw refusal;
      const ahead = `this machine's clock is ${Math.round(aheadMs / 1000)} s ahead of the nodes'`;
      return unknown(`${ahead}, so the block may be old`, new Error(String(refusal)));
    }
    const quote = await asked.fees(order, signal).catch(later);
    if (!quote) continue;
    const unsigned = unsignedBundle(payer.address, order.steps);
    const fee = feeOf(order, quote, weightOf(unsigned));
    const costOf = (account: string) =>
      (account === sales[0]!.payee ? amount : 0n) +
      (account === payer.address ? fee + DEPOSITS * BigInt(order.steps.length) : 0n);
    const short = [...state.balances].find(([account, balance]) => balance < costOf(account));
    if (short && recent) continue; // Money may have come since.
    if (short) {
      const [account, balance] = short;
      const detail = `${account}: the account holds ${balance}, and needs ${costOf(account)} with the fee`;
      const error = new NodeError({ code: "unfunded", detail } as Problem);
      return { status: "unknown", final: false, cause: new UnavailableError([{ url: state.url, error }]) };
    }
    // Callers who come at the same time sign the same bundle, and so pay one fee between them.
    const expires_at_ms =
      (Math.floor(Math.max(state.timeMs, Date.now() - aheadMs) / WINDOW_MS) + 2) * WINDOW_MS + rejections;
    let bundle = await cosign(nodes.chainId!, signer, { ...unsigned, fee: String(fee), expires_at_ms, reference });
    if (payer.address !== signer.address) bundle = await cosign(nodes.chainId!, payer, bundle);
    // A liar can hold the fee down, so one that has waited is signed again at the highest suggestion that blocks bear out.
    const waiting = new Deadline(RAISE_AFTER_MS, signal);
    const outcome = await settle(nodes, verifier, bundle, { ...INSIST, signal: waiting.signal }).catch((error) => {
      waiting.end();
      throw error;
    });
    const waited = waiting.signal.aborted && !signal.aborted;
    waiting.end();
    if (outcome.status === "rejected") {
      rejections++;
      if (outcome.receipt?.outcome === "declined") heightMin = outcome.receipt.block.height;
    } else if (outcome.status === "unknown" && waited) [urgent, cause] = [true, outcome.cause];
    else return outcome;
  }
  return { status: "unknown", final: false, cause };
}

const sumOf = (amounts: (bigint | string)[]) => amounts.reduce<bigint>((sum, amount) => sum + BigInt(amount), 0n);

/**
 * Takes a refund from the sale's steps in order, and puts a till's in the period of the block that was read.
 *
 * The ledger would pay a reference once for each step, and yet two callers cannot both be paid. If they begin at the same
 * step they share its mark. Otherwise one saw that step used up and unmarked, so the other's bundle can never apply.
 */
function stepsOf({ left, later, grant: status }: State, { sales, reference, amount = sumOf(left) }: Asked): Step[] {
  if (amount === 0n || amount > sumOf(left))
    throw new (amount === 0n ? NothingLeftError : NotRefundableError)(
      `${sumOf(left)} is left of the sale's ${sumOf(sales.map(({ amount }) => amount))}`,
    );
  let due = amount;
  const parts = sales.flatMap((sale, i) => {
    const part = due < left[i]! ? due : left[i]!;
    due -= part;
    return part > 0n ? [steps.refund(sale, part, reference)] : [];
  });
  if (!status) return parts;
  const { state, period, grant, block } = status;
  if (state !== "open") throw new OutsideGrantError(`the grant is ${state}`);
  if (period && BigInt(period.left) < amount + later)
    throw new OutsideGrantError(
      `${period.left} of the grant's limit is left until ${new Date(period.ends_at_ms).toISOString()}`,
    );
  return parts.map((step) => steps.under(grant, step, block.time_ms));
}

type State = Awaited<ReturnType<typeof stateAt>>;

function readState(chain: Chain, asked: Asked, signal: AbortSignal): Promise<State> {
  const read = async (node: Node, signal: AbortSignal): Promise<[State, number]> => {
    const state = await stateAt(chain, node, asked, signal);
    return [state, state.timeMs];
  };
  return fresh(chain, read, signal);
}

/** Reads the reference last, since another caller's refund may be what has moved the rest. */
async function stateAt(chain: Chain, node: Node, asked: Asked, signal: AbortSignal) {
  const { sales, reference, grant, payer } = asked;
  const [sale, rows] = [sales[0]!, sales.map((sale) => refundRows(steps.refund(sale, sale.amount, reference)))];
  const prove = rowsAt(chain, node, signal);
  const proveAccount = (address: string) => prove(toHex(accountKey(decodeAddress(address))));
  const { number, height, timeMs } = await proveAccount(sale.payee);
  const balances = new Map([[sale.payee, number]]);
  if (payer.address !== sale.payee) balances.set(payer.address, (await proveAccount(payer.address)).number);
  const status = grant && (await readGrant(prove, sale.payee, grant));
  let later = 0n;
  for (const next of grant ? asked.later : [])
    later += BigInt(next.amount) - (await prove(refundRows(steps.refund(next, next.amount, reference)).total)).number;
  const left: bigint[] = [];
  for (const [i, { total }] of rows.entries()) left.push(BigInt(sales[i]!.amount) - (await prove(total)).number);
  let marked = { number: 0n, height };
  for (const { mark } of rows) if (marked.number === 0n) marked = await prove(mark);
  return {
    height,
    timeMs,
    balances,
    grant: status,
    left,
    later,
    used: marked.number > 0n,
    usedAt: marked.height,
    url: node.url,
  };
}

/**
 * Takes the newest block that a node proves, which saves a fresh one's 2 s. It returns nothing, or throws, unless the refund
 * looks sure to apply or its reference is used, which is for good. So every other refusal rests on a fresh block.
 *
 * That block may lack the sale itself, so the node lists the entries since. They are only its word, by which a liar can
 * cost the refund one fee. They never count towards what has been refunded, or it could cut a whole refund short.
 */
async function readRecentState(chain: Chain, asked: Asked, signal: AbortSignal): Promise<State | undefined> {
  const [sale, { grant }, written] = [asked.sales[0]!, asked, chain.nodes.all[0]!.written.height];
  const read = async (node: Node, signal: AbortSignal) => {
    // Its proofs may be two blocks behind our last payment, and the entries make that up.
    const state = await stateAt(chain, node.withoutOwnWrites(), asked, signal);
    const path = `/v1/accounts/${sale.payee}/transfers?limit=${SEARCH_LIMIT_MAX}&cursor=${state.height + 1}-0`;
    const page = await node.call<Feed>(path, { signal });
    const isBehind = page.block.height < Math.max(asked.height, written);
    ensure(!isBehind && chain.now() - state.timeMs <= RECENT_AGE_MS_MAX, "its block is old");
    return { state, page };
  };
  const calls = new Deadline(2 * HEDGE_DELAY_MS, signal); // The others get a turn if the first node is frozen.
  const { state, page } = await chain.nodes.any(read, calls.signal).finally(() => calls.linger());
  const since = page.transfers.filter(({ block }) => block.height > state.height);
  const changesMore = (step: Step) => step.sale === sale.terms || (grant && (step.under || step.grant));
  if (page.has_more || since.some((entry) => entry.steps?.some(changesMore))) return undefined;
  if (state.used) return state;
  stepsOf(state, asked);
  for (const { amount } of movementsOf(chain.nodes.chainId!, sale.payee, since, "oldest")) {
    state.balances.set(sale.payee, state.balances.get(sale.payee)! + BigInt(amount));
  }
  return state;
}

/**
 * Finds the bundle that has used a refund's reference, or nothing if no node proves that yet. One of ours carries that
 * reference itself, which an index finds at once. Another program's may carry any, so failing that all entries are read.
 * Nodes that have forgotten the sale may still have the refund, and are then asked for the newest first.
 */
async function findEarlier(chain: Chain, asked: Asked, signal: AbortSignal): Promise<RefundOutcome | undefined> {
  const { sales, reference } = asked;
  const marks = sales.map((sale) => refundRows(steps.refund(sale, sale.amount, reference)).mark);
  let missing: HistoryMissingError | undefined;
  for (const query of [{ reference }, { limit: SEARCH_LIMIT_MAX }, { reference, order: "newest" as const }]) {
    if (query.order && !missing) break;
    for (let [cursor, more] = [query.order ? "" : `${asked.height}-0`, true]; more;) {
      missing = undefined;
      const entries = await search(chain, sales[0]!.payee, { ...EARLIER, ...query, cursor, signal }).catch((error) => {
        if (!(error instanceof NotWholeError)) throw error;
        if (error instanceof HistoryMissingError) missing = error;
        return error.found;
      });
      for (const entry of entries) {
        cursor = entry.cursor;
        const parts = entry.steps?.filter((step) => step.kind === "refund" && marks.includes(refundRows(step).mark));
        if (!parts?.length || entry.outcome !== "applied") continue;
        const returned = sumOf(parts.map(({ amount }) => amount));
        if (returned !== (asked.amount ?? returned)) {
          throw new NotRefundableError(`its reference has already returned ${returned}, in ${entry.id}`);
        }
        const found = await lookup(chain.nodes, chain.verifier, entry.id!, signal);
        return found.final ? found : undefined;
      }
      more = entries.length >= EARLIER.limit; // A long list may have been cut short by its patience.
    }
  }
  const url = "its reference has been paid, but only an archive can say when and how much";
  return missing && { status: "unknown", final: false, cause: new UnavailableError([{ url, error: missing }]) };
}

/** Is {@link findPayment} for a sale whose receipt was kept. */
async function readPayment(verify: () => Promise<Receipt>, payee: string) {
  const receipt = await verify();
  const sales = receipt.outcome === "applied" ? salesOf(receipt.transfer, payee) : [];
  return { sales, height: receipt.block.height, old: !openReceipt(receipt.chain_id, receipt).block.hasBundles };
}

/** Proves a transfer, and lists what it paid to the payee. It takes from a node only where to look. */
function findPayment({ nodes, verifier }: Chain, id: string, payee: string, signal: AbortSignal) {
  const find = async (node: Node, signal: AbortSignal) => {
    const { block, transfer } = await node.current<TransferStatus>(`/v1/transfers/${id}`, signal);
    const [held] = block ? await fetchRun(node, verifier, Number(block.height), signal) : [];
    const parties = accountSet([payee, transfer?.payer ?? payee]);
    const paid = held && entriesOf(nodes.chainId!, held, 0, parties).find((entry) => entry.id === id);
    ensure(paid, "it names no finalized block that holds the payment");
    const sales = paid.outcome === "applied" ? salesOf(transferAt(held, paid), payee) : [];
    return { sales, height: paid.block.height, old: !held.header.hasBundles };
  };
  return anyWithBlock(nodes, find, signal);
}
