// A merchant's server, and the `webhooks` process that calls it, which is killed now and then.
import http from "node:http";
import { parseJson, until } from "./recorder.js";

export class Webhooks {
  hooks = [];

  // answer(address) gives a status and headers, or nothing for a handler that hangs. No two of a scenario's processes may share an account.
  constructor(merchants, name, addresses, answer = () => [merchants.random.between(0, 150) ? 200 : 500]) {
    Object.assign(this, { merchants, rec: merchants.rec, net: merchants.net, name, addresses });
    this.server = http.createServer(async (request, response) => {
      const chunks = [];
      for await (const chunk of request.on("error", () => {})) chunks.push(chunk);
      const body = parseJson(Buffer.concat(chunks));
      // An event that names none of the accounts is counted against the first.
      const address = addresses.find((own) => own === body?.account) ?? addresses[0];
      const head = answer(address);
      this.hooks.push(this.rec.note("webhook", { address, accepted: head?.[0] === 200, hookId: request.headers["webhook-id"], body }));
      if (head) response.writeHead(...head).end();
    });
    this.listening = new Promise((done) => this.server.listen(0, this.net.nodes[0].ip, done));
  }

  async spawn(flags = []) {
    const { net, name } = this;
    await this.listening;
    if (flags.includes("--from=now")) await (this.begun ??= this.merchants.beginFeed(name));
    return net.spawn(net.path(`${name}.log`), this.rec.program, ["webhooks", "--account", this.addresses.join(), "--url", `http://${net.nodes[0].ip}:${this.server.address().port}/`,
      "--secret", net.path(`${name}.secret`), "--cursor", net.path(`${name}.cursor`), ...flags, ...this.merchants.flags(name)]);
  }

  // during runs the process for as long as a task takes, and then kills it.
  async during(task, flags) {
    const child = await this.spawn(flags);
    await task();
    this.rec.trial("P55", "webhooks does not end by itself", child.exitCode, null);
    child.kill("SIGKILL");
    await child.ended;
  }

  async keepKilling(isOpen, flags) {
    while (isOpen()) await this.during(() => until(this.merchants.random.between(2000, 40_000), () => !isOpen()), flags);
  }

  // drain gives a run 30 s to bring those accounts up to now, and notes that their events are owed.
  drain({ addresses = this.addresses, flags, ...labels } = {}) {
    const dueBy = this.rec.now();
    return this.during(async () => {
      await until(30_000, () => addresses.every((address) => this.hooks.findLast((hook) => hook.address === address)?.body?.data.block.time_ms > dueBy));
      for (const address of addresses) this.rec.note("webhooksDue", { address, dueBy, ...labels });
    }, flags);
  }

  close() {
    this.server.closeAllConnections();
    this.server.close();
  }
}
