// The list of blocks, and a block's own page.
import { find, get } from "./api.js";
import { amountCell, moved, payeeCell } from "./bundle.js";
import { h, show, showUnlessAimedAt } from "./dom.js";
import { ago, count, date, money, number, seconds } from "./format.js";
import {
  badge,
  blockLink,
  card,
  empty,
  facts,
  fullLink,
  heading,
  href,
  kindLabel,
  link,
  pageOf,
  pager,
  table,
  viewBadge,
} from "./parts.js";

export const blockColumns = (nowMs) => ({
  height: ["Block", blockLink],
  view: ["Status", viewBadge],
  kind: ["Kind", kindLabel, "extra"],
  hash: ["Hash", (block) => link("block", block.hash), "extra"],
  fees: ["Fees to", (block) => link("account", block.fee_account), "extra"],
  transfers: ["Transfers", (block) => number(block.transfers), "number"],
  age: ["Age", (block) => ago(block.time_ms, nowMs), "number quiet"],
});

/** Returns a block of the head's chain without its body, or undefined. */
export async function summaryOf({ height, hash }) {
  const answer = await find(`/v1/headers?from=${height}`, "syncing");
  return answer?.blocks.find((block) => block.hash === hash);
}

export function blocks(from) {
  const list = h("div");
  return {
    title: "Blocks",
    content: [heading("Blocks"), list],
    async refresh({ handoff }) {
      const { blocks } = await get(`/v1/headers${from ? `?from=${encodeURIComponent(from)}` : ""}`);
      const oldest = blocks.at(-1)?.height ?? 0;
      showUnlessAimedAt(
        list,
        card(
          "",
          blocks.length
            ? table(Object.values(blockColumns(handoff.time_ms)), blocks)
            : empty(`This node's history begins at block ${number(handoff.sync.oldest_height)}.`),
          pager(
            from && ["← Newest", "#/blocks"],
            oldest > handoff.sync.oldest_height && ["Older →", href("blocks", oldest - 1)],
          ),
        ),
      );
    },
  };
}

function about(block, summary, { handoff }) {
  const total = (part, list) =>
    money(
      list.reduce((sum, one) => sum + part(one), 0n),
      handoff.currency,
    );
  const applied = block.transfers.filter((transfer) => transfer.outcome === "applied");
  return card(
    "",
    facts(
      ["Time", date(block.time_ms), h("span.quiet", ` · ${ago(block.time_ms, handoff.time_ms)}`)],
      summary?.finalized_at_ms && [
        "Final after",
        seconds(summary.finalized_at_ms - block.time_ms),
        h("span.quiet", " · at this node"),
      ],
      ["Moved", total(moved, applied), h("span.quiet", ` · in ${count(applied.length, "transfer")}`)],
      ["Fees", total(({ fee }) => BigInt(fee), block.transfers)],
      ["Fees to", fullLink("account", block.fee_account)],
      block.height > 0 && ["Parent", fullLink("block", block.parent_hash)],
      [`State root after block ${block.state_height ?? block.height}`, h("span.hash", block.state_root)],
      block.kind === "work" && ["Total work", number(block.total_work)],
    ),
  );
}

const neighbours = (block, { handoff }) =>
  pager(
    block.height > 0 && ["← Parent", href("block", block.view === "finalized" ? block.height - 1 : block.parent_hash)],
    block.view !== "orphaned" && block.height < handoff.sync.height && ["Next →", href("block", block.height + 1)],
  );

function contents(block, page, currency) {
  const [rows, links] = pageOf(block.transfers, page, href("block", block.hash));
  const payee = ["To", payeeCell, "extra"];
  const amount = (one) => [one.outcome === "declined" && badge("bad", "Declined"), " ", amountCell(one, currency)];
  return [
    card(
      count(block.transfers.length, "transfer"),
      rows.length === 0
        ? empty("The block is empty.")
        : table(
            [
              ["Transfer", (one) => link("transfer", one.id)],
              ["From", (one) => link("account", one.payer), "extra"],
              payee,
              ["Amount", amount, "number"],
              ["Fee", (one) => money(one.fee, currency), "number extra quiet"],
            ],
            rows,
          ),
      links,
    ),
    block.withdrawals.length > 0 &&
      card(
        "Paid out of the staking account",
        table([payee.slice(0, 2), ["Amount", amount, "number"]], block.withdrawals),
      ),
  ];
}

export function block(name = "", page) {
  const body = h("div.stack", heading("Block"));
  let block, summary;
  return {
    title: `Block ${name.slice(0, 12)}`,
    content: [body],
    async refresh(main) {
      // A block can be megabytes, so it is fetched again only when it has left the head's chain or come back.
      const mayMove = block && block.view !== "finalized";
      if (mayMove) summary = await summaryOf(block);
      const moved = mayMove && (block.view === "orphaned" ? summary : !summary);
      if (!block || moved) {
        block = await get(`/v1/blocks/${encodeURIComponent(name)}`);
        summary = await summaryOf(block);
      }
      block.view = summary?.view ?? block.view;
      const isTerminal = block.hash === main.handoff.terminal?.hash;
      const kind = isTerminal ? badge("wait", "Terminal: the last mined block") : badge("plain", kindLabel(block));
      show(
        body,
        heading(`Block ${number(block.height)}`, [viewBadge(block), kind, neighbours(block, main)], block.hash),
        about(block, summary, main),
        contents(block, page, main.handoff.currency),
      );
    },
  };
}
