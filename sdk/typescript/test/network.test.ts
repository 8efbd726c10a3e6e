import assert from "node:assert/strict";
import { test } from "node:test";
import { formatAmount, parseAmount } from "../src/currency.js";
import { chainIdOf } from "../src/receipt/network.js";
import { Verifier } from "../src/receipt/verifier.js";

test("a network file that a node would read otherwise is refused", () => {
  const genesis = { time_ms: 0, difficulty: "1", block_time_ms: 1, min_fee: "1" };
  const file = { genesis, currency: { unit: "LAR", decimals: 4 } };
  assert.equal(parseAmount(file, "1 LAR"), 10000n);
  for (const key of ["Decimals", "decimalſ"]) {
    const copy = { genesis, currency: { ...file.currency, [key]: 2 } };
    assert.throws(() => parseAmount(copy, "1 LAR"), /lower case/);
    assert.throws(() => formatAmount(copy, 1n), /lower case/);
    assert.throws(() => chainIdOf(copy), /lower case/);
    assert.throws(() => new Verifier(copy, { chainId: chainIdOf(file) }), /lower case/);
  }
});
