// Runs every check on the record, and then on a doctored copy, where it must fail.
import { doctored } from "./doctor.js";
import { Facts, groupBy } from "./facts.js";
import * as faults from "./faults.js";
import * as letter from "./interface.js";
import * as load from "./load.js";
import * as merchants from "./merchants.js";
import * as money from "./money.js";
import * as operators from "./operators.js";

const CHECKS = [letter, money, merchants, operators, faults, load].flatMap(Object.values);
const EXAMPLES_MAX = 2;
const EXAMPLE_CHARS_MAX = 900;

function run(check, facts) {
  const result = { seen: 0, breaches: [] };
  try {
    check(facts, (holds, rule, evidence) => {
      result.seen++;
      if (!holds) result.breaches.push({ rule, evidence });
    });
  } catch (error) {
    result.breaches.push({ rule: "the record can be judged", evidence: error.message });
  }
  if (result.seen === 0) result.breaches.push({ rule: "the check has something to look at" });
  return result;
}

export function judge(events, print) {
  if (!events.some(({ type }) => type === "begin")) {
    print(`FAIL  the day never began: ${events.at(-1)?.error}`);
    return false;
  }
  if (/^SIG[A-Z]+$/.test(events.at(-1).error)) {
    print(`INTERRUPTED by ${events.at(-1).error}, so nothing was judged`);
    return false;
  }
  const facts = new Facts(events);
  const failed = CHECKS.filter((check) => {
    const { seen, breaches } = run(check, facts);
    for (const { rule, record } of breaches.length === 0 ? doctored(check.name, events, facts) : []) {
      const isCaught = run(check, new Facts(record)).breaches.some((breach) => !rule || breach.rule === rule);
      if (!isCaught) breaches.push({ rule: "the check fails on a doctored record", evidence: rule });
    }
    print(`${breaches.length ? "FAIL" : "ok  "}  ${check.name.padEnd(20)} ${String(seen).padStart(7)} seen`);
    for (const [rule, cases] of groupBy(breaches, (breach) => breach.rule)) {
      print(`        untrue ${cases.length} times: ${rule}`);
      for (const { evidence } of cases.slice(0, EXAMPLES_MAX))
        print(`          ${(JSON.stringify(evidence) ?? "").slice(0, EXAMPLE_CHARS_MAX)}`);
    }
    return breaches.length > 0;
  });
  const { type, at, ...reached } = facts.all("probed")[0] ?? {};
  reached.killedAfterFlush = facts.all("fault").filter(({ flushed }) => flushed).length;
  reached.busy = facts.answers.filter(({ body }) => body.code === "busy").length;
  print(`reached: ${JSON.stringify(reached)}`);
  const waits = facts
    .waits()
    .map(({ waitMs }) => waitMs)
    .sort((a, b) => a - b);
  print(
    `seed ${facts.seed}: ${waits.length} transfers, ${facts.answers.length} answers, ${facts.chain.length} blocks; ` +
      `median wait ${waits[waits.length >> 1]} ms, longest ${waits.at(-1)} ms; ${failed.length} of ${CHECKS.length} checks failed`,
  );
  return failed.length === 0;
}
