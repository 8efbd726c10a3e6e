// Payers, honest and otherwise. They arrive on a schedule whatever the network is doing.
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";
import { account, signTransfer } from "../protocol.js";
import { Random } from "./random.js";
import { Recorder } from "./recorder.js";

// After a fault thousands retry at once. A thread that falls behind times its own calls out, and so makes yet more.
const THREADS = 2;
const ARRIVAL_GAP_MS = 10;
const LIFETIME_MS = 15 * 60_000;
const HOLD_MS = 10_000;
const GIVE_UP_MS = 150_000;
const RESCUE_AFTER_MS = 75_000;
const BATCH_SIZE = 8;
const WITH_RECEIPT = [["receipt", "true"]];
const UINT64_MAX = 2n ** 64n - 1n;

// In what proportion arrivals play each part.
const MIX = {
  ordinary: 74,
  batched: 2,
  sentOnce: 4,
  throughLegacy: 5,
  broadcast: 2,
  forgedFirst: 1,
  overdraft: 2,
  doubleSpend: 1,
  shortLived: 4,
  replay: 4,
  unacceptable: 3,
};
const DECK = Object.entries(MIX).flatMap(([kind, share]) => Array(share).fill(kind));

const flipLast = (text) => text.slice(0, -1) + (text.endsWith("2") ? "3" : "2");

// Each entry is the code that must come back (or a choice of two), then what is wrong: signed fields, a payer, or an edit after signing.
const UNACCEPTABLE = [
  ["malformed", { edit: () => '{"payer":' }],
  ["malformed", { edit: () => "" }],
  ["malformed", { edit: (t) => ({ ...t, surprise: 1 }) }],
  ["malformed", { edit: (t) => ({ ...t, fee: undefined }) }],
  ["malformed", { edit: (t) => ({ ...t, reference: "abcd" }) }],
  ["malformed", { edit: (t) => ({ ...t, memo: "ab".repeat(5000) }) }],
  ["malformed", { fields: { memo: "ab".repeat(161) } }],
  ["malformed", { edit: () => "null" }],
  ["malformed", { edit: (t) => `${JSON.stringify(t)}{}` }],
  ["malformed", { edit: (t) => ({ ...t, expires_at_ms: -1 }) }],
  ["malformed|bad_signature", { edit: (t) => ({ ...t, signature: null }) }],
  ["malformed|bad_amount", { edit: (t) => ({ ...t, amount: Number(t.amount) }) }],
  ["malformed|bad_amount", { edit: (t) => ({ ...t, amount: "-1" }) }],
  ["malformed|bad_amount", { edit: (t) => ({ ...t, amount: String(UINT64_MAX + 1n) }) }],
  ["bad_address", { edit: (t) => ({ ...t, payee: flipLast(t.payee) }) }],
  ["bad_address", { edit: (t) => ({ ...t, payer: t.payer.replace("larch", "birch") }) }],
  ["bad_signature", { edit: (t) => ({ ...t, signature: flipLast(t.signature) }) }],
  ["bad_signature", { edit: (t) => ({ ...t, amount: `${t.amount}0` }) }],
  ["bad_signature", { chainId: "00".repeat(32) }],
  ["bad_amount", { fields: { amount: "0" } }],
  ["bad_amount", { fields: { amount: String(UINT64_MAX) } }],
  ["fee_too_low", { fields: { fee: "0" } }],
  ["expiry_too_far", { lifetimeMs: 2 * 3600_000 }],
  ["unfunded", { payer: account("ab".repeat(32)) }],
];

const accountsOf = (devnet) => devnet.description.accounts.map(({ seed }) => account(seed));

export class Payers {
  settled = [];

  constructor(devnet, seed) {
    const { description, nodes, upgraded, legacy } = devnet;
    this.accounts = accountsOf(devnet);
    this.workers = Array.from({ length: THREADS }, (_, first) => {
      const job = { devnet: { description, nodes, upgraded, legacy }, seed, first };
      return new Worker(new URL(import.meta.url), { workerData: job }).on("message", ({ events, settled }) => {
        for (const event of events) devnet.recorder.events.push(event);
        for (const signed of settled) this.settled.push(signed);
      });
    });
  }

