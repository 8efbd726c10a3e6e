// One transfer, from its sending to its receipt. It is called paid, or not paid, only on proof.
import { holdsOpenedBy, isFull, unsalted, type Receipt } from "../../src/index.js";
import { download, explain, h, icon, type Child } from "../dom.js";
import { costOf, leadOf, effectsOf, stepsOf, totalOf, type Effect } from "../effects.js";
import { savedOf, type Delay, type Saved } from "../payments.js";
import { memoOfHex, moment, money, period } from "../words.js";
import {
  address,
  badge,
  button,
  cannotTell,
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
  /** It was found as a request's payment, so it may be anyone's. */
  ofRequest?: boolean;
  remark?: Child;
  /** Returns what asks for another transfer in place of one that can no longer apply, if there may be one. */
  again?(ended: Saved): (() => unknown) | undefined;
}

export async function paymentPage(visit: Visit, given: Saved, options: Options = {}): Promise<void> {
  const { payments } = visit;
  const labels = labelsOf(await payments.all());
  if (given.label) labels.set(payeeOf(given.transfer), given.label);
  const showAnothers = (receipt: Receipt, remark?: Child) =>
    showOutcome(visit, savedOf(receipt), labels, { earlier: !payments.sent.has(given.id), ofRequest: true, remark });
  const saved = given.receipt ? given : await showSending(visit, given, labels, showAnothers);
  if (!saved) return;
  if (!saved.receipt) {
    const why = "Your transfer is past its expiry, and the network no longer shows whether it went through before.";
    return visit.show(
      cannotTell(visit, "Its outcome is unknown", why, options.again?.(saved), details(visit, saved, labels)),
    );
  }
  let { remark } = options;
  if (saved.receipt.outcome !== "applied") {
    try {
      const receipt = await payments.paidByAnother(saved);
      if (receipt) return showAnothers(receipt, note("info", "Your own earlier transfer did not go through."));
    } catch (error) {
      console.warn(error);
      remark = note("warn", "The network cannot show just now whether someone else has paid this.");
    }
  }
  const earlier = options.earlier && (!!given.receipt || !payments.sent.has(given.id));
  showOutcome(visit, saved, labels, { ...options, earlier, remark });
}

/** Returns what `settle` does, or nothing if it has shown why that cannot go on. */
async function showSending(
  visit: Visit,
  saved: Saved,
  labels: Map<string, string>,
  showAnothers: (receipt: Receipt, remark: Child) => void,
): Promise<Saved | undefined> {
  const status = h("p", { role: "status" }, "Keep this page open until it is confirmed. It will not be sent twice.");
  const hero = h("div", "hero", h("div", "spinner"), h("h1", "", "Sending…"), status);
  visit.show(page(hero, details(visit, saved, labels), footer(done(visit, ""))));
  const delayed = (delay: Delay = {}) => {
    status.textContent = delayOf(saved, delay);
    if (!delay.paidByAnother || !hero.isConnected) return;
    const until = moment(saved.transfer.expires_at_ms);
    const risk = `Your own transfer is held back. If a node already had it, it can go through until ${until}: then ask for a refund.`;
    showAnothers(delay.paidByAnother, note("warn", risk));
  };
  const timer = setTimeout(delayed, USUAL_WAIT_MS);
  try {
    return await visit.payments.settle(saved, delayed).finally(() => clearTimeout(timer));
  } catch (error) {
    status.textContent = `${explain(error)} The payment may have gone through, so do not pay in another way.`;
    return undefined;
  }
}

function showOutcome(visit: Visit, saved: Saved, labels: Map<string, string>, options: Options): void {
  const applied = saved.receipt!.outcome === "applied";
  const [again, since] = [options.again?.(saved), h("div", { role: "status" })];
  // Someone else's payment of a request is shown as its payer would see it.
  const own = visit.account.address;
  const isAnothers = options.ofRequest && !stepsOf(saved.transfer).some(({ from }) => from === own);
  visit.show(
    page(
      verdict(visit, saved, options.earlier, isAnothers),
      since,
      options.remark,
      details(visit, saved, labels, isAnothers ? stepsOf(saved.transfer)[0]!.from : own),
      proof(saved),
      footer(
        again && !applied && button("primary", again, "Try again"),
        done(visit, again && !applied ? "" : "primary"),
        again && applied && button("quiet", again, "Make another payment"),
      ),
    ),
  );
  whatHasEnded(visit, saved).then(
    (ended) => since.append(...ended.map((text) => note("warn", text))),
    () => since.append(note("warn", "Whether this still stands could not be read just now.")),
  );
}

