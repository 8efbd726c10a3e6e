// An account's balance and its finalized history.
import { every, find, get } from "./api.js";
import { change, stepsOf } from "./bundle.js";
import { h, show, showUnlessAimedAt } from "./dom.js";
import { ago, count, money, number } from "./format.js";
import { openCards } from "./grant.js";
import { badge, blockLink, card, empty, heading, href, link, pager, reserved, table } from "./parts.js";

const pollMs = 2500;
const pageEntries = 25;

function history(feed, address, cursor, { currency, time_ms: nowMs }) {
  if (!feed) return empty("An account's history lists what is final, and nothing is before the handoff.");
  const what = (entry) =>
    entry.id ? link("transfer", entry.id) : { fees: "Block's fees", withdrawal: "Withdrawal" }[entry.kind];
  const other = (entry) => {
    const own = stepsOf(entry).filter(({ from, to }) => from === address || to === address);
    if (!entry.payer || own.length !== 1)
      return entry.payer && (own.length ? count(own.length, "step") : "Paid its fee");
    const [{ kind, from, to, grant, under }] = own;
    if (grant && from === to) return h("span.quiet", kind);
    const way = `${kind === "pay" ? "" : `${kind}, `}${under ? "under a grant, " : ""}${from === address ? "to " : "from "}`;
    return [h("span.quiet", way), link("account", from === address ? to : from)];
  };
  const signed = (entry) => {
    const by = change(entry, address);
    const text = `${by < 0n ? "−" : "+"}${money(by < 0n ? -by : by, currency)}`;
    return [entry.outcome === "declined" && badge("bad", "Declined"), " ", h(by > 0n ? "span.good" : "span", text)];
  };
  const base = href("account", address);
  const gap = feed.history_missing;
  return [
    feed.transfers.length === 0
      ? empty(feed.has_more ? "Nothing in these blocks. There may be more in older ones." : "Nothing has moved.")
      : table(
          [
            ["What", what],
            ["With", other, "extra"],
            ["Block", (entry) => blockLink(entry.block), "extra"],
            ["Change", signed, "number"],
            ["Age", (entry) => ago(entry.block.time_ms, nowMs), "number quiet"],
          ],
          feed.transfers,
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
    const feed = final && (await get(`${path}/transfers?order=newest&limit=${pageEntries}${from}`));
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
