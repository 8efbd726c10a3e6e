// What happens once the faults are over: the commands, a late upgrade, and reading the books.
import fs from "node:fs";
import { join } from "node:path";
import { childrenOf, hasEnded, isAlive, PARTS } from "./devnet.js";
import { snapshotsTakenBy } from "./probes.js";
import { parseJson, until } from "./recorder.js";

const PATIENCE_MS = 60_000;

export async function tryCommands(devnet) {
  const { recorder, dir } = devnet;
  const [{ url, home }] = devnet.upgraded;
  const node = ["--node", url];
  const network = ["--network", join(dir, "network.json")];
  // A statement runs from genesis, which a node that came back by a snapshot rightly refuses.
  const archive = devnet.upgraded.find((other) => snapshotsTakenBy(other) === 0);
  const [key, saved, receipt] = ["shop.key", "payment.json", "receipt.json"].map((name) => join(dir, name));

  const address = (await recorder.command(["keys", "new", key])).output?.address;
  const pay = ["pay", "--key", join(dir, "payer.key"), "--to", address, "--amount", "1250", "--save", saved, ...node];
  const { output: paid } = await recorder.command([...pay, ...network]);
  await recorder.command([...pay, ...network]);
  const { output: proof } = await recorder.command(["receipt", "get", paid?.id, ...node]);
  const verify = ["receipt", "verify", receipt, "--network", join(dir, "network.json"), ...node];
  fs.writeFileSync(receipt, JSON.stringify(proof));
  await recorder.command(verify);
  fs.writeFileSync(receipt, JSON.stringify({ ...proof, transfer: { ...proof.transfer, amount: "12500" } }));
  await recorder.command(["pay", "--key", key, "--to", address, "--amount", "9999", "--save", join(dir, "overdraft.json"), ...node, ...network], 20);
  await Promise.all([
    recorder.command(verify, 20),
    recorder.command(["version"]),
    recorder.command(["keys", "show", key]),
    recorder.command(["balance", address, ...node, ...network]),
    recorder.command(["statement", address, "--node", archive.url, ...network]),
    recorder.command(["status", ...node]),
    // A node is not ready until it has installed the newest network file, and only the last one has.
    recorder.command(["handoff", "status", "--node", devnet.upgraded.at(-1).url]),
    recorder.command(["handoff", "status", ...node], 2),
    recorder.command(["validator", "status", "--home", home]),
    recorder.command(["network", "init", "--account", `${address}=1`, "--out", join(dir, "another-network.json")]),
    ...["/metrics", "/openapi.json", "/docs", "/"].map((path) => recorder.call(devnet.upgraded[0], path)),
  ]);
}

function insist(recorder, node, path, labels) {
  return until(`${node.name} to answer ${path}`, PATIENCE_MS, async () => {
    const call = await recorder.call(node, path, labels);
    return call.status === 200 && call.body;
  });
}

async function readChain(recorder, node, top) {
  const blocks = [];
  for (let height = 0; height <= top; height++)
    blocks.push(await insist(recorder, node, `/v1/blocks/${height}`, { closing: true }));
  return blocks;
}

// upgradeLegacy gives the legacy node the real network file, and runs it under `larchmont node`.
// The record knows it by a new name from then on, since other promises apply to it.
export async function upgradeLegacy(devnet) {
  const { recorder, legacy } = devnet;
  await insist(recorder, legacy, "/v1/status", { afterFaults: true });
  await insist(recorder, legacy, "/v1/tree");
  await devnet.kill(legacy, "engine", "SIGTERM");
  fs.copyFileSync(join(devnet.dir, "network.json"), join(legacy.home, "network.json"));

  const node = { ...legacy, name: `${legacy.name}-upgraded`, rules: "upgraded" };
  devnet.nodes[devnet.nodes.indexOf(legacy)] = node;
  const noteStart = () => recorder.note("fault", { action: "start", node: node.name, part: "engine" });
  noteStart();
  const supervisor = devnet.spawn(join(node.home, "node.log"), "node", "--home", node.home);
  await insist(recorder, node, "/readyz");
  for (const part of PARTS) {
    const pid = childrenOf(supervisor.pid)[part];
    process.kill(pid, "SIGKILL");
    if (part === "engine") noteStart();
    await until(
      `\`node\` to restart its ${part}`,
      PATIENCE_MS,
      () => (childrenOf(supervisor.pid)[part] ?? pid) !== pid,
    );
  }
  await insist(recorder, node, "/readyz");
  return supervisor;
}

// readBooks reads the whole finalized chain from every node, and every balance at its last block.
export async function readBooks(devnet, network) {
  const { recorder, upgraded } = devnet;
  const now = Date.now();
  const { height } = await until("a last finalized block", PATIENCE_MS, async () => {
    const { finalized } = await insist(recorder, upgraded[0], "/v1/status");
    return finalized?.time_ms > now && finalized;
  });
  const [chain] = await Promise.all(
    upgraded.map(async (node) => {
      await until(
        `${node.name} to finalize block ${height}`,
        PATIENCE_MS,
        async () => (await insist(recorder, node, "/v1/status")).finalized?.height >= height,
      );
      return readChain(recorder, node, height);
    }),
  );
  for (const node of upgraded) {
    await insist(recorder, node, "/v1/status", { closing: true });
    await insist(recorder, node, "/v1/handoff", { closing: true, byOperator: true });
  }
  const addresses = new Set([
    ...network.genesis.accounts.map(({ address }) => address),
    ...chain.flatMap((block) => [
      block.fee_account,
      ...[...block.transfers, ...block.withdrawals].map(({ payee }) => payee),
    ]),
  ]);
  const unread = [...addresses];
  await Promise.all(
    upgraded.map(async (node) => {
      while (unread.length > 0)
        await insist(recorder, node, `/v1/accounts/${unread.pop()}?at=${height}`, { closing: true });
    }),
  );
  for (const node of upgraded.filter(({ validators }) => validators > 0)) {
    await insist(recorder, node, "/v1/validators");
    const folder = join(node.home, "run");
    const mode = (fs.statSync(folder).mode & 0o777).toString(8);
    const hasSocket = fs.statSync(join(folder, "engine.sock")).isSocket();
    recorder.note("socketFolder", { node: node.name, mode, hasSocket });
    const lines = fs.readFileSync(join(node.home, "signatures.log"), "utf8").split("\n");
    recorder.note("signatures", { node: node.name, lines: lines.map(parseJson).filter(Boolean) });
  }
}

export async function terminate(recorder, command, parent, pids) {
  parent.kill("SIGTERM");
  await until(`\`${command}\` to end on SIGTERM`, PATIENCE_MS, () => hasEnded(parent));
  recorder.note("terminated", { command, children: pids.length, survivors: pids.filter(isAlive).length });
}

// The day's devnet has no children left after the blackout, so SIGTERM is tried on a small one.
export async function terminateSmallDevnet(devnet) {
  const parent = await devnet.launch(["--nodes", "2", "--legacy", "2"]);
  const pids = devnet.nodes.map((node) => node.pids.engine);
  devnet.nodes = [];
  await terminate(devnet.recorder, "devnet", parent, pids);
}
