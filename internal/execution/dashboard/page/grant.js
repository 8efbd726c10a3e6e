// Grants, by which other keys act for an account.
import { h } from "./dom.js";
import { count, date, money, span } from "./format.js";
import { badge, card, empty, fullLink, link, table } from "./parts.js";

const monthMs = 2_629_746_000;

const keysOf = ({ keys, threshold }, linkTo) => [
  keys.length > 1 && h("p.quiet", `${threshold} of these ${keys.length} keys`),
  keys.map((key) => h("p", linkTo("account", key))),
];

function powers({ kinds, party, limit, start_ms = 0, period_ms, periods }, currency, linkTo) {
  if (!kinds) return badge("wait", "Anything with the account");
  const each = period_ms === monthMs ? "a month" : span(period_ms);
  return [
    h("p", `${kinds.join(", ")}, up to `, h("b", money(limit, currency)), ` in each period of ${each}`),
    party && h("p", h("span.quiet", "Only with "), linkTo("account", party)),
    h("p.quiet", `${count(periods, "period")} from ${date(start_ms)}`),
  ];
}

/** Returns a grant's terms, for a step's facts. */
export const grantTerms = (grant, currency) => [
  grant.keys.length === 1 && h("p.quiet", "This key"),
  keysOf(grant, fullLink),
  h("p.quiet", "may do"),
  powers(grant, currency, fullLink),
];

/** Returns the cards of an account's open grants and holds. One that has none has no card. */
export function openCards({ grants, next_cursor, history_missing }, held, address, currency) {
  const remarks = (more, gap) => [
    more && empty("There are more, which the API lists."),
    gap && empty("This node has not read every block, so older ones may be missing."),
  ];
  const grantColumns = [
    ["Keys", ({ grant }) => keysOf(grant, link)],
    ["May do", ({ grant }) => powers(grant, currency, link)],
    ["Left now", ({ period }) => (period ? money(period.left, currency) : "–"), "number extra"],
  ];
  const holdColumns = [
    [
      "With",
      ({ owner, taker }) => [
        h("span.quiet", owner === address ? "for " : "from "),
        link("account", owner === address ? taker : owner),
      ],
    ],
    ["Until", ({ deadline_ms }) => date(deadline_ms), "extra"],
    ["Amount", ({ amount }) => money(amount, currency), "number"],
  ];
  return [
    grants.length > 0 && card("Open grants", table(grantColumns, grants), remarks(next_cursor, history_missing)),
    held.holds.length > 0 &&
      card("Open holds", table(holdColumns, held.holds), remarks(held.next_cursor, held.history_missing)),
  ];
}
