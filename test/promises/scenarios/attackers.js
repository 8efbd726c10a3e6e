// 29% of the stake signs twice or proposes invalid blocks, a peer floods, and strangers try all their tactics, from before the handoff on.
import fs from "node:fs";
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { parseJson, sleep, until } from "../drive/recorder.js";

const SEATS = 6;

function strangers({ net, lab }) {
  const seats = Array.from({ length: SEATS }, (_, i) => {
    const ip = net.nodes[0].ip.replace(/\d+$/, 200 + i);
    const at = (port) => ({ Bind: `${ip}:${port}`, Advertise: `${ip}:${port}` });
    net.links.outsiders.push({ ip });
    return { Number: i, Engine: at(7430), Consensus: at(7431) };
  });
  fs.writeFileSync(net.path("strangers.json"), JSON.stringify({
    ChainID: net.chainId, Slot: net.slotMs * 1e6, WorkBlockTime: net.blockMs * 1e6, Account: net.accounts[0].address, Seats: seats, SeatsInAll: SEATS,
    Targets: net.upgraded.map(({ addresses, url }, i) => ({ Node: i, Engine: addresses.engine, Consensus: addresses.consensus, API: new URL(url).host })),
  }));
  return net.spawn(net.path("strangers.log"), lab, ["strangers", net.path("strangers.json")]);
}

export default async function (ctx) {
  const { rec } = ctx;
  const honest = [6, 6, 5, 0].map((validators, i) => ({ validators, mines: i === 0, lab: true, orders: ["strangers"] }));
  const hostile = [[4, "equivocate"], [3, "invalid_payload"], [0, "flood"]].map(([validators, attack]) => ({ validators, attack, lab: true, hostile: true }));
  const net = (ctx.net = new Net(ctx, [...honest, ...hostile], { delayMs: 30 }));
  const { nodes: n } = net;
  const clients = (ctx.clients = new Clients(ctx, net));
  await net.create({ handoffInMs: 30_000 });
  clients.start({ payments: 4, reads: 8 });
  await clients.recover("P68");

  ctx.story("the attacks begin");
  const crowd = strangers(ctx);
  n.filter((node) => node.hostile).forEach((node) => net.order(node, [node.attack]));
  await clients.settled();
  await clients.recover("P66");
  for (const disk of ["kept", "empty"]) {
    await sleep(15_000);
    ctx.story(`a node restarts among them; disk: ${disk}`);
    await net.kill(n[3]);
    if (disk === "empty") await net.replaceDisk(n[3], "both");
    net.start(n[3]);
    await Promise.all([clients.watch([n[3]], 4000, 100), clients.recover("P66")]);
  }
  const reported = async () => (await sleep(1000), (await rec.run(["validator", "status", "--home", n[0].home, "--validator", n[4].keys.join(), "--json"])).output?.validators);
  rec.trial("P66", "all who signed twice are reported by key, and keep their seats", await until(60_000, async () => {
    const list = await reported();
    return list?.length === n[4].keys.length && list.every((v) => v.signed_twice && v.stage === "active" && !v.slashed);
  }), true);
  await until(150_000, () => ctx.elapsedMs() > 150_000);
  await clients.recover("P66");
  crowd.kill("SIGKILL");
  const deeds = new Set(fs.readFileSync(net.path("strangers.log"), "utf8").split("\n").map((line) => parseJson(line)?.What).filter(Boolean));
  if (deeds.size < 3) throw new Error("the strangers did not reach the nodes");
  ctx.story(`the strangers leave, having got: ${[...deeds].join("; ")}`);
  await clients.close();
}
