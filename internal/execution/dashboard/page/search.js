// Works out what a query names, and goes there.
import { find } from "./api.js";
import { h, show } from "./dom.js";
import { card, empty, heading, href } from "./parts.js";

async function resolve(query) {
  const text = query
    .toLowerCase()
    .replace(/^(0x|#|larchmont:)/, "")
    .replace(/\?.*/, "");
  if (text.startsWith("larch1")) return href("account", text);
  if (/^[0-9a-f]{96}$/.test(text)) return href("validator", text);
  if (/^[0-9a-f]{64}$/.test(text)) {
    // A transfer that the node does not know may be on its way, and its page waits for it.
    const block = await find(`/v1/blocks/${text}`, "unknown_block", "history_unavailable", "syncing");
    return href(block ? "block" : "transfer", text);
  }
  const height = text.replaceAll(",", "");
  return /^(\d{1,19}|head|finalized)$/.test(height) ? href("block", height) : undefined;
}

export function search(query = "") {
  const result = h("div", card("", empty("Searching…")));
  return {
    title: "Search",
    content: [heading("Search"), result],
    async refresh() {
      const found = await resolve(query);
      if (found && result.isConnected) return location.replace(found);
      show(
        result,
        card(
          "",
          empty(
            "That is not a block's height or hash, a transfer's id (64 hex digits), " +
              "an address (larch1…) or a validator's key (96 hex digits).",
          ),
        ),
      );
    },
  };
}
