// What a transfer moves. A bundle has steps in place of a payee and an amount, and a plain transfer is shown as one step.
import { h } from "./dom.js";
import { count, date, money } from "./format.js";
import { grantTerms } from "./grant.js";
import { fullLink, link } from "./parts.js";

/** A mark moves no money (docs/bundles.md). It is a refund to oneself of a sale whose reference is "larchmont/once/1". */
const isMark = ({ from, to, amount, sale }) =>
  from === to && amount === "1" && sale?.endsWith("6c617263686d6f6e742f6f6e63652f31");

/** Takes a feed's entry, or a block's transfer. */
export function stepsOf({ payer, payee, amount, steps }) {
  if (!steps) return [{ kind: "pay", from: payer, to: payee, amount }];
  return steps.every(isMark) ? [{ ...steps[0], kind: "mark", amount: "0" }] : steps.filter((step) => !isMark(step));
}

/** Returns what changes hands. Money that is only held, or given back from a hold, does not. */
export const moved = (one) =>
  stepsOf(one).reduce(
    (sum, { kind, amount }) => (["hold", "release", "return"].includes(kind) ? sum : sum + BigInt(amount)),
    0n,
  );

/** These two fill a list's cells. */
export const payeeCell = (one) =>
  stepsOf(one).length > 1 ? count(stepsOf(one).length, "step") : link("account", stepsOf(one)[0].to);

export function amountCell(one, currency) {
  const [{ kind, amount }, ...more] = stepsOf(one);
  if (more.length > 0) return money(moved(one), currency);
  if (["grant", "revoke", "mark"].includes(kind)) return h("span.quiet", kind);
  return [kind !== "pay" && h("span.quiet", `${kind} `), money(amount, currency)];
}

/** Returns a bundle's steps as pairs for `facts`. */
export const stepFacts = (steps, currency) =>
  steps.flatMap((step, i) => [
    isMark(step)
      ? [
          `Step ${i + 1}: mark`,
          h("p.quiet", "It moves no money, and has the ledger decline a second payment of one payee and reference."),
        ]
      : [`Step ${i + 1}: ${step.kind}`, step.grant ? grantFacts(step, currency) : moneyFacts(step, currency)],
    step.under && [
      "Under a grant",
      grantTerms(step.under, currency),
      h("p.quiet", "Its keys signed, and not the account. Only a bundle that applied shows that the grant was real."),
    ],
  ]);

const grantFacts = ({ from, grant }, currency) => [
  h("p", h("span.quiet", "For "), fullLink("account", from)),
  grantTerms(grant, currency),
];

const moneyFacts = ({ from, to, amount, held, deadline_ms }, currency) => [
  h("p", h("b", money(amount, currency)), held && ` of a hold of ${money(held, currency)}`),
  h("p", h("span.quiet", held ? "Held by " : "From "), fullLink("account", from)),
  h("p", h("span.quiet", deadline_ms ? "For " : "To "), fullLink("account", to)),
  deadline_ms ? h("p.quiet", `Until ${date(deadline_ms)}`) : "",
];
