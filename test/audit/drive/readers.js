// Readers ask every node every kind of question, all day long.
import { setTimeout as sleep } from "node:timers/promises";
import { account } from "../protocol.js";
import { Random } from "./random.js";

const BEAT_MS = 125;
const SHADOW_BEAT_MS = 2000;

export class Readers {
  #stopped = false;
  #blocks = [{ height: 0, hash: "00".repeat(32) }];

  constructor(devnet, payers, seed) {
    Object.assign(this, { devnet, payers, seed, recorder: devnet.recorder });
  }

  run() {
    const questions = this.devnet.nodes.map((_, index) => this.#question(index));
    return Promise.all([this.#follow(), this.#watchShadow(), ...questions]);
  }

  stop() {
    this.#stopped = true;
  }

  async #question(index) {
    const random = new Random(this.seed, `reader ${index}`);
    while (!this.#stopped) {
      await Promise.all([
        sleep(BEAT_MS),
        ...[["/v1/status"], this.#draw(random)].map(async ([path, labels]) => {
          const { body } = await this.recorder.call(this.devnet.nodes[index], path, labels);
          if (body?.head && !this.#blocks.some(({ hash }) => hash === body.head.hash)) this.#blocks.push(body.head);
        }),
      ]);
    }
  }

  #draw(random) {
    const { address } = random.pick(this.payers.accounts);
    const { height, hash } = random.pick(this.#blocks);
    const { id, transfer } = random.pick(this.payers.settled) ?? { id: random.hex(32) };
    return random.pick([
      ["/readyz"],
      [`/v1/accounts/${address}`],
      [`/v1/accounts/${address}?at=finalized`],
      [`/v1/accounts/${address}?at=head`],
      [`/v1/accounts/${address}?at=${height}`],
      [`/v1/accounts/${account(random.hex(32)).address}?at=head`],
      [`/v1/accounts/${address}/transfers?cursor=${height}-0&limit=20`],
      [`/v1/blocks/${random.pick(["head", "finalized"])}`],
      [`/v1/blocks/${random.pick([height, hash])}`],
      [`/v1/transfers/${id}`, { id }],
      [`/v1/transfers/${id}/receipt`, { id }],
      // Offered a transfer that was paid, a node must not prove that it expired.
      [`/v1/transfers/${id}/receipt`, { id, query: transfer && [["transfer", JSON.stringify(transfer)]] }],
      random.pick([
        [`/v1/accounts/${address}?att=head`, { expectedCode: "malformed" }],
        [`/v1/accounts/${address}?at=head&at=finalized`, { expectedCode: "malformed" }],
        [`/v1/transfers/${id}?reciept=true`, { expectedCode: "malformed" }],
        [`/v1/feed?acount=${address}`, { expectedCode: "malformed" }],
        [`/v1/transfers/${random.hex(32)}`, { expectedCode: "unknown_transfer" }],
        ["/v1/transfers/xyz", { expectedCode: "malformed" }],
        [`/v1/accounts/${address.slice(0, -1)}b`, { expectedCode: "bad_address" }],
        [`/v1/accounts/${address}?at=soon`, { expectedCode: "malformed" }],
        ["/v1/blocks/999999999", { expectedCode: "unknown_block" }],
        ["/v1/blocks/-1", { expectedCode: "malformed" }],
        [`/v1/transfers/${id}?wait=soon`, { expectedCode: "malformed" }],
        [`/v1/accounts/${address}/transfers?cursor=x`, { expectedCode: "malformed" }],
        ["/v1/eras/999", { expectedCode: "unknown_era|no_finality_yet" }],
        ["/v1/nothing", { expectedCode: "not_found" }],
        ["/v1/status", { method: "DELETE", expectedCode: "method_not_allowed" }],
      ]),
    ]);
  }

  // After the handoff the legacy node shows its blocks only in its tree, which holds the latest.
  async #watchShadow() {
    for (; !this.#stopped && this.devnet.legacy; await sleep(SHADOW_BEAT_MS))
      await this.recorder.call(this.devnet.legacy, "/v1/tree");
  }

  // One merchant follows its feed as a stream, moving to another node every few seconds.
  async #follow() {
    const random = new Random(this.seed, "stream");
    const path = `/v1/accounts/${this.payers.accounts[1].address}/transfers`;
    for (let lastId; !this.#stopped; await sleep(BEAT_MS)) {
      lastId = await this.recorder.stream(random.pick(this.devnet.upgraded), path, lastId, 3000);
    }
  }
}
