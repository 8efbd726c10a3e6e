import { askAccount, proveAccount } from "./account.js";
import { decodeAddress } from "./address.js";
import type { Account, FeedEntry, Grant, GrantStatus, Hold, Receipt, Status, Transfer } from "./api.js";
import { settleAll, type SettleAllOptions } from "./batch.js";
import { weightOf } from "./bundle.js";
import { fromDecimal, fromHex } from "./bytes.js";
import { ProvedClock } from "./clock.js";
import {
  ensure,
  InvalidReceiptError,
  NoValidatorsError,
  OtherEraError,
  StaleCheckpointError,
  UnavailableError,
} from "./errors.js";
import { FeeQuoter } from "./fee.js";
import { follow } from "./entries.js";
import type { FollowOptions } from "./feed.js";
import { fresh, stopwatch, type Chain } from "./fresh.js";
import { grantStatus, holdStatus, openGrants, openHolds, outcomeOf, type OpenList } from "./grant-status.js";
import type { Node } from "./node.js";
import { HEDGE_DELAY_MS, Nodes } from "./nodes.js";
import { blankAfter, isBlank, Payroll, SAVED_FOR_OTHERS, type PayAllOptions, type Totals } from "./payroll.js";
import { Predecessors } from "./predecessors.js";
import { provedFees } from "./price.js";
import { chainIdOf, unambiguous, type NetworkFile } from "./receipt/network.js";
import type { CheckpointStore } from "./receipt/trust.js";
import { Verifier } from "./receipt/verifier.js";
import { recent, type RecentOptions } from "./recent.js";
import { refund, type RefundOptions, type RefundOutcome } from "./refund.js";
import { formatRequest, parseRequest, type PaymentRequest } from "./request.js";
import { ISSUED_EARLY_MS } from "./request-terms.js";
import { fetchHeader } from "./run.js";
import { ensureRoomForSalt } from "./salt.js";
import { LIMIT_DEFAULT, lookup, search, type Found, type SearchOptions } from "./search.js";
import { settle, TIMEOUT_MS_DEFAULT, type Outcome, type SettleOptions } from "./settle.js";
import { awaitPayment, dateOfSale, paymentsOf, type AwaitOptions, type Payment, type RequestOutcome } from "./till.js";
import { Deadline, giveWay } from "./time.js";
import { checkTransfer, cosign, movesOf, memoOf, newReference, pays, signOrder, transferId } from "./transfer.js";
import { canBeSigned, ensureFeeWithin, feeLimit, feeOf } from "./transfer.js";
import type { BundleOrder, Fees, Order, OrderTerms, Signer } from "./transfer.js";
import { strictly, type StrictChain } from "./verdict.js";

/** Paying and following need `network`, or else `trustNodes`. */
export interface ClientOptions {
  /** The nodes' URLs, best first. Name several: one honest node among them is enough. */
  nodes: readonly string[];
  /** The network file, from a source that you trust. It pins the chain, and all proof descends from it. */
  network?: NetworkFile;
  /** Stands in for the hash of the network file's genesis, so that a page need not download its accounts. Trust it as you do the file. */
  chainId?: string;
  /** Keeps the latest validators between runs. Without it, a client works only in a network's first days. */
  checkpoint?: CheckpointStore;
  /**
   * Takes the nodes' word in place of proof. It needs no network file, and a payment returns sooner: by 50 to 61 ms on a
   * devnet of two validators. It is off because one lying node can then have an invoice paid several times. Turn it on only
   * for nodes that you run (journal/paying-on-proof.md).
   */
  trustNodes?: boolean;
  /**
   * Lets a finalized block of up to this age count as fresh, which saves each read about 2.5 s. It is off because an answer
   * may then lack the payments of that span. It is for a display: `paymentsOf`, `awaitPayment` and `refund` ignore it
   * (journal/fresh-reads.md).
   */
  maxAgeMs?: number;
  /** The clock by which the age of the checkpoint, and of a block, is judged. */
  now?: () => number;
  /** Is told, once an hour, while a node gives notice of rules that this release does not know. Defaults to `console.warn`. */
  onNotice?: (warning: string) => void;
  /** Is told when the checkpoint cannot be saved, or `keepUp` fails at a node. Without it, the first goes to `console.warn`. */
  onError?: (error: unknown) => void;
  fetch?: typeof fetch;
}

