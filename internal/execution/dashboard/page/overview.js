// The front page: where the handoff stands, the forks, and the last minutes.
import { every, find, get } from "./api.js";
import { blockColumns } from "./blocks.js";
import { amountCell, payeeCell } from "./bundle.js";
import { charts } from "./charts.js";
import { h, show, showUnlessAimedAt } from "./dom.js";
import { ago, count, number, percent, sentence, span } from "./format.js";
import { latency } from "./latency.js";
import { blockLink, card, empty, failure, link, prose, table } from "./parts.js";
import { tree } from "./tree.js";

const listRows = 6;
const slowPollMs = 2500;
/** Finality takes a few seconds, so after this long the headline stops saying that all is well. */
const finalityLateMs = 60_000;
const phases = { work: "Mining", handoff: "Handoff", staked: "Staked" };

function headline({ status, handoff }) {
  const { work, time_ms: nowMs } = handoff;
  if (handoff.warning) return "The network has switched to stake without this node, its peers say.";
  if (handoff.rules === "legacy") return "On the old rules: this node will not follow the handoff.";
  const sinceFinalityMs = nowMs - status.finalized?.time_ms;
  if (sinceFinalityMs > finalityLateMs) return `The newest block that is final here is ${span(sinceFinalityMs)} old.`;
  if (handoff.phase === "staked") {
    return (
      `Mining ended${handoff.terminal ? ` at block ${number(handoff.terminal.height)}` : ""}. ` +
      "Validators finalize every payment."
    );
  }
  if (handoff.phase === "handoff") return "A terminal block has been mined. Waiting for the first finality.";
  if (handoff.terminal_hash)
    return `Mining will end at block ${handoff.terminal_hash.slice(0, 8)}, which this node is fetching.`;
  // A node that is behind cannot tell miners who have quit from blocks that it has not been given.
  if (handoff.sync.syncing) return "This node is not at the head of the chain.";
  if (work.stalled) return `Nothing has been mined for ${span(nowMs - work.last_block_ms)}.`;
  if (work.expected_at_ms) return `The handoff is about ${span(work.expected_at_ms - nowMs)} away.`;
  return "Mining, with no handoff in sight. Nothing is final.";
}

function hero(node) {
  const { work, threshold, phase, warning } = node.handoff;
  const counting = threshold && phase === "work" && !warning;
  return [
    h(
      "div.title",
      h("h1", { id: "headline" }, headline(node)),
      !warning &&
        h(
          "ol",
          { id: "phases", "aria-label": "Phase" },
          Object.entries(phases).map(([name, label]) => h("li", { "aria-current": name === phase && "step" }, label)),
        ),
    ),
    counting && h("progress", { "aria-label": "Work against the threshold", value: work.total_work / threshold }),
    !warning &&
      h(
        "p.quiet",
        { id: "work" },
        `Total work ${number(work.total_work)}${threshold ? ` of ${number(threshold)}` : ""}. `,
        `${work.old_rules_blocks} of the last ${work.sample_blocks} mined blocks were made on the old rules.`,
      ),
  ];
}

/** Returns a word for the node's state, the details, and whether it is bad. */
function state({ down, handoff }) {
  if (down) return ["Not answering", "", true];
  const { sync, consensus, peers } = handoff;
  if (handoff.warning) return ["Left behind", "It may be on a shadow chain", true];
  if (handoff.rules === "upgraded" && !consensus?.up)
    return ["No consensus", "Its consensus process is not running", true];
  if (consensus?.mismatch) return ["Misconfigured", consensus.mismatch, true];
  if (["plan", "halted"].includes(sync.cause)) return ["Not serving", "The warning above says why", true];
  if (sync.syncing) {
    const done = sync.snapshot_share || (sync.target_height ? sync.height / sync.target_height : 0);
    return [done ? `Syncing, ${percent(done, 1)}` : "Syncing", prose(sentence(sync.reason ?? "")), true];
  }
  const odd = [
    peers.old_rules && `${peers.old_rules} on the old rules`,
    peers.differing.length && `${peers.differing.length} with other settings`,
  ];
  return ["At the head", [count(peers.total, "peer"), ...odd.filter(Boolean)].join(", "), false];
}

function stats(node) {
  const { status, handoff } = node;
  const stat = (id, title, value, text, bad) =>
    h("section.card.stat", { id }, h("h2", title), h(bad ? "b.bad" : "b", value), h("p.quiet", text));
  const blockStat = (id, title, block, otherwise) =>
    stat(id, title, block ? blockLink(block) : "–", block ? ago(block.time_ms, handoff.time_ms) : otherwise);
  const { total_stake: total, online_stake: online, signalled_stake: signalled, validators } = handoff.consensus ?? {};
  const settings = handoff.phase === "work" && total > 0 ? `; ${percent(signalled, total)} have these settings` : "";
  return [
    blockStat("head", "Head", status.head, "Unknown while syncing"),
    blockStat("finalized", "Finalized", status.finalized, "Nothing is final here yet"),
    total > 0
      ? stat(
          "stake",
          "Stake online",
          percent(online, total),
          count(validators, "validator") + settings,
          3n * BigInt(online) < 2n * BigInt(total),
        )
      : stat("stake", "Stake online", "–", "No beacon chain here"),
    stat("sync", node.url === location.origin ? "This node" : `Node ${new URL(node.url).host}`, ...state(node)),
  ];
}

