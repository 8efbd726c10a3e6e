// The bulk of the load: thousands of merchants paying each other, so that blocks are large and stores flush.
// One thread signs, one keeps the books and two post, since on a slow machine fewer could not clear the backlog of a fault.
// It records every payout, but only a sample of the routine answers.
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread, MessageChannel, parentPort, Worker, workerData } from "node:worker_threads";
import { account, signTransfer } from "../protocol.js";
import { Random } from "./random.js";
import { Recorder } from "./recorder.js";

const PER_SECOND = 900;
const MERCHANTS = 5000;
const FLOAT = "1000000";
// No node that claims the head is this far behind finality, so by then every one knows that a merchant is funded.
const FUNDS_KNOWN_MS = 20_000;
const LIFETIME_MS = 15 * 60_000;
// In finalized time, so that nothing is sent again merely because finality has stopped.
const RESEND_AFTER_MS = 10_000;
const GIVE_UP_MS = 150_000;
const TILLS_PER_NODE = 16;
const COURIERS = 2;
const ROUTINE_SAMPLE = 100;
const STAMPEDE = { everyMs: 30_000, callers: 1500, waitMs: 10_000 };

export class Payroll {
  constructor(devnet, seed) {
    const { chain_id: chainId, accounts } = devnet.description;
    const nodes = devnet.upgraded.map(({ name, url }) => ({ name, url }));
    const hire = (job) =>
      new Worker(new URL(import.meta.url), { workerData: job, transferList: [job.port] }).on("message", (events) => {
        for (const event of events) devnet.recorder.events.push(event);
      });
    const { port1, port2 } = new MessageChannel();
    this.signer = hire({ signs: true, port: port1, chainId, treasurySeed: accounts[2].seed, seed });
    this.clerk = hire({ port: port2, nodes, seed });
  }

  // run ends once stop has been called and every payout has been seen in a finalized block, or given up on.
  run() {
    return Promise.all([once(this.signer, "exit"), once(this.clerk, "exit")]);
  }

  stop() {
    this.signer.postMessage("stop");
  }
}

// An array's shift takes a millisecond once a backlog has made it long, and the payroll would never recover.
class Queue {
  #front = [];
  #back = [];

  push(item) {
    this.#back.push(item);
  }

  putBack(item) {
    this.#front.push(item);
  }

  take() {
    if (this.#front.length === 0) [this.#front, this.#back] = [this.#back.reverse(), this.#front];
    return this.#front.pop();
  }
}

// The signer hands the clerk each payout when it is due, and hears from it which merchants have been funded.
class Signer {
  #recorder = new Recorder();
  #merchants = [];
  #stopped = false;

