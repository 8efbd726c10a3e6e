// A merchant reads a stream at a node whose clock is then set back an hour, so that it no longer follows the chain.
import { Clients } from "../drive/clients.js";
import { Net } from "../drive/net.js";
import { sleep } from "../drive/recorder.js";

export default async function (ctx) {
  const net = (ctx.net = new Net(ctx, [{ validators: 4, mines: true }, { validators: 4 }, { validators: 1, lab: true }]));
  const clients = (ctx.clients = new Clients(ctx, net));
  const node = net.nodes[2];
  await net.create({ handoffInMs: 8000 });
  clients.start({ payments: 2, reads: 4 });
  await clients.settled();
  await clients.recover("P68");
  const stream = ctx.rec.call(node, "stream", "/v1/feed", { stream: true, from: "0-0", query: { cursor: "0-0" }, leaveMs: 60_000 });
  await sleep(2000);
  ctx.story("the clock is set back");
  net.skew(node, -3600_000);
  ctx.rec.trial("P45", "a stream ends on a node that has lost the head", (await stream).messages?.at(-1)?.event, "problem");
  net.skew(node, 0);
  await clients.recover("P62");
  await clients.close();
}