  // run ends once stop has been called and every payer has its answer.
  run() {
    return Promise.all(this.workers.map((worker) => once(worker, "exit")));
  }

  stop() {
    for (const worker of this.workers) worker.postMessage("stop");
  }
}

// A crowd is one thread's share of the arrivals.
class Crowd {
  recorder = new Recorder();
  settled = [];
  #reported = 0;
  #stopped = false;

  constructor(job) {
    Object.assign(this, job, { accounts: accountsOf(job.devnet) });
    parentPort.on("message", () => (this.#stopped = true));
  }

  async run() {
    setInterval(() => this.#report(), 100);
    const began = Date.now();
    const payers = [];
    for (let n = this.first; !this.#stopped; n += THREADS) {
      const due = began + n * ARRIVAL_GAP_MS;
      if (due > Date.now()) await sleep(due - Date.now());
      const random = new Random(this.seed, `payer ${n}`);
      const kind = random.pick(DECK);
      payers.push(this[kind]({ kind, due, random }));
    }
    await Promise.all(payers);
    this.#report();
  }

  #report() {
    parentPort.postMessage({ events: this.recorder.events.splice(0), settled: this.settled.slice(this.#reported) });
    this.#reported = this.settled.length;
  }

  ordinary(arrival) {
    return this.#settle(this.#sign(arrival), arrival);
  }

  // A batch has an overdraft, a repeat, and a forged copy ahead of the real one. It is sent until all is final.
  async batched(arrival) {
    const good = Array.from({ length: BATCH_SIZE }, () => this.#sign(arrival));
    good.push(this.#sign(arrival, { fields: { amount: String(UINT64_MAX / 2n) } }));
    const forged = { ...good[0].transfer, signature: flipLast(good[0].transfer.signature) };
    const batch = [{ transfer: forged, expectedCode: "bad_signature" }, ...good, good[1]];
    const options = {
      method: "POST",
      payload: JSON.stringify({ transfers: batch.map(({ transfer }) => transfer) }),
      items: batch.map(({ id, expectedCode }) => ({ id, expectedCode })),
      waitMs: HOLD_MS,
      accept: arrival.random.pick([undefined, "text/event-stream"]),
      query: arrival.random.pick([[], [], WITH_RECEIPT]),
    };
    const ask = (node) => this.recorder.call(node, "/v1/transfers/batch", options);
    const isFinal = ({ body }) =>
      (body?.results ?? body?.events)?.filter(({ status }) => status?.final).length === batch.length - 1;
    await this.#retry(arrival, this.devnet.upgraded, arrival.due + GIVE_UP_MS, ask, isFinal);
  }

  sentOnce(arrival) {
    return this.#entrust(this.#sign(arrival), arrival, this.devnet.upgraded);
  }

  throughLegacy(arrival) {
    return this.#entrust(this.#sign(arrival), arrival, [this.devnet.legacy]);
  }

  async broadcast(arrival) {
    const signed = this.#sign(arrival);
    await Promise.all([this.#settle(signed, arrival), ...this.devnet.nodes.map((node) => this.#post(node, signed))]);
  }

  // A copy with a bad signature has the same id, and must not spoil the real one.
  async forgedFirst(arrival) {
    const signed = this.#sign(arrival);
    const node = arrival.random.pick(this.devnet.upgraded);
    const forged = { ...signed.transfer, signature: flipLast(signed.transfer.signature) };
    await this.#offend(node, forged, "bad_signature");
    await this.#post(node, signed);
    await this.#settle(signed, arrival);
  }

  overdraft(arrival) {
    return this.#settle(this.#sign(arrival, { fields: { amount: String(UINT64_MAX / 2n) } }), arrival);
  }

  // A new account gets enough for two fees and one payment, and makes two at once.
  async doubleSpend(arrival) {
    const payer = account(arrival.random.hex(32));
    const funding = this.#sign(
      { ...arrival, kind: "funding" },
      { fields: { payee: payer.address, amount: "102", fee: "1" } },
    );
    const spends = [0, 1].map(() => this.#sign(arrival, { payer, fields: { amount: "100", fee: "1" } }));
    const funded = this.#settle(funding, arrival);
    await sleep(2000);
    await Promise.all([funded, ...spends.map((spend) => this.#settle(spend, arrival))]);
  }

  shortLived(arrival) {
    return this.#settle(this.#sign(arrival, { lifetimeMs: arrival.random.between(-3000, 4000) }), arrival);
  }

  async replay({ random }) {
    if (this.settled.length > 0) await this.#post(random.pick(this.devnet.nodes), random.pick(this.settled));
  }

  async unacceptable(arrival) {
    const [code, { edit = (t) => t, ...flaws }] = arrival.random.pick(UNACCEPTABLE);
    await this.#offend(arrival.random.pick(this.devnet.nodes), edit(this.#sign(arrival, flaws).transfer), code);
  }

  #sign({ kind, due, random }, { payer, fields, lifetimeMs = LIFETIME_MS, chainId } = {}) {
    const signed = signTransfer(chainId ?? this.devnet.description.chain_id, payer ?? random.pick(this.accounts), {
      payee: random.pick(this.accounts).address,
      amount: String(random.between(1, 100_000)),
      fee: String(random.between(1, 3)),
      expires_at_ms: due + lifetimeMs,
      reference: random.hex(16),
      ...random.pick([{}, {}, { memo: random.hex(random.pick([1, 20, 160])) }]),
      ...fields,
    });
    return this.recorder.note("transfer", { kind, due, ...signed });
  }

  #post(node, { id, transfer }, options) {
    return this.recorder.call(node, "/v1/transfers", {
      method: "POST",
      payload: JSON.stringify(transfer),
      id,
      ...options,
    });
  }

  #offend(node, body, expectedCode) {
    const payload = typeof body === "string" ? body : JSON.stringify(body);
    return this.recorder.call(node, "/v1/transfers", { method: "POST", payload, expectedCode, request: payload });
  }

  // retry asks one node after another, and returns the first answer that is enough.
  async #retry({ random }, nodes, deadline, ask, isEnough) {
    for (let pauseMs = 100; Date.now() < deadline; pauseMs = Math.min(2 * pauseMs, 4000)) {
      const call = await ask(random.pick(nodes));
      if (isEnough(call)) return call;
      await sleep(pauseMs);
    }
    return undefined;
  }

  async #settle(signed, arrival) {
    const query = arrival.random.pick([[], [], [], WITH_RECEIPT]);
    const ask = (node) => this.#post(node, signed, { waitMs: HOLD_MS, query });
    const call = await this.#retry(arrival, this.devnet.upgraded, arrival.due + GIVE_UP_MS, ask, (c) => c.body?.final);
    if (!call) return;
    this.settled.push(signed);
    if (call.body.reason !== "expired") return;
    await this.recorder.call(
      this.devnet.nodes.find((node) => node.name === call.node),
      "/v1/status",
      { groundsFor: signed.id },
    );
    await this.recorder.call(arrival.random.pick(this.devnet.upgraded), `/v1/transfers/${signed.id}/receipt`, {
      id: signed.id,
      query: [["transfer", JSON.stringify(signed.transfer)]],
    });
  }

  // entrust hands a transfer to one node and then only watches, so the network alone must carry it.
  async #entrust(signed, arrival, nodes) {
    const post = (node) => this.#post(node, signed);
    const taken = await this.#retry(arrival, nodes, arrival.due + GIVE_UP_MS, post, (c) => c.status < 300);
    const watch = (node) => this.recorder.call(node, `/v1/transfers/${signed.id}`, { id: signed.id, waitMs: HOLD_MS });
    const final = await this.#retry(
      arrival,
      this.devnet.upgraded,
      Date.now() + RESCUE_AFTER_MS,
      watch,
      (c) => c.body?.final,
    );
    if (taken)
      this.recorder.note("entrusted", {
        id: signed.id,
        node: taken.node,
        takenAt: taken.sent,
        carried: Boolean(final),
      });
    if (!final) await this.#settle(signed, arrival);
  }
}

if (!isMainThread) {
  await new Crowd(workerData).run();
  process.exit();
}
