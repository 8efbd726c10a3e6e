// Opens a link. All of it is a stranger's: the page shows what would be signed, and says which words nobody vouches for.
import { BURN_ADDRESS, STAKING_ADDRESS } from "../../src/address.js";
import {
  accept,
  formatRequest,
  NotWholeError,
  paidTowards,
  parseRequest,
  type Grant,
  type PaymentRequest,
} from "../../src/index.js";
import { ensureRoomForSalt } from "../../src/salt.js";
import { memoOf } from "../../src/transfer.js";
import { h, Refusal, type Child } from "../dom.js";
import { stepsOf } from "../effects.js";
import { savedOf, type Saved } from "../payments.js";
import type { Site } from "../site.js";
import { day, endOf, memoText, moment, money, period, readMoney, short } from "../words.js";
import { propose } from "./confirm.js";
import {
  address,
  avatar,
  badge,
  cannotTell,
  card,
  field,
  labelsOf,
  line,
  note,
  problem,
  quoted,
  row,
} from "./parts.js";
import type { Visit } from "./parts.js";
import { paymentPage } from "./payment.js";

function read({ chainId }: Site, text: string): PaymentRequest {
  let request: PaymentRequest;
  try {
    request = parseRequest(chainId, text);
    if (request.reference) ensureRoomForSalt(memoOf(request));
    // Only a request with a reference is dated, and the reference comes later in the link.
    else if (request.issuedMs !== undefined) throw new Error("the link is cut off");
  } catch (error) {
    console.warn(error);
    throw new Refusal(`${whyRefused((error as Error).message)} Nothing was paid.`);
  }
  if (request.payee === STAKING_ADDRESS)
    throw new Refusal("This link would stake money, which the wallet does not do.");
  if ([request, ...(request.splits ?? [])].some(({ payee }) => payee === BURN_ADDRESS))
    throw new Refusal("This link would destroy money, which the wallet does not do.");
  return request;
}

/** The SDK's own message may quote the link. */
function whyRefused(message: string): string {
  if (message.startsWith("the request asks for a full grant"))
    return "This link asks for full control of your wallet. No honest shop does that.";
  if (message.startsWith("the request asks for a grant"))
    return "This link asks for more control of your money than a subscription needs.";
  if (message.startsWith("the request is for chain")) return "This link is for another network.";
  return "This link is damaged, or is not a payment request. Ask for a new one.";
}

const costOf = ({ amount, splits = [] }: PaymentRequest) =>
  amount === "any" ? undefined : splits.reduce((sum, split) => sum + BigInt(split.amount), BigInt(amount));

/** For someone who has no wallet yet. */
export function requestSummary(site: Site, text: string): HTMLElement {
  const request = read(site, text);
  const [{ payee, label }, cost] = [request, costOf(request)];
  const asks = cost === undefined ? "asks for a payment" : `asks for ${money(site.network, cost)}`;
  return card(row(avatar(payee, label), quoted(label ?? short(payee)), asks));
}

export async function requestPage(visit: Visit, text: string): Promise<void> {
  const { account, network, payments, chainId } = visit;
  const request = read(visit, text);
  const { payee, reference, label, memo, grant, holdUntilMs } = request;
  if (payee === account.address) throw new Refusal("This is your own request. Give it to whoever is to pay you.");
  const cost = costOf(request);
  const amount = field(`Amount${network.currency ? ` in ${network.currency.unit}` : ""}`, { inputMode: "decimal" });
  const orderFor = (amount: bigint | string) => accept({ ...request, amount }, account.address);
  const complete = () => orderFor(readMoney(network, amount.input.value));
  const action = grant ? "Subscribe and pay" : holdUntilMs === undefined ? "Pay" : "Hold";
  const heading = h("h1", cost === undefined ? "" : "amount", cost === undefined ? "How much?" : money(network, cost));
  const intro = grant
    ? "Subscription, first payment"
    : holdUntilMs === undefined
      ? "Payment request"
      : "Request to hold";
  // As for the command, a reference is one payment whatever else its link says. A link with none is one until it is repeated on purpose.
  const name = reference ? `reference/${payee}/${reference}` : formatRequest(chainId, request);
  let knownUnpaid = false;
  await propose(visit, {
    name,
    repeatable: !reference,
    label,
    request: text,
    verb: action,
    namesAmount: true,
    above: [
      h("div", "hero", h("p", "", intro), heading),
      cost === undefined && amount.element,
      ...payees(visit, request, await payments.all()),
      grant && subscriptionTerms(visit, grant, cost),
      holdUntilMs !== undefined && holdTerms(holdUntilMs),
    ],
    lines: [memo !== undefined && line("Public note", quoted(memoText(memo)))],
    draft: orderFor(cost === undefined ? 1n : request.amount),
    complete: cost === undefined ? complete : undefined,
    settledElsewhere: (askAgain) => isOver(visit, request, text, knownUnpaid, () => ((knownUnpaid = true), askAgain())),
    remark: ({ transfer }) =>
      !!reference &&
      paidTowards(request, transfer) < (cost === undefined ? 1n : BigInt(request.amount)) &&
      note("warn", "This link asks for more than you sent for the same order. If more is due, ask for a new link."),
  });
}

