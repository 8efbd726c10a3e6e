// The payroll, and whether the day was heavy enough to mean anything.
import { isCrowdedOut, routeOf, wasKeptInLine } from "./facts.js";

// How long a stampede, or the calls that piled up at a paused engine, may keep its line full.
const CROWD_MS = 15_000;
// A stampede shares its turns with the day's other clients, since all come from one address.
const CROWD_CALLERS_MIN = 300;
// docs/api.md lets any call give up after a second. These are the ones common enough to meet such a second by chance.
const QUEUED_ROUTES = ["post", "batch", "transfer", "account", "search"];
const PATIENCE_MS = 1000;
const TIMED_OUT_SHARE_MAX = 0.01;

export function payrollSightings(facts, expect) {
  for (const block of facts.all("sighted"))
    expect(block.view === "finalized" && facts.isCanonical(block), "a block under the finalized one is final", block);
}

// The other checks let a 429 pass, since it is no verdict. This one keeps a node from hiding behind it.
export function busyHasACause(facts, expect) {
  const stampedes = facts.all("stampede").filter(({ callers }) => callers >= CROWD_CALLERS_MIN);
  const isCrowded = (call) =>
    [...stampedes, ...facts.faultsOf(call.node, "engine", "resume")].some(
      ({ node, at }) => node === call.node && at <= call.at && call.sent < at + CROWD_MS,
    );
  const queues = (call) => QUEUED_ROUTES.includes(routeOf(call));
  const uncrowded = facts.answers.filter((call) => !isCrowded(call));
  const refused = uncrowded.filter(isCrowdedOut);
  // A rarer call shares their line, so it is excused if they are seen to stand still for half of its second.
  const stuck = facts.answers.filter((call) => queues(call) && wasKeptInLine(call)).sort((a, b) => a.sent - b.sent);
  const metAJam = (call) => {
    let [jammedMs, upTo] = [0, call.sent];
    for (const { sent, at } of stuck.filter(({ node }) => node === call.node)) {
      const end = Math.min(at, call.at);
      jammedMs += Math.max(0, end - Math.max(sent, upTo));
      upTo = Math.max(upTo, end);
    }
    return jammedMs >= PATIENCE_MS / 2;
  };
  for (const call of refused) {
    // An operator asks a node that is replaying blocks, when calls wait longest. All these count towards the share.
    expect(queues(call) || call.byOperator || metAJam(call), "a rarer call is told busy only in a jam", call);
    expect(routeOf(call) !== "status", "without a crowd, only a call that queues is told busy", call);
    expect(call.at - call.sent >= PATIENCE_MS, "busy follows a crowd of hundreds, or a second in line", call);
  }
  const counts = { refused: refused.length, queued: uncrowded.filter(queues).length };
  expect(counts.refused <= TIMED_OUT_SHARE_MAX * counts.queued, "without a crowd, few calls are told busy", counts);
  for (const call of facts.answers.filter(({ path }) => path === "/readyz"))
    expect(!isCrowdedOut(call), "readiness is never refused", call);
}

// A breach here is the audit's own: the faults fell on nodes that had not left their simplest paths.
export function loadReaches(facts, expect) {
  const [probed] = facts.all("probed");
  const afterFlush = facts.all("fault").filter(({ flushed }) => flushed);
  expect(probed.filledFromPool > 0, "compact blocks were reconstructed from mempools", probed);
  expect(probed.announced > 0, "the relay announced transfers", probed);
  expect(afterFlush.length > 0, "an engine was killed after its store had flushed");
  const slots = facts.chain
    .filter(({ kind }) => kind === "staked")
    .map((block) => Math.floor((block.time_ms - facts.network.handoff.beacon.time_ms) / facts.slotMs));
  expect(new Set(slots).size < slots.length, "some slots had several blocks");
  if (!facts.plan.heavy) return;
  expect(probed.filledFromPeers > 0 && probed.pulled > 0, "what had not come was asked for", probed);
  expect(probed.snapshots > 0, "an engine came back by a snapshot", probed);
  expect(facts.all("ambush").length > 0, "an engine was killed as its store flushed");
}
