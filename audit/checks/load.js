// The payroll, and whether the day was heavy enough to mean anything.
import { isCrowdedOut } from "./facts.js";

// How long a stampede, or the calls that piled up at a paused engine, may keep its line full.
const CROWD_MS = 15_000;

export function payrollSightings(facts, expect) {
  for (const block of facts.all("sighted"))
    expect(block.view === "finalized" && facts.isCanonical(block), "a block under the finalized one is final", block);
}

// The other checks let a 429 pass, since it is no verdict. This one keeps a node from hiding behind it.
export function busyHasACause(facts, expect) {
  for (const call of facts.answers) {
    if (!isCrowdedOut(call)) continue;
    const crowds = [...facts.all("stampede"), ...facts.faultsOf(call.node, "engine", "resume")];
    const isCrowded = crowds.some(({ node, at }) => node === call.node && at <= call.at && call.sent < at + CROWD_MS);
    expect(isCrowded || call.at - call.sent >= 1000, "busy follows a crowd, or a second in line", call);
  }
  for (const call of facts.answers.filter(({ path }) => path === "/readyz"))
    expect(!isCrowdedOut(call), "readiness is never refused", call);
}

// A breach here is the audit's own: the faults fell on nodes that had not left their simplest paths.
export function loadReaches(facts, expect) {
  const [probed] = facts.all("probed");
  const afterFlush = facts.all("fault").filter(({ flushed }) => flushed);
  expect(probed.filledFromPool > 0, "short blocks were filled from pools", probed);
  expect(probed.announced > 0, "the relay announced transfers", probed);
  expect(afterFlush.length > 0, "an engine was killed after its store had flushed");
  if (!facts.plan.heavy) return;
  expect(probed.filledFromPeers > 0 && probed.pulled > 0, "what had not come was asked for", probed);
  expect(probed.snapshots > 0, "an engine came back by a snapshot", probed);
  expect(facts.all("ambush").length > 0, "an engine was killed as its store flushed");
}
