// Final, One terminal block and Once: every answer against the chain that the nodes hold at the end.
import { isDeepStrictEqual } from "node:util";
import { bytes, sha256, transferId } from "../protocol.js";
import { blocksIn, groupBy, isCrowdedOut } from "./facts.js";

const HOUR_MS = 3600_000;

export function oneChain(facts, expect) {
  const { chain } = facts;
  chain.slice(1).forEach((block, i) => {
    const parent = chain[i];
    expect(
      block.parent_hash === parent.hash && block.height === i + 1 && block.time_ms > parent.time_ms,
      "each block follows the last",
      block.hash,
    );
  });
  for (const name of [...facts.description.nodes.map((node) => node.name), `${facts.legacy}-upgraded`]) {
    if (name !== facts.legacy)
      expect(isDeepStrictEqual(facts.chainOf(name), chain), "every node ends with the same blocks from genesis", name);
  }
  for (const call of facts.answers) {
    for (const block of blocksIn(call).filter(({ view }) => view === "finalized")) {
      expect(call.node !== facts.legacy, "a legacy node calls nothing finalized", call);
      if (block.height < chain.length) expect(facts.isCanonical(block), "a finalized block never reverts", call);
    }
  }
}

export function oneTerminalBlock(facts, expect) {
  const reaches = (block) => BigInt(block.total_work) >= facts.threshold;
  const terminal = facts.chain.find(reaches);
  for (const { kind, height } of facts.chain)
    expect(kind === (height <= terminal.height ? "work" : "staked"), "work ends at the terminal block", height);
  for (const call of facts.served("status").filter(({ body }) => body.terminal?.settled)) {
    expect(call.body.terminal.hash === terminal.hash, "all settle on that block", call);
  }
  const shadows = new Set(
    facts
      .chainOf(facts.legacy)
      .filter(reaches)
      .slice(1)
      .map(({ hash }) => hash),
  );
  expect(shadows.size > 0, "the legacy node mined on");
  for (const call of facts.answers.filter(({ node }) => node !== facts.legacy)) {
    for (const { hash, view } of blocksIn(call))
      expect(!shadows.has(hash) || view === "orphaned", "no upgraded node accepts a shadow block", call);
  }
}

export function once(facts, expect) {
  const ours = new Set(facts.description.accounts.slice(1).map(({ address }) => address));
  const entries = facts.chain.flatMap((block) => block.transfers.map((entry) => ({ ...entry, timeMs: block.time_ms })));
  for (const [id, [entry, ...repeats]] of groupBy(entries, (e) => e.id)) {
    const { kind, transfer } = facts.transfers.get(id) ?? {};
    expect(repeats.length === 0, "an id is included once", id);
    expect(kind !== "unacceptable", "what was refused is not included", entry);
    // The first account's key is also payer.key, which the commands use.
    if (ours.has(entry.payer)) expect(transfer, "only their owner spends from the accounts", entry);
    if (!transfer) continue;
    expect(
      ["payer", "payee", "amount", "fee"].every((field) => entry[field] === transfer[field]),
      "it is included as signed",
      entry,
    );
    expect(
      entry.timeMs <= transfer.expires_at_ms && transfer.expires_at_ms <= entry.timeMs + HOUR_MS,
      "and within its life",
      entry,
    );
  }
  const spends = [...facts.transfers.values()].filter(({ kind }) => kind === "doubleSpend");
  for (const [payer, pair] of groupBy(spends, ({ transfer }) => transfer.payer)) {
    const outcomes = pair.map(({ id }) => facts.included.get(id)?.outcome).sort();
    expect(outcomes.join() === "applied,declined", "of a double spend, one half is applied and one declined", payer);
  }
}

