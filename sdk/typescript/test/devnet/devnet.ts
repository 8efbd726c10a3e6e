import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { NetworkFile } from "../../src/index.js";
import { inRepository, readJSON } from "../vectors.js";

/** Built by `go build -o bin/ ./cmd/larchmont`. */
export const program = inRepository("bin/larchmont");

export interface DevnetNode {
  url: string;
  home: string;
  engine_pid: number;
  consensus_pid: number | null;
}

interface Manifest {
  chain_id: string;
  wallet: string;
  nodes: DevnetNode[];
  accounts: { address: string; seed: string }[];
}

export const larchmont = (...args: string[]) => promisify(execFile)(program, args);

/** Starts real nodes, and returns once the countdown to their handoff has begun. */
export async function startDevnet(...flags: string[]) {
  const dir = mkdtempSync(join(tmpdir(), "larchmont-sdk-"));
  const child = spawn(program, ["devnet", "--dir", dir, ...flags], { stdio: ["ignore", "ignore", "inherit"] });
  await once(child, "spawn");
  const exited = once(child, "exit");
  process.on("exit", () => child.kill());
  while (!existsSync(join(dir, "devnet.json"))) {
    if (child.exitCode !== null) throw new Error("the devnet did not start");
    await sleep(100);
  }
  return {
    ...readJSON<Manifest>(join(dir, "devnet.json")),
    dir,
    network: readJSON<NetworkFile>(join(dir, "network.json")),
    async stop() {
      child.kill();
      await exited;
      rmSync(dir, { recursive: true });
    },
  };
}

/** Asks one node directly, so that what the SDK says is checked without the SDK. */
export async function ask<Answer>(node: DevnetNode, path: string, body?: object): Promise<Answer> {
  const response = await fetch(node.url + path, body && { method: "POST", body: JSON.stringify(body) });
  return (await response.json()) as Answer;
}

/** Polls until there is an answer, or the test is given up. */
export async function until<Answer>(signal: AbortSignal, poll: () => Promise<Answer | false | null | undefined>) {
  for (; ; await sleep(100, undefined, { signal })) {
    const answer = await poll();
    if (answer) return answer;
  }
}
