// Why finality takes as long as it does: the wait by stage, and the validators who add to it.
import { h } from "./dom.js";
import { count, percent, seconds } from "./format.js";
import { card, facts, link, table } from "./parts.js";

const stages = {
  interval: ["Interval", "The next proposer's turn"],
  arrival: ["Arrival", "The proposer to build the block, and the network to bring it"],
  transfers: ["Transfers", "Peers to send the transfers that this node lacked"],
  execution: ["Execution", "This node's engine"],
  notarization: ["Notarization", "Two thirds of the stake to execute the block and vote"],
  finalization: ["Finalization", "Their second vote"],
  total: ["Total", "All but the interval"],
};

function laggards({ validators, stake, keys = [] }, totalStake) {
  if (validators === 0) return "None";
  return [
    `${count(validators, "validator")}, with ${percent(stake, totalStake, 1)} of the stake: `,
    keys.map((key) => [link("validator", key), " "]),
    validators > keys.length && h("a", { href: "#/validators" }, `and ${validators - keys.length} more`),
  ];
}

export function latency({ latency, total_stake: totalStake, up }) {
  if (!up || !latency?.stages) return false;
  return card(
    "Where the wait goes",
    table(
      [
        ["Stage", ({ stage }) => stages[stage]?.[0] ?? stage],
        ["Waiting for", ({ stage }) => stages[stage]?.[1], "extra quiet"],
        ["Median", (wait) => seconds(wait.median_ms), "number"],
        ["9 in 10", (wait) => seconds(wait.p90_ms), "number extra"],
        ["Longest", (wait) => seconds(wait.max_ms), "number"],
      ],
      latency.stages,
    ),
    facts(
      ["Timed", `The last ${count(latency.blocks, "block")}, of which backups made ${latency.backup_blocks}`],
      ["Late", laggards(latency.late, totalStake)],
      ["Absent", laggards(latency.absent, totalStake)],
    ),
  );
}