// balances replays the chain from the network file, and compares every balance that was read on it.
export function balances(facts, expect) {
  const books = new Map(facts.network.genesis.accounts.map(({ address, balance }) => [address, BigInt(balance)]));
  const sum = (amounts) => amounts.reduce((a, b) => a + b, 0n);
  const supply = sum([...books.values()]);
  const held = (address) => books.get(address) ?? 0n;
  const credit = (address, amount) => books.set(address, held(address) + amount);
  const move = ({ payer, payee, amount }) => credit(payer, -BigInt(amount)) && credit(payee, BigInt(amount));
  const reads = groupBy(facts.served("account"), ({ body }) => body.block.hash);
  for (const block of facts.chain) {
    for (const entry of block.transfers) {
      credit(entry.payer, -BigInt(entry.fee));
      expect(held(entry.payer) >= 0n, "a payer covers the fee", entry);
      expect(
        entry.outcome === (held(entry.payer) >= BigInt(entry.amount) ? "applied" : "declined"),
        "only an overdraft is declined",
        entry,
      );
      if (entry.outcome === "applied") move(entry);
    }
    credit(block.fee_account, sum(block.transfers.map(({ fee }) => BigInt(fee))));
    block.withdrawals.forEach(move);
    for (const call of reads.get(block.hash) ?? []) {
      expect(
        call.path.includes(call.body.address) && BigInt(call.body.balance) === held(call.body.address),
        "a balance is right for its block",
        call,
      );
    }
  }
  const closing = facts.served("account").filter((call) => call.closing);
  expect(sum(closing.map(({ body }) => BigInt(body.balance))) === supply, "the closing balances sum to the supply");
}

export function verdicts(facts, expect) {
  for (const call of facts.fates) {
    const { id, status, reason, block } = call.body;
    const entry = facts.included.get(id);
    if (reason === "expired") expect(!entry, "an expired transfer is in no block", call);
    else if (call.body.final) {
      const outcome = status === "finalized" ? "applied" : "declined";
      expect(
        entry?.outcome === outcome && entry.block.hash === block.hash,
        "a final status is what the chain says",
        call,
      );
    } else if (block && facts.isCanonical(block))
      expect(entry?.block.hash === block.hash, "an including block has the transfer", call);
  }
}

export function expiryGrounds(facts, expect) {
  for (const call of facts.served("status").filter(({ groundsFor }) => groundsFor)) {
    // If the node was restarted since its verdict, it has no finalized block to show.
    if (!call.body.finalized) continue;
    const { transfer } = facts.transfers.get(call.groundsFor);
    expect(
      call.body.finalized.time_ms > transfer.expires_at_ms,
      "a node says expired only once its finalized time is past the expiry",
      call,
    );
  }
}

export function finalStaysFinal(facts, expect) {
  const firstFinal = new Map();
  for (const call of facts.answers.filter(({ id }) => id)) {
    const key = `${call.node} ${call.id}`;
    const earlier = firstFinal.get(key);
    if (!earlier && call.body.final) firstFinal.set(key, call);
    if (!(earlier?.at < call.sent) || call.path.endsWith("/receipt") || call.status === 503) continue;
    if (isCrowdedOut(call)) continue;
    // An id alone says nothing of the expiry, so a GET may have forgotten it.
    if (earlier.body.reason === "expired" && call.body.code === "unknown_transfer") continue;
    // Only a GET carries the transfer's fields, which are held to what was signed and not to the earlier answer.
    const [now, before] = [call, earlier].map(({ body }) => ({ ...body, transfer: undefined }));
    const fields = call.body.transfer;
    const signed = facts.transfers.get(call.id)?.transfer;
    if (signed && (fields || (call.method === "GET" && now.block)))
      expect(
        isDeepStrictEqual({ ...fields, memo: fields?.memo ?? "" }, { ...signed, memo: signed.memo ?? "" }),
        "a status read by id has the transfer as it was signed",
        call,
      );
    expect(isDeepStrictEqual(now, before), "a node repeats its final answer, whatever has befallen it", call);
  }
}

