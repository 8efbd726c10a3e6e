// Live, Labelled and Durable: what was answered, against what was being done to the nodes at the time.
// A call is judged by when it was sent, so a slow machine cannot make a right answer look stale.
import { asksFinalized, asksHead, blocksIn, groupBy, heightNamedIn, isCrowdedOut, routeOf, succeeded } from "./facts.js";

const WAIT_MAX_MS = 120_000;
const LEASE_SLOTS = 2;
const SILENCE_SLOTS = 8;
const QUORUM_WORD_SLOTS = 5;
// A node that loses its disk may not have passed on what it has just taken, and its client must send that again.
const HANDOVER_MS = 3000;

const isStatus = (call) => call.path === "/v1/status" && succeeded(call);
// A node that is syncing lists headers from its finalized block, so only their label says whether they claim the head.
const listsHead = (call) =>
  routeOf(call) === "headers" && call.from === undefined && blocksIn(call)[0]?.view === "head";
const headIn = (call) => (isStatus(call) ? call.body.head : (asksHead(call) || listsHead(call)) && blocksIn(call)[0]);
const finalizedIn = (call) => (isStatus(call) ? call.body.finalized : asksFinalized(call) && blocksIn(call)[0]);

// vouchesForHead is true of the answers that only a node at the head may give.
const vouchesForHead = (call) =>
  succeeded(call) && Boolean(headIn(call) || routeOf(call) === "readyz" || (call.body.final === false && !call.waitMs));

export function everyoneIsPaid(facts, expect) {
  for (const signed of facts.waits()) {
    expect(signed.waitMs <= WAIT_MAX_MS, "a transfer is final within 120 s", signed);
    if (signed.kind !== "shortLived")
      expect(facts.included.has(signed.id), "one with time to spare is included", signed);
  }
}

export function poolsCarry(facts, expect) {
  for (const event of facts.all("entrusted")) {
    const [first, next] = facts
      .faultsOf(event.node, "engine", "kill", "wipe", "restore", "start")
      .filter(({ at }) => at >= event.takenAt);
    const lostWithDisk =
      first?.action === "kill" && first.at < event.takenAt + HANDOVER_MS && ["wipe", "restore"].includes(next?.action);
    if (!lostWithDisk)
      expect(facts.wasCarried(event), "a transfer that one node took, even a legacy one, needs no retry", event);
  }
}

export function finalityResumes(facts, expect) {
  const terminal = facts.chain.findLast(({ kind }) => kind === "work");
  const spells = facts.spellsBelow(2 / 3);
  expect(spells.length >= 2, "the quorum was lost");
  for (const since of [
    terminal.time_ms,
    ...spells.map(({ to }) => to).filter((to) => to > terminal.time_ms && to < facts.chain.at(-1).time_ms),
  ]) {
    const next = facts.finality.find((block) => block.time_ms > since);
    expect(
      next?.at - since <= 3 * facts.epochMs,
      "finality comes within 3 epochs of the terminal block, or of a quorum",
      { since, next },
    );
  }
}

export function withoutQuorum(facts, expect) {
  const { from, to } = facts.spellsBelow(2 / 3).reduce((a, b) => (a.to - a.from > b.to - b.from ? a : b));
  const during = facts
    .served("status")
    .filter((call) => call.node !== facts.legacy && call.sent > from && call.at < to);
  for (const call of during)
    expect(!(call.body.finalized?.time_ms > from), "nothing new is finalized without a quorum", call);
  const shown = facts.served("tree").flatMap(({ body }) => body.blocks);
  // The stalled round may get its block late, or rival ones, and the next proposer may build on one early (docs/consensus.md, rule 5).
  const made = [...facts.chain, ...shown].filter(({ kind, time_ms: at }) => kind === "staked" && at > from + facts.slotMs && at < to);
  const heights = [...new Set(made.map(({ height }) => height))];
  expect(heights.length <= 2, "blocks stop", { from, to, heights });
  const late = facts.answers.filter(({ node, sent, at }) => node !== facts.legacy && sent > from + facts.slotMs && at < to);
  expect(
    late.some((call) => routeOf(call) === "post" && call.body.status === "pending"),
    "transfers are still taken",
    { from, to },
  );
  for (const call of during.filter(({ sent }) => sent > from + (SILENCE_SLOTS + 1) * facts.slotMs))
    expect(!call.body.head, "no head is served 16 s after the slot of the last quorum", call);
}

export function headIsFresh(facts, expect) {
  for (const call of facts.answers.filter((answer) => answer.node !== facts.legacy && headIn(answer))) {
    const silentFrom = call.sent - SILENCE_SLOTS * facts.slotMs;
    expect(
      headIn(call).height >= facts.finalizedBy(silentFrom),
      "a head is not below what was final 16 s before",
      call,
    );
    const floor = facts.finalizedBy(call.sent - LEASE_SLOTS * facts.slotMs);
    expect(headIn(call).height >= floor, "nor 4 s before, if its consensus could hear", call);
    if (facts.chain[headIn(call).height]?.kind === "staked")
      expect(headIn(call).height >= facts.finalizedBy(call.sent - facts.slotMs), "nor a payload 2 s before", call);
  }
}

