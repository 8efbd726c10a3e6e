// The day's faults. The seed chooses the victims, the order and the lengths; every kind happens in every run.
import fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { PARTS } from "./devnet.js";
import { backUpLive, publishNetworkFile, restoreBackup, startRestored } from "./operators.js";
import { isAccountFile, settingsPath } from "./probes.js";
import { until } from "./recorder.js";

const RECOVERY_LIMIT_MS = 120_000;

const PART_SETS = [["engine"], ["consensus"], PARTS];
const MISHAPS = [
  ...["kill", "wipe", "restore"].flatMap((kind) => PART_SETS.map((parts) => ({ kind, parts }))),
  // Each pause is long enough that an answer from before it would be too stale to give.
  { kind: "pause", parts: ["engine"], forMs: 9000 },
  { kind: "pause", parts: ["consensus"] },
  { kind: "pause", parts: PARTS, forMs: 20_000 },
  { kind: "terminate", parts: PARTS },
  { kind: "engine first", parts: PARTS },
  { kind: "wipe", parts: ["engine"], interrupted: true },
  { kind: "restore", parts: PARTS, interrupted: true },
];
const HEAVY_PAIRS = [
  [
    { kind: "ambush", parts: ["engine"] },
    { kind: "kill", parts: ["engine"], forMs: 30_000, interrupted: true },
  ],
  [
    { kind: "ambush", parts: PARTS },
    { kind: "kill", parts: ["consensus"], forMs: 30_000 },
  ],
  [
    { kind: "wipe", parts: ["engine"], bySnapshot: true },
    { kind: "restore", parts: PARTS, bySnapshot: true, interrupted: true },
  ],
];

function preferSnapshots(node) {
  const path = settingsPath(node);
  fs.writeFileSync(path, fs.readFileSync(path, "utf8").replace(/^snapshot_beyond = .*/m, "snapshot_beyond = 32"));
}

export class Faults {
  #backups = [];

  constructor(devnet, random, say) {
    Object.assign(this, { devnet, random, say, recorder: devnet.recorder });
  }

  async run(heavy) {
    const mishaps = this.random.shuffled(MISHAPS);
    await this.#backUp("mined");
    await this.#approachTerminal();
    await this.random.pick([
      () => this.#strike(mishaps.splice(0, 2)),
      () => this.#strike([...mishaps.splice(0, 2), { kind: "pause", parts: ["consensus"] }]),
      () => this.#blackOut(),
    ])();
    await publishNetworkFile(this.devnet);
    await this.#backUp("staked");

    const acts = [() => this.#loseQuorum(), () => this.#blackOut()];
    while (mishaps.length > 0) {
      const pair = mishaps.splice(0, 2);
      acts.push(() => this.#strike(pair));
    }
    for (const act of this.random.shuffled(acts)) await act();
    if (!heavy) return;
    // These need a long chain and full stores. The last blackout then falls on what they left.
    for (const pair of this.random.shuffled(HEAVY_PAIRS)) await this.#strike(pair);
    await this.#blackOut();
  }

  async #backUp(name) {
    for (const node of this.devnet.upgraded) {
      for (const part of PARTS) await this.devnet.backUp(node, part, name);
    }
    this.#backups.push(name);
  }

  async #approachTerminal() {
    const blocksShort = this.random.between(0, 3);
    await until("the terminal block", 180_000, async () => {
      const { body } = await this.recorder.call(this.devnet.upgraded[0], "/v1/handoff");
      return (
        body && Number(body.work.total_work) + blocksShort * Number(body.work.difficulty) >= Number(body.threshold)
      );
    });
  }

