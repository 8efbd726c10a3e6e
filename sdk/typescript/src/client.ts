import { proveAccount } from "./account.js";
import { decodeAddress } from "./address.js";
import type { Account, FeedEntry, Receipt, Status, Transfer } from "./api.js";
import { settleAll, type SettleAllOptions } from "./batch.js";
import { fromDecimal, fromHex } from "./bytes.js";
import {
  ensure,
  InvalidReceiptError,
  NoValidatorsError,
  OtherEraError,
  StaleCheckpointError,
  UnavailableError,
} from "./errors.js";
import { follow, type FollowOptions } from "./feed.js";
import { HEDGE_DELAY_MS, Nodes } from "./nodes.js";
import { chainIdOf, type NetworkFile } from "./receipt/network.js";
import type { CheckpointStore } from "./receipt/trust.js";
import { Verifier } from "./receipt/verifier.js";
import { refund, type RefundOptions, type RefundOutcome } from "./refund.js";
import { formatRequest, parseRequest, type PaymentRequest } from "./request.js";
import { lookup, search, type Found, type SearchOptions } from "./search.js";
import { settle, type Outcome, type SettleOptions } from "./settle.js";
import { signOrder, transferId, type Fees, type Order, type Signer } from "./transfer.js";

/** Paying and following need `network`, or else `trustNodes`. */
export interface ClientOptions {
  /** The nodes' URLs, best first. Name several: one honest node among them is enough. */
  nodes: readonly string[];
  /** The network file, from a source that you trust. It pins the chain, and all proof descends from it. */
  network?: NetworkFile;
  /** Keeps the latest validators between runs. Without it, a client works only in a network's first days. */
  checkpoint?: CheckpointStore;
  /**
   * Takes the nodes' word in place of proof. It needs no network file, and a payment returns sooner: by 50 to 61 ms on a
   * devnet of two validators. It is off because one lying node can then have an invoice paid several times. Turn it on only
   * for nodes that you run (journal/paying-on-proof.md).
   */
  trustNodes?: boolean;
  /** The clock by which the age of the checkpoint, and of a proved balance, is judged. */
  now?: () => number;
  fetch?: typeof fetch;
}

export interface PayOptions extends SettleOptions {
  /**
   * Is awaited after signing and before sending. Store the transfer with what it pays for, and after
   * a crash give it to {@link Client.settle}. If this throws, nothing is sent.
   */
  save?: (transfer: Transfer, id: string) => unknown;
}

/** Spreads calls over several nodes, and passes over those that are down, lying, or on other rules. Keep one. */
export class Client {
  /** What checks the nodes' answers, if anything does. */
  readonly verifier: Verifier | undefined;
  readonly #nodes: Nodes;
  readonly #network: NetworkFile | undefined;
  readonly #trusting: boolean;
  readonly #now: () => number;