// The legacy node cannot check a handoff, and goes by its peers. One that is back from an old disk tells it nothing.
export function legacyStops(facts, expect) {
  const upgraded = facts.description.nodes.filter(({ name }) => name !== facts.legacy);
  const since = (call) => call.sent - SILENCE_SLOTS * facts.slotMs;
  const ranThroughout = (call, name, part) => {
    const last = facts
      .faultsOf(name, part, "kill", "terminate", "pause", "start", "resume")
      .findLast(({ at }) => at <= call.at);
    return !last || (["start", "resume"].includes(last.action) && last.at < since(call));
  };
  const isTroubled = (call, name) => !ranThroughout(call, name, "engine") || !ranThroughout(call, name, "consensus");
  const isCalm = (call) => call.afterFaults || upgraded.filter(({ name }) => isTroubled(call, name)).length <= 1;
  const late = facts.answers.filter((call) => call.node === facts.legacy && facts.finalizedBy(since(call)) >= 0);
  for (const call of late.filter((answer) => isStatus(answer) || headIn(answer)).filter(isCalm))
    expect(!headIn(call), "a legacy node serves no head once its peers have settled", call);
  expect(
    late.some((call) => routeOf(call) === "post" && call.status === 202),
    "it still takes transfers",
  );
}

export function leaseLapses(facts, expect) {
  for (const call of facts.answers) {
    if (!facts.downSince(call.node, "consensus", call.sent - LEASE_SLOTS * facts.slotMs, call.at)) continue;
    expect(!vouchesForHead(call), "two slots after its consensus stops, a node is syncing", call);
  }
}

export function cutOffIsSyncing(facts, expect) {
  for (const { from, to } of facts.spellsBelow(1 / 3)) {
    const silent = facts.answers.filter((call) => call.sent > from + SILENCE_SLOTS * facts.slotMs && call.at < to);
    for (const call of silent.filter(({ node }) => node !== facts.legacy)) {
      expect(!vouchesForHead(call), "a node that hears under a third of the stake is syncing within 16 s", call);
    }
  }
}

export function finalIsStillServed(facts, expect) {
  const firstServed = new Map();
  const isSilent = (call) =>
    facts.spellsBelow(1 / 3).some(({ from, to }) => call.sent > from + QUORUM_WORD_SLOTS * facts.slotMs && call.at < to);
  let whileSilent = 0;
  for (const call of facts.answers.filter((answer) => answer.node !== facts.legacy && !answer.expectedCode)) {
    if (Number.isNaN(facts.startedAt(call)) || isCrowdedOut(call)) continue;
    const life = `${call.node} ${facts.startedAt(call)}`;
    if (!firstServed.has(life) && finalizedIn(call)) firstServed.set(life, { ...finalizedIn(call), at: call.at });
    if (!(firstServed.get(life)?.at < call.sent)) continue;
    if (isStatus(call) && call.body.head) expect(finalizedIn(call), "a node that names a head names what is final", call);
    if ((isStatus(call) || asksFinalized(call)) && isSilent(call))
      expect(!finalizedIn(call), "one that is out of touch calls no block the newest that is final", call);
    if (!(heightNamedIn(call) <= firstServed.get(life).height)) continue;
    if (isSilent(call)) whileSilent++;
    expect(call.body.code !== "syncing", "a node that has caught up goes on serving what is final, by height", call);
  }
  expect(whileSilent > 0, "some such node was out of touch");
}

export function catchesUpFirst(facts, expect) {
  const upgraded = facts.answers.filter((call) => call.node !== facts.legacy && !call.expectedCode && routeOf(call));
  for (const call of upgraded.filter((answer) => facts.startedAt(answer) > 0)) {
    const startedAt = facts.startedAt(call);
    const isSyncing = isStatus(call)
      ? call.body.syncing && !call.body.head && !call.body.finalized
      : call.body.code === "syncing";
    if (facts.downSince(call.node, "consensus", startedAt, call.at))
      expect(isSyncing, "an engine started alone says only syncing", call);
    const floor = facts.finalizedBy(startedAt - LEASE_SLOTS * facts.slotMs);
    if (floor < 0 || isSyncing) continue;
    if (isCrowdedOut(call)) {
      expect(!facts.isStillCatchingUpAfter(call), "until it has caught up it says syncing, and not busy", call);
      continue;
    }
    expect(call.body.code !== "no_finality_yet", "a restarted node does not deny the handoff", call);
    if (isStatus(call) || finalizedIn(call))
      expect(
        finalizedIn(call)?.height >= floor,
        "it answers from no earlier than what was final when it started",
        call,
      );
    const entry = facts.included.get(call.id);
    if (entry?.block.height <= floor)
      expect(call.body.final || call.body.proof, "it knows the transfers that were final by then", call);
  }
}

export function noDoubleVotes(facts, expect) {
  for (const { node, lines } of facts.all("signatures")) {
    const turnOf = (line) => `${line.slot}.${line.turn_in_slot ?? 0} ${line.validator}`;
    const placeOf = (line) => (line.kind === "block" ? turnOf(line) : `${line.era}/${line.round}`);
    for (const signed of groupBy(lines, placeOf).values()) {
      const binds = signed.some(({ kind }) => kind !== "notarize");
      if (binds)
        expect(new Set(signed.map(({ block }) => block)).size === 1, "no node signs anything slashable", {
          node,
          signed,
        });
    }
  }
  for (const { height, withdrawals } of facts.chain) expect(withdrawals.length === 0, "no stake is burnt", height);
}
