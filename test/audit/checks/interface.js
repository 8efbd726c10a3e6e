// The letter of the interface: each answer, taken by itself.
import { account } from "../protocol.js";
import { asksFinalized, groupBy, routeOf, succeeded } from "./facts.js";
import { DEVNET, fits, PROBLEM, SHAPES } from "./shapes.js";
import { mayBeReleased } from "./silence.js";

const INVALID = ["malformed", "bad_address", "bad_signature", "bad_amount"];
const CODES = {
  400: ["malformed"],
  404: ["unknown_transfer", "unknown_block", "unknown_era", "not_found"],
  405: ["method_not_allowed"],
  409: [
    "unfunded",
    "fee_too_low",
    "expiry_too_far",
    "past_expiry",
    "history_unavailable",
    "no_finality_yet",
    "no_receipt",
  ],
  413: ["malformed"],
  422: ["bad_address", "bad_signature", "bad_amount"],
  429: ["busy"],
  503: ["busy", "syncing"],
};
const PAGES = { "/metrics": "text/plain", "/openapi.json": "json", "/docs": "text/html", "/": "text/html" };
const REFUSALS_BY_KIND = { shortLived: "past_expiry", doubleSpend: "unfunded" };

const isDeferred = (call) => call.status === 429 || call.status === 503;

export function shapes(facts, expect) {
  for (const [route, shape] of Object.entries(SHAPES)) {
    expect(facts.served(route).length > 0, `some ${route} call is served`);
    for (const [body, calls] of groupBy(facts.served(route), (call) => call.body)) {
      const isJson = calls.every(({ mediaType }) => mediaType === "application/json");
      expect(isJson && fits(body, shape), `a ${route} answer has its shape`, calls[0]);
    }
  }
}

export function problems(facts, expect) {
  for (const call of facts.answers.filter((answer) => !succeeded(answer))) {
    const { status, body } = call;
    expect(call.mediaType === "application/problem+json" && fits(body, PROBLEM), "an error is a problem", call);
    expect(CODES[status]?.includes(body.code), "its code goes with its status", call);
    if (isDeferred(call))
      expect(/^\d+$/.test(call.retryAfter) && body.retryable, "busy and syncing say when to retry", call);
    if (INVALID.includes(body.code)) expect(!body.retryable, "invalid bytes are not worth a retry", call);
  }
}

export function refusals(facts, expect) {
  for (const call of facts.answers.filter((answer) => !isDeferred(answer))) {
    if (call.expectedCode)
      expect(call.expectedCode.split("|").includes(call.body.code), `a bad request gets ${call.expectedCode}`, call);
    else if (routeOf(call) === "post" && !succeeded(call)) {
      const excuse = REFUSALS_BY_KIND[facts.transfers.get(call.id).kind];
      expect(call.body.code === excuse, "a good transfer, even an overdraft, is taken", call);
    } else if (asksFinalized(call) && call.node === facts.legacy) {
      expect(call.body.code === "no_finality_yet", "a legacy node refuses finalized reads", call);
    }
  }
}

export function transferStatuses(facts, expect) {
  for (const call of facts.fates) {
    const { id, status, final, reason, block } = call.body;
    const view =
      status === "included"
        ? "head"
        : status === "finalized" || reason === "insufficient_funds"
          ? "finalized"
          : undefined;
    expect(id === call.id, "the id is the documented hash", call);
    expect(final === (status === "finalized" || status === "rejected"), "final goes with finalized and rejected", call);
    expect(Boolean(reason) === (status === "rejected"), "a reason goes with rejected", call);
    expect(!call.body.would_decline || status === "included", "would_decline goes with included", call);
    const kept = facts.included.get(id);
    if (status === "included" && kept && kept.block.hash === block?.hash) {
      const said = call.body.would_decline ? "declined" : "applied";
      expect(said === kept.outcome, "included says whether its block declined the transfer", call);
    }
    expect(block?.view === view, "a block goes with included, finalized and insufficient_funds", call);
    expect(
      call.status === (call.method === "POST" && !final ? 202 : 200),
      "only a POST that is not final gets 202",
      call,
    );
    if (call.waitMs && !final) {
      const stopped = facts
        .faultsOf(call.node, "engine", "terminate")
        .some(({ at }) => at <= call.at && at >= facts.startedAt(call));
      expect(
        stopped || call.at - call.sent >= call.waitMs - 1 || mayBeReleased(call, facts.served("status")),
        "a wait lasts until it is final or the time is up",
        call,
      );
    }
  }
}

