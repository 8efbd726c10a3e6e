// What an operator rests on: signed network files, backups, and the routes that the explorer reads.
import { bytes, sha256 } from "../protocol.js";
import { checkAncestry } from "./proofs.js";

const HEADERS_PER_PAGE = 25;

export function networkFiles(facts, expect) {
  const [published] = facts.all("published");
  const { usurped, altered, next, old } = published.offers;
  for (const offer of [usurped, altered])
    expect(
      offer.exit === 1 && /not signed/.test(offer.stderr),
      "a file that its signers did not sign is refused",
      offer,
    );
  expect(next.exit === 0 && next.output.taken, "a newer signed file is taken", next);
  expect(old.exit === 1 && /older/.test(old.stderr), "an older file is refused", old);

  const reports = facts.answers.filter(
    (call) => call.path === "/v1/handoff" && call.status === 200 && call.sent > published.at,
  );
  for (const { node, at, closing, body } of reports) {
    const { installed, sequence, newer } = body.network_file;
    const evidence = { node, at, ...body.network_file };
    if (node === published.node)
      expect(installed === published.name, "a file stays installed, through any fault", evidence);
    else expect(sequence < published.sequence, "nothing installs by itself", evidence);
    if (closing && node !== published.node) expect(newer === published.name, "every other node hears of it", evidence);
  }
  expect(reports.filter(({ closing }) => closing).length === facts.description.nodes.length, "every node was asked");
}

// The restored node then rejoins the day, so every other check judges what it answers and signs.
export function backups(facts, expect) {
  for (const event of facts.all("restored")) {
    const { node, began, files, overStore, damaged, leftStore, whole, finalizedHeight } = event;
    const isAllowed = (name) => /^(engine\/|mempool\/|networks\/|(network\.json|node\.toml|SHA256SUMS)$)/.test(name);
    expect(files.every(isAllowed), "a backup holds no keys, and nothing of the consensus process", files);
    expect(files.some((name) => name.startsWith("mempool/")), "a backup holds the clients' waiting transfers", files);
    expect(overStore.exit === 1, "a restore replaces nothing", overStore);
    expect(damaged.exit === 1 && !leftStore, "a damaged backup is refused, and leaves no store", damaged);
    expect(whole.exit === 0, "a whole one is restored", whole);
    const said = facts
      .served("status")
      .findLast((call) => call.node === node && call.at < began && call.body.finalized);
    expect(finalizedHeight >= said.body.finalized.height, "it holds all that the node had called final", {
      finalizedHeight,
      said,
    });
  }
}

// oneChain, oneTerminalBlock and the checks of the head judge these blocks' labels too.
export function explorerBlocks(facts, expect) {
  const [pages, trees] = [facts.served("headers"), facts.served("tree")];
  expect(pages.length > 0 && trees.length > 0, "headers and trees were served");
  for (const call of [...pages, ...trees]) {
    for (const block of call.body.blocks.filter((listed) => facts.isCanonical(listed))) {
      const real = facts.chain[block.height];
      const isSame = ["parent_hash", "time_ms", "kind"].every((field) => block[field] === real[field]);
      expect(isSame && block.transfers === real.transfers.length, "a listed block is the chain's", [call.node, block]);
    }
  }
  for (const { body, ...call } of pages) {
    const { blocks } = body;
    expect(
      blocks.slice(1).every(({ hash }, i) => hash === blocks[i].parent_hash) &&
        blocks.length === Math.min(HEADERS_PER_PAGE, blocks[0].height + 1),
      "headers are 25 blocks of one chain, newest first",
      call,
    );
    if (call.from !== undefined) expect(blocks[0].height <= call.from, "none is above the height asked for", call);
  }
  for (const { body, ...call } of trees) {
    const chain = body.blocks.filter(({ view }) => view !== "orphaned");
    expect(
      chain.slice(1).every((block, i) => block.parent_hash === chain[i].hash),
      "a tree's blocks that are not orphaned are one chain",
      call,
    );
  }
}

export function renewals(facts, expect) {
  for (const { body, ...call } of facts.served("finality")) {
    const hash = bytes(facts.chain[call.height].hash);
    expect(sha256("\0", hash).toString("hex") === body.leaf, "the leaf is that of the chain's block", call);
    checkAncestry(hash, call.height, bytes(body.proof), facts, (holds, rule) => expect(holds, rule, call));
  }
}
