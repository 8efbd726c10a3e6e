// Clients who send bundles, written from docs/bundles.md. They trade among the accounts that the other clients use and read, and race each other.
import { holdsOf, termsOf, withSignatures } from "../protocol.js";
import { Random } from "./random.js";
import { sleep } from "./recorder.js";

const [MINUTE, TOO_MUCH] = [60_000, "9000000000000000"];
// The first is a fee account, the second's feed is streamed, and the third has webhooks.
const COUNTED = [1, 5, 7, 9, 11];
const TRADES = ["split", "split", "entrusted", "entrusted", "brief", "hold", "hold", "hold", "sale", "sale", "count", "bad"];

export class Market {
  #holds = [];
  #sent = [];

  constructor(clients) {
    Object.assign(this, { clients, rec: clients.rec, net: clients.net, random: new Random(clients.seed, "market") });
  }

  // Until a node has version 3 it refuses bundles, so few are made before then.
  trade() {
    const isOpen = this.net.nodes.some((node) => this.clients.seen.get(node)?.body.finalized);
    return isOpen ? this[this.random.pick(TRADES)]() : this.random.between(0, 3) || this.split();
  }

  #anyone() {
    return this.random.pick(this.net.accounts.slice(0, 16));
  }

  #step(kind, fields) {
    const [from, to] = this.random.shuffled(this.net.accounts.slice(0, 16));
    return { kind, from: from.address, to: to.address, amount: String(this.random.between(10, 9999)), ...fields };
  }

  // One bundle in six ends in a step that cannot be taken, so all its others must be undone.
  #sign(steps, kind = "retried", fields = {}) {
    const { random } = this;
    const spoiler = random.between(0, 5) ? [] : [this.#step("pay", { amount: TOO_MUCH })];
    this.#sent.push(this.clients.signBundle(kind, this.#anyone(), [...steps, ...spoiler], {
      rate: random.between(1, 3), expires_at_ms: this.rec.now() + 59 * MINUTE, reference: random.hex(16), ...(!random.between(0, 3) && { memo: random.hex(random.between(1, 160)) }), ...fields,
    }));
    return this.#sent.at(-1);
  }

  // Each is signed only while payments go on, since the closing wants a verdict on all.
  #send(steps) {
    return this.clients.paying && this.clients.settle(this.#sign(steps));
  }

  #payments() {
    const from = [0, 1, 2].map(() => this.#anyone().address);
    return Array.from({ length: this.random.pick([1, 2, 3, 15]) }, () => this.#step("pay", { from: this.random.pick(from), to: this.net.accounts[this.random.between(0, 15)].address }));
  }

  split() {
    return this.#send(this.#payments());
  }

  entrusted() {
    return this.clients.post(this.random.pick(this.net.nodes), this.#sign(this.#payments(), "entrusted"));
  }

  brief() {
    return this.clients.settle(this.#sign(this.#payments(), "brief", { expires_at_ms: this.clients.turnIn(this.random.pick([0, 500, 3000, 6000])) + this.random.between(-1, 1) }));
  }

  // A hold's deadline is within a millisecond of a time that a block may bear. Several try to end it: before it is open, about the deadline, and after.
  async hold() {
    const { random, rec } = this;
    const opening = this.#step("hold", { deadline_ms: this.clients.turnIn(random.pick([500, 4000, 9000, 20_000])) + random.between(-1, 1) });
    const signed = this.#sign([...(random.between(0, 1) ? [this.#step("pay")] : []), opening]);
    const hold = holdsOf(signed.transfer).find(Boolean);
    this.#holds.push(hold);
    const end = async () => {
      await sleep(Math.min(25_000, Math.max(0, random.pick([0, 2500, ...[-1500, -400, 0, 2000].map((ms) => hold.deadline_ms - rec.now() + ms)]))));
      const kind = random.pick(["capture", "capture", "release", "return"]);
      // Now and then the terms are misstated.
      const held = String(Number(hold.amount) + !random.between(0, 9));
      const step = { ...opening, kind, hold: hold.id, held, amount: kind === "capture" ? String(random.between(1, Number(held))) : held };
      if (!this.clients.paying) return;
      const ending = this.#sign([step, ...(kind === "capture" ? [this.#step("pay", { from: step.to })] : [])]);
      if ((await this.clients.settle(ending))?.status === "finalized" && kind === "capture") await this.#refund(ending, step, 0);
    };
    await Promise.all([this.clients.settle(signed), ...Array.from({ length: random.between(0, 3) }, end)]);
  }

  async sale() {
    const steps = [this.#step("pay"), this.#step("pay")];
    const isPlain = this.random.between(0, 1);
    const index = isPlain ? 0 : this.random.between(0, 1);
    const { from, to, amount } = steps[index];
    const sale = isPlain ? this.clients.sign("retried", { payer: this.net.accounts.find(({ address }) => address === from), payee: to, amount }) : this.#sign(steps);
    if ((await this.clients.settle(sale))?.status === "finalized") await this.#refund(sale, steps[index], index);
  }

  // Several tills refund parts of one sale at once, which often come to more than it, or to all of it. Some share a reference.
  #refund({ transfer }, { from, to, amount }, index) {
    const { random } = this;
    const [references, half] = [[random.hex(16), random.hex(16), random.hex(16), undefined], Math.ceil(amount / 2)];
    const step = () => ({
      kind: "refund", from: to, to: from, amount: String(Math.max(1, random.pick([half, amount - half, amount - half + 1, random.between(1, half)]))),
      reference: random.pick(references), sale_step: index || undefined, sale: termsOf(transfer).toString("hex"),
    });
    return Promise.all(Array.from({ length: random.between(1, 4) }, () => this.#send(random.between(0, 4) ? [step()] : [step(), step()])));
  }

  count() {
    const { address } = this.net.accounts[this.random.pick(COUNTED)];
    return this.#send([{ kind: "count", from: address, to: address, amount: "0" }]);
  }

  // A copy with a forged signature must not stop the good one.
  async bad() {
    const { random, clients } = this;
    const node = random.pick(this.net.upgraded);
    if (!clients.seen.get(node)?.body.finalized) return;
    if (random.between(0, 1)) return clients.post(node, this.#sign(this.#payments(), "bad", { rate: 0.99 }), { expected: "fee_too_low" });
    const signed = this.#sign(this.#payments(), "bad");
    const forged = withSignatures(signed.transfer, signed.transfer.bundle.signatures.with(-1, random.hex(64)));
    await Promise.race([clients.post(node, { id: signed.id, transfer: forged }, { expected: "bad_signature" }).then(() => (signed.isRefused = true)), sleep(3000)]);
    if (signed.isRefused && clients.paying) return (signed.kind = "retried"), clients.settle(signed);
  }

  read() {
    const { random, rec } = this;
    const node = random.pick(this.net.nodes);
    const [hold, signed] = [this.#holds.at(-random.between(1, 20)), this.#sent.at(-random.between(1, 60))];
    const { address } = this.net.accounts[random.pick([...COUNTED, 12])];
    return random.pick([
      () => hold && rec.call(node, "hold", `/v1/holds/${hold.id}`, { hold, query: { owner: hold.owner, taker: hold.taker, amount: hold.amount, deadline_ms: hold.deadline_ms } }),
      () => rec.call(node, "proof", `/v1/accounts/${address}/proof`, { address }),
      () => rec.call(node, "proof", `/v1/accounts/${address}/proof`, { address, query: { min_height: this.clients.finalHeight } }),
      () => rec.call(node, "movements", `/v1/accounts/${address}/transfers`, { address, query: { movements: true, limit: 50, cursor: `${Math.max(1, this.clients.finalHeight - random.between(0, 20))}-0` } }),
      () => signed && rec.call(node, "receipt", "/v1/receipts", { id: signed.id, payload: signed.transfer, givesTransfer: true }),
    ])();
  }
}
