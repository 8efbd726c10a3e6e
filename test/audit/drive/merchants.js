// Merchants who search feeds, read proved blocks, explore and run `pay`, all day long and whatever has befallen the nodes.
import fs from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Random } from "./random.js";

const PAGES_PER_WALK = 3;
const TRIES_PER_WALK = 6;

export class Merchants {
  #stopped = false;
  #finalizedHeight = 0;

  constructor(devnet, payers, seed) {
    Object.assign(this, { devnet, payers, seed, recorder: devnet.recorder });
  }

  run() {
    return Promise.all([
      this.#repeat("walks", 200, (random, n) => this.#walk(random, n)),
      this.#repeat("ledger", 2000, (random) => this.#readLedger(random)),
      this.#repeat("explorer", 250, (random) => this.#explore(random)),
      this.#repeat("pay", 2000, (random, n) => this.#pay(random, n)),
    ]);
  }

  stop() {
    this.#stopped = true;
  }

  async #repeat(name, pauseMs, act) {
    const random = new Random(this.seed, name);
    for (let n = 0; !this.#stopped; n++) await Promise.all([act(random, n), sleep(pauseMs)]);
  }

  // A walk reads a few pages of one search, each from another node, since a cursor is valid on all of them.
  async #walk(random, walk) {
    const { transfer } = random.pick(this.payers.settled) ?? {};
    if (!transfer) return;
    const accounts = random.pick([[], [transfer.payee], [transfer.payee, random.pick(this.payers.accounts).address]]);
    const search = {
      accounts: [...new Set(accounts)],
      reference: random.pick([undefined, transfer.reference]),
      newest: random.pick([false, true]),
      from: random.between(0, this.#finalizedHeight),
    };
    const path = search.accounts.length === 1 ? `/v1/accounts/${transfer.payee}/transfers` : "/v1/feed";
    let cursor = search.newest ? undefined : `${search.from}-0`;
    for (let tries = 0, pages = 0; tries < TRIES_PER_WALK && pages < PAGES_PER_WALK; tries++) {
      const query = [
        ...(path === "/v1/feed" ? search.accounts.map((address) => ["account", address]) : []),
        ["reference", search.reference],
        ["order", search.newest && "newest"],
        ["cursor", cursor],
        ["limit", 20],
      ].filter(([, value]) => value);
      const { status, body } = await this.recorder.call(random.pick(this.devnet.upgraded), path, {
        query,
        walk,
        search,
      });
      if (status !== 200) continue;
      this.#finalizedHeight = Math.max(this.#finalizedHeight, body.block.height);
      if (!body.has_more) return;
      cursor = body.next_cursor;
      pages++;
    }
  }

  #readLedger(random) {
    const from = random.between(1, this.#finalizedHeight + 2);
    const query = Object.entries({ from, limit: 2 });
    return this.recorder.call(random.pick(this.devnet.upgraded), "/v1/ledger", { query, from, accept: "*/*; rules=4" });
  }

  #explore(random) {
    const height = random.between(0, this.#finalizedHeight + 2);
    const [path, labels] = random.pick([
      ["/v1/headers", {}],
      ["/v1/headers", { from: height }],
      ["/v1/tree", {}],
      ["/v1/finality", { height }],
      ["/v1/handoff", {}],
    ]);
    return this.recorder.call(random.pick(this.devnet.upgraded), path, {
      query: Object.entries(labels),
      byOperator: true,
      ...labels,
    });
  }

  // The first payments come before the handoff, and later ones meet dead nodes and spells without a quorum.
  async #pay(random, n) {
    const inDir = (name) => join(this.devnet.dir, name);
    const saved = inDir(`payment-${n}.json`);
    const until = n % 3 === 2 ? "included" : "finalized";
    const [payee, node] = [random.pick(this.payers.accounts), random.pick(this.devnet.upgraded)];
    const { exit, output, stderr } = await this.recorder.execute([
      ...["pay", "--key", inDir("payer.key"), "--to", payee.address, "--save", saved],
      ...["--amount", n % 4 === 3 ? String(2n ** 63n) : "7", "--until", until, "--timeout", "6s"],
      ...["--network", inDir("network.json"), "--checkpoint", inDir("checkpoint.json")],
      ...["--node", node.url, ...(until === "included" ? ["--trust-node"] : [])],
    ]);
    this.recorder.note("payment", { node: node.name, until, exit, output, stderr, signed: fs.existsSync(saved) });
  }
}
