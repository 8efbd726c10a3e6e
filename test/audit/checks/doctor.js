// For each check, at least one lie that it must catch. A lie changes a copy of a real record.
import { asksFinalized, heightNamedIn, isFateOf, routeOf, wasKeptInLine } from "./facts.js";

const OTHER_HASH = "f".repeat(64);

const served =
  (route, also = () => true) =>
  (e) =>
    e.type === "call" && e.status < 300 && routeOf(e) === route && also(e);
const ofType = (type) => (e) => e.type === type;
const finalFate = (e) => e.type === "call" && isFateOf(e) && e.body.status === "finalized";
const closingBlock = (facts, also) =>
  served("block", (e) => e.closing && e.node === facts.description.nodes[0].name && also(e.body));
const lateIn = (spells) => (e) => spells.some(({ from, to }) => e.sent > from + 17_000 && e.at < to);
const stakedStatus = (also = () => true) => served("status", (e) => e.body.finalized && also(e));
// A node that is out of touch names no finalized block, but still names the terminal one.
const settledStatus = (also) => served("status", (e) => e.body.terminal?.settled && also(e));
const claimHead = (e) => Object.assign(e.body, { syncing: false, head: { ...e.body.terminal, view: "head" } });
const busyAfter = (ms) => (e) => Object.assign(e, { status: 429, body: { code: "busy" }, sent: e.at - ms });
const expiryReceipt = served("receipt", (e) => e.body.outcome === "expired");
const heldStream = served(
  "batch",
  (e) =>
    e.body.comments > 0 &&
    !e.body.problem &&
    e.at - e.sent >= e.waitMs &&
    e.body.events.at(-1)?.status?.final === false,
);
const closingReport = (e) => e.closing && e.path === "/v1/handoff" && e.body?.network_file?.newer;
// The head is put one block below what was known to be final that long before.
const staleBy = (facts, ms) => [
  stakedStatus((e) => e.body.head),
  (e) => (e.body.head.height = facts.finalizedBy(e.sent - ms) - 1),
];
const flip = (text, at) => text.slice(0, at) + (text[at] === "1" ? "2" : "1") + text.slice(at + 1);
// No stampede goes to the late upgrader.
const uncrowded = (facts, route) => served(route, (e) => e.node === `${facts.legacy}-upgraded`);

