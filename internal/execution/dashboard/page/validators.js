// The list of validators, and a validator's own page.
import { every, get } from "./api.js";
import { h, show } from "./dom.js";
import { ago, count, money, number, percent } from "./format.js";
import { badge, card, facts, fullLink, heading, link, pageOf, steps, table } from "./parts.js";

/** The node's list is renewed about this often, and can be megabytes. */
const pollMs = 10_000;
/** The node notes a vote only when it renews the list, so one that is older than this has been missed. */
const seenLatelyMs = 60_000;

const stages = [
  ["queued", "Queued", "Its deposit is final"],
  ["joining", "Joining", "Chosen for a coming set"],
  ["active", "Active", "Proposes and votes"],
  ["exiting", "Exiting", "Asked to leave, was slashed, or was silent"],
  ["ejected", "Ejected", "Slashed, and waits its turn to leave"],
  ["leaving", "Leaving", "In its last set"],
  ["left", "Left", "Waits for its stake"],
];

const inSet = (validator) => ["active", "exiting", "leaving"].includes(validator.stage);

function standing(validator, nowMs) {
  if (validator.slashed) return badge("bad", "Slashed");
  if (validator.stage !== "active") return badge("plain", stages.find(([name]) => name === validator.stage)?.[1]);
  if (validator.lag) return badge("wait", validator.lag === "late" ? "Late" : "Not seen");
  return nowMs - (validator.last_seen_ms ?? -Infinity) < seenLatelyMs
    ? badge("good", "Voting")
    : badge("wait", "Not seen");
}

const lastSeen = (validator, nowMs) => (validator.last_seen_ms ? ago(validator.last_seen_ms, nowMs) : "Never");
const share = (validator, { consensus }) =>
  inSet(validator) && consensus?.total_stake > 0 ? percent(validator.stake, consensus.total_stake, 2) : "–";

export function validators(page) {
  const list = h("div.stack", heading("Validators"));
  const refresh = every(pollMs, async ({ handoff }) => {
    const { validators } = await get("/v1/validators");
    const [rows, links] = pageOf(
      validators.sort((a, b) => !a.lag - !b.lag || b.stake - a.stake),
      page,
      "#/validators",
    );
    show(
      list,
      heading("Validators", badge("plain", count(validators.length, "key"))),
      card(
        "",
        table(
          [
            ["Validator", (one) => link("validator", one.key)],
            ["Status", (one) => standing(one, handoff.time_ms)],
            ["Owner", (one) => link("account", one.owner), "extra"],
            ["Stake", (one) => money(one.stake, handoff.currency), "number extra"],
            ["Share", (one) => share(one, handoff), "number"],
            ["Last seen", (one) => lastSeen(one, handoff.time_ms), "number extra quiet"],
          ],
          rows,
        ),
        links,
      ),
    );
  });
  return { title: "Validators", content: [list], refresh };
}

export function validator(key = "") {
  const body = h("div.stack", heading("Validator"));
  const refresh = every(pollMs, async ({ handoff }) => {
    const one = await get(`/v1/validators/${encodeURIComponent(key)}`);
    const path = stages.filter(([name]) => name !== "ejected" || one.slashed);
    const at = path.findIndex(([name]) => name === one.stage);
    const life = path.map(([, title, detail], i) => ({
      title,
      detail,
      state: i < at ? "done" : i > at ? "ahead" : "now",
    }));
    show(
      body,
      heading("Validator", standing(one, handoff.time_ms), one.key),
      card("Its life", steps(life)),
      card(
        "",
        facts(
          ["Stake", money(one.stake, handoff.currency)],
          ["Share of the set", share(one, handoff)],
          ["Owner", fullLink("account", one.owner)],
          ["In this stage since", `Slot ${number(one.since_slot)}`],
          ["Last seen voting", lastSeen(one, handoff.time_ms), h("span.quiet", " · by this node, since it started")],
          one.retired_for_silence && ["Retired", "It was silent for 90 days. Its stake returns to its owner."],
          one.slashed && ["Slashed", "It signed two things that contradict each other, and loses its seat."],
          one.slashed && one.stake !== "0" && ["To be burned so far", money(one.forfeit, handoff.currency)],
        ),
      ),
    );
  });
  return { title: `Validator ${key.slice(0, 8)}`, content: [body], refresh };
}
