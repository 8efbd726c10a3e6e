// Clients who open, use and revoke grants, written from docs/bundles.md. They race each other, the limits and the ends of periods.
import { encodeGrant, foundedBy, keyOf, signBundle, weightOf } from "../protocol.js";
import { Random } from "./random.js";
import { sleep } from "./recorder.js";

const [MINUTE, LIMIT, PERIODS] = [60_000, 1000, 4];

export class Grantees {
  #grants = [];
  #sent = [];

  constructor(clients) {
    Object.assign(this, { clients, rec: clients.rec, net: clients.net, random: new Random(clients.seed, "grantees") });
  }

  trade() {
    return this[this.random.pick(["allowance", "allowance", "founding"])]();
  }

  // Any two of three keys make a quorum. The others have no part in the grant.
  #cast() {
    const addresses = this.random.shuffled(this.net.accounts.slice(0, 16)).map(({ address }) => address);
    return [{ keys: addresses.slice(0, 3).sort((a, b) => Buffer.compare(keyOf(a), keyOf(b))), threshold: 2, reference: this.random.hex(16) }, ...addresses.slice(3)];
  }

  // Gives the bundle as it is signed without each group of keys.
  #sign(kind, sponsor, steps, absentees) {
    const { rec, net } = this;
    const fields = { fee: String(weightOf(sponsor, steps)), expires_at_ms: rec.now() + 59 * MINUTE, reference: this.random.hex(16) };
    const copies = absentees.map((absent) => signBundle(net.chainId, { address: sponsor }, steps, fields, net.accounts.filter(({ address }) => !absent.includes(address))));
    const noted = rec.note("transfer", { kind, ...copies[0], otherQuorum: copies[1]?.transfer.signature });
    this.clients.sent.push(noted);
    if (kind !== "bad") this.#sent.push(noted);
    return copies;
  }

  // A bundle under a grant is sent by two quorums at once, each to any node.
  #send(sponsor, ...steps) {
    if (!this.clients.paying) return;
    const absentees = steps[0].under?.keys.slice(0, 2).map((key) => [key]) ?? [[]];
    return Promise.all(this.#sign("retried", sponsor, steps, absentees).map((signed) => this.clients.settle(signed)));
  }

  #sendBad(expected, sponsor, step, absent = []) {
    const node = this.random.pick(this.net.upgraded);
    return this.clients.seen.get(node)?.body.finalized && this.clients.post(node, this.#sign("bad", sponsor, [step], [absent])[0], { expected });
  }

  // Bills come before the grant is open, over its limit, for the wrong period and after it is revoked. Then it is opened again.
  async allowance() {
    const { random, rec } = this;
    const [quorum, owner, party, sponsor, stranger] = this.#cast();
    const grant = { ...quorum, kinds: ["pay", "hold"], party, limit: String(LIMIT), start_ms: this.clients.turnIn(1000) + random.between(-1, 1), period_ms: 5000, periods: PERIODS };
    this.#grants.push({ owner, grant });
    const change = (kind) => this.#send(sponsor, { kind, from: owner, to: party, amount: "0", grant });
    const bill = () => {
      const period = Math.min(PERIODS - 1, Math.max(0, Math.floor((rec.now() + random.pick([0, 500, 500, 500, 5000]) - grant.start_ms) / grant.period_ms)));
      const what = random.between(0, 3) ? { kind: "pay" } : { kind: "hold", deadline_ms: rec.now() + 10 * MINUTE };
      return { ...what, from: owner, to: party, amount: String(random.pick([LIMIT / 2, LIMIT / 2, LIMIT / 2 + 1, random.between(1, LIMIT)])), under: grant, ...(period && { period }) };
    };
    await Promise.all([
      change("grant"),
      ...Array.from({ length: 7 }, () => sleep(random.between(0, 14_000)).then(() => this.#send(sponsor, bill()))),
      random.between(0, 1) && sleep(random.between(3000, 12_000)).then(() => change("revoke")).then(() => change("grant")),
      sleep(3000).then(() => (random.between(0, 1) ? this.#sendBad("bad_signature", sponsor, bill(), grant.keys.slice(1)) : this.#sendBad("malformed", sponsor, { ...bill(), to: stranger }))),
    ]);
  }

  // An account that a grant founds pays, and changes its keys while both the old and the new ones try to pay.
  async founding() {
    const { random, clients } = this;
    const [first, payee, sponsor] = this.#cast();
    const [owner, second] = [foundedBy(first), { ...first, reference: random.hex(16) }];
    this.#grants.push({ owner, grant: first }, { owner, grant: second });
    const pay = (under) => sleep(random.between(0, 3000)).then(() => this.#send(sponsor, { kind: "pay", from: owner, to: payee, amount: String(random.between(100, 500)), under }));
    const change = (kind, grant, under) => ({ kind, from: owner, to: owner, amount: "0", grant, under });
    await clients.settle(clients.sign("retried", { payee: owner, amount: "1000" }));
    await Promise.all([...[first, first, second, second].map(pay), sleep(1500).then(() => this.#send(sponsor, change("grant", second, first), change("revoke", first, second)))]);
    await this.#sendBad("malformed", sponsor, change("grant", first, second));
  }

  read() {
    const { random, rec } = this;
    const [node, known, signed] = [random.pick(this.net.upgraded), this.#grants.at(-random.between(1, 10)), this.#sent.at(-random.between(1, 40))];
    return random.pick([
      () => known && rec.call(node, "grant", `/v1/accounts/${known.owner}/grants/${encodeGrant(known.grant).toString("hex")}`, known),
      () => known && rec.call(node, "grants", `/v1/accounts/${known.owner}/grants`, { owner: known.owner }),
      () => signed && rec.call(node, "receipt", "/v1/receipts", { id: signed.id, payload: signed.transfer, givesTransfer: true }),
    ])();
  }
}