export interface PayOptions extends SettleOptions {
  /**
   * Is awaited after signing and before sending. Store the transfer with what it pays for, unless one is stored there
   * already, and return the one that is stored. That one is sent, so the call is safe to repeat. If this throws, nothing is sent.
   */
  save?: (transfer: Transfer, id: string) => unknown;
}

/** If nothing could be signed, what is saved was not read. Call `pay` again, or `settle` what you have stored. */
export type PayOutcome =
  Outcome | { status: "unknown"; final: false; id: undefined; transfer: undefined; cause: UnavailableError };

/** Spreads calls over several nodes, and passes over those that are down, lying, or on other rules. Keep one. */
export class Client {
  /** What checks the nodes' answers, if anything does. */
  readonly verifier: Verifier | undefined;
  readonly #nodes: Nodes;
  readonly #network: NetworkFile | undefined;
  readonly #trusting: boolean;
  readonly #chain: Chain;
  readonly #strict: StrictChain;
  readonly #fees: FeeQuoter;
  readonly #clock: ProvedClock;
  #provedHeight = 0;
  #provedTimeMs: number | undefined;

  constructor({
    nodes,
    network,
    chainId = network && chainIdOf(network),
    checkpoint,
    trustNodes,
    maxAgeMs = 0,
    now,
    onNotice,
    onError,
    fetch: fetcher,
  }: ClientOptions) {
    network &&= unambiguous(network);
    this.#network = network;
    this.#trusting = trustNodes === true;
    this.#nodes = new Nodes(nodes, chainId, this.#trusting, fetcher ?? fetch, Boolean(network?.handoff?.beacon));
    this.verifier =
      network && !this.#trusting
        ? new Verifier(network, { chainId, store: checkpoint, now, onNotice, onError })
        : undefined;
    ensure(maxAgeMs >= 0, `maxAgeMs is ${maxAgeMs}; give a number of milliseconds, or leave it out`);
    this.#nodes.onStatus = ({ notice }) => this.verifier?.heed(notice);
    this.#fees = new FeeQuoter(this.#nodes, network, this.verifier);
    this.#clock = new ProvedClock(this.#nodes, this.verifier);
    this.#chain = {
      nodes: this.#nodes,
      verifier: this.verifier,
      now: this.#clock.atLeast(now ?? (() => Date.now())),
      maxAgeMs,
      predecessors: new Predecessors(this.#nodes, network),
    };
    this.#strict = strictly(this.#chain);
  }