export function nodeStatuses(facts, expect) {
  for (const call of facts.answers.filter(({ path, method }) => path === "/v1/status" && method === "GET")) {
    expect(call.status === 200, "status is always 200", call);
    const { chain_id: chainId, rules, phase, syncing, head, finalized, terminal, threshold } = call.body;
    expect(chainId === facts.description.chain_id, "it names the chain", call);
    expect(BigInt(call.body.suggested_fee) >= BigInt(call.body.min_fee), "it suggests a fee that it takes", call);
    expect(syncing === (head === null), "head is null exactly while syncing", call);
    if (call.node === facts.legacy) {
      expect(
        rules === "legacy" && phase === "work" && !finalized && !terminal && !threshold,
        "a legacy node knows no handoff",
        call,
      );
      continue;
    }
    expect(rules === "upgraded" && threshold === String(facts.threshold), "an upgraded node gives the threshold", call);
    expect(call.body.slot_ms === 2000 && call.body.epoch_slots * 2000 === facts.epochMs, "slots are 2 s", call);
    if (terminal)
      expect(phase === (terminal.settled ? "staked" : "handoff"), "the phase follows the terminal block", call);
    if (finalized)
      expect(phase === "staked" && finalized.height > terminal?.height, "nothing is final before the handoff", call);
    if (syncing) continue;
    expect(Boolean(terminal) === (phase !== "work"), "there is a terminal block after the work phase", call);
    expect(Boolean(finalized) === (phase === "staked"), "there is a finalized block in the staked phase", call);
    if (finalized) expect(head.height >= finalized.height, "the head is not below it", call);
  }
}

export function pages(facts, expect) {
  for (const [path, mediaType] of Object.entries(PAGES)) {
    const call = facts.answers.find((answer) => answer.path === path);
    expect(call?.status === 200 && call.mediaType.includes(mediaType), `${path} is served`, call);
  }
}

export function commands(facts, expect) {
  for (const command of facts.all("command")) {
    expect(command.exit === command.expectedExit, "a command exits as its help says", command);
    expect(typeof command.output === "object", "--json prints one JSON value", command);
  }
  const outputsOf = (verb) =>
    facts
      .all("command")
      .filter(({ args }) => args[0] === verb)
      .map(({ output }) => output);
  const [first, repeat] = outputsOf("pay");
  expect(first?.status === "finalized" && repeat?.id === first.id, "a saved payment is signed once", repeat);
  expect(
    outputsOf("balance")[0]?.balance === "1249",
    "the payee has 1,250, less the fee of its own overdraft",
    outputsOf("balance"),
  );
}

export function devnet({ description, asked }, expect) {
  const { nodes, accounts } = description;
  const shares = nodes.filter(({ rules }) => rules === "upgraded").map(({ validators }) => validators);
  expect(fits(description, DEVNET), "devnet.json has its shape", description);
  expect(
    nodes.length === asked.nodes && shares.length === asked.nodes - asked.legacy,
    "--nodes counts the legacy ones",
    nodes,
  );
  expect(
    shares.reduce((a, b) => a + b) === asked.validators && Math.max(...shares) - Math.min(...shares) <= 1,
    "validators are spread evenly",
    shares,
  );
  expect(
    accounts.length >= 20 && accounts.every(({ address, seed }) => account(seed).address === address),
    "there are 20 accounts with their seeds",
  );
}

export function processes(facts, expect) {
  const [end] = facts.all("end");
  expect(!end.error, "the day runs to its end", end);
  for (const fault of facts.all("fault")) expect(fault.action !== "died", "no part dies by itself", fault);
  for (const command of ["node", "devnet"]) {
    const event = facts.all("terminated").find((terminated) => terminated.command === command);
    expect(event?.children === 2 && event.survivors === 0, `SIGTERM to \`${command}\` ends what it started`, event);
  }
}
