// The roll call: the stake by network file, release and owner, and whom to call.
import { every, get } from "./api.js";
import { h, show } from "./dom.js";
import { number, percent } from "./format.js";
import { badge, card, empty, heading, link, pageOf, table } from "./parts.js";

const pollMs = 3000;
const sharesShown = 10;
/** What `handoff status` wants before the day. */
const wantedShare = 0.8;

/** A stranger's text is never a link, and cannot turn its neighbours round. */
const said = (text) => (text ? h("bdi", text) : h("span.quiet", "Not said"));
const file = (name) => (name ? h("span.hash", name) : h("span.quiet", "Never heard"));

export function rollCall(page) {
  const body = h("div.stack", heading("Roll call"));
  const refresh = every(pollMs, async () => {
    const call = await get("/v1/roll-call");
    const share = (stake) => percent(stake, call.total_stake, 1);
    const shares = (title, list, name) =>
      card(
        `By ${title.toLowerCase()}`,
        table(
          [
            [title, (one) => name(one.name), "long"],
            ["Validators", (one) => number(one.validators), "number extra"],
            ["Stake", (one) => share(one.stake), "number"],
            ["Ready", (one) => share(one.ready_stake), "number"],
          ],
          list.slice(0, sharesShown),
        ),
        list.length > sharesShown && h("p.quiet", `And ${number(list.length - sharesShown)} more.`),
      );
    const [laggards, links] = pageOf(call.laggards, page, "#/roll-call");
    const isReady = call.ready_stake >= wantedShare * call.total_stake;
    show(
      body,
      heading("Roll call", badge(isReady ? "good" : "wait", `${share(call.ready_stake)} ready`), call.wanted_file),
      !call.votes_heard && card("", empty("No votes are heard, so nobody is called absent.")),
      shares("File", call.by_file, file),
      shares("Release", call.by_release, said),
      shares("Owner", call.by_owner, (owner) => link("account", owner)),
      card(
        "Laggards",
        laggards.length === 0
          ? empty("None.")
          : [
              h("p.quiet", "Each wrote its own release and contact, so trust neither."),
              table(
                [
                  ["Owner", (one) => [link("account", one.owner), " ", one.absent && badge("wait", "Absent")], "long"],
                  ["Stake", (one) => share(one.stake), "number"],
                  ["File", (one) => file(one.file), "long extra"],
                  ["Release", (one) => said(one.release), "long extra"],
                  ["Contact", (one) => said(one.contact), "long"],
                ],
                laggards,
              ),
            ],
        links,
      ),
    );
  });
  return { title: "Roll call", content: [body], refresh };
}
