// The balance, held money, subscriptions and history. Each part loads by itself, so a slow list holds up no other.
import { holdsOpenedBy, isFull, steps, type GrantStatus, type Hold, type OpenList } from "../../src/index.js";
import { explain, h, icon, present, sleep, type Child } from "../dom.js";
import { leadOf, effectsOf, totalOf } from "../effects.js";
import type { Saved } from "../payments.js";
import { day, endOf, moment, money, period, recentDay, short } from "../words.js";
import { propose } from "./confirm.js";
import { doubtAbout, isApplied, mayHaveApplied, openGrants, revoke } from "./grants.js";
import { address, badge, button, card, fine, labelsOf, link, note, page, quoted, row, type Visit } from "./parts.js";

const REFRESH_MS = 3000;
/** The lists are read when the balance changes, and this often in case they change without it. */
const LISTS_REFRESH_MS = 60_000;
const [HISTORY_PAGE, HISTORY_MAX] = [20, 1000];

export async function home(visit: Visit): Promise<void> {
  const { client, account, network, signal } = visit;
  const [balance, standing] = [h("h1", "amount", "…"), h("p", { role: "status" }, "Checking")];
  const action = (href: string, name: "up" | "down" | "key", text: string) => link("action", href, icon(name), text);
  const actions = h(
    "nav",
    "",
    action("#send", "up", "Pay"),
    action("#receive", "down", "Receive"),
    action("#keys", "key", "Keys"),
  );
  const [held, subscriptions, history] = [new Section(visit, holds), new Section(visit, grants), activity(visit)];
  const top = h("div", "balance", h("p", "", "Balance"), balance, standing, actions);
  visit.show(page(top, held.element, subscriptions.element, history.element));

  const sections = [held, subscriptions, history];
  for (let seen = "", listedMs = 0; !signal.aborted && top.isConnected; await sleep(REFRESH_MS)) {
    if (document.hidden && seen) continue;
    try {
      const proved = await client.account(account.address, "finalized", signal);
      balance.textContent = money(network, proved.balance);
      standing.replaceChildren(icon("shield"), "Proved on this device");
      if (proved.balance !== seen) [seen, listedMs] = [proved.balance, 0];
    } catch (error) {
      standing.textContent = `${seen && "This may be out of date. "}${explain(error)}`;
    }
    const due = Date.now() > listedMs + LISTS_REFRESH_MS;
    if (due) listedMs = Date.now();
    for (const section of sections) if (due || section.failed) void section.refresh();
  }
}

/** Keeps what it last showed if it cannot be read again, and says so. */
class Section {
  readonly element = h("section");
  failed = false;
  #rows: Child[] = [];
  #reading = Promise.resolve();

  constructor(
    readonly visit: Visit,
    readonly read: (visit: Visit) => Promise<Child[]>,
  ) {}

  paint(rows: Child[], ...remarks: Child[]): void {
    this.#rows = rows;
    this.element.replaceChildren(...present([...rows, ...remarks]));
  }

  /** Readings take turns, so that an older one never replaces a newer. */
  refresh(): Promise<void> {
    this.failed = false;
    return (this.#reading = this.#reading.then(async () => {
      try {
        this.paint(await this.read(this.visit));
      } catch (error) {
        this.failed = true;
        console.warn(error);
        this.paint(this.#rows, fine(`${SUBJECTS.get(this.read) ?? "New activity"} could not be read just now.`));
      }
    }));
  }
}

const SUBJECTS = new Map([
  [holds, "Held money"],
  [grants, "Subscriptions"],
]);

const nameOf = (labels: Map<string, string>, account: string) => quoted(labels.get(account) ?? short(account));

/** Those that this browser has seen opened are proved one by one, so they show whatever the nodes list. */
async function ownHolds({ client, account, payments, signal }: Visit): Promise<OpenList<Hold>> {
  const [listed, all] = await Promise.all([client.holds(account.address, signal), payments.all()]);
  const isOwn = ({ owner }: Hold) => owner === account.address;
  const ended = all.filter(isApplied).flatMap(({ transfer }) => transfer.bundle?.steps.map(({ hold }) => hold) ?? []);
  const known = new Set([...ended, ...listed.open.map(({ id }) => id)]);
  const seen = all.filter(mayHaveApplied).flatMap(({ transfer }) => holdsOpenedBy(transfer));
  const unlisted = seen.filter((hold) => isOwn(hold) && !known.has(hold.id));
  const states = await Promise.all(unlisted.map((hold) => client.hold(hold, signal)));
  return { ...listed, open: [...listed.open.filter(isOwn), ...unlisted.filter((_, i) => states[i]!.open)] };
}

