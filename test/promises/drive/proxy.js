// A merchant who reads through `larchmont proxy`. The proxy is no node, so its answers are noted apart from theirs.
import fs from "node:fs";
import { Random } from "./random.js";
import { Recorder, sleep, until } from "./recorder.js";

export async function readThroughProxy({ rec, net, clients, seed }) {
  const [random, caller, log] = [new Random(seed, "proxy"), new Recorder(), net.path("proxy.log")];
  net.spawn(log, rec.program, ["proxy", "--listen", "127.0.0.1:0", "--network", net.filePath, "--checkpoint", net.path("proxy.checkpoint"), "--node", net.nodes.map(({ url }) => url).join()]);
  const url = await until(30_000, () => /^http:\/\/127\.0\.0\.1:\d+$/m.exec(fs.readFileSync(log, "utf8"))?.[0]);
  if (!url) throw new Error("the proxy did not start; see its log");
  const ask = async (...args) => rec.note("proxied", { answer: await caller.call({ name: "proxy", url }, ...args) });
  for (; clients.paying; await sleep(700)) {
    const [{ address }, signed] = [random.pick(net.accounts.slice(0, 16)), clients.sent.at(-random.between(1, 60))];
    const cursor = `${Math.max(0, clients.finalHeight - random.between(0, 12))}-0`;
    clients.go(Promise.resolve(random.pick([
      () => ask("account", `/v1/accounts/${address}`, { address }),
      () => ask("feed", `/v1/accounts/${address}/transfers`, { accounts: [address], query: { cursor, limit: random.between(1, 12) } }),
      () => signed && ask("transfer", `/v1/transfers/${signed.id}`, { id: signed.id }),
    ])()));
  }
}
