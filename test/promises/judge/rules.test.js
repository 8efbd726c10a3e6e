// The rules about heads, and some about fees and waits, tried on small made-up records: node --test test/promises/judge/rules.test.js
import assert from "node:assert/strict";
import { test } from "node:test";
import { mayBeReleased } from "../../audit/checks/silence.js";
import { Facts } from "./facts.js";
import { RULES } from "./rules.js";

const [NO_QUORUM, NOT_READY, NO_THIRD, STARTED, CONSENSUS_STARTED] = [/16 s after two thirds.*names no head/, /16 s after two thirds.*not ready/, /16 s after it last heard/, /^a node that has just started serves no head/, /consensus process has just started/];
const NAMES = ["a", "b", "c", "d", "e", "f", "g"];
// Times are in seconds. Block n is made at second n, and the first is the terminal block.
const CHAIN = Array.from({ length: 200 }, (_, height) => ({ height, hash: `${height}`, time_ms: height * 1000, kind: height ? "staked" : "work", transfers: [], withdrawals: [] }));

// Seven nodes of equal stake, of which five are a quorum.
class Story {
  #world = Object.fromEntries(NAMES.map((name) => [name, { engine: "up", consensus: "up", stake: 1, skewMs: 0, group: 0, engineGroup: 0 }]));
  #events = [{ type: "network", nodes: NAMES.map((name) => ({ name })), file: { handoff: { beacon: { slot_ms: 2000, version: 4 } }, genesis: { accounts: [], deposits: [] } } }, { type: "chain", at: 200_000 }];

  // Node a serves each block as final when it is made, up to that one.
  constructor(lastFinal) {
    for (const name of NAMES) for (const part of ["engine", "consensus"]) this.fault(0, "start", name, part);
    for (let height = 1; height <= lastFinal; height++) this.#call(height, "a", "block", { ...CHAIN[height], view: "finalized" });
  }