async function holds(visit: Visit): Promise<Child[]> {
  const { client, network, payments, signal } = visit;
  const [{ open: own, doubt }, nowMs] = await Promise.all([ownHolds(visit), client.now(signal)]);
  const labels = labelsOf(await payments.all());
  const holdRow = (hold: Hold) => {
    const [name, amount] = [nameOf(labels, hold.taker), money(network, hold.amount)];
    if (nowMs <= hold.deadline_ms)
      return row(badge("lock"), name, `Until ${moment(hold.deadline_ms)}`, h("strong", "sum", amount));
    return row(
      badge("lock"),
      name,
      `${amount}, no longer theirs to take`,
      button("small", () => takeBack(visit, hold), "Take back"),
    );
  };
  const total = money(
    network,
    own.reduce((sum, { amount }) => sum + BigInt(amount), 0n),
  );
  const list = [h("h2", "", "Held money", h("span", "", total)), card(...own.map(holdRow))];
  return [...(own.length > 0 ? list : []), doubt && doubtAbout("held money")];
}

function takeBack(visit: Visit, hold: Hold): Promise<void> {
  const hero = h(
    "div",
    "hero",
    h("p", "", "Take back held money"),
    h("h1", "amount", money(visit.network, hold.amount)),
  );
  const above = [hero, card(h("div", "party", row(badge("lock"), "It was held for", false), address(hold.taker)))];
  return propose(visit, {
    name: `return/${hold.id}`,
    harmlessTwice: true,
    verb: "Take it back",
    ifShort: [
      note(
        "info",
        "The fee is due first, and meanwhile nobody can take what is held. ",
        "Or let anyone pay it: save the hold's receipt from Activity, for them to run",
        address("larchmont hold return RECEIPT.json --key THEIR.key"),
      ),
    ],
    above,
    draft: { steps: [steps.return(hold)] },
  });
}

async function grants(visit: Visit): Promise<Child[]> {
  const { open, doubt } = await openGrants(visit);
  const [limited, labels] = [open.filter(({ grant }) => !isFull(grant)), labelsOf(await visit.payments.all())];
  const grantRow = (status: GrantStatus, cancels = true): HTMLElement => {
    const { grant } = status;
    const terms = `Up to ${money(visit.network, grant.limit!)} every ${period(grant)}, until ${day(endOf(grant))}`;
    const cancel = () =>
      revoke(visit, status, "Cancel this subscription?", "Cancel the subscription", [
        card(grantRow(status, false)),
        note("info", "They can take nothing more once this is proved. What you have paid is not returned."),
      ]);
    return row(
      badge("repeat"),
      nameOf(labels, grant.party ?? grant.keys[0]!),
      terms,
      cancels && button("small", cancel, "Cancel"),
    );
  };
  // A password's owner has had to save a code. A passkey's may have no other way in.
  const advice =
    "passkey" in visit.account &&
    limited.length === open.length &&
    card(row(badge("key", "warn"), "Add a spare key", "In case you lose your passkey", icon("next"), "#keys"));
  const list = [h("h2", "", "Subscriptions"), card(...limited.map((status) => grantRow(status)))];
  return [...(limited.length > 0 ? list : []), doubt && doubtAbout("subscriptions"), advice];
}

function activity(visit: Visit): Section {
  const { account, payments, signal } = visit;
  let limit = HISTORY_PAGE;
  const rows = async (): Promise<Child[]> => {
    const all = await payments.all();
    // Anyone can name this account in a bundle that is declined.
    const own = all.filter(
      ({ transfer, receipt }) => receipt?.outcome === "applied" || !receipt || transfer.payer === account.address,
    );
    const labels = labelsOf(all);
    const more = () => ((limit = Math.min(limit + HISTORY_PAGE, HISTORY_MAX)), section.refresh());
    const list = own.slice(0, limit).map((saved) => activityRow(visit, saved, labels));
    const empty = h("p", "empty", "Nothing yet. Scan a shop's code with your camera to pay.");
    return [
      h("h2", "", "Activity"),
      card(...list, list.length === 0 && empty),
      all.length >= limit && button("quiet", more, "Show more"),
    ];
  };
  const section = new Section(visit, () => payments.catchUp(limit, signal).then(rows));
  const repaint = async () => section.paint(await rows());
  void repaint();
  void payments
    .all()
    .then((all) => all.forEach((saved) => saved.receipt ?? payments.settle(saved).then(repaint, console.warn)));
  return section;
}

function activityRow({ account, network }: Visit, saved: Saved, labels: Map<string, string>): HTMLElement {
  const { id, transfer, receipt, timeMs } = saved;
  const effects = effectsOf(saved, account.address);
  const { verb, icon, other } = leadOf(effects) ?? { verb: "Fee", icon: "up", other: undefined };
  const [total, applied] = [totalOf(effects), receipt?.outcome === "applied"];
  const sum = total !== 0n && `${total < 0n ? "−" : "+"}${money(network, total < 0n ? -total : total)}`;
  const state = !receipt && Date.now() > transfer.expires_at_ms ? "Outcome unknown" : verb;
  const named = other !== undefined && icon !== "key";
  return row(
    applied ? badge(icon, total > 0n ? "good" : "") : receipt ? badge("cross", "bad") : badge("clock", "warn"),
    named ? nameOf(labels, other) : verb,
    `${named || state !== verb ? `${state} · ` : ""}${recentDay(timeMs)}`,
    sum && h("strong", `sum ${applied ? (total > 0n ? "good" : "") : receipt ? "void" : "open"}`, sum),
    `#payment/${id}`,
  );
}
