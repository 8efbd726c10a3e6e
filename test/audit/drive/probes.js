// What an operator can see of the paths that the load has reached: metrics, logs and the files of a store.
import fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const BEAT_MS = 3000;
const COUNTERS = {
  filledFromPool: /^larchmont_compact_block_transfers_total{source="pool"} (\S+)/m,
  filledFromPeers: /^larchmont_compact_block_transfers_total{source="peers"} (\S+)/m,
  announced: /^larchmont_txgossip_announcements_total (\S+)/m,
  pulled: /^larchmont_txgossip_pulls_total (\S+)/m,
};

export const isAccountFile = (name) => name.endsWith(".rows");

// A devnet's genesis is too small to be given files, so the first come from a flush.
export function hasFlushed(node) {
  const dir = join(node.home, "engine");
  return fs.existsSync(dir) && fs.readdirSync(dir).some(isAccountFile);
}

export function settingsPath(node) {
  return join(
    node.home,
    fs.readdirSync(node.home).find((name) => name.endsWith(".toml")),
  );
}

async function scrape(url) {
  const response = await fetch(`${url}/metrics`, { signal: AbortSignal.timeout(BEAT_MS) });
  return response.text();
}

// A counter starts again with its process, so the day's figure for each is only a least.
export async function probeUntil(devnet, isOver) {
  const most = Object.fromEntries(Object.keys(COUNTERS).map((name) => [name, 0]));
  const nodes = devnet.upgraded;
  const urls = nodes.flatMap((node) => {
    const [, admin] = /\[consensus\][^[]*admin_listen = '(.*)'/.exec(fs.readFileSync(settingsPath(node), "utf8"));
    return [node.url, `http://${admin}`];
  });
  while (!isOver()) {
    // Among nodes that die, Node's fetch can stay unsettled for good, even past its signal. The day would then never end.
    const beat = sleep(BEAT_MS, "");
    const pages = await Promise.all([beat, ...urls.map((url) => Promise.race([beat, scrape(url).catch(() => "")]))]);
    for (const [name, pattern] of Object.entries(COUNTERS))
      most[name] = Math.max(most[name], ...pages.map((page) => Number(pattern.exec(page)?.[1] ?? 0)));
  }
  const snapshots = nodes.reduce((sum, node) => sum + snapshotsTakenBy(node), 0);
  devnet.recorder.note("probed", { ...most, snapshots });
}

export function snapshotsTakenBy(node) {
  return fs.readFileSync(join(node.home, "engine.log"), "utf8").split("installed a snapshot").length - 1;
}