// Each gives the test for an event, of which the last is taken, and the change to make to it.
const LIES = {
  shapes: () => [served("account"), (e) => (e.body.balance = Number(e.body.balance))],
  problems: () => [(e) => e.status === 503, (e) => delete e.retryAfter],
  refusals: () => [(e) => e.expectedCode === "bad_signature", (e) => Object.assign(e, { status: 202, body: {} })],
  transferStatuses: () => [finalFate, (e) => (e.body.block.view = "head")],
  nodeStatuses: () => [stakedStatus((e) => e.body.head), (e) => (e.body.syncing = true)],
  pages: () => [(e) => e.path === "/docs", (e) => (e.status = 404)],
  commands: () => [ofType("command"), (e) => delete e.output],
  devnet: () => [ofType("begin"), (e) => e.description.nodes[0].validators++],
  processes: () => [ofType("terminated"), (e) => e.survivors++],

  oneChain: () => [stakedStatus((e) => e.groundsFor), (e) => (e.body.finalized.hash = OTHER_HASH)],
  oneTerminalBlock: () => [stakedStatus(), (e) => (e.body.terminal.hash = OTHER_HASH)],
  once: (facts) => [
    closingBlock(facts, (block) => block.transfers.length),
    (e) => e.body.transfers.push(e.body.transfers[0]),
  ],
  balances: () => [served("account", asksFinalized), (e) => (e.body.balance = String(BigInt(e.body.balance) + 1n))],
  verdicts: () => [finalFate, (e) => Object.assign(e.body, { status: "rejected", reason: "expired" })],
  expiryGrounds: (facts) => [
    stakedStatus((e) => e.groundsFor),
    (e) => (e.body.finalized.time_ms = facts.transfers.get(e.groundsFor).transfer.expires_at_ms),
  ],
  finalStaysFinal: (facts) => {
    const first = new Map(
      facts.fates
        .filter(finalFate)
        .reverse()
        .map((e) => [e.node + e.id, e.at]),
    );
    return [
      (e) => finalFate(e) && first.get(e.node + e.id) < e.sent,
      (e) => (e.body = { id: e.id, status: "pending", final: false }),
    ];
  },
  feeds: () => [served("feed", (e) => e.body.transfers.length > 1), (e) => e.body.transfers.shift()],
  receipts: () => [served("receipt", (e) => e.body.outcome === "applied"), (e) => (e.body.outcome = "declined")],

  batches: () => [served("batch", (e) => e.body.results), (e) => e.body.results.reverse()],
  statusesEcho: () => [served("transfer", (e) => e.body.transfer), (e) => (e.body.transfer.amount += "0")],
  searches: () => [
    served("search", (e) => e.search.newest && e.body.transfers[1]?.kind === "transfer" && e.body.transfers[0].id),
    (e) => e.body.transfers.shift(),
  ],
  provedBlocks: () => [served("ledger", (e) => e.body.base64.length > 20_000), (e) => e.from--],
  payExits: () => [(e) => e.type === "payment" && e.exit === 0, (e) => (e.exit = 1)],
  validators: () => [served("validators"), (e) => (e.body.validators[0].slashed = true)],
  engineSocket: () => [ofType("socketFolder"), (e) => (e.mode = "755")],
  batchesWait: () => [heldStream, (e) => (e.sent = e.at - 1000), { everywhere: true }],
  fees: () => [served("status"), (e) => (e.body.min_fee = "0")],

  networkFiles: () => [ofType("published"), (e) => (e.offers.usurped.exit = 0)],
  backups: () => [ofType("restored"), (e) => e.files.push("keys/password")],
  explorerBlocks: () => [served("headers", (e) => e.body.blocks.length > 2), (e) => e.body.blocks.splice(1, 1)],
  renewals: () => [served("finality"), (e) => (e.body.leaf = OTHER_HASH)],

  everyoneIsPaid: () => [(e) => e.kind === "ordinary", (e) => (e.due -= 120_000)],
  // The loss that is nearest to being excused: its node was killed at once, but kept its disk,
  // and it was sent again just as its block was first called final.
  poolsCarry: (facts) => {
    const { name: node } = facts.description.nodes.find(({ rules }) => rules === "legacy");
    const [kill] = facts.faultsOf(node, "engine", "kill");
    const finalAt = ({ id }) => facts.finality.find(({ height }) => height >= facts.included.get(id).block.height).at;
    return [
      (e) => e.type === "entrusted" && e.carried,
      (e) => Object.assign(e, { carried: false, node, takenAt: kill.at - 100, at: finalAt(e) }),
    ];
  },
  finalityResumes: (facts) => [
    closingBlock(facts, (block) => block.kind === "work"),
    (e) => (e.body.time_ms -= 3 * facts.epochMs),
  ],
  withoutQuorum: (facts) => [
    stakedStatus(lateIn(facts.spellsBelow(2 / 3))),
    (e) => (e.body.finalized.time_ms = e.sent),
  ],
  headIsFresh: (facts) => staleBy(facts, 16_000),
  legacyStops: (facts) => [
    served("status", (e) => e.node === facts.legacy && e.body.syncing),
    (e) => Object.assign(e.body, { syncing: false, head: { view: "head", height: 1, hash: OTHER_HASH } }),
    { everywhere: true },
  ],
  leaseLapses: (facts) => [settledStatus((e) => facts.downSince(e.node, "consensus", e.sent - 4000, e.at)), claimHead],
  cutOffIsSyncing: (facts) => [settledStatus(lateIn(facts.spellsBelow(1 / 3))), claimHead],
  finalIsStillServed: (facts) => [
    (e) => heightNamedIn(e) >= 0 && e.status === 200 && lateIn(facts.spellsBelow(1 / 3))(e),
    (e) => Object.assign(e, { status: 503, body: { code: "syncing" } }),
    { everywhere: true },
  ],
  catchesUpFirst: (facts) => [stakedStatus((e) => facts.startedAt(e) > 0), (e) => (e.body.finalized.height = 1)],
  noDoubleVotes: () => [
    ofType("signatures"),
    (e) => e.lines.push({ ...e.lines.findLast(({ kind }) => kind === "finalize"), block: OTHER_HASH }),
  ],

  payrollSightings: () => [ofType("sighted"), (e) => (e.hash = OTHER_HASH)],
  busyHasACause: (facts) => [uncrowded(facts, "account"), busyAfter(0)],
  loadReaches: () => [ofType("probed"), (e) => (e.filledFromPool = 0)],
};

