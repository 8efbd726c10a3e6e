// Final, One terminal block and Once: every answer against the chain that the nodes hold at the end.
import { isDeepStrictEqual } from "node:util";
import { bytes, transferId } from "../protocol.js";
import { blocksIn, groupBy, isCrowdedOut } from "./facts.js";
import { checkBlockProof, hashOfHeader, HEADER_BYTES, part, rootOf } from "./proofs.js";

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
  const shown = facts
    .served("tree")
    .filter(({ node }) => node === facts.legacy)
    .flatMap(({ body }) => body.blocks);
  const past = new Set(shown.filter(reaches).map(({ hash }) => hash));
  const shadows = new Set(shown.filter((block) => past.has(block.parent_hash)).map(({ hash }) => hash));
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
    // These two come only with some calls, and statusesEcho and receipts judge them.
    const [now, before] = [call, earlier].map(({ body }) => ({ ...body, transfer: undefined, receipt: undefined }));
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

// Keys are written so that they sort as text: the expiry, and then the first 16 bytes of the id.
const keyOf = (expiryMs, idHex) => BigInt(expiryMs).toString(16).padStart(16, "0") + idHex.slice(0, 32);

function firstAbove(sorted, key) {
  let [low, high] = [0, sorted.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (sorted[middle] > key) high = middle;
    else low = middle + 1;
  }
  return sorted[low];
}

// A receipt's gap would prove the expiry of any transfer inside it, so it is held against every one in the chain.
function checkExpiry({ id, transfer, block }, proof, header, includedKeys, expect) {
  const [after, before] = [4, 28].map((at) => keyOf(proof.readBigUInt64LE(at), proof.toString("hex", at + 8, at + 24)));
  const key = keyOf(transfer.expires_at_ms, id);
  const root = rootOf(proof.subarray(4, 52), proof.readUInt32LE(0), header.readUInt32LE(265), part(proof, 52, 56));
  expect(root.equals(header.subarray(269, 301)), "its gap is in its block");
  expect(after < key && key < before, "the transfer is inside the gap");
  expect(before <= keyOf(block.time_ms, "0".repeat(32)), "the gap is in its block's past");
  expect(!(firstAbove(includedKeys, after) < before), "no included transfer is inside the gap");
}

export function receipts(facts, expect) {
  const asked = facts.served("receipt").map((call) => ({ call, receipt: call.body }));
  const attached = facts.fates.filter(({ body }) => body.receipt).map((call) => ({ call, receipt: call.body.receipt }));
  const includedKeys = [...facts.transfers.values()]
    .filter(({ id }) => facts.included.has(id))
    .map(({ id, transfer }) => keyOf(transfer.expires_at_ms, id))
    .sort();
  for (const [how, list] of Object.entries({ asked, attached })) {
    for (const outcome of ["applied", "declined", "expired"])
      expect(
        list.some(({ receipt }) => receipt.outcome === outcome),
        `some ${how} receipt says ${outcome}`,
      );
  }
  for (const { call, receipt } of [...asked, ...attached]) {
    const holds = (isTrue, rule) => expect(isTrue, rule, call);
    const { id, transfer, outcome, block } = receipt;
    const proof = bytes(receipt.proof);
    const blockProof = part(proof, 56);
    const header = blockProof.subarray(0, HEADER_BYTES);
    holds(
      id === call.id && id === transferId(facts.description.chain_id, transfer),
      "it is for the transfer asked about",
    );
    holds(outcome === (facts.included.get(id)?.outcome ?? "expired"), "its outcome is the chain's");
    holds(hashOfHeader(header).toString("hex") === block.hash && facts.isCanonical(block), "it names its block");
    checkBlockProof(blockProof, facts, holds);
    if (outcome === "expired") {
      checkExpiry(receipt, proof, header, includedKeys, holds);
      continue;
    }
    const leaf = bytes(id + (outcome === "applied" ? "00" : "01"));
    const root = rootOf(leaf, proof.readUInt32LE(0), header.readUInt32LE(113), part(proof, 52, 56));
    holds(root.equals(header.subarray(117, 149)), "its outcome is in its block");
  }
}