  constructor({ nodes, network, checkpoint, trustNodes, now, fetch: fetcher }: ClientOptions) {
    this.#network = network;
    this.#now = now ?? (() => Date.now());
    this.#trusting = trustNodes === true;
    this.#nodes = new Nodes(
      nodes,
      network && chainIdOf(network),
      this.#trusting,
      fetcher ?? fetch,
      Boolean(network?.handoff?.beacon),
    );
    this.verifier = network && !this.#trusting ? new Verifier(network, { store: checkpoint, now }) : undefined;
  }

  /**
   * Signs an order or a payment request once, saves it, and settles it. It throws only if nothing has been
   * sent. Each call is a new payment: to retry one, {@link settle} its transfer.
   */
  async pay(signer: Signer, order: Order | string, options: PayOptions = {}): Promise<Outcome> {
    const transfer = await this.sign(signer, order, options.signal);
    await options.save?.({ ...transfer }, transferId(this.#nodes.chainId!, transfer));
    return this.settle(transfer, options);
  }

  /**
   * Makes an order or a payment request into a transfer, which is plain JSON. It sends nothing, and throws
   * if this client could not prove the outcome or no node answers.
   */
  async sign(signer: Signer, order: Order | string, signal?: AbortSignal): Promise<Transfer> {
    await this.#ready(signal);
    const best = await this.status(signal);
    if (this.verifier && best.phase === "staked" && (await this.verifier.ready().then(() => false, Boolean))) {
      // One node's word must stop no payment. If all agree, no outcome could be proved, and this throws.
      const ranked = await this.#nodes.ranked(signal, HEDGE_DELAY_MS);
      if (ranked.every(({ status }) => (status ?? best).phase === "staked")) await this.verifier.ready();
    }
    const chainId = this.#nodes.chainId!;
    const asked: Order = typeof order === "string" ? parseRequest(chainId, order) : order;
    return signOrder(chainId, await this.#fees(best, asked, signal), signer, asked);
  }

  /**
   * Sends the same bytes until some node proves the outcome, or time runs out. It is safe to repeat, from
   * anywhere, at any time. It throws only if it has sent nothing.
   */
  async settle(transfer: Transfer, options: SettleOptions = {}): Promise<Outcome> {
    await this.#ready(options.signal);
    return settle(this.#nodes, this.verifier, transfer, options);
  }

  /**
   * Is {@link settle} for any number of transfers, which it sends in batches. The outcomes are in the same
   * order. It throws only if it has sent nothing.
   */
  async settleAll(transfers: readonly Transfer[], options: SettleAllOptions = {}): Promise<Outcome[]> {
    await this.#ready(options.signal);
    return settleAll(this.#nodes, this.verifier, transfers, options);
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
   * Returns finalized transfers to or from an account, each of them proved. All the nodes' lists are merged,
   * so one honest node that answers in time keeps it whole; {@link follow} always does. If every node's history ends
   * before the list, it throws a `HistoryMissingError`, whose `found` has the entries up to there. So it does if one's
   * ends, and no other has finished 20 s later.
   */
  async search(account: string, options: SearchOptions = {}): Promise<FeedEntry[]> {
    await this.#ready(options.signal);
    return search(this.#nodes, this.verifier, account, options);
  }

  /**
   * Returns the whole of a payment to its payer. It pays at most once, however often and from wherever it is
   * called. It reads the chain since the payment, so an old one is slow. A declined refund can be tried again
   * in ten minutes. If it waits for a minute while a node suggests a higher fee, the signer pays itself 1 at
   * that fee, and the refund pays as much from the next ten minutes on.
   */
  async refund(signer: Signer, id: string, options: RefundOptions = {}): Promise<RefundOutcome> {
    ensure(this.#network, "a refund needs the network file, which fixes its first fee");
    await this.#ready(options.signal);
    const firstFee = fromDecimal("the least fee", this.#network.genesis.min_fee);
    const fees = async (order: Order, signal: AbortSignal) => this.#fees(await this.status(signal), order, signal);
    return refund(this.#nodes, this.verifier, signer, { id, firstFee, fees }, options);
  }

  /**
   * Yields each finalized entry of one account or many, proved, in order and once, and then each new one.
   * It throws a `HistoryMissingError` rather than skip any, and a `NoValidatorsError` at the handoff if the network
   * file is from before the beacon genesis.
   */
  async *follow(accounts: string | readonly string[], options: FollowOptions = {}): AsyncGenerator<FeedEntry, void> {
    const began = { clockMs: Date.now(), monotonicMs: performance.now() };
    await this.#ready(options.signal);
    yield* follow(this.#nodes, this.verifier, [accounts].flat(), options, began);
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

  /** Returns the URI that asks for a payment on this client's chain. {@link pay} and `larchmont pay` take it. */
  request(request: PaymentRequest): string {
    ensure(this.#nodes.chainId, "give the client the network file, which names the chain");
    return formatRequest(this.#nodes.chainId, request);
  }

  /**
   * Reads a balance. A finalized one is proved, unless the nodes are trusted, and one honest node makes it recent, or an error.
   * At `head`, which is all that there is before the handoff, it is one node's word.
   */
  async account(address: string, at: "finalized" | "head" = "finalized", signal?: AbortSignal): Promise<Account> {
    decodeAddress(address);
    if (at !== "head") {
      await this.#ready(signal);
      if (this.verifier) return proveAccount(this.#nodes, this.verifier, address, this.#now, signal);
    }
    return this.#nodes.any(async (node, signal) => {
      const { balance, block } = await node.call<Account>(`/v1/accounts/${address}?at=${at}`, { signal });
      return { address, balance, block: { ...block, view: at } };
    }, signal);
  }

  /** Returns the status of the best node that answers. It is that node's word, and may be two seconds old. */
  status(signal?: AbortSignal): Promise<Status> {
    return this.#nodes.any(async (_node, _signal, status) => status, signal);
  }

  /** The network's least fee, and the suggestion that an order goes by. */
  async #fees(best: Status, order: Order, signal?: AbortSignal): Promise<Fees> {
    const least = await this.#leastFee(best, order, signal);
    // The quickest node may be a liar, so the others get longer to answer if that could change the fee.
    const doubted = order.fee === undefined && (order.urgent || suggestionOf(best, least) > least);
    const ranked = await this.#nodes.ranked(signal, doubted ? HEDGE_DELAY_MS : undefined);
    const statuses = [best, ...ranked.map(({ status }) => status ?? best)];
    const suggestions = statuses.map((status) => suggestionOf(status, least)).sort((a, b) => Number(a - b));
    return { least, suggested: suggestions.at(order.urgent ? -1 : 0)! };
  }

  /** Takes no node's word that the minimum has fallen. If the payer asks for less, it looks for newer proof first. */
  async #leastFee(best: Status, { fee }: Order, signal?: AbortSignal): Promise<bigint> {
    const { verifier } = this;
    if (!verifier) return fromDecimal("the least fee", this.#network?.genesis.min_fee ?? best.min_fee);
    if (fee !== undefined && BigInt(fee) < verifier.minFee && best.protocol_version > 1) {
      // If that fails, the fee is refused.
      await this.#nodes.any((node, signal) => verifier.catchUp(node, signal), signal).catch(() => {});
    }
    return verifier.minFee;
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
export async function signOffline(network: NetworkFile, signer: Signer, order: Order | string): Promise<Transfer> {
  const [chainId, least] = [chainIdOf(network), fromDecimal("the least fee", network.genesis.min_fee)];
  const asked = typeof order === "string" ? parseRequest(chainId, order) : order;
  return signOrder(chainId, { least, suggested: least }, signer, asked);
}

/** One node's nonsense must not stop a payment. */
function suggestionOf(status: Status, least: bigint): bigint {
  try {
    return fromDecimal("its fee", status.suggested_fee);
  } catch {
    return least;
  }
}
