// A transfer's page: its way to finality, its fields, and its receipt.
import { find } from "./api.js";
import { summaryOf } from "./blocks.js";
import { stepFacts } from "./bundle.js";
import { h, show } from "./dom.js";
import { ago, date, memoText, money, seconds } from "./format.js";
import { badge, blockLink, card, empty, facts, fullLink, heading, reserved, steps } from "./parts.js";
import { receiptCard } from "./receipt.js";

function standing({ status, reason, would_decline }) {
  if (would_decline) return badge("bad", "Declined, not final");
  if (status === "rejected") return badge("bad", reason === "expired" ? "Expired" : "Declined");
  return (
    { finalized: badge("good", "Finalized"), included: badge("wait", "Not final") }[status] ?? badge("wait", "Pending")
  );
}

/** The steps before the receipt, which are the node's word. */
function way({ reason, final, block, would_decline }, summary, { handoff }) {
  const sent = { title: "Sent", detail: "Signed by its payer", state: "done" };
  if (reason === "expired") {
    return [
      sent,
      { title: "Not included", detail: "No block took it in time", state: "failed" },
      { title: "Expired", detail: "It can never be paid", state: "failed" },
    ];
  }
  const included = block
    ? { detail: ["In block ", blockLink(block), `, ${ago(block.time_ms, handoff.time_ms)}`], state: "done" }
    : { detail: "Waiting for a block", state: "now" };
  const tookMs = summary?.finalized_at_ms - block?.time_ms;
  const waiting =
    handoff.phase === "work" ? "Nothing is final before the handoff" : "Two thirds of the stake must vote";
  let last = { title: "Finalized", detail: waiting, state: block ? "now" : "ahead" };
  const queue = reason === "deposit_declined" ? ", or the stake queue had no place for it" : "";
  const why =
    reason === "bundle_declined"
      ? "A step could not be taken, so only the fee was paid"
      : `The payer could cover only the fee${queue}`;
  if (reason) last = { title: "Declined", detail: why, state: "failed" };
  else if (would_decline)
    last = { title: "Declined so far", detail: "The money has not moved. The block may be undone", state: "failed" };
  else if (final)
    last = { ...last, detail: tookMs >= 0 ? `${seconds(tookMs)} after its block` : "It never reverts", state: "done" };
  return [sent, { title: "Included", ...included }, last];
}

/** The SDK's, which is loaded once there is a memo to show. */
let unsalted = (memo) => memo;

function memo(transfer) {
  const [memo, payee] = [unsalted(transfer.memo), transfer.payee];
  const text = !reserved.has(payee) && memoText(memo);
  const remark = text ? "The payer's own words. Nobody has checked them." : "Bytes, in hex.";
  return [text ? h("p.memo", h("bdi", text)) : h("p.hash", memo), h("p.quiet", remark)];
}

/** Returns, as pairs for `facts`, whether each hold that an applied bundle opened is open still. */
async function holdFacts({ status, transfer }) {
  if (status !== "finalized" || !transfer?.bundle?.steps.some(({ kind }) => kind === "hold")) return [];
  const { holdsOpenedBy } = await import("./verifier.js");
  const read = ({ id, ...terms }) => find(`/v1/holds/${id}?${new URLSearchParams(terms)}`, "syncing");
  const holds = await Promise.all(holdsOpenedBy(transfer).map(read));
  return holds.map((now, i) => now && [holds.length > 1 ? `Hold ${i + 1} now` : "The hold now", holdState(now)]);
}

function holdState({ open, hold, block }) {
  if (!open) return "Ended: captured, released or returned";
  return block.time_ms > hold.deadline_ms ? "Overdue: anyone may return it" : "Open";
}

function fields(transfer, currency, holds) {
  if (!transfer) return empty("No block holds this transfer, and the node no longer has its fields.");
  const party = (address) => [
    fullLink("account", address),
    reserved.has(address) && [" ", badge("plain", reserved.get(address))],
  ];
  const moves = transfer.bundle
    ? [...stepFacts(transfer.bundle.steps, currency), ["Fee paid by", party(transfer.payer)]]
    : [
        ["Amount", h("b.amount", money(transfer.amount, currency))],
        ["From", party(transfer.payer)],
        ["To", party(transfer.payee)],
      ];
  return facts(
    ...moves,
    ...holds,
    ["Fee", money(transfer.fee, currency)],
    ["Reference", h("span.hash", transfer.reference)],
    unsalted(transfer.memo) && ["Memo", memo(transfer)],
    ["Valid until", date(transfer.expires_at_ms)],
  );
}

export function transfer(id = "") {
  const body = h("div.stack", heading("Transfer"));
  let status, summary, node;
  let holds = [];
  const receipt = receiptCard(id, () => draw());

  function draw() {
    // Once there is proof, the fields that are shown are the proved ones.
    const fieldsShown = receipt.proved?.transfer ?? status.transfer;
    show(
      body,
      heading("Transfer", standing(status), id),
      h(
        "section.card",
        { id: "way" },
        h("h2", "Its way to finality"),
        steps([...way(status, summary, node), receipt.step]),
      ),
      h("section.card", { id: "fields" }, fields(fieldsShown, node.handoff.currency, holds)),
    );
  }

  return {
    title: `Transfer ${id.slice(0, 8)}`,
    content: [body, receipt.element],
    async refresh(main) {
      node = main;
      if (!status?.final) {
        const next = await find(`/v1/transfers/${encodeURIComponent(id)}`, "unknown_transfer");
        summary = next?.final && next.block ? await summaryOf(next.block) : undefined;
        // The node drops an expired transfer's fields, and the proof of its expiry needs them.
        status = next && { transfer: status?.transfer, ...next };
      }
      if (status?.transfer?.memo) ({ unsalted } = await import("./verifier.js"));
      if (!status) {
        return show(
          body,
          heading("Transfer", badge("plain", "Unknown here"), id),
          card(
            "",
            empty(
              "This node knows no transfer with that id. That is no verdict: it may be on its way, or older than " +
                "this node's history. The page keeps asking. Its payer can safely send it again, to any node.",
            ),
          ),
        );
      }
      holds = await holdFacts(status);
      draw();
      if (status.final) await receipt.load(status);
    },
  };
}
