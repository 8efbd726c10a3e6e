// More calls than a node has memory for, from one subnet, beside the ordinary clients. Then `pay`, given nodes that say `busy`.
import http from "node:http";
import { Clients } from "../drive/clients.js";
import { Merchants } from "../drive/merchants.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

const [CROWD, RETRY_AFTER_S, BUSY_MS] = [1500, 2, 9000];

export default async function (ctx) {
  const { rec } = ctx;
  const net = (ctx.net = new Net(ctx, [{ validators: 6, mines: true }, { validators: 5 }, { validators: 1, flags: ["--api.memory-mb=16"] }], { delayMs: 30 }));
  const [, other, small] = net.nodes;
  const clients = (ctx.clients = new Clients(ctx, net));
  rec.keepsAlive = false;
  await net.create({ handoffInMs: 10_000 });
  clients.start({ payments: 4, reads: 10 });
  await clients.settled();
  await clients.recover("P68");

  const answers = [];
  for (const inStall of [false, true, false]) {
    ctx.story(`${CROWD} calls at once; in a stall: ${inStall}`);
    const list = Array.from({ length: CROWD }, () => clients.sign("crowd"));
    if (inStall) net.pause(other, "consensus");
    answers.push(...(await Promise.all(list.map(({ id, transfer }) => rec.call(small, "crowd", "/v1/transfers", { id, payload: transfer, waitMs: 10_000, fromIp: "127.99.0.1" })))));
    net.resume(other);
    await clients.recover("P59");
  }
  if (!answers.some(({ status }) => status !== 200)) throw new Error("the node had room for the crowd, so the case was not played");
  ctx.story(`${answers.filter(({ status }) => status === 429).length} were busy`);

  await payAtBusyNodes(ctx, 1);
  await payAtBusyNodes(ctx, 3);
  await clients.close();
}

// The stand-ins turn transfers away for a while, and pass everything else on.
async function payAtBusyNodes(ctx, count) {
  const { rec, net, clients } = ctx;
  const [merchants, refusals] = [new Merchants(ctx, net, clients), []];
  const servers = await Promise.all(net.nodes.slice(0, count).map(async (node) => {
    const server = http.createServer((request, response) => {
      if (request.method !== "POST" || Date.now() - refusals[0]?.at > BUSY_MS)
        return request.pipe(http.request(node.url + request.url, { method: request.method, headers: request.headers }, (answer) => answer.pipe(response.writeHead(answer.statusCode, answer.headers))).on("error", () => response.destroy()));
      refusals.push({ node, at: Date.now() });
      response.writeHead(429, { "content-type": "application/problem+json", "retry-after": RETRY_AFTER_S }).end(JSON.stringify({ status: 429, code: "busy", retryable: true, detail: "Ask again later." }));
    });
    await new Promise((listening) => server.listen(0, node.ip, listening));
    return Object.assign(server, { url: `http://${node.ip}:${server.address().port}` });
  }));
  const reference = net.random.hex(16);
  const { exit } = await rec.run(["pay", "--key", merchants.payerKey, "--to", merchants.shop.address, "--amount=5", "--reference", reference, "--timeout=60s", ...merchants.flags("pay", servers)], { verb: "pay", reference });
  const early = refusals.filter(({ node, at }, i) => refusals.slice(0, i).some((before) => before.node === node && at - before.at < 1000 * RETRY_AFTER_S - 5));
  const detail = refusals.map(({ node, at }) => `${node.name} ${at - refusals[0].at}`);
  rec.trial("P98", `pay asks none of ${count} busy nodes again before its Retry-After, and is paid in the end`, [early.length, exit], [0, 0], detail);
  // Each may be tried once, to find that it is busy.
  rec.trial("P98", `pay asks ${count} busy nodes no more often together than one`, refusals.length <= count + BUSY_MS / 1000 / RETRY_AFTER_S, true, detail);
  servers.forEach((server) => (server.closeAllConnections(), server.close()));
  await sleep(1000);
}
