// A node that has finalized nothing for 3 s may end the calls that it has held for 2 s.
const [SILENCE_MS, HOLD_MS, STEP_MS] = [3000, 2000, 100];
// A silence excuses only a call that ended within 2 s of it, or up to 4 s if its node's answers are known to have been late.
const [ANSWER_MS, TOGETHER_MS] = [2000, 500];

// A status that names a lower block than an earlier answer was made before that answer came. So one that came
// with the call shows how long answers from its node were then on their way.
function answerMs(at, statuses) {
  const overtakenAt = (slow) => statuses.find(({ at: then, body }) => then > slow.sent && body.finalized.height > slow.body.finalized.height)?.at;
  const delays = statuses.filter((status) => Math.abs(status.at - at) <= TOGETHER_MS).map((slow) => slow.at - (overtakenAt(slow) ?? slow.at));
  return ANSWER_MS + Math.min(ANSWER_MS, Math.max(0, ...delays));
}

// mayBeReleased judges a held call by the answers to /v1/status. It is false before any block is final, and if its node
// showed a new finalized block within every span of 3 s at whose end the call could have been let go.
export function mayBeReleased({ node, at, ...call }, statuses) {
  const seen = statuses.filter(({ body }) => body.finalized);
  if (!seen.some((status) => status.sent < at)) return false;
  const own = seen.filter((status) => status.node === node);
  const within = (allowedMs) => maySinceHaveBeenSilent(Math.max(call.sent, at - allowedMs - HOLD_MS), at, own);
  return within(ANSWER_MS) || within(answerMs(at, own));
}

function maySinceHaveBeenSilent(sent, at, own) {
  const near = own.filter((status) => status.sent >= sent - SILENCE_MS && status.at <= at);
  for (let end = sent + HOLD_MS - 5; end <= at; end += STEP_MS) {
    const within = near.filter((status) => status.sent >= end - SILENCE_MS + 2 * STEP_MS && status.at <= end - STEP_MS);
    if (new Set(within.map(({ body }) => body.finalized.height)).size <= 1) return true;
  }
  return false;
}
