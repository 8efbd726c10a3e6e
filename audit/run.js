#!/usr/bin/env node
// Records a day on a devnet, or reads such a record, and judges it. See README.md.
import fs from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { judge } from "./checks/judge.js";
import { recordDay } from "./drive/day.js";

const { values: options } = parseArgs({
  options: {
    seed: { type: "string", default: "1" },
    binary: { type: "string", default: fileURLToPath(new URL("../bin/larchmont", import.meta.url)) },
    out: { type: "string" },
    record: { type: "string" },
  },
});

const began = Date.now();
const say = (text) => console.log(`${String(Math.round((Date.now() - began) / 1000)).padStart(4)}s  ${text}`);

async function load(path) {
  const events = [];
  for await (const line of createInterface(fs.createReadStream(path))) events.push(JSON.parse(line));
  return events;
}

async function record(dir) {
  fs.accessSync(options.binary, fs.constants.X_OK);
  fs.mkdirSync(dir, { recursive: true });
  say(`seed ${options.seed}; the record and the nodes' logs go to ${dir}`);
  const events = await recordDay({ binary: resolve(options.binary), dir: resolve(dir), seed: options.seed, say });
  const file = fs.openSync(join(dir, "record.jsonl"), "w");
  for (const event of events) fs.writeSync(file, `${JSON.stringify(event)}\n`);
  fs.closeSync(file);
  return events;
}

const dir = options.record ? undefined : (options.out ?? fs.mkdtempSync(join(tmpdir(), "larchmont-audit-")));
const events = await (options.record ? load(options.record) : record(dir));
const passed = judge(events, console.log);
if (passed && dir && !options.out) fs.rmSync(dir, { recursive: true });
// After a day that was cut short, its clients are still retrying.
process.exit(passed ? 0 : 1);