/** Case, spaces, punctuation and invisible characters make no other name. */
const skeleton = (name: string) =>
  name
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[^\p{L}\p{N}\p{So}]|\p{DI}/gu, "");

function payees(
  { network, account: own }: Visit,
  { payee, label, amount, splits = [] }: PaymentRequest,
  all: Saved[],
): Child[] {
  const labels = labelsOf(all);
  // The history also has what others sent, and anyone can name both accounts in one bundle.
  const paidBefore = all
    .filter(({ receipt }) => receipt?.outcome === "applied")
    .flatMap(({ transfer }) => stepsOf(transfer))
    .some(
      ({ kind, from, to, under }) => ["pay", "hold"].includes(kind) && from === own.address && to === payee && !under,
    );
  const sameName = (other?: string) => !!label && !!other && skeleton(other) === skeleton(label);
  const isNamesake = !sameName(labels.get(payee)) && [...labels.values()].some(sameName);
  const share = (amount: bigint | string) => splits.length > 0 && h("strong", "sum", money(network, amount));
  const party = (account: string, name: string | undefined, detail: string, amount: bigint | string) =>
    h(
      "div",
      "party",
      row(avatar(account, name), quoted(name ?? "No name given"), detail, share(amount)),
      address(account),
    );
  const standing = paidBefore
    ? "You have paid this address before"
    : label
      ? "New to you. Name not verified"
      : "New to you";
  const earlierName = labels.get(payee);
  return [
    card(
      party(payee, label ?? earlierName, standing, amount),
      ...splits.map((split) => party(split.payee, labels.get(split.payee), "Is paid too", split.amount)),
    ),
    isNamesake &&
      note("warn", "You have paid this name before, but at another address. Check with them before you pay."),
    !!label &&
      !!earlierName &&
      !sameName(earlierName) &&
      note("warn", "This address used to call itself ", quoted(earlierName)),
  ];
}

function subscriptionTerms({ network }: Visit, grant: Grant, first: bigint | undefined): HTMLElement {
  const [limit, startMs] = [BigInt(grant.limit!), grant.start_ms ?? 0];
  return card(
    row(
      badge("repeat"),
      `Then up to ${money(network, limit)} every ${period(grant)}`,
      "They take it without asking. Cancel here at any time",
    ),
    limit > (first ?? 0n) && note("warn", "Later payments can be larger than this one."),
    line("Starting", startMs > Date.now() ? day(startMs) : "At once"),
    line("Ending", day(endOf(grant))),
    line("At most, in all of those", money(network, limit * BigInt(grant.periods!))),
  );
}

function holdTerms(untilMs: number): HTMLElement {
  const detail = "They can take some or all of it until then. After that you can take back what is still held";
  return card(row(badge("lock"), `Held until ${moment(untilMs)}`, detail));
}

/** It throws if the nodes are away, and then nothing is signed. */
async function isOver(
  visit: Visit,
  request: PaymentRequest,
  text: string,
  knownUnpaid: boolean,
  vouch: () => unknown,
): Promise<boolean> {
  const { client, signal } = visit;
  // The payer's word excuses only the history that is missing. Someone may pay while the form is open.
  const unlisted = knownUnpaid ? [] : undefined;
  const tooOld = (error: unknown) => (error instanceof NotWholeError ? unlisted : Promise.reject(error));
  const [found, nowMs] = await Promise.all([client.paymentsOf(text, signal).catch(tooOld), client.now(signal)]);
  const endMs = Math.min(request.expiresMs ?? Infinity, request.holdUntilMs ?? Infinity);
  if (found?.[0])
    void paymentPage(visit, { ...savedOf(found[0].receipt), label: request.label }, { earlier: true, ofRequest: true });
  else if (nowMs >= endMs) {
    // This device's clock may be fast, so only a block can say so.
    const { block } = await client.account(visit.account.address, "finalized", signal);
    if (block.time_ms < endMs) throw new Refusal("This request is about to expire, or this device's clock is ahead.");
    visit.show(problem("This request has expired", "Nothing was paid just now. Ask for a new one."));
  } else if (!found) {
    const why = "The network cannot show whether it was, so nothing was sent. Ask for a new link, or try again later.";
    visit.show(cannotTell(visit, "This may be paid already", why, vouch));
  } else return false;
  return true;
}
