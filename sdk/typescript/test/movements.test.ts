import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { partiesOf } from "../src/bundle.js";
import { movementsOf, type FeedEntry } from "../src/index.js";
import { bundles, inRepository } from "./vectors.js";

for (const [order, cursor] of [
  ["oldest", "5-1"],
  ["newest", "5-0"],
] as const) {
  test(`movements are those that Go gives, with the ${order} first`, () => {
    let text = "";
    for (const name of Object.keys(bundles).sort()) {
      const { chain_id, transfer } = bundles[name]!;
      const fields = { ...transfer, kind: "transfer", steps: transfer.bundle?.steps, cursor, block: { time_ms: 0 } };
      for (const account of [...new Set(partiesOf(fields))].sort()) {
        for (const outcome of ["applied", "declined"]) {
          const entry = { ...fields, outcome } as unknown as FeedEntry;
          for (const { key, kind, amount, counterparty, sale } of movementsOf(chain_id, account, [entry], order)) {
            text += `${name}, ${outcome}, for ${account.slice(0, 10)}: ${key} ${kind} ${amount}`;
            if (counterparty) text += ` with ${counterparty.slice(0, 10)}`;
            text += sale ? ` of ${sale.id.slice(0, 8)} ${sale.reference}\n` : "\n";
          }
        }
      }
    }
    assert.equal(text, readFileSync(inRepository("protocol/rest/testdata/movements.txt"), "utf8"));
  });
}