  /**
   * Signs an order or a payment request once, saves it, and settles it. It throws only if nothing has been
   * sent. Calls whose `save` keeps one place pay once between them, whether they follow a crash or run at the same time.
   * An earlier one may have paid, so with a `save` a sound order that cannot be signed now is `unknown`, and has no `transfer`.
   */
  pay(
    signer: Signer,
    order: Order | BundleOrder | string,
    options?: SettleOptions & { save?: undefined },
  ): Promise<Outcome>;
  pay(signer: Signer, order: Order | BundleOrder | string, options: PayOptions): Promise<PayOutcome>;
  async pay(signer: Signer, order: Order | BundleOrder | string, options: PayOptions = {}): Promise<PayOutcome> {
    let refusal: unknown;
    const signed = await this.sign(signer, order, options.signal).catch((error: unknown) => void (refusal = error));
    const doubt = !signed && options.save && (await this.#doubtAfter(refusal, signer, order, options.signal));
    if (doubt) return { status: "unknown", final: false, id: undefined, transfer: undefined, cause: doubt };
    const transfer = signed ?? blankAfter(refusal, signer.address);
    const chainId = this.#nodes.chainId!;
    const id = (refusal ? transferId : checkTransfer)(chainId, transfer); // A bundle that lacks a cosigner must not be saved.
    const saved = (await options.save?.({ ...transfer }, id)) as Transfer | undefined;
    // A save may return anything that holds no other transfer, such as a database's "OK".
    const signatures = signaturesIn(saved);
    if (signatures.length === 0 || signatures.includes(transfer.signature)) {
      if (refusal) throw refusal;
      return this.settle(transfer, options);
    }
    ensure(
      !isBlank(saved),
      "an order that was saved here was refused for its memo, and not paid; save this one in a new place",
    );
    ensure(
      saved?.signature,
      "another transfer is stored, and may be paid; save must return it itself, not its text or row",
    );
    ensure(pays(saved, signer.address, orderOf(chainId, order)), SAVED_FOR_OTHERS);
    return this.settle(saved, options);
  }

  /** Says why an order that could not be signed may be paid all the same, or nothing if no call could have signed it. */
  async #doubtAfter(error: unknown, signer: Signer, order: Order | BundleOrder | string, signal?: AbortSignal) {
    const cause = error instanceof UnavailableError ? error : new UnavailableError([{ url: "signing", error }]);
    const { chainId } = this.#nodes;
    if (!this.verifier && !this.#trusting) return undefined;
    if (typeof order !== "string") return (await canBeSigned(signer.address, order)) ? cause : undefined;
    if (!chainId) return cause;
    const old = await this.#chain.predecessors.gapForRequest(order, signal).catch(() => undefined);
    if (old) return new UnavailableError([{ url: "the old chain", error: old }]);
    return (await canBeSigned(signer.address, parseRequest(chainId, order))) ? cause : undefined;
  }

  /**
   * Is {@link pay} for any number of orders. It signs and saves each batch when there is room to send it, and signs a row
   * anew if its transfer is proved to have expired. After a crash, an error or an `unknown` row, call it again with the same
   * orders and `save`: each row is paid once. A row that is rejected stays so. An error names the row at which it stopped.
   */
  async payAll(
    signer: Signer,
    orders: Iterable<Order> | AsyncIterable<Order>,
    options: PayAllOptions,
  ): Promise<Totals> {
    ensure(typeof options?.save === "function", "give payAll a save, without which a crash would pay twice");
    const sign = (batch: Order[]) => this.#signAll(signer, batch, options.signal);
    return new Payroll(this.#nodes, this.verifier, signer.address, sign, options).pay(orders);
  }

  /**
   * Makes an order or a payment request into a transfer, which is plain JSON. It sends nothing, and throws
   * if this client could not prove the outcome or no node answers. Each call makes another payment, even of an equal order.
   *
   * An order that brings its reference gets a salt in its memo (see `unsalted`), so no other process can sign the same transfer.
   * Deposits, exits, refunds and bundles that several parties sign get none, so give each of those its own reference, or none.
   */
  async sign(signer: Signer, order: Order | BundleOrder | string, signal?: AbortSignal): Promise<Transfer> {
    return (await this.#signAll(signer, [order], signal))[0]!;
  }

  /** Returns the fee that {@link sign} would give an order now. Show it to the payer, and then sign with it as the order's `fee`. */
  async fee(payer: string, order: Order | BundleOrder, signal?: AbortSignal): Promise<bigint> {
    await this.#ready(signal);
    return feeOf(
      order,
      await this.#fees.quote(await this.status(signal), order, signal),
      weightOf(movesOf(payer, order)),
    );
  }

  /**
   * Adds a signature to a bundle that another has made with {@link sign}. Read its steps first: the signature consents
   * to all of them. The id stays the same, and anyone may {@link settle} it once all have signed. If the signer is to
   * pay the fee, that is held to `feeMax`, as an order's is.
   */
  async cosign(signer: Signer, bundle: Transfer, signal?: AbortSignal, feeMax?: bigint | string): Promise<Transfer> {
    if (!this.#nodes.chainId) await this.status(signal);
    if (bundle.payer === signer.address) {
      const least =
        this.verifier?.minFee ?? BigInt(this.#network?.genesis.min_fee ?? (await this.status(signal)).min_fee);
      ensureFeeWithin(BigInt(bundle.fee), feeLimit({ feeMax }, least, weightOf(bundle)));
    }
    return cosign(this.#nodes.chainId!, signer, bundle);
  }

  /**
   * Says what has become of a bundle that others may have completed and sent, and sends nothing. Unlike {@link lookup} it proves
   * the expiry of one that never had enough signatures, though no receipt comes with that. While it is `unknown` its other signers
   * may yet sign, so propose no other for the same payment.
   */
  async outcome(proposal: Transfer, signal?: AbortSignal): Promise<Outcome> {
    await this.#ready(signal);
    if (!this.#nodes.chainId) await this.status(signal);
    return outcomeOf(this.#chain, proposal, signal);
  }

  /** Says whether an owner's grant is open, and what is left of its limit. It is fresh and proved, as a balance is. */
  async grant(owner: string, grant: Grant, signal?: AbortSignal): Promise<GrantStatus> {
    await this.#ready(signal);
    return grantStatus(this.#chain, owner, grant, signal);
  }

  /** Lists the open grants under which others may act for an account. It asks every node. */
  async grants(owner: string, signal?: AbortSignal): Promise<OpenList<GrantStatus>> {
    await this.#ready(signal);
    return openGrants(this.#chain, owner, signal);
  }

  /** Says whether a hold is open, and at which height. It is proved as a balance is, so it needs no node's history. */
  async hold(hold: Hold, signal?: AbortSignal): Promise<{ open: boolean; height: number }> {
    await this.#ready(signal);
    return holdStatus(this.#chain, hold, signal);
  }

  /** Lists the open holds that an account owns or may take. It asks every node. */
  async holds(account: string, signal?: AbortSignal): Promise<OpenList<Hold>> {
    await this.#ready(signal);
    return openHolds(this.#chain, account, signal);
  }

  /** Throws if this client can prove nothing, though the handoff is over. One node's word for that must stop no payment. */
  async #checkProvable(best: Status, signal?: AbortSignal): Promise<void> {
    if (this.verifier && best.phase === "staked" && (await this.verifier.ready().then(() => false, Boolean))) {
      const ranked = await this.#nodes.ranked(signal, HEDGE_DELAY_MS);
      if (ranked.every(({ status }) => (status ?? best).phase === "staked")) await this.verifier.ready();
    }
  }

  /** Throws once the handoff is over, if the network file has no validators. Nodes that are away are no error. */
  async #checkValidators(signal?: AbortSignal): Promise<void> {
    if (!((await this.verifier?.ready().catch((error: unknown) => error)) instanceof NoValidatorsError)) return;
    try {
      await this.#checkProvable(await this.status(signal), signal);
    } catch (error) {
      if (error instanceof NoValidatorsError) throw error;
    }
  }

  async #signAll(signer: Signer, orders: (Order | BundleOrder | string)[], signal?: AbortSignal): Promise<Transfer[]> {
    await this.#ready(signal);
    const best = await this.status(signal);
    await this.#checkProvable(best, signal);
    const chainId = this.#nodes.chainId!;
    const leadMs = await this.#clock.mend(signal);
    const [transfers, quotes] = [[] as Transfer[], new Map<string, Fees>()];
    for (const order of orders.map((order) => orderOf(chainId, order))) {
      if (transfers.length > 0) await giveWay();
      signal?.throwIfAborted();
      const weight = "steps" in order ? BigInt(weightOf(movesOf(signer.address, order))) : 1n;
      const bid = order.fee === undefined ? order : { fee: fromDecimal("the fee", String(order.fee)) / weight };
      const kind = `${bid.fee} ${order.urgent}`;
      if (!quotes.has(kind)) quotes.set(kind, await this.#fees.quote(best, { ...order, ...bid }, signal));
      transfers.push(await signOrder(chainId, quotes.get(kind)!, signer, order, leadMs));
      if (order.startMs === undefined) this.#clock.ensureNotFast(transfers.at(-1)!);
    }
    return transfers;
  }

  /**
   * Sends the same bytes until some node proves the outcome, or time runs out. It is safe to repeat, from
   * anywhere, at any time. It throws only if it has sent nothing.
   */
  async settle(transfer: Transfer, options: SettleOptions = {}): Promise<Outcome> {
    await this.#ready(options.signal);
    return settle(this.#nodes, this.verifier, transfer, options).catch(async (refusal: unknown) => {
      const error = await this.#chain.predecessors.gapFor(transfer, options.signal).catch(() => undefined);
      if (!error) throw refusal;
      const cause = new UnavailableError([{ url: "the old chain", error }]);
      return { status: "unknown", final: false, id: undefined, transfer, cause };
    });
  }

  /**
   * Is {@link settle} for any number of transfers, which it sends in batches. The outcomes are in the same
   * order. It throws only if it has sent nothing, as it does if a transfer is listed twice.
   */
  async settleAll(transfers: readonly Transfer[], options: SettleAllOptions = {}): Promise<Outcome[]> {
    await this.#ready(options.signal);
    const deadline = new Deadline(options.timeoutMs ?? TIMEOUT_MS_DEFAULT, options.signal);
    return settleAll(this.#nodes, this.verifier, transfers, deadline, options).finally(() => deadline.end());
  }

  /**
   * Returns a transfer's fields, checked against its id, and a status that is final only on proof. No node
   * keeps the fields of a transfer that expired.
   */
  async lookup(id: string, signal?: AbortSignal): Promise<Found> {
    await this.#ready(signal);
    return lookup(this.#nodes, this.verifier, id, signal);
  }

  /**
   * Returns finalized transfers to or from an account, up to a fresh block. The list is whole, so an empty one means no.
   * To prove that it reads every block that the list spans, so give `since` on a busy chain. If they cannot be read in
   * time it throws a `NotWholeError`, whose `found` has what the nodes list and receipts prove. That is a
   * `HistoryMissingError` if no node has them, or the list reaches back to before a relaunch.
   */
  async search(account: string, options: SearchOptions = {}): Promise<FeedEntry[]> {
    await this.#ready(options.signal);
    const found = await search(this.#chain, account, options);
    const reachesBack = options.order === "newest" ? found.length < (options.limit ?? LIMIT_DEFAULT) : !options.cursor;
    const gap = reachesBack && (await this.#chain.predecessors.gapSince(options.since?.getTime(), options.signal));
    if (gap) throw Object.assign(gap, { found });
    return found;
  }

  /**
   * Returns the receipts of an account's latest transfers, newest first, for a display. Unlike {@link search} it reads no
   * blocks, and asks every node's index. So each is proved, but some may be missing unless an honest node answers promptly.
   */
  async recent(account: string, options: RecentOptions = {}): Promise<Receipt[]> {
    ensure(this.verifier, "give the client the network file, so that it can check a receipt");
    await this.#ready(options.signal);
    return recent(this.#nodes, this.verifier, account, options);
  }

  /**
   * Returns to its payer all that is left of a payment, or the `amount` that goes with a `reference`. It pays at most once,
   * however often and from wherever it is called, and a repeat gives the first one's outcome. If no node proves the payment,
   * or the signer cannot cover it, nothing is sent and the outcome is `unknown`. It throws a `NotRefundableError` if less
   * is left, or the reference has paid another amount. A payment from before version 3 is slower, since every block after it
   * is searched for a plain refund by an earlier release. That takes a clock which is not fast. If only some steps of a sale
   * go back, the outcome is `unknown`, and its cause says how much.
   *
   * Name the payment by its id, or by its receipt, which serves after the nodes have forgotten it, unless they are trusted.
   */
  async refund(signer: Signer, sale: string | Receipt, options: RefundOptions = {}): Promise<RefundOutcome> {
    ensure(this.#network, "a refund needs the network file, which bounds its fee");
    await this.#ready(options.signal);
    const fees = async (order: OrderTerms, signal: AbortSignal) =>
      provedFees(this.#chain, await this.#fees.quote(await this.status(signal), order, signal), signal);
    if (typeof sale === "string") return refund(this.#strict, signer, { id: sale, fees }, options);
    const receipt = this.verifier && (() => this.verify(sale, options.signal));
    return refund(this.#strict, signer, { id: sale.id, receipt, fees }, options);
  }

  /**
   * Yields each finalized entry of one account or many, proved, in order and once, and then each new one.
   * It throws a `HistoryMissingError` rather than skip any, and a `NoValidatorsError` at the handoff if the network
   * file is from before the beacon genesis.
   */
  async *follow(accounts: string | readonly string[], options: FollowOptions = {}): AsyncGenerator<FeedEntry, void> {
    const passedMs = stopwatch();
    await this.#ready(options.signal);
    yield* follow(this.#chain, [accounts].flat(), options, passedMs);
  }

  /**
   * Returns the first receipt for a transfer that is true. Look at its `outcome`, which may be `declined`.
   * Most nodes keep a week of history. An older receipt is found if one of the nodes is an archive.
   */
  async receipt(id: string, verifier = this.verifier, signal?: AbortSignal): Promise<Receipt> {
    fromHex("a transfer's id", id, 32);
    ensure(verifier, "give the client the network file, so that it can check a receipt");
    return this.#nodes.any((node, signal) => verifier.proveId(node, id, { signal }), signal);
  }

  /**
   * Checks a receipt that was kept. If its signers have been replaced, it returns the receipt renewed by the
   * first node that can do so. A false receipt is an `InvalidReceiptError`; any other error is no verdict.
   */
  async verify(kept: Receipt, signal?: AbortSignal): Promise<Receipt> {
    const { verifier } = this;
    ensure(verifier, "give the client the network file, so that it can check a receipt");
    try {
      return await verifier.verify(undefined, kept, signal);
    } catch (error) {
      if (!(error instanceof OtherEraError)) throw error;
    }
    try {
      return await this.#nodes.any((node, signal) => verifier.verify(node, kept, signal), signal);
    } catch (error) {
      const causes: unknown[] = error instanceof UnavailableError ? error.errors : [];
      throw causes.find((cause) => cause instanceof InvalidReceiptError) ?? error;
    }
  }

  /** Follows the validators until the signal aborts, so that a client which is long idle can still prove payments. */
  async keepUp(signal: AbortSignal): Promise<void> {
    await this.verifier?.follow([...this.#nodes.all], signal);
  }

  /**
   * Returns the URI that asks for a payment on this client's chain. {@link pay} and `larchmont pay` take it.
   * With a reference give `issuedMs` too, as {@link newRequest} does, or only archives can tell a payer that it is unpaid.
   */
  request(request: PaymentRequest): string {
    ensure(this.#nodes.chainId, "give the client the network file, which names the chain");
    return formatRequest(this.#nodes.chainId, request);
  }

  /**
   * Returns the request for one sale, which {@link awaitPayment} takes. It has the given reference or a random one, and expires
   * after `lifetimeMs`, if that is given. Made again with the same reference, it still finds a payment of the earlier one,
   * as far back as the nodes list.
   */
  async newRequest(sale: PaymentRequest & { lifetimeMs?: number }, signal?: AbortSignal): Promise<string> {
    const { lifetimeMs, reference = newReference() } = sale;
    ensure(lifetimeMs === undefined || lifetimeMs > 0, `a request cannot live for ${lifetimeMs} ms`);
    ensureRoomForSalt(memoOf(sale));
    if (!this.#nodes.chainId) await this.status(signal);
    await this.#checkValidators(signal);
    // A date tells a payer how far back to look. A reference that was given may have been paid before, for this very sale.
    const expires = lifetimeMs ?? sale.expiresMs;
    if (sale.reference && !expires) return this.request({ ...sale, reference });
    const nowMs = await this.now(signal);
    const reachedMs = await this.#clock.reached(nowMs - ISSUED_EARLY_MS, signal);
    // With no proved block the date is our clock's word, and a fast one would hide the payment for ever.
    if (!expires && !this.#clock.proves(reachedMs)) return this.request({ ...sale, reference });
    let issuedMs: number | undefined = Math.max(0, reachedMs + ISSUED_EARLY_MS);
    if (sale.reference) {
      const undated = parseRequest(this.#nodes.chainId!, this.request({ ...sale, issuedMs: undefined }));
      issuedMs = await dateOfSale(this.#strict, undated, issuedMs, signal);
    }
    const expiresMs = lifetimeMs ? nowMs + Math.ceil(lifetimeMs) : sale.expiresMs;
    return this.request({ ...sale, reference, issuedMs, expiresMs });
  }

  /**
   * Waits for the first payment of a request, whether it is made during the call or was made before. That is one applied transfer
   * with the request's reference, which pays the payee the amount or more. One honest node is enough.
   * It throws a `NoValidatorsError` at the handoff, as {@link follow} does.
   */
  async awaitPayment(request: string, options: AwaitOptions = {}): Promise<RequestOutcome> {
    await this.#ready(options.signal);
    if (!this.#nodes.chainId) await this.status(options.signal);
    const sale = parseRequest(this.#nodes.chainId!, request);
    return awaitPayment(this.#strict, this.#clock, sale, options, (signal) => this.#checkValidators(signal));
  }

  /**
   * Returns the payments of a request so far, oldest first, as {@link awaitPayment} counts them. Ask before paying a request
   * that someone else may have paid. One with no reference has none.
   *
   * Each payment is proved. An empty list means that none is final, though one may be under way. Unless the nodes are trusted,
   * a {@link search} from the request's date has proved that, which takes about 3 s.
   * Otherwise it throws as that does, and so also before the handoff.
   */
  async paymentsOf(request: string, signal?: AbortSignal): Promise<Payment[]> {
    await this.#ready(signal);
    if (!this.#nodes.chainId) await this.status(signal);
    return paymentsOf(this.#strict, parseRequest(this.#nodes.chainId!, request), signal);
  }

  /**
   * Returns a height that the chain is proved to have reached, so every payment from now on is in a later block. A liar can
   * only lower it, and no clock has a part in it. If no node proves one, it is the last that was, or the network file's.
   */
  async provedHeight(signal?: AbortSignal): Promise<number> {
    await this.#ready(signal);
    const header = await this.#nodes
      .any((node, signal) => fetchHeader(node, this.verifier, "finalized", signal), signal)
      .catch(() => undefined);
    if (header) this.#provedTimeMs = Math.max(this.#provedTimeMs ?? 0, Number(header.timeMs));
    const deposits = this.#network?.handoff?.beacon?.deposit_block?.height ?? 0;
    return (this.#provedHeight = Math.max(this.#provedHeight, Number(header?.height ?? deposits)));
  }

  /** The date of the newest block that {@link provedHeight} has proved, if any. It suits a request's `issuedMs`. */
  get provedTimeMs(): number | undefined {
    return this.#provedTimeMs;
  }

  /** Returns the time by which this client signs: the machine's, unless a node proves a finalized block with a later date. */
  async now(signal?: AbortSignal): Promise<number> {
    return (await this.#clock.mend(signal)) + Date.now();
  }

  /**
   * Reads a balance. A finalized one is fresh, which takes about 3 s, and it is proved unless the nodes are trusted.
   * At `head`, which is all that there is before the handoff, it is one node's word.
   */
  async account(address: string, at: "finalized" | "head" = "finalized", signal?: AbortSignal): Promise<Account> {
    decodeAddress(address);
    if (at === "head") return this.#nodes.any((node, signal) => askAccount(node, address, at, signal), signal);
    await this.#ready(signal);
    const { verifier, maxAgeMs } = this.#chain;
    const read = async (node: Node, signal: AbortSignal): Promise<[Account, number]> => {
      const account = await (verifier
        ? proveAccount(node, verifier, address, signal, maxAgeMs)
        : askAccount(node, address, at, signal, maxAgeMs));
      return [account, account.block.time_ms];
    };
    return fresh(this.#chain, read, signal);
  }

  /** Returns the status of the best node that answers. It is that node's word, and may be two seconds old. */
  status(signal?: AbortSignal): Promise<Status> {
    return this.#nodes.any(async (_node, _signal, status) => status, signal);
  }

  /**
   * A network file from before the validators were known passes: transfers can be mined, and none is called final.
   * So does an old checkpoint if the file says that they have left, since nothing can renew it.
   * Before the handoff no call checks a finalization, so the checkpoint is renewed here.
   */
  async #ready(signal: AbortSignal | undefined): Promise<void> {
    ensure(
      this.verifier || this.#trusting,
      "give the client the network file, so that the nodes' answers can be proved; or, if they are your own, trustNodes",
    );
    await this.verifier?.renew(this.#nodes.all, signal).catch((error: unknown) => {
      const deserted = error instanceof StaleCheckpointError && this.#network?.handoff?.deserted === true;
      if (!(error instanceof NoValidatorsError || deserted)) throw error;
    });
  }
}

/** Is {@link Client.sign} for a machine with no node at hand. The fee defaults to the network's least. */
export async function signOffline(
  network: NetworkFile,
  signer: Signer,
  order: Order | BundleOrder | string,
): Promise<Transfer> {
  const [chainId, least] = [chainIdOf(network), fromDecimal("the least fee", unambiguous(network).genesis.min_fee)];
  return signOrder(chainId, { least, suggested: least }, signer, orderOf(chainId, order));
}

function orderOf(chainId: string, order: Order | BundleOrder | string): Order | BundleOrder {
  return typeof order === "string" ? parseRequest(chainId, order) : order;
}

/** Finds the signed transfers in what a store gave back, be it JSON, its bytes, a row or a list of rows. */
function signaturesIn(value: unknown, depth = 6): unknown[] {
  if (depth === 0 || !value) return [];
  if (value instanceof Uint8Array) return signaturesIn(new TextDecoder().decode(value), depth);
  if (typeof value === "string") return [...value.matchAll(/"signature\\*":\s*\\*"(\w+)/g)].map((found) => found[1]);
  if (typeof value !== "object") return [];
  if ("signature" in value && value.signature) return [value.signature];
  // An instance of a class may be a whole connection, so only its lists are searched in depth.
  const isPlain = Array.isArray(value) || [Object.prototype, null].includes(Object.getPrototypeOf(value));
  return Object.values(value).flatMap((inner) =>
    signaturesIn(inner, isPlain || Array.isArray(inner) ? depth - 1 : Math.min(depth - 1, 2)),
  );
}
