const columns = 26;
const columnWidth = 40;
const rowHeight = 40;
const side = 20;

function element(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

function kindOf(block, parent) {
  if (block.kind === "staked") return "staked";
  if (block.terminal) return "terminal";
  return parent?.look === "terminal" || parent?.look === "shadow" ? "shadow" : "work";
}

// Lays out the blocks that any node knows. The main node's chain is the top row, and its word on a block wins.
function layOut(main, nodes) {
  const blocks = new Map();
  for (const node of nodes) {
    for (const block of node.blocks) {
      blocks.set(block.hash, { ...block, view: "orphaned", terminal: block.terminal || blocks.get(block.hash)?.terminal });
    }
  }
  for (const block of main.blocks) blocks.set(block.hash, { ...block });

  const taken = new Set();
  const ordered = [...blocks.values()].sort((a, b) => a.height - b.height || a.hash.localeCompare(b.hash));
  for (const block of ordered) {
    block.parent = blocks.get(block.parent_hash);
    // A shadow chain outgrows the blocks that nodes list, and then has no terminal block in view.
    const pastTerminal = block.kind === "work" && !block.parent && block.height > (main.handoff.terminal?.height ?? Infinity);
    block.look = pastTerminal ? "shadow" : kindOf(block, block.parent);
    block.row = block.view === "orphaned" ? Math.max(block.parent?.row ?? 1, 1) : 0;
    while (taken.has(`${block.height}/${block.row}`)) block.row++;
    taken.add(`${block.height}/${block.row}`);
  }
  return ordered;
}

export function drawTree(svg, main, nodes) {
  const top = Math.max(0, ...main.blocks.map((block) => block.height));
  const first = Math.max(top + 3 - columns, 0); // Leaving room for a fork that is ahead.
  const shown = layOut(main, nodes).filter((block) => block.height >= first && block.height < first + columns);
  const x = (block) => (block.height - first + 0.5) * columnWidth;
  const y = (block) => (block.row + 0.7) * rowHeight;

  const links = shown.filter((block) => block.parent).map((block) => {
    const middle = x(block) - columnWidth / 2;
    return element("path", { d: `M${x(block.parent)} ${y(block.parent)}C${middle} ${y(block.parent)} ${middle} ${y(block)} ${x(block)} ${y(block)}` });
  });
  const squares = shown.map((block) => {
    const settled = main.handoff.terminal?.settled && main.handoff.terminal.hash === block.hash;
    return element("g", { class: `${block.look} ${block.view}` },
      element("title", {}, `${block.look} block ${block.height}\n${block.hash}`),
      element("rect", { x: x(block) - side / 2, y: y(block) - side / 2, width: side, height: side, rx: 4 }),
      element("text", { x: x(block), y: y(block) - side / 2 - 6 }, settled ? "settled" : block.row === 0 ? String(block.height) : ""));
  });
  svg.setAttribute("viewBox", `0 0 ${columns * columnWidth} ${(Math.max(1, ...shown.map((block) => block.row)) + 1.1) * rowHeight}`);
  svg.replaceChildren(...links, ...squares);
}
