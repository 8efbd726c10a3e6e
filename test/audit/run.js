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
    binary: { type: "string", default: fileURLToPath(new URL("../../bin/larchmont", import.meta.url)) },
    // Doubles the load, and reaches snapshots and kills during a flush, which the ordinary day never does. It is off because
    // it takes eight cores for nine minutes. Turn it on after a change to the store or to catching up (journal/audit.md).
    heavy: { type: "boolean", default: false },
    out: { type: "string" },
    record: { type: "string" },
  },
});

const began = Date.now();
const say = (text) => console.log(`${String(Math.round((Date.now() - began) / 1000)).padStart(4)}s  ${text}`);

async function load(path) {
  const events = [];
  for await (const line of createInterface(fs.createReadStream(path))) {
    const event = JSON.parse(line);
    events.push("bodyAs" in event ? { ...event, body: events[event.bodyAs].body } : event);
  }
  return events;
}

// A large body that was given again, byte for byte, is saved as the index of the event that first had it.
function save(path, events) {
  const file = fs.openSync(path, "w");
  const firstWith = new Map();
  events.forEach((event, index) => {
    const bodyAs = firstWith.get(event.body);
    if (bodyAs === undefined && event.body?.transfers) firstWith.set(event.body, index);
    fs.writeSync(file, `${JSON.stringify(bodyAs === undefined ? event : { ...event, body: undefined, bodyAs })}\n`);
  });
  fs.closeSync(file);
}

async function record(dir) {
  fs.accessSync(options.binary, fs.constants.X_OK);
  fs.mkdirSync(dir, { recursive: true });
  say(`seed ${options.seed}; the record and the nodes' logs go to ${dir}`);
  const plan = { seed: options.seed, heavy: options.heavy };
  const events = await recordDay({ binary: resolve(options.binary), dir: resolve(dir), plan, say });
  save(join(dir, "record.jsonl"), events);
  say("judging");
  return events;
}

const dir = options.record ? undefined : (options.out ?? fs.mkdtempSync(join(tmpdir(), "larchmont-audit-")));
const events = await (options.record ? load(options.record) : record(dir));
const passed = judge(events, console.log);
if (passed && dir && !options.out) fs.rmSync(dir, { recursive: true });
// After a day that was cut short, its clients are still retrying.
process.exit(passed ? 0 : 1);
