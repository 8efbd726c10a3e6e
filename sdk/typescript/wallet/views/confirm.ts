// The one place where the wallet signs. The payer has seen the order and its fee and its deposits, and those are what is signed.
import { signerFromSeed, type BundleOrder, type Order, type Signer } from "../../src/index.js";
import { movesOf } from "../../src/transfer.js";
import { explain, h, icon, present, Refusal, sleep, type Child } from "../dom.js";
import { costOf } from "../effects.js";
import { unlock } from "../keys.js";
import type { Saved } from "../payments.js";
import { money } from "../words.js";
import { address, button, card, fine, form, goHome, line, note, page, passwordField, primary } from "./parts.js";
import type { Visit } from "./parts.js";
import { paymentPage } from "./payment.js";
import type { NewSecret } from "./secret.js";

const RETRY_MS = 2000;
/** A node proves no balance while the network is very busy, and that must stop no payment. */
const BALANCE_PATIENCE_MS = 1500;
/** How long nothing can be signed, if it has just taken another proposal's place in this tab. */
const SWAP_GUARD_MS = 2000;

export interface Proposal {
  /** One name is one payment. */
  name: string;
  /** Whether the payer may do it again once it has applied. */
  repeatable?: boolean;
  /**
   * It is offered because the ledger calls for it, and a second can do no harm, as with a cancellation. So only a transfer that
   * may yet apply stands in its way.
   */
  harmlessTwice?: boolean;
  label?: string;
  /** The request that it pays. */
  request?: string;
  /** Begins the button's text, which ends with the amount if `namesAmount`. */
  verb: string;
  namesAmount?: boolean;
  /** What the payer is shown, above the fee and beside it. */
  above: Child[];
  lines?: Child[];
  /** What else a payer who lacks the money should know. */
  ifShort?: Child[];
  /** The order whose fee is asked for. */
  draft: Order | BundleOrder;
  /** Reads what the payer has typed, if that completes the draft. */
  complete?(): Order | BundleOrder;
  /** Signs and pays the fee, in place of the account's key. */
  signer?: Signer;
  /** Shows the code that the order puts to use. */
  secret?: NewSecret;
  /** Runs when the page opens, and again just before signing. It returns true if it has shown why nothing is to be signed. */
  settledElsewhere?(askAgain: () => unknown): Promise<boolean>;
  /** Warns if the name's transfer is not what is asked for now. */
  remark?(saved: Saved): Child;
}

/** Shows what became of the name's last transfer, or else asks for a new one. */
export async function propose(visit: Visit, proposal: Proposal): Promise<void> {
  const last = await visit.payments.named(proposal.name);
  if (!last) return ask(visit, proposal);
  const isSpent = async () => (last.receipt ? mayRepeat(proposal, last) : visit.payments.isExpired(last));
  return proposal.harmlessTwice && (await isSpent()) ? ask(visit, proposal, last) : follow(visit, proposal, last, true);
}

const mayRepeat = ({ repeatable }: Proposal, { receipt }: Saved) => repeatable || receipt?.outcome !== "applied";

function follow(visit: Visit, proposal: Proposal, saved: Saved, earlier: boolean): Promise<void> {
  const again = (ended: Saved) => (mayRepeat(proposal, ended) ? () => ask(visit, proposal, ended) : undefined);
  return paymentPage(visit, saved, { earlier, again, remark: proposal.remark?.(saved) });
}

async function ask(visit: Visit, proposal: Proposal, last?: Saved): Promise<void> {
  const { client, account, keys, payments, signal } = visit;
  const { draft, signer, secret, label, request } = proposal;
  const settledElsewhere = () => proposal.settledElsewhere?.(() => ask(visit, proposal, last));
  const funds = new Funds(visit, signer?.address ?? account.address);
  const [password, status, bill] = [
    passwordField(account),
    h("div", { role: "status" }),
    new Bill(visit, proposal, funds.owner),
  ];
  const { submit } = bill;
  const readFunds = () => Promise.race([funds.read(), sleep(BALANCE_PATIENCE_MS)]);

  const sign = async () => {
    const order = proposal.complete?.() ?? draft;
    const total = bill.totalOf(order);
    secret?.ensureSaved();
    const key = signer ?? signerFromSeed(await unlock(account, password.input.value));
    // Another tab may have spent the money meanwhile, or removed the wallet.
    const [isOver, kept] = await Promise.all([settledElsewhere(), keys.account(), readFunds()]);
    if (isOver) return;
    if (kept?.address !== account.address) throw new Refusal("This wallet has been removed from this device.");
    if (funds.lack(total)) throw new Refusal(`With the fee, that is more than your ${funds.text}.`);
    const transfer = await client.sign(key, { ...order, fee: bill.fee }, signal);
    const { spent, deposits } = costOf(transfer);
    if (spent + deposits + BigInt(transfer.fee) !== total) throw new Error("what was signed is not what was shown");
    signal.throwIfAborted(); // The page has moved on, so this is no longer what the payer sees.
    const saved = await payments.claim(proposal.name, last, { transfer, label, request });
    secret?.noteUsed();
    void follow(visit, proposal, saved, saved.transfer.signature !== transfer.signature);
  };
  submit.disabled = true;
  const fields = [...proposal.above, bill.element, status, !signer && password.element];
  const element = form(
    submit,
    sign,
    fields,
    button("quiet", () => goHome(visit), "Not now"),
  );
  element.oninput = () => bill.paint();
  visit.show(page(element));

  const armed = guardAgainstSwap(JSON.stringify([proposal.name, location.hash]), submit, signal);
  const isShown = () => !signal.aborted && submit.isConnected;

  const reading = readFunds();
  for (; isShown(); await sleep(RETRY_MS)) {
    try {
      [bill.fee] = await Promise.all([client.fee(funds.owner, draft, signal), settledElsewhere()]);
      bill.paint();
      await Promise.all([reading, armed]);
      break;
    } catch (error) {
      status.replaceChildren(note("warn", `${explain(error)} Nothing was sent just now.`));
    }
  }
  // It goes on until the balance is known to be enough, so that money which arrives meanwhile is seen. At first it is
  // quick, since a proved balance lacks what came in the last two blocks.
  const least = bill.totalOf(draft);
  for (let pauseMs = RETRY_MS / 16, shown; isShown(); pauseMs = Math.min(2 * pauseMs, RETRY_MS)) {
    submit.disabled = funds.lack(least);
    const enough = fine(!signer && funds.text && `From your ${funds.text}`);
    // Painting it again would undo a selection, as of the address.
    if (shown !== funds.text)
      status.replaceChildren(
        ...present(submit.disabled ? [funds.shortfall(least), ...(proposal.ifShort ?? [])] : [enough]),
      );
    shown = funds.text;
    if (!submit.disabled && funds.text) return;
    await (funds.pending ?? sleep(pauseMs).then(() => funds.read()));
  }
}

