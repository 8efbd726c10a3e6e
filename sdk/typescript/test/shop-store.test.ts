import assert from "node:assert/strict";
import { mkdtempSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";

const { load } = await import(new URL("../../../../examples/shop/store.js", import.meta.url).href);

test("the shop takes only a missing file for no order", (t) => {
  const dir = mkdtempSync(join(tmpdir(), "orders-"));
  t.after(() => rmSync(dir, { recursive: true }));
  assert.equal(load(join(dir, "missing.json")), undefined);
  symlinkSync("loop", join(dir, "loop")); // A folder that not even root can read.
  assert.throws(() => load(join(dir, "loop", "order.json")), { code: "ELOOP" });
  writeFileSync(join(dir, "empty.json"), "");
  assert.throws(() => load(join(dir, "empty.json")), SyntaxError);
});