function nodeTable(main, nodes) {
  const name = (block) => (block ? [`${number(block.height)} `, h("span.hash.quiet", block.hash.slice(0, 8))] : "–");
  const standing = (node) => {
    // A node on the old rules cannot know this of itself.
    const inShadow =
      node.status?.rules === "legacy" && node.handoff?.sync.height > (main.handoff.terminal?.height ?? Infinity);
    const [text, , bad] = inShadow ? ["On a shadow chain", "", true] : state(node);
    return h(bad ? "span.bad" : "span", text);
  };
  return card(
    "Nodes",
    table(
      [
        ["Node", ({ url }) => url.replace("http://", "")],
        ["Rules", ({ status }) => status?.rules ?? "–", "extra"],
        ["State", standing],
        ["Head", ({ status }) => name(status?.head), "extra"],
        ["Finalized", ({ status }) => name(status?.finalized), "extra"],
        ["Terminal block", ({ status }) => [name(status?.terminal), status?.terminal?.settled && ", settled"], "extra"],
        ["Validators", ({ handoff }) => handoff?.consensus?.active_keys ?? "–", "number extra"],
      ],
      nodes,
    ),
  );
}

function latestBlocks({ handoff, blocks }) {
  const latest = blocks
    .filter((block) => block.view !== "orphaned")
    .slice(-listRows)
    .reverse();
  if (latest.length === 0) return empty("A node lists its blocks once it is at the head.");
  const columns = blockColumns(handoff.time_ms);
  return table([columns.height, columns.view, columns.transfers, columns.age], latest);
}

async function latestTransfers({ handoff }) {
  // Each block's fees are an entry too, so up to half of the entries are not transfers.
  const feed = await find(`/v1/feed?order=newest&limit=${2 * listRows}`, "no_finality_yet");
  const transfers = feed?.transfers.filter((entry) => entry.id).slice(0, listRows);
  if (!transfers?.length) return empty(feed ? "There have been none lately." : "Nothing is final before the handoff.");
  return table(
    [
      ["Transfer", (entry) => link("transfer", entry.id)],
      ["To", payeeCell, "extra"],
      ["Amount", (entry) => (entry.outcome === "applied" ? amountCell(entry, handoff.currency) : "Declined"), "number"],
      ["Age", (entry) => ago(entry.block.time_ms, handoff.time_ms), "number quiet"],
    ],
    transfers,
  );
}

export function overview() {
  const top = h("div.hero", h("h1", "Asking the node…"));
  const [figures, plots, others] = [h("div.stats"), h("div.charts"), h("div", { id: "nodes" })];
  const [waits, strip, blocks, transfers] = [
    h("div", { id: "latency" }),
    h("div", { id: "tree" }),
    h("div", { id: "blocks" }),
    h("div", { id: "transfers" }),
  ];
  const legend = h(
    "p.legend",
    ["mined", "terminal", "staked", "shadow"].map((look) => h(`span.key.${look}`, look)),
    h("span", "solid: finalized"),
  );
  let around; // The blocks about the terminal block, which stay in the picture when the node's tree has moved on.

  const refreshSlowly = every(slowPollMs, (main) =>
    Promise.all([
      get("/v1/activity").then(
        (activity) => show(plots, charts(activity)),
        () => {},
      ),
      latestTransfers(main)
        .catch(failure)
        .then((list) => showUnlessAimedAt(transfers, list)),
    ]),
  );
  return {
    title: "Overview",
    content: [
      top,
      h("section.card", h("div.title", h("h2", "The chain and its forks"), legend), strip),
      figures,
      plots,
      h("div.pair", card("Latest blocks", blocks), card("Latest finalized transfers", transfers)),
      waits,
      others,
    ],
    async refresh(main, nodes) {
      show(top, hero(main));
      show(figures, stats(main));
      showUnlessAimedAt(waits, latency(main.handoff.consensus ?? {}));
      show(others, nodes.length > 1 && nodeTable(main, nodes));
      const { terminal } = main.handoff;
      if (!around && terminal?.settled && main.status.finalized?.height > terminal.height + 8) {
        around = (await get(`${main.url}/v1/headers?from=${terminal.height + 8}`).catch(() => ({}))).blocks;
      }
      showUnlessAimedAt(strip, tree(main, nodes, around ?? [], strip.clientWidth));
      showUnlessAimedAt(blocks, latestBlocks(main));
      await refreshSlowly(main);
    },
  };
}