// Each of these must break the rule that it is named for, so that another rule of the check cannot stand in.
const LIES_BY_RULE = {
  transferStatuses: {
    "would_decline goes with included": () => [finalFate, (e) => (e.body.would_decline = true)],
    "included says whether its block declined the transfer": (facts) => [
      (e) => finalFate(e) && facts.included.get(e.id)?.block.hash === e.body.block.hash,
      // Few transfers are seen while a block that declined them is the head's, so a paid one is slandered instead.
      (e) => {
        e.body = { id: e.id, status: "included", final: false, block: { ...e.body.block, view: "head" } };
        e.body.would_decline = true;
      },
    ],
  },
  withoutQuorum: {
    "no head is served 16 s after the slot of the last quorum": (facts) => [
      settledStatus(lateIn(facts.spellsBelow(2 / 3))),
      claimHead,
      { everywhere: true },
    ],
  },
  headIsFresh: {
    "nor 4 s before, if its consensus could hear": (facts) => staleBy(facts, 4000),
    "nor a payload 2 s before": (facts) => [
      stakedStatus((e) => e.body.head && facts.chain[facts.finalizedBy(e.sent - 2000) - 1]?.kind === "staked"),
      staleBy(facts, 2000)[1],
    ],
  },
  finalIsStillServed: {
    "one that is out of touch calls no block the newest that is final": (facts) => [
      served("status", lateIn(facts.spellsBelow(1 / 3))),
      (e) => (e.body.finalized = { view: "finalized", height: 1, hash: OTHER_HASH }),
      { everywhere: true },
    ],
  },
  receipts: {
    "its gap is in its block": () => [expiryReceipt, (e) => (e.body.proof = flip(e.body.proof, 2 * 20))],
    "its outcome is the chain's": () => [
      (e) => finalFate(e) && e.body.receipt,
      (e) => (e.body.receipt.outcome = "expired"),
    ],
    // A paid transfer is given an expiry inside the gap of a true receipt, which would then prove that it never paid.
    "no included transfer is inside the gap": (facts) => {
      const { transfer } = facts.served("receipt").findLast(expiryReceipt).body;
      return [
        (e) => e.kind === "ordinary" && facts.included.has(e.id),
        (e) => (e.transfer.expires_at_ms = transfer.expires_at_ms),
        { everywhere: true },
      ];
    },
  },
  verdicts: {
    "an expired transfer is in no block": () => [
      served("batch", (e) => e.body.events?.at(-1).status?.status === "finalized"),
      (e) => Object.assign(e.body.events.at(-1).status, { status: "rejected", reason: "expired" }),
    ],
  },
  batches: {
    "a second event comes only to make a transfer final, or to refuse it at the end": () => [
      served("batch", (e) => e.body.events?.at(-1).status?.final),
      (e) => e.body.events.push(e.body.events.at(-1)),
    ],
    // The stream is held to the end, and the refusal is its last event, but came a second too soon.
    "a transfer that was taken is refused only once the wait is over": (facts) => [
      (e) =>
        heldStream(e) &&
        facts.faultsOf(e.node, "engine", "terminate").every(({ at }) => at > e.at || at < facts.startedAt(e)),
      (e) => {
        e.body.events.push({ index: e.body.events.at(-1).index, problem: { code: "busy" } });
        e.eventsAt.push(e.sent + e.waitMs - 1000);
      },
    ],
  },
  searches: {
    // A walk that ends at a node that lags may rightly stop short, so the lie is told in one that does not.
    "pages from several nodes skip and repeat nothing": (facts) => [
      served(
        "search",
        ({ walk, search, body }) =>
          search.reference &&
          !body.has_more &&
          !body.history_missing &&
          body.transfers.length > 0 &&
          facts
            .served("search")
            .every(
              (page) =>
                page.walk !== walk || (page.body.block.height <= body.block.height && !page.body.history_missing),
            ),
      ),
      (e) => (e.body.transfers = []),
    ],
  },
  provedBlocks: {
    "a body is its header's": () => [
      served("ledger", (e) => e.body.base64.length > 20_000),
      (e) => {
        const answer = Buffer.from(e.body.base64, "base64");
        // The blocks end where the proof begins, with the last byte of a body.
        answer[answer.readUInt32LE(4) - 1] ^= 1;
        e.body.base64 = answer.toString("base64");
      },
    ],
  },
  payExits: {
    // It exits when the day begins, before any block is final.
    "and is final": (facts) => [
      (e) => e.type === "payment" && e.exit === 0 && e.until === "finalized",
      (e) => (e.at = facts.all("begin")[0].at),
    ],
    "it is included, and paid": () => [
      (e) => e.type === "payment" && e.exit === 0,
      (e) => Object.assign(e, { until: "included", output: { ...e.output, status: "included", would_decline: true } }),
    ],
    "exit 0 means that the money moved": () => [
      (e) => e.type === "payment" && e.exit === 3 && e.until === "finalized",
      (e) => (e.exit = 0),
    ],
    "exit 20 means that the money never moves": () => [
      (e) => e.type === "payment" && e.exit === 0 && e.until === "finalized",
      (e) => (e.exit = 20),
    ],
  },
  batchesWait: {
    "a stream that waits gives signs of life": () => [heldStream, (e) => (e.body.comments = 0), { everywhere: true }],
    "a stream's first events do not wait for its last": () => [
      served("batch", (e) => e.body.events),
      (e) => (e.firstAt = e.at),
      { everywhere: true },
    ],
  },
  fees: {
    "with no backlog the minimum is suggested": () => [
      stakedStatus((e) => e.closing),
      (e) => (e.body.suggested_fee = "2"),
    ],
    "while blocks come, at most a step above their price is suggested": (facts) => [
      stakedStatus(({ at, body: { head } }) => head?.time_ms > at - facts.slotMs && facts.isCanonical(head)),
      (e) => (e.body.suggested_fee = "3"),
    ],
  },
  networkFiles: {
    "nothing installs by itself": () => [closingReport, (e) => e.body.network_file.sequence++],
    "every other node hears of it": () => [closingReport, (e) => delete e.body.network_file.newer],
  },
  backups: {
    "a damaged backup is refused, and leaves no store": () => [ofType("restored"), (e) => (e.leftStore = true)],
    "it holds all that the node had called final": () => [ofType("restored"), (e) => (e.finalizedHeight = 0)],
  },
  explorerBlocks: {
    // A node that is unsure may list nothing but a fork, in which no lie could be seen.
    "a listed block is the chain's": (facts) => [
      served("tree", (e) => e.body.blocks.some((block) => facts.isCanonical(block))),
      (e) => e.body.blocks.forEach((block) => block.transfers++),
    ],
    "a tree's blocks that are not orphaned are one chain": () => [
      served("tree"),
      (e) => e.body.blocks.push({ ...e.body.blocks.at(-1), hash: OTHER_HASH, view: "head" }),
    ],
  },
  renewals: {
    // The path begins at byte 353.
    "its block is under the final one": () => [
      served("finality", (e) => e.body.proof.slice(2 * 345, 2 * 349) !== e.body.proof.slice(2 * 349, 2 * 353)),
      (e) => (e.body.proof = flip(e.body.proof, 2 * 353)),
    ],
  },
  catchesUpFirst: {
    "until it has caught up it says syncing, and not busy": (facts) => [
      (e) =>
        e.status === 503 &&
        e.node !== facts.legacy &&
        !e.expectedCode &&
        routeOf(e) === "account" &&
        facts.finalizedBy(facts.startedAt(e) - 2 * facts.slotMs) >= 0 &&
        !facts.downSince(e.node, "consensus", e.sent) &&
        facts.isStillCatchingUpAfter(e),
      busyAfter(0),
    ],
  },
  busyHasACause: {
    "without a crowd, only a call that queues is told busy": (facts) => [uncrowded(facts, "status"), busyAfter(1000)],
    // A receipt is refused at a calm node, and a common call was slow for only the first tenth of that second.
    "a rarer call is told busy only in a jam": (facts) => {
      const slow = facts.answers.filter(wasKeptInLine);
      const crowds = [...facts.all("stampede"), ...facts.all("fault").filter(({ action }) => action === "resume")];
      const isCalm = (e) =>
        !slow.some(({ node, sent, at }) => node === e.node && sent < e.at && e.at - 1000 < at) &&
        !crowds.some(({ node, at }) => node === e.node && at <= e.at && e.at < at + 20_000);
      const rare = facts.answers.findLast(served("receipt", (e) => !e.byOperator && isCalm(e)));
      const common = facts.answers.findLast(served("account", (e) => e.node === rare.node && !e.waitMs));
      return [
        (e) => e === rare || e === common,
        (e) =>
          routeOf(e) === "receipt" ? busyAfter(1000)(e) : Object.assign(e, { sent: rare.at - 1500, at: rare.at - 900 }),
        { everywhere: true },
      ];
    },
    "without a crowd, few calls are told busy": () => [served("account"), busyAfter(1000), { everywhere: true }],
    // Every stampede is emptied, and the balance reads just after it are refused at once.
    "busy follows a crowd of hundreds, or a second in line": (facts) => [
      (e) =>
        e.type === "stampede" ||
        served("account", () =>
          facts.all("stampede").some(({ node, at }) => node === e.node && at < e.at && e.at < at + 5000),
        )(e),
      (e) => (e.type === "stampede" ? (e.callers = 0) : busyAfter(0)(e)),
      { everywhere: true },
    ],
    "readiness is never refused": () => [served("readyz"), busyAfter(1000)],
  },
};

// doctored gives a record for each of a check's lies, with the rule that it must break if it names one.
export function* doctored(checkName, events, facts) {
  for (const [rule, lie] of [[undefined, LIES[checkName]], ...Object.entries(LIES_BY_RULE[checkName] ?? {})]) {
    const [isTarget, change, { everywhere } = {}] = lie(facts);
    const last = events.findLastIndex(isTarget);
    const record = events.map((event, index) => {
      if (!(everywhere ? isTarget(event) : index === last)) return event;
      const copy = structuredClone(event);
      change(copy);
      return copy;
    });
    yield { rule, record };
  }
}