  // Two nodes of seven hold under a third of the stake, which is as much as may lose its disk at once.
  async #strike(mishaps) {
    const victims = this.random.shuffled(this.devnet.upgraded);
    await Promise.all(mishaps.map((mishap, i) => this.#befall(victims[i], mishap)));
    await this.#recover();
  }

  async #befall(node, { kind, parts, interrupted, bySnapshot, tar, forMs = this.random.between(5000, 8000) }) {
    const { devnet } = this;
    const backup = this.random.pick(this.#backups);
    const interruptAfterMs = this.random.between(500, 3000);
    const eachPart = (act) => Promise.all(parts.map(act));
    this.say(
      `${node.name}: ${kind} ${parts.join(" and ")}, ${forMs} ms${kind === "restore" ? `, to its ${backup} copy` : ""}`,
    );
    if (kind === "pause") {
      await eachPart((part) => devnet.pause(node, part));
      await sleep(forMs);
      return eachPart((part) => devnet.resume(node, part));
    }
    if (kind === "ambush") await this.#awaitFlush(node);
    if (bySnapshot) preferSnapshots(node);
    await eachPart((part) => devnet.kill(node, part, kind === "terminate" ? "SIGTERM" : "SIGKILL"));
    if (kind === "wipe") await eachPart((part) => devnet.wipe(node, part));
    if (kind === "restore") await eachPart((part) => devnet.restore(node, part, backup));
    if (kind === "engine first") devnet.start(node, "engine");
    const [attempts] = await Promise.all([tar && restoreBackup(devnet, node, tar), sleep(forMs)]);
    if (tar) await startRestored(devnet, node, tar, attempts);
    await eachPart((part) => node.pids[part] || devnet.start(node, part));
    if (!interrupted) return undefined;
    await sleep(interruptAfterMs);
    return this.#befall(node, { kind: "kill", parts: ["engine"], forMs: 500 });
  }

  // A flush writes over a hundred files, and this returns when the seed's number of them have been begun.
  async #awaitFlush(node) {
    const [files, begun] = [this.random.between(1, 100), new Set()];
    const signal = AbortSignal.timeout(RECOVERY_LIMIT_MS);
    try {
      for await (const { filename } of fs.promises.watch(join(node.home, "engine"), { signal })) {
        if (isAccountFile(filename) && begun.add(filename).size === files) break;
      }
    } catch (error) {
      throw new Error(`${node.name} was not seen to flush: ${error.message}`);
    }
    this.recorder.note("ambush", { node: node.name, files });
  }

  // Without three nodes there is no quorum. Without five, the last two are cut off.
  // The fifth comes back from a backup that it gave as the first three went.
  async #loseQuorum() {
    const victims = this.random.shuffled(this.devnet.upgraded);
    const remove = (node, forMs, details) =>
      this.#befall(node, { kind: this.random.pick(["kill", "pause"]), parts: PARTS, forMs, ...details });
    const first = victims.slice(0, 3).map((node) => remove(node, 42_000));
    const [tar] = await Promise.all([backUpLive(this.devnet, victims[4]), sleep(21_000)]);
    await Promise.all([...first, remove(victims[3], 21_000), remove(victims[4], 21_000, { kind: "kill", tar })]);
    await this.#recover();
  }

  // Everything dies at once. The first back are the ones that know least, and have only each other to ask.
  async #blackOut() {
    const [restored, wiped, ...intact] = this.random.shuffled(this.devnet.upgraded);
    await Promise.all([
      this.#befall(this.devnet.legacy, { kind: "kill", parts: ["engine"], forMs: 1000 }),
      this.#befall(restored, { kind: "restore", parts: PARTS, forMs: 1000 }),
      this.#befall(wiped, { kind: "wipe", parts: PARTS, forMs: 1000 }),
      ...intact.map((node) => this.#befall(node, { kind: "kill", parts: PARTS })),
    ]);
    await this.#recover();
  }

  // A lost disk stops counting against the third once its node has seen a later block finalized.
  async #recover() {
    const repaired = Date.now();
    for (const node of this.devnet.upgraded) {
      await until(`${node.name} to recover`, RECOVERY_LIMIT_MS, async () => {
        const { body } = await this.recorder.call(node, "/v1/status");
        return body?.syncing === false && body.finalized?.time_ms > repaired + 4000;
      });
    }
    this.say(`all nodes are finalizing, ${Date.now() - repaired} ms after the repair`);
  }
}
