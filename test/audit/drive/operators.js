// What operators do with the documented commands while the day goes on: publish a network file, back up and restore.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { join } from "node:path";
import { until } from "./recorder.js";

const PATIENCE_MS = 60_000;

// publishNetworkFile offers one node two forgeries, then a real file with one more signer, and then the old one again.
// The plan stays the same, and no other node is told to install it, so the rest of the day runs on two files.
export async function publishNetworkFile(devnet) {
  const { recorder } = devnet;
  const node = devnet.upgraded.at(-1);
  const inDir = (name) => join(devnet.dir, name);
  const [old, next, altered, usurped] = ["network", "next", "altered", "usurped"].map((name) => inDir(`${name}.json`));
  const draft = (out, key, ...signers) =>
    recorder.execute([
      ...["network", "signers", old, "--out", out, "--needed", "1", "--sign", inDir(key)],
      ...signers.flatMap((signer) => ["--signer", signer]),
    ]);

  const [owner] = JSON.parse(fs.readFileSync(old)).signers.keys;
  const stranger = (await recorder.execute(["keys", "new", inDir("stranger.key")])).output.address;
  const [{ output }] = await Promise.all([
    draft(next, "network.key", owner, stranger),
    draft(usurped, "stranger.key", stranger),
  ]);
  const file = JSON.parse(fs.readFileSync(next));
  fs.writeFileSync(altered, JSON.stringify({ ...file, currency: { ...file.currency, decimals: 0 } }));

  const offers = {};
  for (const [name, path] of Object.entries({ usurped, altered, next, old }))
    offers[name] = await recorder.execute(["network", "install", path, "--home", node.home]);
  recorder.note("published", { node: node.name, name: output.name, sequence: file.sequence, offers });
}

// backUpLive takes a backup of a node that is running and under load.
export async function backUpLive(devnet, node) {
  const { recorder } = devnet;
  const path = `${node.home}.tar`;
  const began = Date.now();
  const { exit, stderr } = await recorder.execute(["node", "backup", path, "--home", node.home]);
  if (exit !== 0) throw new Error(`${node.name} could not be backed up: ${stderr}`);
  const files = execFileSync("tar", ["tf", path], { encoding: "utf8" }).trim().split("\n");
  return { path, began, files };
}

// A tar file has a checksum of its own for each header, so the byte that is changed is in a file's contents.
async function damagedCopy({ path, files }) {
  const tar = await fs.promises.readFile(path);
  const header = tar.indexOf(`${files.findLast((name) => name.startsWith("engine/MANIFEST"))}\0`);
  tar[header + 512] ^= 1;
  await fs.promises.writeFile(`${path}.damaged`, tar);
  return `${path}.damaged`;
}

// restoreBackup replaces a stopped engine's store, after two attempts that must fail.
export async function restoreBackup(devnet, node, backup) {
  const { recorder } = devnet;
  const restore = (path) => recorder.execute(["node", "restore", path, "--home", node.home]);
  const store = join(node.home, "engine");
  const overStore = await restore(backup.path);
  await devnet.wipe(node, "engine");
  const damaged = await restore(await damagedCopy(backup));
  const leftStore = fs.existsSync(store);
  const whole = await restore(backup.path);
  return { overStore, damaged, leftStore, whole };
}

// An engine that runs alone can finalize nothing, so its finalized height is the backup's.
export async function startRestored(devnet, node, { began, files }, attempts) {
  const { recorder } = devnet;
  devnet.start(node, "engine");
  const { finalized_height: finalizedHeight } = await until(
    `${node.name} to start from its backup`,
    PATIENCE_MS,
    async () => (await recorder.call(node, "/v1/handoff", { byOperator: true })).body?.sync,
  );
  recorder.note("restored", { node: node.name, began, files, ...attempts, finalizedHeight });
}
