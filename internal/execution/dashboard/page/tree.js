// The picture of the forks: a column for each height, with the node's own chain as the top row.
import { svg } from "./dom.js";
import { count, number } from "./format.js";
import { blockHref, empty } from "./parts.js";

const columnWidthMin = 34;
const rowHeight = 36;
const rowsMax = 6;
const side = 22;
const top = 34;
const digitWidth = 6.5;

function lookOf(block, terminal) {
  if (block.kind === "staked") return "staked";
  if (block.terminal || block.hash === terminal?.hash) return "terminal";
  if (block.parent) return ["terminal", "shadow"].includes(block.parent.look) ? "shadow" : "mined";
  // A shadow chain outgrows the blocks that nodes list, and then has no terminal block in view.
  return block.height > (terminal?.height ?? Infinity) ? "shadow" : "mined";
}

/** Gives a row and a look to the blocks that any node knows. The main node's word on a block wins. */
function layOut(main, nodes, around) {
  const { terminal } = main.handoff;
  const blocks = new Map();
  for (const block of nodes.flatMap((node) => node.blocks)) {
    blocks.set(block.hash, {
      ...block,
      view: "orphaned",
      terminal: block.terminal || blocks.get(block.hash)?.terminal,
    });
  }
  // A node that has pruned its terminal block still names it.
  if (terminal?.settled) blocks.set(terminal.hash, { ...terminal, kind: "work", view: "finalized" });
  for (const block of [...around, ...main.blocks]) blocks.set(block.hash, { ...block, held: true });

  const taken = new Set();
  const ordered = [...blocks.values()].sort((a, b) => a.height - b.height || a.hash.localeCompare(b.hash));
  for (const block of ordered) {
    block.parent = blocks.get(block.parent_hash);
    block.look = lookOf(block, terminal);
    block.row = block.view === "orphaned" ? Math.max(block.parent?.row ?? 1, 1) : 0;
    while (taken.has(`${block.height}/${block.row}`)) block.row++;
    taken.add(`${block.height}/${block.row}`);
  }
  return ordered;
}

/**
 * Returns the height that each column shows. The newest blocks are always there, and so is the handoff: once it
 * would leave the picture it stays at the left, and a null column stands for the blocks between.
 */
function chooseHeights(columns, newest, terminal) {
  const run = (from, length) => Array.from({ length }, (_, i) => from + i);
  const first = Math.max(newest + 1 - columns, 0);
  const [before, after] = columns < 16 ? [1, 2] : [3, 5];
  if (terminal === undefined || terminal - before >= first || first === 0) return run(first, columns);
  const handoff = run(Math.max(terminal - before, 0), before + 1 + after);
  const left = columns - handoff.length - 1;
  return [...handoff, null, ...run(newest + 1 - left, left)];
}

export function tree(main, nodes, around, width) {
  if (main.blocks.length === 0) return empty("A node shows its blocks once it is at the head.");
  const columns = Math.max(Math.floor(width / columnWidthMin), 7);
  const step = width / columns;
  const newest = Math.max(...main.blocks.map((block) => block.height));
  const heights = chooseHeights(columns, newest, main.handoff.terminal?.height);
  const known = layOut(main, nodes, around);
  const shown = known.filter((block) => heights.includes(block.height) && block.row < rowsMax);
  const x = (height) => (heights.indexOf(height) + 0.5) * step;
  const y = (block) => top + block.row * rowHeight;

  const links = shown
    .filter((block) => block.parent)
    .map((block) => {
      const [to, from] = [x(block.height), y(block.parent)];
      const start = heights.includes(block.height - 1) ? to - step : to - step / 2;
      return svg("path", {
        d: `M${start} ${from}C${to - step / 2} ${from} ${to - step / 2} ${y(block)} ${to} ${y(block)}`,
      });
    });
  // A fork that runs on into blocks that are not shown trails off.
  const trails = known
    .filter((block) => block.row > 0 && !shown.includes(block) && shown.includes(block.parent))
    .map(({ parent }) => svg("path", { class: "gap", d: `M${x(parent.height)} ${y(parent)}h${step * 0.9}` }));
  const gapAt = heights.indexOf(null);
  const gap =
    gapAt > 0 &&
    svg(
      "path",
      { class: "gap", d: `M${x(null) - step} ${top}h${2 * step}` },
      svg("title", {}, `${count(heights[gapAt + 1] - heights[gapAt - 1] - 1, "block")} between`),
    );

  // Tall heights are wider than a column, and then only some columns have room for theirs.
  const every = Math.ceil((1.4 * String(newest).length * digitWidth) / step);
  const labelled = (block) => {
    const column = heights.indexOf(block.height);
    if (gapAt > 0 && column < gapAt) return (block.height - main.handoff.terminal.height) % every === 0;
    return (newest - block.height) % every === 0 && (every === 1 || column > gapAt + 1);
  };
  const squares = shown.map((block) => {
    const name = `${block.look} block ${number(block.height)}, ${block.view === "head" ? "not final" : block.view}`;
    const half = (String(block.height).length * digitWidth) / 2;
    const labelX = Math.min(Math.max(x(block.height), half), width - half);
    const isHandoff = block.row === 0 && block.look === "terminal";
    return svg(
      block.held ? "a" : "g",
      { class: `${block.look} ${block.view}`, href: block.held && blockHref(block) },
      svg("title", {}, `${name}\n${block.hash}`),
      svg("rect", { x: x(block.height) - side / 2, y: y(block) - side / 2, width: side, height: side, rx: 5 }),
      block.row === 0 && labelled(block) && svg("text", { x: labelX, y: top - side / 2 - 8 }, String(block.height)),
      isHandoff &&
        svg(
          "text",
          { class: "note", x: x(block.height) + side / 4, y: top + side / 2 + 16 },
          main.handoff.terminal?.settled ? "settled" : "",
        ),
    );
  });
  const height = top + Math.max(1, ...shown.map((block) => block.row)) * rowHeight + side / 2 + 3;
  return svg(
    "svg",
    { viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": "The recent blocks of every fork" },
    links,
    trails,
    gap,
    squares,
  );
}
