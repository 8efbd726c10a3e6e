// A devnet, and what an operator can do to it with signals, a shell and the documented commands.
import { execFileSync, spawn } from "node:child_process";
import fs from "node:fs";
import { join } from "node:path";
import { CHAIN_DIRS, copyIfThere } from "./disks.js";
import { hasFlushed } from "./probes.js";
import { parseJson, until } from "./recorder.js";

export const PARTS = ["engine", "consensus"];

// Pids are soon reused on a busy machine, so isAlive is only for a process that was alive a moment ago.
export function isAlive(pid) {
  try {
    return process.kill(pid, 0);
  } catch {
    return false;
  }
}

export const hasEnded = (child) => child.exitCode !== null || child.signalCode !== null;

// childrenOf maps the subcommand of each child of a process to its pid.
export function childrenOf(parent) {
  const table = execFileSync("ps", ["-A", "-o", "ppid=,pid=,args="], { encoding: "utf8", maxBuffer: 1 << 26 });
  const rows = table.split("\n").map((line) => line.trim().split(/\s+/));
  return Object.fromEntries(
    rows.filter(([ppid]) => Number(ppid) === parent).map(([, pid, , verb]) => [verb, Number(pid)]),
  );
}

export class Devnet {
  nodes = [];
  #spawned = [];
  #closed = false;
  #watch = setInterval(() => this.#noticeDeaths(), 500).unref();

  constructor(recorder, dir) {
    this.recorder = recorder;
    this.dir = dir;
  }

  get upgraded() {
    return this.nodes.filter((node) => node.rules === "upgraded");
  }

  get legacy() {
    return this.nodes.find((node) => node.rules === "legacy");
  }

  async launch(flags) {
    const child = this.spawn(`${this.dir}.log`, "devnet", "--dir", this.dir, ...flags);
    const path = join(this.dir, "devnet.json");
    this.description = await until("devnet.json", 180_000, () => {
      if (hasEnded(child)) throw new Error(`the devnet ended; see ${this.dir}.log`);
      return fs.existsSync(path) && parseJson(fs.readFileSync(path));
    });
    this.nodes = this.description.nodes.map((node) => ({
      ...node,
      pids: { engine: node.engine_pid, consensus: node.consensus_pid },
    }));
    return child;
  }

  spawn(logPath, ...args) {
    if (this.#closed) throw new Error("the day is over");
    const log = fs.openSync(logPath, "a");
    // Write buffers grow with the cores. With the smallest machine's, the day's load makes stores flush on any machine.
    const env = { ...process.env, GOMAXPROCS: "2" };
    const child = spawn(this.recorder.binary, args, { stdio: ["ignore", log, log], env });
    fs.closeSync(log);
    this.#spawned.push(child);
    return child;
  }

  // A fault is noted after it takes hold and a repair before it does, so a noted outage lies within the real one.
  #note(action, node, part, details) {
    this.recorder.note("fault", { action, node: node.name, part, ...details });
  }

  start(node, part) {
    this.#note("start", node, part);
    node.pids[part] = this.spawn(join(node.home, `${part}.log`), part, "--home", node.home).pid;
  }

  async kill(node, part, signal = "SIGKILL") {
    const pid = node.pids[part];
    if (!pid) return;
    node.pids[part] = null;
    if (signal === "SIGTERM") this.#note("terminate", node, part);
    process.kill(pid, signal);
    await until(`the ${part} of ${node.name} to end on ${signal}`, 60_000, () => !isAlive(pid));
    this.#note("kill", node, part, { flushed: part === "engine" && hasFlushed(node) });
  }

  pause(node, part) {
    process.kill(this.#pidOf(node, part), "SIGSTOP");
    this.#note("pause", node, part);
  }

  resume(node, part) {
    this.#note("resume", node, part);
    process.kill(this.#pidOf(node, part), "SIGCONT");
  }

  #pidOf(node, part) {
    if (!node.pids[part]) throw new Error(`the ${part} of ${node.name} died by itself; see its log`);
    return node.pids[part];
  }

  // backUp copies a part's data while it is paused, which gives what a disk snapshot would.
  async backUp(node, part, name) {
    this.pause(node, part);
    for (const dir of CHAIN_DIRS[part]) await copyIfThere(join(node.home, dir), join(node.home, `${dir}.${name}`));
    this.resume(node, part);
  }

  // An engine's disk takes its log of waiting transfers with it.
  async #remove(node, part) {
    for (const dir of [...CHAIN_DIRS[part], ...(part === "engine" ? ["mempool"] : [])]) await fs.promises.rm(join(node.home, dir), { recursive: true, force: dir !== part });
  }

  async wipe(node, part) {
    await this.#remove(node, part);
    this.#note("wipe", node, part);
  }

  async restore(node, part, name) {
    await this.#remove(node, part);
    for (const dir of CHAIN_DIRS[part]) await copyIfThere(join(node.home, `${dir}.${name}`), join(node.home, dir));
    this.#note("restore", node, part);
  }

  #noticeDeaths() {
    for (const node of this.nodes) {
      for (const part of PARTS.filter((name) => node.pids[name] && !isAlive(node.pids[name]))) {
        node.pids[part] = null;
        this.#note("died", node, part);
      }
    }
  }

  async close() {
    this.#closed = true;
    clearInterval(this.#watch);
    await Promise.all(this.nodes.flatMap((node) => PARTS.map((part) => this.kill(node, part))));
    // What is left looks after children of its own, so it is asked and not killed.
    this.#spawned.forEach((child) => child.kill("SIGTERM"));
    await until("every process to end", 60_000, () => this.#spawned.every(hasEnded));
  }
}
