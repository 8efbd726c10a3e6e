// Chooses a view by the address, and polls the node for it.
//
// A view is a function of the address's parts. It returns a title, its content, and refresh(main, nodes), which is
// called about once a second with what the nodes say, and never while its last call is still running.
import { account } from "./account.js";
import { observe } from "./api.js";
import { block, blocks } from "./blocks.js";
import { h, show } from "./dom.js";
import { overview } from "./overview.js";
import { card, empty, failure, heading, href } from "./parts.js";
import { rollCall } from "./rollcall.js";
import { search } from "./search.js";
import { transfer } from "./transfer.js";
import { validator, validators } from "./validators.js";
import { warnings } from "./warnings.js";

const pollMs = 1000;
const nodesMax = 32;
const views = new Map(
  Object.entries({
    "": overview,
    block,
    blocks,
    transfer,
    account,
    validator,
    validators,
    search,
    "roll-call": rollCall,
  }),
);
const sections = { block: "blocks", validator: "validators" };

const others = new URLSearchParams(location.search).get("nodes")?.split(",") ?? [];
const isLoopback = (url) => /^http:\/\/(127\.0\.0\.1|localhost):\d+$/.test(url);
const urls = [...new Set([location.origin, ...others.filter(isLoopback)])].slice(0, nodesMax);
const one = (selector) => document.querySelector(selector);

const noSuchPage = () => ({
  title: "No such page",
  content: [heading("No such page"), card("", empty("The link may have been cut short. Try the search box."))],
  refresh() {},
});

function parseAddress() {
  try {
    return location.hash.replace(/^#\/?/, "").split("/").map(decodeURIComponent);
  } catch {
    return ["?"];
  }
}

let current;

function open() {
  const [kind, ...parts] = parseAddress();
  const view = (current = (views.get(kind) ?? noSuchPage)(...parts));
  const trouble = h("div.trouble");
  document.title = `${view.title} · Larchmont`;
  for (const tab of document.querySelectorAll("header nav a")) {
    tab.ariaCurrent = tab.hash === `#/${sections[kind] ?? kind}` ? "page" : null;
  }
  one("main").replaceChildren(trouble, ...view.content); // A failure comes first, since the rest is then old.
  poll(view, trouble, kind === "");
}

async function poll(view, trouble, isOverview) {
  for (let first = true; view === current; first = false) {
    if (first || !document.hidden) {
      const nodes = await Promise.all((isOverview ? urls : [location.origin]).map((url) => observe(url, isOverview)));
      if (view !== current) return;
      showNode(nodes[0]);
      const main = nodes.find((node) => node.status?.rules === "upgraded") ?? nodes.find((node) => !node.down);
      try {
        if (main) await view.refresh(main, nodes);
        show(trouble);
      } catch (error) {
        show(trouble, card("", failure(error)));
      }
    }
    await new Promise((resolve) => setTimeout(resolve, pollMs));
  }
}

function showNode(node) {
  show(one("#warnings"), warnings(node));
  if (node.down) return;
  const { status, handoff } = node;
  show(
    one("footer"),
    [
      `Chain ${status.chain_id.slice(0, 8)}`,
      `Network file ${handoff.network_file.installed}`,
      `Rules version ${status.protocol_version}`,
      `Program ${status.version}`,
    ].map((text) => h("span", text)),
  );
}

addEventListener("hashchange", () => {
  open();
  scrollTo(0, 0);
  one("main").focus({ preventScroll: true });
});

one("#search").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = href("search", event.target.query.value.trim());
  event.target.reset();
});

addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.ctrlKey || event.metaKey || event.target.matches("input, textarea")) return;
  event.preventDefault();
  one("#search input").focus();
});

open();
