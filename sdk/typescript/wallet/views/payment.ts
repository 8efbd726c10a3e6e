// One transfer, from its sending to its receipt. It is called paid, or not paid, only on proof.
import { unsalted, type Outcome } from "../../src/index.js";
import { download, explain, h, icon, type Child } from "../dom.js";
import { leadOf, effectsOf, totalOf, type Effect } from "../effects.js";
import type { Saved } from "../payments.js";
import { memoOfHex, moment, money, period } from "../words.js";
import {
  address,
  badge,
  button,
  card,
  footer,
  goHome,
  labelsOf,
  line,
  note,
  page,
  payeeOf,
  quoted,
  row,
} from "./parts.js";
import type { Visit } from "./parts.js";

const USUAL_WAIT_MS = 5000;

interface Options {
  /** The payer came to pay, and it had been sent before. */
  earlier?: boolean;
  remark?: Child;
  /** Returns what asks for another transfer in a settled one's place, if there may be one. */
  again?(settled: Saved): (() => unknown) | undefined;
}

export async function paymentPage(visit: Visit, saved: Saved, options: Options = {}): Promise<void> {
  const labels = labelsOf(await visit.payments.all());
  if (saved.label) labels.set(payeeOf(saved.transfer), saved.label);
  if (!saved.receipt) {
    const status = h("p", { role: "status" }, "You can close this page. It will not be paid twice.");
    const hero = h("div", "hero", h("div", "spinner"), h("h1", "", "Sending…"), status);
    visit.show(page(hero, details(visit, saved, labels), footer(done(visit, ""))));
    const delayed = (outcome?: Outcome) => (status.textContent = delayOf(saved, outcome));
    const timer = setTimeout(delayed, USUAL_WAIT_MS);
    try {
      saved = await visit.payments.settle(saved, delayed).finally(() => clearTimeout(timer));
    } catch (error) {
      status.textContent = `${explain(error)} The payment may have gone through, so do not pay in another way.`;
      return;
    }
  }
  const applied = saved.receipt!.outcome === "applied";
  const again = options.again?.(saved);
  visit.show(
    page(
      verdict(visit, saved, options.earlier),
      options.remark,
      details(visit, saved, labels),
      proof(saved),
      footer(
        again && !applied && button("primary", again, "Try again"),
        done(visit, again && !applied ? "" : "primary"),
        again && applied && button("quiet", again, "Make another payment"),
      ),
    ),
  );
}

function delayOf({ transfer }: Saved, outcome?: Outcome): string {
  const unfunded = outcome?.status === "unknown" && outcome.cause.has("unfunded");
  const why = unfunded ? "A node says that the money is lacking." : "The network has not confirmed it yet.";
  return `${why} It can still go through until ${moment(transfer.expires_at_ms)}, so do not pay in another way.`;
}

/** It goes back in the browser's history, since a link is not trusted to say where. */
function done(visit: Visit, className: string): HTMLElement {
  const { hash, origin } = location;
  const fromShop = hash.startsWith("#larchmont:") && history.length > 1 && !!document.referrer;
  const [entry] = performance.getEntriesByType("navigation");
  if (fromShop && new URL(document.referrer).origin !== origin && entry?.name.endsWith(hash))
    return button(className, () => history.back(), "Back to the shop");
  return button(className, () => goHome(visit), "Done");
}

function verdict({ account, network }: Visit, { transfer, receipt }: Saved, earlier = false): HTMLElement {
  if (receipt!.outcome !== "applied") {
    const why =
      receipt!.outcome === "expired"
        ? "It expired before the network took it. Nothing left your wallet."
        : "The network declined it: the money was lacking, or its terms had ended. At most the fee was paid.";
    return h("div", "hero", badge("cross", "large bad"), h("h1", "", "Not paid"), h("p", "", why));
  }
  const effects = effectsOf(transfer, account.address);
  const [first, total] = [leadOf(effects), totalOf(effects)];
  const title = !first
    ? "Already paid by someone else"
    : earlier && total < 0n
      ? `Already ${first.verb.toLowerCase()}`
      : first.verb;
  const amount = total !== 0n && h("p", "amount", money(network, total < 0n ? -total : total));
  return h(
    "div",
    "hero",
    badge("check", "large good"),
    h("h1", "", title),
    amount,
    earlier && h("p", "", "Nothing more was sent."),
  );
}

function details({ account, network }: Visit, { transfer, timeMs }: Saved, labels: Map<string, string>): HTMLElement {
  const own = effectsOf(transfer, account.address);
  const describe = ({ step, verb, icon, other }: Effect): Child => {
    const { grant, deadline_ms, kind, amount } = step;
    const terms = grant?.limit ? `Up to ${money(network, grant.limit)} every ${period(grant)}` : verb;
    const detail =
      kind === "hold" ? `${verb}, until ${moment(deadline_ms!)}` : kind === "pay" ? directionOf(step.to) : terms;
    if (grant) return row(badge(icon), verb, grant.limit ? terms : "It can move all of this wallet's money");
    const name = quoted(labels.get(other ?? "") ?? (other ? "No name given" : "You"));
    return h(
      "div",
      "party",
      row(badge(icon), name, detail, h("strong", "sum", money(network, amount))),
      other && address(other),
    );
  };
  const directionOf = (to: string) => (to === account.address ? "Payer" : "Payee");
  // Someone else's payment of a request is shown as its payer would see it.
  const effects = own.length > 0 ? own : effectsOf(transfer, transfer.bundle?.steps[0]!.from ?? transfer.payer);
  const memo = memoOfHex(unsalted(transfer.memo));
  return card(
    ...effects.map(describe),
    memo !== "" && line("Public note", quoted(memo)),
    transfer.payer === account.address && line("Network fee", money(network, transfer.fee)),
    line("Date", moment(timeMs)),
  );
}

function proof({ id, receipt }: Saved): HTMLElement {
  const save = () => download(`receipt-${id.slice(0, 12)}.json`, `${JSON.stringify(receipt)}\n`);
  return h(
    "details",
    "card proof",
    h(
      "summary",
      "",
      row(badge("shield", "good"), "Proved and final", "This device checked the validators' signatures", icon("next")),
    ),
    line("Block", String(receipt!.block.height)),
    line("Reference", address(receipt!.transfer.reference)),
    line("Transfer", address(id)),
    note("info", "Anyone can check the receipt, without trusting you or this wallet."),
    button("", save, "Save the receipt"),
  );
}