/** The sums and the button. They are read back from the order itself, so none can leave out what it costs. */
class Bill {
  readonly element = card();
  readonly submit = primary();
  fee: bigint | undefined;

  constructor(
    readonly visit: Visit,
    readonly proposal: Proposal,
    readonly payer: string,
  ) {
    this.paint();
  }

  totalOf(order: Order | BundleOrder): bigint {
    const { spent, deposits } = costOf(movesOf(this.payer, order));
    return spent + deposits + (this.fee ?? 0n);
  }

  paint(): void {
    const [{ draft, lines = [], verb, namesAmount }, order] = [this.proposal, this.#order()];
    const { spent, deposits } = costOf(movesOf(this.payer, order ?? draft));
    const sum = (amount?: bigint) => (amount === undefined ? "…" : money(this.visit.network, amount));
    const total = order && this.fee !== undefined ? this.totalOf(order) : undefined;
    const sums = [
      line("Network fee", sum(this.fee)),
      deposits > 0n && line("Network deposit, not returned", sum(deposits)),
      spent + deposits > 0n && line(h("strong", "", "Total"), h("strong", "", sum(total))),
    ];
    this.element.replaceChildren(...present([...lines, ...sums]));
    this.submit.replaceChildren(icon("lock"), namesAmount && order ? `${verb} ${sum(spent)}` : verb);
  }

  #order(): Order | BundleOrder | undefined {
    try {
      return this.proposal.complete?.() ?? this.proposal.draft;
    } catch {
      return undefined; // The amount is half typed. Pressing the button says what is wrong with it.
    }
  }
}

/**
 * The page that opened this tab can change its address, and might do so just as the payer's finger comes down. A passkey's
 * prompt names no amount, so the payer would not notice.
 */
function guardAgainstSwap(proposal: string, submit: HTMLElement, signal: AbortSignal): Promise<void> {
  const { shown, leftMs = 0 } = JSON.parse(sessionStorage.getItem("proposal") ?? "{}");
  const swapped = Date.now() - leftMs < SWAP_GUARD_MS && shown !== proposal;
  // A guarded proposal is not noted as shown, so that a reload does not lift its guard.
  const leave = () =>
    submit.isConnected &&
    sessionStorage.setItem("proposal", JSON.stringify({ shown: !swapped && proposal, leftMs: Date.now() }));
  signal.addEventListener("abort", leave);
  addEventListener("pagehide", leave, { signal });
  return sleep(swapped ? SWAP_GUARD_MS : 0);
}

/** A transfer that lacks its money can be neither paid nor called back for minutes, so it is best not signed. */
class Funds {
  #balance: bigint | undefined;
  #height = 0;
  /** The reading that is under way, if any. */
  pending: Promise<void> | undefined;

  constructor(
    readonly visit: Visit,
    readonly owner: string,
  ) {}

  read(): Promise<void> {
    return (this.pending = this.visit.client
      .account(this.owner, "finalized", this.visit.signal)
      .then(({ balance, block: { height } }) => {
        // Another node may answer each time, and one that lags must not take back money that has been seen.
        if (height >= this.#height) [this.#balance, this.#height] = [BigInt(balance), height];
      }, console.warn)
      .finally(() => (this.pending = undefined)));
  }

  lack(amount: bigint): boolean {
    return this.#balance !== undefined && this.#balance < amount;
  }

  get text(): string {
    return this.#balance === undefined ? "" : `balance of ${money(this.visit.network, this.#balance)}`;
  }

  shortfall(needed: bigint): HTMLElement {
    const whose = this.owner === this.visit.account.address ? "Your" : "The spare key's";
    const lacking = money(this.visit.network, needed - this.#balance!);
    const text = `${whose} ${this.text} is not enough. Have ${lacking} sent to this address, and keep this page open:`;
    return note("warn", text, address(this.owner));
  }
}
