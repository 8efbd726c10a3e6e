// The one place where the wallet signs. The payer has seen the order and its fee, and those are what is signed.
import { signerFromSeed, type BundleOrder, type Order, type Signer } from "../../src/index.js";
import { explain, h, icon, Refusal, sleep, type Child } from "../dom.js";
import { unlock } from "../keys.js";
import type { Saved } from "../payments.js";
import { money } from "../words.js";
import { address, button, card, fine, form, goHome, line, note, page, passwordField, primary } from "./parts.js";
import type { Visit } from "./parts.js";
import { paymentPage } from "./payment.js";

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
  label?: string;
  verb: string;
  /** What the payer is shown, above the fee and beside it. */
  above: Child[];
  lines?: Child[];
  /** What it takes from the balance besides the fee, if that is known. */
  cost?: bigint;
  /** The order whose fee is asked for. */
  draft: Order | BundleOrder;
  /** Reads what the payer has typed, if that completes the draft. */
  complete?(): { order: Order | BundleOrder; cost: bigint };
  /** Signs and pays the fee, in place of the account's key. */
  signer?: Signer;
  /** Runs when the page opens, and again just before signing. It returns true if it has shown why nothing is to be signed. */
  settledElsewhere?(): Promise<boolean>;
  /** Warns if the name's transfer is not what is asked for now. */
  remark?(saved: Saved): Child;
}

/** Shows what became of the name's last transfer, or else asks for a new one. */
export async function propose(visit: Visit, proposal: Proposal): Promise<void> {
  const last = await visit.payments.named(proposal.name);
  return last ? follow(visit, proposal, last, true) : ask(visit, proposal);
}

function follow(visit: Visit, proposal: Proposal, saved: Saved, earlier: boolean): Promise<void> {
  const again = (settled: Saved) =>
    proposal.repeatable || settled.receipt?.outcome !== "applied" ? () => ask(visit, proposal, settled) : undefined;
  return paymentPage(visit, saved, { earlier, again, remark: proposal.remark?.(saved) });
}

async function ask(visit: Visit, proposal: Proposal, last?: Saved): Promise<void> {
  const { client, account, network, payments, signal } = visit;
  const { draft, cost, signer, settledElsewhere } = proposal;
  const [feeText, totalText, status] = [h("span", "", "…"), h("strong", "", "…"), h("div", { role: "status" })];
  const [password, submit] = [passwordField(account), primary(icon("lock"), proposal.verb)];
  const funds = new Funds(visit, signer?.address ?? account.address);
  let fee = 0n;

  const sign = async () => {
    const typed = proposal.complete?.() ?? { order: draft, cost: cost ?? 0n };
    if (funds.lack(typed.cost + fee)) throw new Refusal(`With the fee, that is more than your ${funds.text}.`);
    const key = signer ?? signerFromSeed(await unlock(account, password.input.value));
    if (await settledElsewhere?.()) return;
    const transfer = await client.sign(key, { ...typed.order, fee }, signal);
    signal.throwIfAborted(); // The page has moved on, so this is no longer what the payer sees.
    const saved = await payments.claim(proposal.name, last, transfer, proposal.label);
    void follow(visit, proposal, saved, saved.transfer.signature !== transfer.signature);
  };
  submit.disabled = true;
  const total = cost !== undefined && cost > 0n && line(h("strong", "", "Total"), totalText);
  const sums = card(...(proposal.lines ?? []), line("Network fee", feeText), total);
  const fields = [...proposal.above, sums, status, !signer && password.element];
  visit.show(
    page(
      form(
        submit,
        sign,
        fields,
        button("quiet", () => goHome(visit), "Not now"),
      ),
    ),
  );

  const armed = guardAgainstSwap(JSON.stringify([proposal.name, location.hash]), submit, signal);
  const isShown = () => !signal.aborted && submit.isConnected;

  const reading = Promise.race([funds.read(), sleep(BALANCE_PATIENCE_MS)]);
  for (; isShown(); await sleep(RETRY_MS)) {
    try {
      [fee] = await Promise.all([client.fee(funds.owner, draft, signal), settledElsewhere?.()]);
      [feeText.textContent, totalText.textContent] = [money(network, fee), money(network, (cost ?? 0n) + fee)];
      await Promise.all([reading, armed]);
      break;
    } catch (error) {
      status.replaceChildren(note("warn", explain(error)));
    }
  }
  // It goes on until the balance is known to be enough, so that money which arrives meanwhile is seen. At first it is
  // quick, since a proved balance lacks what came in the last two blocks.
  for (let pauseMs = RETRY_MS / 16; isShown(); pauseMs = Math.min(2 * pauseMs, RETRY_MS)) {
    submit.disabled = funds.lack((cost ?? 0n) + fee);
    status.replaceChildren(
      submit.disabled ? funds.shortfall() : fine(!signer && funds.text && `From your ${funds.text}`),
    );
    if (!submit.disabled && funds.text) return;
    await (funds.pending ?? sleep(pauseMs).then(() => funds.read()));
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
  /** The reading that is under way, if any. */
  pending: Promise<void> | undefined;

  constructor(
    readonly visit: Visit,
    readonly owner: string,
  ) {}

  read(): Promise<void> {
    return (this.pending = this.visit.client
      .account(this.owner, "finalized", this.visit.signal)
      .then(({ balance }) => void (this.#balance = BigInt(balance)), console.warn)
      .finally(() => (this.pending = undefined)));
  }

  lack(amount: bigint): boolean {
    return this.#balance !== undefined && this.#balance < amount;
  }

  get text(): string {
    return this.#balance === undefined ? "" : `balance of ${money(this.visit.network, this.#balance)}`;
  }

  shortfall(): HTMLElement {
    const whose = this.owner === this.visit.account.address ? "Your" : "The spare key's";
    return note("warn", `${whose} ${this.text} is not enough. Have money sent to this address:`, address(this.owner));
  }
}