  #call(second, node, route, body) {
    this.#events.push({ type: "call", node, route, query: {}, sent: second * 1000, at: second * 1000 + 1, status: 200, body });
    return this;
  }

  fault(second, action, node, part) {
    if (node) this.#world[node][part] = { start: "up", kill: "down", pause: "paused", stopping: "up", disk: "down" }[action];
    this.#events.push({ type: "fault", at: second * 1000, action, node, part, world: structuredClone(this.#world) });
    return this;
  }

  cut(second, ...groups) {
    for (const name of NAMES) this.#world[name].group = this.#world[name].engineGroup = groups.findIndex((group) => group.includes(name)) + 1;
    return this.fault(second, "cut");
  }

  restart(second, node, part) {
    return this.fault(second, "kill", node, part).fault(second, "start", node, part);
  }

  head(second, node, height) {
    return this.#call(second, node, "status", { head: { ...CHAIN[height], view: "head" } });
  }

  final(second, node, height) {
    return this.#call(second, node, "status", { finalized: { ...CHAIN[height], view: "finalized" } });
  }

  // The node names a block of its own, which follows that block of the chain.
  fork(second, node, parent) {
    const block = { height: parent + 1, hash: "fork", parent_hash: `${parent}`, kind: "staked", view: "head" };
    return this.#call(0, "a", "block", { ...block, view: "orphaned" }).#call(second, node, "status", { head: block });
  }

  // The node calls a transfer included in a block of its own, which follows that block of the chain.
  included(second, node, parent) {
    const block = { height: parent + 1, hash: "fork", parent_hash: `${parent}`, kind: "staked", view: "head" };
    return this.#call(0, "a", "block", { ...block, view: "orphaned" }).#call(second, node, "transfer", { status: "included", final: false, block });
  }

  pending(second, node) {
    return this.#call(second, node, "transfer", { status: "pending", final: false });
  }

  note(second, type, fields) {
    this.#events.push({ type, at: second * 1000, ...fields });
    return this;
  }

  offers(second, count, fee) {
    for (let i = 0; i < count; i++) this.note(second, "transfer", { id: `${second} ${i}`, transfer: { fee } });
    return this;
  }

  // Node a's status shows each of those blocks when it is made.
  finalizes(first, last) {
    for (let height = first; height <= last; height++) this.#call(height, "a", "status", { finalized: { ...CHAIN[height], view: "finalized" } });
    return this;
  }

  suggests(second, fee) {
    return this.#call(second, "a", "status", { min_fee: "2", suggested_fee: fee });
  }

  reports(second, node, height) {
    return this.#call(second, node, "handoff", { sync: { height } });
  }

  ready(second, node) {
    return this.#call(second, node, "readyz", {});
  }

  // The call is sent at one second and answered at another.
  waits(second, until, node, route, fields) {
    Object.assign(this.#call(second, node, route, {}).#events.at(-1), { at: until * 1000, ...fields });
    return this;
  }

  facts() {
    return new Facts(this.#events, CHAIN);
  }

  // judge gives a rule's verdict on the call that was added last.
  judge(text) {
    const [facts, { over, test }] = [this.facts(), RULES.find(({ rule }) => text.test(rule))];
    return over(facts).filter(({ body }) => body === this.#events.at(-1).body).map((call) => test(call, facts, {}))[0];
  }
}

// f and g are cut off at second 60. At 85 they are put beside d and e, and no side has a quorum any more.
const cutOff = (lastFinal = 85) => new Story(lastFinal).cut(60, "fg");
const regrouped = () => cutOff().cut(85, "defg");

for (const [what, story, verdict] of [
  ["a head that it has from new neighbours", regrouped().head(86, "g", 85), true],
  ["a block of its own on that head", regrouped().fork(90, "g", 85), true],
  ["a head that came by two neighbours in turn", cutOff().cut(85, "ef", "g", "d").cut(87, "fg", "de").head(88, "g", 85), true],
  ["a head with no new neighbour", cutOff().head(76.4, "g", 60), false],
  ["even the newest head, with no new neighbour", cutOff().head(85, "g", 85), false],
  ["its old head beside new neighbours", regrouped().head(86, "g", 60), false],
  ["its old fork beside new neighbours", regrouped().fork(86, "g", 60), false],
  ["a block of its old fork, just before it has caught up", regrouped().head(86.2, "g", 85).included(86, "g", 60), false],
  ["a block of its own on the new head, as including a transfer", regrouped().head(86, "g", 85).included(86.2, "g", 85), true],
  ["a head that its new neighbours had left for 5 s", regrouped().head(86, "g", 79), false],
  ["a head over 16 s after its neighbours' quorum", regrouped().head(101.4, "g", 85), false],
  ["a head 16 s after that quorum, though it met those neighbours later", cutOff().cut(85, "de", "fg").cut(95, "defg").head(101.4, "g", 85), false],
  ["a head before it meets those neighbours", regrouped().head(84.9, "g", 84), false],
  ["a head beside neighbours that had no quorum either", new Story(60).cut(60, "de", "fg").cut(85, "defg").head(86, "g", 60), false],
  ["a head beside a neighbour that is paused", cutOff().fault(85, "pause", "e", "consensus").cut(85, "efg").head(86, "g", 85), false],
  ["a head beside a neighbour that was down during the quorum", new Story(85).fault(50, "kill", "e", "consensus").cut(60, "g").cut(85, "eg").fault(85, "start", "e", "consensus").head(86, "g", 85), false],
  ["a head on either side of an even cut", new Story(60).cut(60, "efg").head(77, "a", 60), false],
]) test(`a node that is long without a quorum ${verdict ? "may" : "may not"} name ${what}`, () => assert.equal(story.judge(NO_QUORUM), verdict));

for (const [what, story, verdict] of [
  ["with a head that it has from new neighbours", regrouped().head(86, "g", 85).ready(86.2, "g"), true],
  ["with such a block, which it reports and is too old to name", regrouped().reports(89, "g", 85).ready(90, "g"), true],
  ["with its old head", regrouped().head(86, "g", 60).ready(86.2, "g"), false],
  ["with its old block in its report", regrouped().reports(89, "g", 60).ready(90, "g"), false],
  ["with no head and no report at about that time", regrouped().head(86, "g", 85).ready(90, "g"), false],
  ["with no new neighbour, whatever it reports", cutOff().reports(76, "g", 76).ready(76.4, "g"), false],
  ["over 16 s after its neighbours' quorum", regrouped().reports(101, "g", 85).ready(101.4, "g"), false],
]) test(`a node that is long without a quorum ${verdict ? "may" : "may not"} be ready ${what}`, () => assert.equal(story.judge(NOT_READY), verdict));

const keys = (story, second, node, exit = 0) => story.note(second, "command", { args: ["validator", "import", "--home", `/homes/${node}`], sent: second * 1000, exit });
for (const [what, story, verdict] of [
  ["with no fault", new Story(120), false],
  ["while another node is down", new Story(120).fault(80, "kill", "g", "consensus"), false],
  ["while two others are cut off", new Story(120).cut(95, "fg"), false],
  ["after a change to another's keys", keys(new Story(120), 99, "b"), false],
  ["after a change to its own keys that failed", keys(new Story(120), 99, "a", 1), false],
  ["long after a change to its own keys", keys(new Story(120), 85, "a"), false],
  ["just after a change to its own keys", keys(new Story(120), 99, "a"), undefined],
  ["after a restart of its own consensus process", new Story(120).restart(80, "a", "consensus"), undefined],
  ["without a quorum", new Story(120).cut(95, "efg"), undefined],
]) test(`a node ${verdict === false ? "may not" : "may"} refuse its newest finalized block ${what}`, () => assert.equal(
  story.head(50, "a", 50).waits(100, 100, "a", "block", { status: 503, asked: "finalized" }).judge(/gives its newest finalized block/), verdict));

test("a key that has lost its record may notarize against its own finalize only in a round that over a third has waived before", () => {
  const together = [{ kind: "finalize", block: "x", time_ms: 10_000 }, { kind: "notarize", block: "y", time_ms: 40_000 }].map((line) => ({ ...line, era: 0, round: 9 }));
  const judge = ([waivers, round, at = 39_000]) => {
    const story = new Story(10).note(20, "recordLost", { node: "a" });
    for (const node of waivers) story.note(200, "log", { node, waivers: [{ era: 0, round, at }] });
    return RULES.find(({ rule }) => rule === "no node signs anything slashable").test({ node: "a", together }, story.facts());
  };
  assert.deepEqual([["bcd", 9], ["", 9], ["bc", 9], ["abc", 9], ["bcd", 8], ["bcd", 9, 40_001]].map(judge), [true, false, false, false, false, false]);
});

// Node a takes a transfer at second 50, and loses its disk at 60. As in every scenario, all engines are killed after the closing.
const PENDING = { status: 202, body: { status: "pending" } };
const KEPT_ALONE = { status: 503, body: { code: "syncing", detail: "this node keeps the transfer" } };
const losesDisk = (story = new Story(120)) => story.fault(60, "disk", "a", "mempool");
for (const [what, story, answer, verdict, closesAt = 150] of [
  ["pending, with that disk alone", losesDisk(), PENDING, false],
  ["pending, though the closing kills come within 30 s", losesDisk(), PENDING, false, 70],
  ["pending, with an engine that ended before it was sent", losesDisk(new Story(120).restart(49, "b", "engine")), PENDING, false],
  ["pending, with another's consensus process", losesDisk().restart(61, "b", "consensus"), PENDING, false],
  ["pending, with an engine that ends over 30 s later", losesDisk().restart(91, "b", "engine"), PENDING, false],
  ["pending, with an engine that ends over 30 s after a cut", losesDisk(new Story(120).cut(45, "ab")).cut(100).restart(131, "b", "engine"), PENDING, false],
  ["pending, with an engine that ends within 30 s", losesDisk().restart(89, "b", "engine"), PENDING, undefined],
  ["pending, with an engine that ends within 30 s of a cut", losesDisk(new Story(120).cut(45, "ab")).cut(100).restart(129, "b", "engine"), PENDING, undefined],
  ["kept alone, with that disk", losesDisk(), KEPT_ALONE, undefined],
  ["kept alone, with no disk", new Story(120), KEPT_ALONE, false],
]) test(`a transfer ${verdict === false ? "may not" : "may"} be lost that was ${what}`, () => {
  story.note(1, "transfer", { id: "t", kind: "entrusted" }).note(closesAt, "closing");
  for (const name of NAMES) story.fault(closesAt + 5, "kill", name, "engine");
  assert.equal(story.waits(50, 50, "a", "post", { id: "t", ...answer }).judge(/needs no retry/), verdict);
});

const stalled = (...off) => off.reduce((story, name) => story.fault(60, "kill", name, "consensus"), new Story(60));
for (const [what, story, text, verdict] of [
  ["with no fault", new Story(120), /quorum for 30 s.*no POST/, false],
  ["while another node is down", new Story(120).fault(95, "kill", "g", "engine"), /quorum for 30 s.*no POST/, false],
  ["in a backlog", new Story(120).note(90, "backlog"), /quorum for 30 s.*no POST/, undefined],
  ["while it is cut off", new Story(120).cut(95, "a"), /quorum for 30 s.*no POST/, undefined],
  ["in a steady stall", stalled("e", "f", "g"), /in a stall.*no POST/, false],
  ["in a stall in which it hears too few", stalled("c", "d", "e", "f", "g"), /in a stall.*no POST/, undefined],
]) test(`a node ${verdict === false ? "may not" : "may"} answer a POST with syncing ${what}`, () =>
  assert.equal(story.head(50, "a", 50).waits(100, 101, "a", "post", structuredClone(KEPT_ALONE)).judge(text), verdict));

// At 85 g is put beside e alone, so it has still not heard over a third.
const paired = () => cutOff().cut(85, "eg", "f");

for (const [what, story, verdict] of [
  ["a head that it has from a new neighbour", paired().head(86, "g", 85), true],
  ["a pending transfer, with that head", paired().head(86, "g", 85).pending(86.2, "g"), true],
  ["a head with no new neighbour", cutOff().head(76.4, "g", 60), false],
  ["even the newest head, with no new neighbour", cutOff().head(85, "g", 85), false],
  ["a pending transfer, with no new neighbour", cutOff().pending(76.4, "g"), false],
  ["its old head beside a new neighbour", paired().head(86, "g", 60), false],
  ["its old fork beside a new neighbour", paired().fork(86, "g", 60), false],
  ["a pending transfer, with its old head", paired().head(86, "g", 60).pending(86.2, "g"), false],
  ["a pending transfer, and no head at about that time", paired().pending(86, "g"), false],
  ["a head over 16 s after its neighbour's quorum", paired().head(101.4, "g", 85), false],
  ["a head beside a neighbour that had heard over a third, but no quorum", new Story(60).cut(60, "cde", "fg").cut(85, "eg", "f", "cd").head(86, "g", 60), false],
]) test(`a node that is long without a third ${verdict ? "may" : "may not"} vouch for ${what}`, () => assert.equal(story.judge(NO_THIRD), verdict));

test("an engine that restarts 10 s after a cut may not serve its old fork", () => {
  assert.equal(cutOff().restart(70, "g", "engine").fork(71, "g", 60).judge(STARTED), false);
  assert.equal(cutOff().restart(61, "g", "engine").fork(62, "g", 60).judge(STARTED), true);
});

test("a consensus process that restarts 7 s after a cut may not lease its old head again", () => {
  assert.equal(cutOff().restart(67, "g", "consensus").head(71.1, "g", 60).judge(CONSENSUS_STARTED), false);
  assert.equal(cutOff().restart(67, "g", "consensus").head(71, "g", 60).judge(CONSENSUS_STARTED), undefined);
  assert.equal(cutOff().restart(67, "a", "consensus").head(72, "a", 72).judge(CONSENSUS_STARTED), true);
});

test("a higher fee may be suggested only from the start of a backlog until 4 s after its end", () => {
  const judge = (story) => story.judge(/with no backlog/);
  const backlog = () => new Story(60).note(20, "backlog").note(40, "drained");
  assert.deepEqual([19, 21, 44, 45].map((second) => judge(backlog().suggests(second, "3"))), [false, true, true, false]);
  assert.equal(judge(backlog().suggests(30, "1")), false);
  assert.equal(judge(new Story(60).suggests(30, "3")), false);
});

test("a backlog at some nodes excuses no higher fee at the others", () => {
  const judge = (nodes) => new Story(60).note(20, "backlog", { nodes }).suggests(30, "3").judge(/with no backlog/);
  assert.deepEqual([judge(["a", "b"]), judge(["b"])], [true, false]);
});

test("a closing call may end with no verdict only in a silence, and if the same node gives one when asked again in time", () => {
  const closing = (final) => ({ inBatch: true, closing: true, id: "t", body: { final } });
  const judge = ([sent, node, again, final]) => new Story(60).note(1, "transfer", { id: "t", kind: "retried" }).finalizes(55, 60)
    .waits(again, again + 1, node, "post", closing(final)).waits(sent, sent + 2, "a", "post", closing(false)).judge(/is sent again gets a verdict/);
  assert.equal(judge([62, "a", 64, true]), true);
  assert.deepEqual([[58, "a", 60, true], [62, "b", 64, true], [62, "a", 77, true], [62, "a", 64, false]].map(judge), [false, false, false, false]);
});

test("in a backlog too, the suggested fee is within a step of what 512 transfers have offered", () => {
  const story = () => new Story(60).note(10, "backlog").offers(10, 3000, "2").offers(20, 511, "5").offers(30, 1, "9").offers(40, 512, "64");
  const judge = ([second, fee]) => story().suggests(second, fee).judge(/one step above/);
  assert.deepEqual([[25, "3"], [35, "6"], [45, "72"]].map(judge), [true, true, true]);
  assert.deepEqual([[25, "4"], [35, "7"], [45, "73"]].map(judge), [false, false, false]);
});

test("only a stop of its own node, before the answer, excuses a fresh read", () => {
  const judge = (story) => story.waits(100, 102, "a", "fresh", { status: 503 }).judge(/a fresh read is served/);
  const stopping = (second, node) => new Story(120).fault(second, "stopping", node, "engine");
  assert.deepEqual([new Story(120), stopping(101.999, "a"), stopping(102.001, "a"), stopping(101, "b")].map(judge), [false, undefined, false, false]);
});

test("a silent node must let a call go after 8 s, or after a quarter of a long silence", () => {
  const judge = ([second, until]) => new Story(60).waits(second, until, "a", "post", { status: 202, waitMs: 60_000 }).judge(/lets go of a call/);
  assert.deepEqual([[61, 71], [61, 72], [140, 170], [140, 172]].map(judge), [true, false, true, false]);
});

test("a silence excuses a call that ends 3.5 s after it only if an answer from within it came as late", () => {
  const status = (sent, at, height, node = "a") => ({ node, sent, at, body: { finalized: { height } } });
  const prompt = Array.from({ length: 100 }, (_, i) => status(200 * i, 200 * i + 5, Math.max(1, i - 48)));
  const judge = (more) => mayBeReleased({ node: "a", sent: 5000, at: 13_500 }, [...prompt, ...more].sort((a, b) => a.at - b.at));
  const others = [[], [status(9000, 13_400, 19)], [status(9000, 11_000, 1)], [status(9000, 13_400, 1, "b")], [status(9000, 13_400, 1)]];
  assert.deepEqual(others.map(judge), [false, false, false, false, true]);
});

test("an old program may refuse a fresh read only once its notice has ended, and only for that reason", () => {
  const judge = ([second, node, detail]) => new Story(120).note(50, "outdated", { node: "a", changeAtMs: 100_000 })
    .waits(second, second, node, "fresh", { status: 503, body: { detail } }).judge(/a fresh read is served/);
  const why = "this program knows only version 1";
  assert.deepEqual([[101, "a", why], [99, "a", why], [101, "b", why], [101, "a", "it is behind"]].map(judge), [true, false, false, false]);
});

const restarted = () => cutOff().restart(86, "g", "engine");
const wiped = (story, second) => story.fault(second, "kill", "g", "engine").fault(second, "disk", "g", "engine").fault(second, "start", "g", "engine");
for (const [what, story, verdict] of [
  ["what was final a second before, on its own disk", new Story(85).restart(85.5, "g", "engine").final(90, "g", 84), true],
  ["the same, on a disk that it lost and filled again before", wiped(new Story(85), 20).head(30, "g", 30).restart(85.5, "g", "engine").final(90, "g", 84), true],
  ["what was final when the cut began", restarted().final(90, "g", 60), false],
  ["less than that", restarted().final(90, "g", 57), false],
  ["it as a head", restarted().head(90, "g", 60), false],
  ["it once the cut has healed", restarted().cut(89).final(90, "g", 60), false],
  ["it with no cut", new Story(85).restart(86, "g", "engine").final(90, "g", 60), false],
  ["it on a disk that was replaced", wiped(cutOff(), 86).final(90, "g", 60), false],
  ["it at a second start on such a disk", wiped(cutOff(), 70).restart(86, "g", "engine").final(90, "g", 60), false],
  ["what was final a second before, on such a disk", wiped(new Story(85), 85.5).final(90, "g", 84), false],
]) test(`a node that has started ${verdict ? "may" : "may not"} serve ${what}`, () => assert.equal(story.judge(/^after a start, a node answers/), verdict));

test("a request is paid by another account's transfer, and never by the payee's own", () => {
  const { test: judge } = RULES.find(({ rule }) => rule.startsWith("request wait ends in a verdict"));
  const verdicts = (payer) => [0, 20].map((exit) => judge({ reference: "r", payee: "shop", amount: 5, expires: 10, runs: [{ exit, id: "t" }] },
    { entries: [{ id: "t", reference: "r", outcome: "applied", payer, payee: "shop", amount: 5, timeMs: 1 }] }));
  assert.deepEqual([verdicts("customer"), verdicts("shop")], [[true, false], [false, true]]);
});