/** A receipt tells of its own day. Its hold or its grant may have ended since. */
async function whatHasEnded({ client, signal }: Visit, { transfer, receipt }: Saved): Promise<string[]> {
  const applied = receipt!.outcome === "applied";
  const ofHolds = (applied ? holdsOpenedBy(transfer) : []).map(async (hold) => {
    const { open, height } = await client.hold(hold, signal);
    return open || height < receipt!.block.height ? [] : ["This hold has ended: it was charged or returned."];
  });
  const named = stepsOf(transfer).filter(({ kind }) => kind === (applied ? "grant" : "revoke"));
  const ofGrants = named.map(async ({ from, grant }) => {
    const { state } = await client.grant(from, grant!, signal);
    if (isFull(grant!)) return state === "revoked" ? ["This spare key has been removed by now."] : [];
    return state === "revoked" || state === "ended" ? ["This subscription has ended by now."] : [];
  });
  return (await Promise.all([...ofHolds, ...ofGrants])).flat();
}

function delayOf({ transfer: { expires_at_ms } }: Saved, { unfunded }: Delay): string {
  const why = unfunded ? "A node says that the money is lacking." : "The network has not confirmed it yet.";
  const hope = Date.now() < expires_at_ms ? "It can still go through until" : "It may have gone through before";
  return `${why} ${hope} ${moment(expires_at_ms)}, so do not pay in another way.`;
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

function verdict({ account, network }: Visit, saved: Saved, earlier = false, isAnothers = false): HTMLElement {
  const effects = isAnothers ? [] : effectsOf(saved, account.address);
  const [first, total] = [leadOf(effects), totalOf(effects)];
  if (saved.receipt!.outcome !== "applied") {
    const why =
      saved.receipt!.outcome === "expired"
        ? "It expired before the network took it. Nothing left your wallet."
        : "The network declined it: the money was lacking, or its terms had ended. At most the fee was paid.";
    const { kind, grant } = first?.step ?? {};
    const power = grant && isFull(grant) ? "the key can still move your money" : "they can still bill you";
    const risk = kind === "revoke" && h("p", "", `Unless it has ended in another way, ${power}.`);
    return h("div", "hero", badge("cross", "large bad"), h("h1", "", first?.verb ?? "Not paid"), h("p", "", why), risk);
  }
  const title = isAnothers
    ? "Already paid by someone else"
    : earlier && total < 0n
      ? `Already ${first!.verb.toLowerCase()}`
      : (first?.verb ?? "Fee paid");
  // A capture leaves the balance higher, by the rest of the hold. But its news is what was charged.
  const sum = first?.step.kind === "capture" ? BigInt(first.step.amount) : total < 0n ? -total : total;
  return h(
    "div",
    "hero",
    badge("check", "large good"),
    h("h1", "", title),
    sum !== 0n && h("p", "amount", money(network, sum)),
    earlier && h("p", "", "Nothing more was sent."),
  );
}

/** It lists the steps that concern `party`. */
function details(
  { account, network }: Visit,
  saved: Saved,
  labels: Map<string, string>,
  party = account.address,
): HTMLElement {
  const { transfer, receipt, timeMs } = saved;
  const describe = ({ step, verb, icon, other, change }: Effect): Child => {
    const { grant, deadline_ms, kind, amount, from, to } = step;
    if (grant) {
      const terms = grant.limit && `Up to ${money(network, grant.limit)} every ${period(grant)}`;
      return row(badge(icon), verb, terms || "A key to all of this wallet's money");
    }
    const direction = to === party ? "Payer" : "Payee";
    const detail = kind === "hold" ? `${verb}, until ${moment(deadline_ms!)}` : kind === "pay" ? direction : verb;
    const name = quoted(labels.get(other ?? "") ?? (other ? "No name given" : "You"));
    return h(
      "div",
      "party",
      row(badge(icon), name, detail, h("strong", "sum", money(network, amount))),
      other && address(other),
      kind === "capture" && from === party && change > 0n && line("Returned to you", money(network, change)),
    );
  };
  const memo = memoOfHex(unsalted(transfer.memo));
  const [paysFee, { deposits }] = [
    transfer.payer === account.address && receipt?.outcome !== "expired",
    costOf(transfer),
  ];
  return card(
    ...effectsOf(saved, party).map(describe),
    memo !== "" && line("Public note", quoted(memo)),
    paysFee && line("Network fee", money(network, transfer.fee)),
    paysFee && deposits > 0n && receipt?.outcome !== "declined" && line("Network deposit", money(network, deposits)),
    line("Date", moment(timeMs)),
  );
}

function proof({ id, receipt }: Saved): HTMLElement {
  const save = () => download(`receipt-${id.slice(0, 12)}.json`, `${JSON.stringify(receipt)}\n`);
  const [tone, title] = receipt!.outcome === "applied" ? ["good", "Proved and final"] : ["", "Its failure is proved"];
  return h(
    "details",
    "card proof",
    h("summary", "", row(badge("shield", tone), title, "This device checked the validators' signatures", icon("next"))),
    line("Block", String(receipt!.block.height)),
    line("Reference", address(receipt!.transfer.reference)),
    line("Transfer", address(id)),
    note("info", "Anyone can check the receipt, without trusting you or this wallet."),
    button("", save, "Save the receipt"),
  );
}