// An entry's cursor is the place just after it.
export function feeds(facts, expect) {
  const entriesOf = new Map(facts.description.accounts.map(({ address }) => [address, []]));
  for (const { height, transfers } of facts.chain) {
    transfers.forEach(({ id, payer, payee, amount, outcome }, index) => {
      for (const address of new Set([payer, payee]))
        entriesOf.get(address)?.push({ height, cursor: `${height}-${index + 1}`, id, amount, outcome });
    });
  }
  const summary = (entries) =>
    entries.map(({ cursor, id, amount, outcome }) => [cursor, id, amount, outcome].join()).join();
  for (const call of facts.served("feed")) {
    const { address, block, transfers, has_more: hasMore } = call.body;
    const from = Number(/cursor=(\d+)/.exec(call.path)[1]);
    const due = entriesOf.get(address).filter(({ height }) => height >= from && height <= block.height);
    expect(
      summary(transfers) === summary(hasMore ? due.slice(0, transfers.length) : due),
      "a page lists the finalized transfers in order",
      call,
    );
  }
  const streamed = facts.all("streamed").map(({ entry }) => entry);
  const due = entriesOf.get(facts.description.accounts[1].address);
  expect(
    streamed.length > 0 && summary(streamed) === summary(due.slice(0, streamed.length)),
    "a stream resumed across nodes skips and repeats nothing",
  );
}

// rootOf follows a path as RFC 9162, section 2.1.3.2, does.
function rootOf(item, index, size, path) {
  let [root, at, last] = [sha256("\0", item), index, size - 1];
  for (let i = 0; i < path.length; i += 32, at >>= 1, last >>= 1) {
    const sibling = path.subarray(i, i + 32);
    const isRight = at & 1 || at === last;
    root = isRight ? sha256("\x01", sibling, root) : sha256("\x01", root, sibling);
    while (isRight && at && !(at & 1)) [at, last] = [at >> 1, last >> 1];
  }
  return last === 0 ? root : Buffer.alloc(0);
}

// receipts follows docs/receipts.md up to the BLS signature, which Node cannot check. `commands` has one checked in full.
export function receipts(facts, expect) {
  for (const call of facts.served("receipt")) {
    const { id, transfer, outcome, block, proof: hex } = call.body;
    const proof = bytes(hex);
    const from = (struct, at, next) => struct.subarray(struct.readUInt32LE(at), next && struct.readUInt32LE(next));
    const [outcomePath, blockProof] = [from(proof, 52, 56), from(proof, 56)];
    const ancestry = from(blockProof, 341);
    const [header, final] = [blockProof.subarray(0, 341), ancestry.subarray(0, 341)];
    const [ancestorPath, finality] = [from(ancestry, 341, 345), from(ancestry, 345)];
    const hashOf = (ledgerHeader) => sha256("larchmont/header/v1", ledgerHeader);
    const leaf = bytes(id + (outcome === "applied" ? "00" : "01"));
    expect(
      id === call.id && id === transferId(facts.description.chain_id, transfer),
      "a receipt is for the transfer asked about",
      call,
    );
    expect(
      rootOf(leaf, proof.readUInt32LE(0), header.readUInt32LE(113), outcomePath).equals(header.subarray(117, 149)),
      "its outcome is in its block",
      call,
    );
    expect(hashOf(header).toString("hex") === block.hash, "its block is the one it names", call);
    const isAncestor = rootOf(hashOf(header), block.height, final.readUInt32LE(32), ancestorPath).equals(
      final.subarray(181, 213),
    );
    expect(header.equals(final) || isAncestor, "its block is under the final one", call);

    const certified = finality.subarray(4, 316);
    const [vote, boundary] = [
      finality.subarray(finality.readUInt32LE(0), finality.readUInt32LE(316)),
      finality.subarray(finality.readUInt32LE(316)),
    ];
    const signers = [...vote.subarray(157)]
      .map((byte) => byte.toString(2))
      .join("")
      .replaceAll("0", "").length;
    expect(
      (boundary.length ? boundary : certified).subarray(144, 176).equals(hashOf(final)),
      "the final block is the certified payload",
      call,
    );
    expect(
      vote[0] === 2 && vote.subarray(25, 57).equals(sha256("larchmont/beacon-header/v1", certified)),
      "the vote finalizes that header",
      call,
    );
    expect(3 * signers >= 2 * facts.asked.validators, "two thirds signed it", call);
  }
}
