// What is wrong with the node, and what to do about it. Wherever the node has words for that, they are its own, so
// that the page says what the log and `larchmont handoff status` say.
import { h } from "./dom.js";
import { count, date, sentence } from "./format.js";
import { prose } from "./parts.js";

const warning = (tone, title, ...texts) =>
  h(
    `section.warning.${tone}`,
    h("h2", title),
    texts.map((text) => h("p", prose(text))),
    texts.some((text) => text.includes("--home DIR")) &&
      h("p.quiet", "Type it on the node's machine. DIR is the node's home folder."),
  );

const keyFaults = {
  unreadable: "cannot be read",
  silent: "running on another node too, and silent here",
  slashed: "slashed",
  offline: "offline",
  exiting: "on the way out",
};

/** In a beacon chain's first slots no votes have been counted, and all stake looks offline. */
const firstSlots = 32;

export function warnings({ down, handoff }) {
  if (down) return warning("bad", "The node is not answering", "What is shown is old. The page keeps trying.");
  const { consensus, network_file: file, refusal, sync } = handoff;
  // Having missed the switch explains the rest, each of which would point at another cause.
  if (handoff.warning) return warning("bad", "This node seems to be left behind", sentence(handoff.warning));
  return [
    sync.cause === "halted" && warning("bad", "This node has stopped serving", sentence(sync.reason)),
    sync.cause === "plan" && warning("bad", "This node may have missed a network file", sentence(sync.reason)),
    sync.syncing &&
      !["halted", "plan"].includes(sync.cause) &&
      warning(
        "wait",
        "This node is not at the head of the chain",
        "What is shown may be old.",
        sentence(sync.reason || "it is syncing"),
      ),
    file.advice &&
      warning(
        "wait",
        file.twins ? "Two network files share a number" : "There is a newer network file",
        sentence(file.advice),
      ),
    refusal && warning("wait", `Network file ${refusal.file} was refused`, sentence(refusal.reason)),
    handoff.copy &&
      warning(
        "bad",
        "Another running node has this one's peer id",
        "Stop the copy, delete `keys/engine-peer.hex` and `keys/consensus-peer.hex` in its home, and start it again.",
      ),
    consensus?.dispute?.serious &&
      warning("bad", "Validators disagree on a block", "`larchmont status` shows the votes, and what to do."),
    (handoff.unreachable ?? []).map((part) =>
      warning(
        "wait",
        `Nobody can dial this node's ${part} process`,
        `Open or forward the port of \`${part}.p2p.listen\`, ` +
          `and set \`${part}.p2p.advertise\` to the address at which others reach it.`,
      ),
    ),
    consensus && aboutValidators(consensus),
  ];
}

function aboutValidators(consensus) {
  const { versions } = consensus;
  const [total, online] = ["total", "online"].map((kind) => BigInt(consensus[`${kind}_stake`]));
  return [
    consensus.too_old && warning("bad", "This program is too old for the chain's rules", sentence(consensus.too_old)),
    (consensus.key_faults ?? []).map(({ fault, keys, detail, remedy }) =>
      warning(
        "bad",
        `${count(keys, "validator key")} of this node: ${keyFaults[fault] ?? fault}`,
        sentence(detail),
        sentence(remedy),
      ),
    ),
    consensus.up &&
      !consensus.syncing &&
      3n * online < 2n * total &&
      consensus.slot > firstSlots &&
      warning(
        "bad",
        "Too little stake is online to finalize",
        "Finality needs two thirds, and returns by itself with the stake. Ship nothing that is not final, " +
          "and find the missing validators' operators in the roll call.",
      ),
    versions.change_at_ms &&
      !consensus.too_old &&
      warning(
        "wait",
        `Version ${versions.in_force + 1} of the rules is coming`,
        `It takes effect as soon as ${date(versions.change_at_ms)}. This node knows it. ` +
          "Before then, upgrade your other nodes and any library that checks receipts.",
      ),
  ];
}
