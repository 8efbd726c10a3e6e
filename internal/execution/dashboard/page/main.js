import { drawTree } from "./tree.js";

const pollMs = 1000;
const urls = [...new Set([location.origin, ...(new URLSearchParams(location.search).get("nodes")?.split(",") ?? [])])];

const byId = (id) => document.getElementById(id);
const number = (text) => BigInt(text).toLocaleString("en");
const percent = (part, whole) => `${Math.floor((100 * Number(part)) / Number(whole))}%`;
const name = (block) => (block ? `${block.height} · ${block.hash.slice(0, 8)}` : "–");

function span(ms) {
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [size, unit] = units.find(([size]) => ms >= 2000 * size) ?? [1, "s"];
  return `${Math.max(Math.round(ms / 1000 / size), 0)} ${unit}`;
}

async function get(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(3000) });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.detail), { code: answer.code });
  return answer;
}

async function observe(url) {
  try {
    const [status, handoff, tree] = await Promise.all([
      get(`${url}/v1/status`), get(`${url}/v1/handoff`), get(`${url}/v1/tree`).catch(() => ({ blocks: [] })),
    ]);
    return { url, status, handoff, blocks: tree.blocks };
  } catch {
    return { url, down: true, blocks: [] };
  }
}

function headline({ handoff }) {
  if (handoff.rules === "legacy") return "On the old rules: this node will not follow the handoff.";
  if (handoff.phase === "staked") return `Mining ended at block ${handoff.terminal.height}. Validators finalize every payment.`;
  if (handoff.phase === "handoff") return "A terminal block has been mined. Waiting for the first finality.";
  if (handoff.work.stalled) return `Nothing has been mined for ${span(handoff.time_ms - handoff.work.last_block_ms)}.`;
  if (handoff.terminal_hash) return `Mining will end at block ${handoff.terminal_hash.slice(0, 8)}, which this node is fetching.`;
  if (handoff.work.expected_at_ms) return `The handoff is about ${span(handoff.work.expected_at_ms - handoff.time_ms)} away.`;
  return "Mining, with no handoff in sight. Nothing is final.";
}

function card(id, value, text, bad = false) {
  Object.assign(byId(id), { textContent: value, className: bad ? "bad" : "" });
  byId(`${id}-text`).textContent = text;
}

function state({ down, handoff }) {
  if (down) return ["Not answering", "", true];
  const { sync, consensus, peers } = handoff;
  if (handoff.warning) return ["Left behind?", handoff.warning, true];
  if (handoff.rules === "upgraded" && !consensus?.up) return ["No consensus", "Its consensus process is not running", true];
  if (consensus?.mismatch) return ["Misconfigured", consensus.mismatch, true];
  if (!sync.syncing) return ["At the head", `${peers.total} peers: ${peers.old_rules} on the old rules, ${peers.differing.length || "none"} with other settings`, false];
  const done = sync.snapshot_share || (sync.target_height ? sync.height / sync.target_height : 0);
  return [done ? `Syncing, ${percent(done, 1)}` : "Syncing", sync.reason, true];
}

function showNode(node) {
  const { status, handoff } = node;
  const { work, threshold, consensus } = handoff;
  byId("chain").textContent = `chain ${status.chain_id.slice(0, 8)}`;
  for (const step of byId("phases").children) step.ariaCurrent = step.dataset.phase === status.phase ? "step" : null;
  byId("headline").textContent = headline(node);
  byId("work").value = threshold ? Number(work.total_work) / Number(threshold) : 0;
  byId("work-text").textContent = `Total work ${number(work.total_work)}${threshold ? ` of ${number(threshold)}` : ""}. ` +
    `${work.old_rules_blocks} of the last ${work.sample_blocks} mined blocks were made on the old rules.`;

  const age = (block) => `${block.hash.slice(0, 8)}, ${span(handoff.time_ms - block.time_ms)} ago`;
  card("head", status.head ? number(status.head.height) : "–", status.head ? age(status.head) : "Unknown while syncing");
  card("finalized", status.finalized ? number(status.finalized.height) : "–", status.finalized ? age(status.finalized) : "Nothing is final yet");
  if (Number(consensus?.total_stake) > 0) {
    card("stake", percent(consensus.online_stake, consensus.total_stake),
      `${number(consensus.validators)} validators; ${percent(consensus.signalled_stake, consensus.total_stake)} have these settings`,
      3n * BigInt(consensus.online_stake) < 2n * BigInt(consensus.total_stake));
  } else {
    card("stake", "–", "No beacon chain yet");
  }
  card("sync", ...state(node));
}

function row(node, main) {
  const { status, handoff } = node;
  // A node on the old rules cannot know this of itself.
  const inShadow = status?.rules === "legacy" && status.head?.height > (main?.handoff.terminal?.height ?? Infinity);
  const [standing, , bad] = inShadow ? ["On a shadow chain", "", true] : state(node);
  const terminal = status?.terminal ? `${name(status.terminal)}${status.terminal.settled ? ", settled" : ""}` : "–";
  const tr = document.createElement("tr");
  for (const text of [node.url.replace("http://", ""), status?.rules ?? "–", standing, name(status?.head), name(status?.finalized), terminal, handoff?.consensus?.active_keys ?? "–"]) {
    tr.insertCell().textContent = text;
  }
  tr.cells[2].className = bad ? "bad" : "";
  return tr;
}

async function refresh() {
  const nodes = await Promise.all(urls.map(observe));
  const main = nodes.find((node) => node.status?.rules === "upgraded") ?? nodes.find((node) => !node.down);
  if (main) {
    showNode(main);
    drawTree(byId("tree"), main, nodes);
  } else {
    byId("headline").textContent = "The node is not answering. What is shown is old.";
  }
  byId("nodes-section").hidden = nodes.length === 1;
  byId("nodes").replaceChildren(...nodes.map((node) => row(node, main)));
}

async function lookUp(query) {
  if (!query.startsWith("larch1")) {
    const { status, reason, block } = await get(`/v1/transfers/${encodeURIComponent(query)}`);
    return `The transfer is ${status}${reason ? ` (${reason})` : ""}${block ? `, in ${block.view} block ${name(block)}` : ""}.`;
  }
  const path = `/v1/accounts/${encodeURIComponent(query)}`;
  const { balance, block } = await get(path).catch((error) => (error.code === "no_finality_yet" ? get(`${path}?at=head`) : Promise.reject(error)));
  return `The balance is ${number(balance)}, at ${block.view} block ${name(block)}.`;
}

byId("lookup").addEventListener("submit", async (event) => {
  event.preventDefault();
  byId("found").textContent = await lookUp(event.target.query.value.trim()).catch((error) => error.message);
});

(function poll() {
  refresh().finally(() => setTimeout(poll, pollMs));
})();
