// An account's balance and its finalized history.
import { every, find, get } from "./api.js";
import { h, show, showUnlessAimedAt } from "./dom.js";
import { ago, memoText, money, number } from "./format.js";
import { openCards } from "./grant.js";
import { badge, blockLink, card, empty, heading, href, link, pager, reserved, table } from "./parts.js";

const pollMs = 2500;
const pageEntries = 25;

/** Has a row for each movement of money, and one for an entry that moved none of this account's. */
function rowsOf({ transfers, movements }) {
  return transfers.flatMap((entry) => {
    const own = movements.filter(({ cursor }) => cursor === entry.cursor).reverse();
    const told = own.some(({ kind }) => kind !== "fee") ? own : [{ id: entry.id }, ...own];
    return told.map((movement) => ({ ...movement, entry }));
  });
}

function what({ id, kind, entry }) {
  if (kind === "fee") return h("span.quiet", "Fee");
  return id ? link("transfer", id) : { fees: "Block's fees", withdrawal: "Withdrawal" }[entry.kind];
}

function details({ kind, amount, counterparty, reference, memo, sale, entry }, address) {
  if (!kind) return h("span.quiet", [...new Set(entry.steps?.map((step) => step.kind))].join(", "));
  if (!counterparty) return "";
  const named = ["hold", "capture", "release", "return", "refund"].includes(kind) ? `${kind}, ` : "";
  const under = entry.steps?.some((step) => step.under && step.from === address) ? "under a grant, " : "";
  const [order, text] = [sale?.reference ?? reference, memo && !reserved.has(counterparty) && memoText(memo)];
  return [
    h(
      "div",
      h("span.quiet", `${named}${under}${amount.startsWith("-") ? "to " : "from "}`),
      link("account", counterparty),
    ),
    sale && h("div", h("span.quiet", "for the sale "), link("transfer", sale.id)),
    text && h("div.note.memo", h("bdi", text)),
    order && h("div.note.hash.quiet", { title: "The order's reference" }, order),
  ];
}

function signed({ kind, amount, entry }, currency) {
  if (!kind) return entry.outcome === "declined" && badge("bad", "Declined");
  const debit = amount.startsWith("-");
  return h(debit ? "span" : "span.good", `${debit ? "−" : "+"}${money(amount.replace("-", ""), currency)}`);
}

function history(feed, address, cursor, { currency, time_ms: nowMs }) {
  if (!feed) return empty("An account's history lists what is final, and nothing is before the handoff.");
  const base = href("account", address);
  const gap = feed.history_missing;
  return [
    feed.transfers.length === 0
      ? empty(feed.has_more ? "Nothing in these blocks. There may be more in older ones." : "Nothing has moved.")
      : table(
          [
            ["What", what],
            ["With", (row) => details(row, address)],
            ["Block", ({ entry }) => blockLink(entry.block), "extra"],
            ["Change", (row) => signed(row, currency), "number"],
            ["Age", ({ entry }) => ago(entry.block.time_ms, nowMs), "number quiet extra"],
          ],
          rowsOf(feed),
        ),
    gap && empty(`This node's history begins at block ${number(gap.below_height)}. An archive has the rest.`),
    pager(cursor && ["← Newest", base], feed.has_more && ["Older →", `${base}/${feed.next_cursor}`]),
  ];
}

export function account(given = "", cursor) {
  const address = given.toLowerCase(); // As the node writes it. A QR code has it in upper case.
  const [balances, list] = [h("div.pair", { id: "balances" }), h("div", { id: "history" })];
  const open = h("div.stack", { id: "open" });
  const path = `/v1/accounts/${encodeURIComponent(address)}`;
  const from = cursor ? `&cursor=${encodeURIComponent(cursor)}` : "";
  const refresh = every(pollMs, async ({ handoff }) => {
    const [final, head] = await Promise.all([find(path, "no_finality_yet"), find(`${path}?at=head`, "syncing")]);
    const balance = (title, read, otherwise, remark) =>
      h(
        "section.card.stat",
        h("h2", title),
        h("b", read ? money(read.balance, handoff.currency) : "–"),
        h("p.quiet", read ? ["At block ", blockLink(read.block), remark] : otherwise),
      );
    show(
      balances,
      balance("Finalized balance", final, "Nothing is final yet"),
      balance(
        "Balance at the head",
        head,
        "Unknown while syncing",
        head?.block.hash !== final?.block.hash && ", which may be undone",
      ),
    );
    const feed = final && (await get(`${path}/transfers?order=newest&movements=true&limit=${pageEntries}${from}`));
    showUnlessAimedAt(list, card("History", history(feed, address, cursor, handoff)));
    const [grants, holds] = await Promise.all(
      ["grants", "holds"].map((what) => final && find(`${path}/${what}`, "syncing")),
    );
    if (grants && holds) showUnlessAimedAt(open, openCards(grants, holds, address, handoff.currency));
  });
  const title = reserved.get(address) ?? "Account";
  // Until the node has accepted it, the address is whatever the link's author chose to write.
  const shown = /^larch1[0-9a-z]{58}$/.test(address) && address;
  return { title, content: [heading(title, [], shown), balances, open, list], refresh };
}