  constructor({ treasurySeed, ...plan }) {
    Object.assign(this, plan, { treasury: account(treasurySeed), began: Date.now() });
    parentPort.on("message", () => (this.#stopped = true));
    this.port.on("message", ({ n, fundedAt }) => (this.#merchants[n].fundedAt = fundedAt));
  }

  async run() {
    const report = () => parentPort.postMessage(this.#recorder.events.splice(0));
    for (let beat = 0, signed = 0; !this.#stopped; beat++) {
      const dueCount = ((Date.now() - this.began) * PER_SECOND) / 1000;
      const payouts = [];
      while (signed < dueCount) payouts.push(this.#sign(signed++));
      this.port.postMessage(payouts);
      if (beat % 10 === 0) report();
      await sleep(10);
    }
    this.port.postMessage("stop");
    report();
  }

  // Payer and payee go round the merchants half a turn apart, so that a block changes as many accounts as it can.
  #sign(n) {
    const due = this.began + Math.floor((1000 * n) / PER_SECOND);
    const payee = (this.#merchants[n % MERCHANTS] ??= account(new Random(this.seed, `merchant ${n}`).hex(32)));
    const opposite = this.#merchants[(n + MERCHANTS / 2) % MERCHANTS];
    const isFunding = n < MERCHANTS;
    const payer = !isFunding && opposite.fundedAt < due - FUNDS_KNOWN_MS ? opposite : this.treasury;
    const signed = signTransfer(this.chainId, payer, {
      payee: payee.address,
      amount: isFunding ? FLOAT : String(1 + (n % 997)),
      fee: "1",
      expires_at_ms: due + LIFETIME_MS,
      reference: n.toString(16).padStart(32, "0"),
    });
    const { signature, reference, ...transfer } = signed.transfer;
    this.#recorder.note("transfer", { kind: "payout", due, id: signed.id, transfer });
    return { id: signed.id, payload: JSON.stringify(signed.transfer), due, n };
  }
}

// A courier makes a clerk's posts in a thread of its own, and hands back the event of each.
class Courier {
  #waiting = new Map();
  #posts = 0;
  #worker = new Worker(new URL(import.meta.url), { workerData: { posts: true } }).on("message", ([key, call]) => {
    this.#waiting.get(key)(call);
    this.#waiting.delete(key);
  });

  post(node, options) {
    const key = this.#posts++;
    this.#worker.postMessage([key, node, options]);
    return new Promise((resolve) => this.#waiting.set(key, resolve));
  }

  static serve() {
    const recorder = new Recorder();
    parentPort.on("message", async ([key, node, options]) => {
      parentPort.postMessage([key, await recorder.call(node, "/v1/transfers", options)]);
      recorder.events.length = 0;
    });
  }
}

class Clerk {
  #recorder = new Recorder();
  #couriers = Array.from({ length: COURIERS }, () => new Courier());
  #unpaid = new Map();
  #queue = new Queue();
  #calls = 0;
  #finalizedMs = 0;
  #stopped = false;

  constructor(plan) {
    Object.assign(this, plan);
    this.port.on("message", (payouts) => (payouts === "stop" ? (this.#stopped = true) : this.#take(payouts)));
  }

  #take(payouts) {
    for (const payout of payouts) {
      this.#unpaid.set(payout.id, payout);
      this.#queue.push(payout);
    }
  }

  async run() {
    this.#followFinality();
    this.#stampede();
    for (const node of this.nodes) for (let i = 0; i < TILLS_PER_NODE; i++) this.#till(node);
    for (let beat = 0; !this.#stopped || this.#unpaid.size > 0; beat++) {
      if (beat % 100 === 0) this.#resend();
      if (beat % 10 === 0) this.#report();
      await sleep(10);
    }
    this.#report();
  }

  async #post(node, { id, payload, n }, options) {
    const call = await this.#couriers[n % COURIERS].post(node, { method: "POST", payload, id, ...options });
    this.#recorder.events.push(call);
    return call;
  }

  // A till takes from the common queue, so the nodes that answer carry the load of those that do not.
  async #till(node) {
    for (;;) {
      const payout = this.#queue.take();
      if (!payout) await sleep(100);
      else if (!this.#unpaid.has(payout.id)) continue;
      else if ((await this.#post(node, payout)).status < 300) payout.takenAt = Date.now();
      else {
        this.#queue.putBack(payout);
        await sleep(1000);
      }
    }
  }

  #resend() {
    for (const payout of this.#unpaid.values()) {
      if (payout.due < Date.now() - GIVE_UP_MS) this.#unpaid.delete(payout.id);
      if (!(payout.takenAt < this.#finalizedMs - RESEND_AFTER_MS)) continue;
      payout.takenAt = undefined;
      this.#queue.push(payout);
    }
  }

  // More callers than a node has connections for, all at once, and all asking to be held.
  async #stampede() {
    const random = new Random(this.seed, "stampede");
    while (!this.#stopped) {
      const node = random.pick(this.nodes);
      const payouts = [...this.#unpaid.values()].slice(-STAMPEDE.callers);
      this.#recorder.note("stampede", { node: node.name, callers: payouts.length });
      for (const payout of payouts) this.#post(node, payout, { waitMs: STAMPEDE.waitMs });
      await sleep(STAMPEDE.everyMs);
    }
  }

  async #followFinality() {
    const random = new Random(this.seed, "payroll");
    let node = this.nodes[0];
    for (let height = 1; ; await sleep(200)) {
      const top = (await this.#recorder.call(node, "/v1/status", { unrecorded: true })).body?.finalized?.height;
      if (!(top >= height)) node = random.pick(this.nodes);
      for (; height <= top; height++) {
        const { status, body } = await this.#recorder.call(node, `/v1/blocks/${height}`, { unrecorded: true });
        if (status !== 200) break;
        this.#recorder.note("sighted", { node: node.name, view: body.view, height, hash: body.hash });
        this.#finalizedMs = body.time_ms;
        for (const { id } of body.transfers) {
          const n = this.#unpaid.get(id)?.n;
          if (n < MERCHANTS) this.port.postMessage({ n, fundedAt: Date.now() });
          this.#unpaid.delete(id);
        }
      }
    }
  }

  #report() {
    const isRoutine = ({ type, status, waitMs, id, body }) =>
      type === "call" && !waitMs && (!status || (status === 202 && body.id === id && body.final === false));
    const events = this.#recorder.events.splice(0).filter(({ unrecorded }) => !unrecorded);
    parentPort.postMessage(events.filter((event) => !isRoutine(event) || this.#calls++ % ROUTINE_SAMPLE === 0));
  }
}

if (workerData?.posts) Courier.serve();
else if (!isMainThread) {
  await (workerData.signs ? new Signer(workerData) : new Clerk(workerData)).run();
  process.exit();
}
