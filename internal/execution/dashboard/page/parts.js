// The pieces that several views are made of.
import { h } from "./dom.js";
import { number, sentence } from "./format.js";

/** The two accounts that nobody owns. */
export const reserved = new Map([
  ["larch1d3shycmgd4hkuap0v93kxmm4de6z7um5v94kjmn89amrztesxqestcqzka", "Staking account"],
  ["larch1d3shycmgd4hkuap0v93kxmm4de6z7cn4wfh8gtmkxyhnqvpsxqcq4w8ncr", "Burn account"],
]);

export const href = (kind, name) => `#/${kind}/${encodeURIComponent(name)}`;

/** Anyone can make an address whose ends match another's, so only lists shorten one. */
const short = (name) => `${name.slice(0, name.startsWith("larch1") ? 10 : 6)}…${name.slice(-4)}`;

export const fullLink = (kind, name) => h("a.hash", { href: href(kind, name) }, name);
export const link = (kind, name) =>
  h("a.hash.short", { href: href(kind, name), title: name }, reserved.get(name) ?? short(name));

/** Only a finalized block is named for good by its height. */
export const blockHref = (block) => href("block", block.view === "finalized" ? block.height : block.hash);
export const blockLink = (block) => h("a", { href: blockHref(block) }, number(block.height));

export const badge = (tone, text) => h(`span.badge.${tone}`, text);
export const viewBadge = ({ view }) =>
  ({ finalized: badge("good", "Finalized"), head: badge("wait", "Not final") })[view] ?? badge("bad", "Orphaned");
export const kindLabel = ({ kind }) => (kind === "work" ? "Mined" : "Staked");

export const card = (title, ...content) => h("section.card", title && h("h2", title), content);
export const empty = (...text) => h("p.empty", text);
export const failure = (error) => empty(prose(sentence(error.message)));

/** The node puts what to type between backticks. */
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? h("code", part) : part));

export const heading = (title, badges, name) =>
  h("div.heading", h("div.title", h("h1", title), badges), name && h("p.hash.quiet", name));

/** Lists [label, value] pairs, and skips those that are false. */
export const facts = (...pairs) =>
  h(
    "dl",
    pairs.filter(Boolean).map(([label, ...value]) => h("div", h("dt", label), h("dd", value))),
  );

/**
 * A column is [label, cell, classes]. The class "number" aligns it right, and "extra" hides it on a phone, where
 * its row's link leads to the rest.
 */
export function table(columns, rows) {
  const cell = (tag, classes, content) => h(tag, { class: classes, scope: tag === "th" && "col" }, content);
  return h(
    "div.scroll",
    h(
      "table",
      h(
        "thead",
        h(
          "tr",
          columns.map(([label, , classes]) => cell("th", classes, label)),
        ),
      ),
      h(
        "tbody",
        rows.map((row) =>
          h(
            "tr",
            columns.map(([, value, classes]) => cell("td", classes, value(row))),
          ),
        ),
      ),
    ),
  );
}

/** Shows steps in order. Each is {title, detail, state}, and the state is done, now, failed or ahead. */
export const steps = (list) =>
  h(
    "ol.steps",
    list.map(({ title, detail, state }) =>
      h(
        "li",
        { class: state, "aria-current": state === "now" && "step" },
        h("b", title, state === "ahead" && h("span.unseen", " (not yet)")),
        h("span.quiet", detail),
      ),
    ),
  );

/** Links to other pages of a list. Each is [label, href], or false. */
export const pager = (...links) =>
  h(
    "nav.pager",
    { "aria-label": "Pages" },
    links.filter(Boolean).map(([label, href]) => h("a.button", { href }, label)),
  );

/** Returns one page of a long list, and the pager for it. The page's number follows the base in the address. */
export function pageOf(list, text, base) {
  const size = 100;
  const last = Math.max(Math.ceil(list.length / size), 1);
  const page = Math.min(Math.max(parseInt(text, 10) || 1, 1), last);
  const links = pager(
    page > 1 && ["← Previous 100", `${base}/${page - 1}`],
    page < last && ["Next 100 →", `${base}/${page + 1}`],
  );
  return [list.slice((page - 1) * size, page * size), links];
}
