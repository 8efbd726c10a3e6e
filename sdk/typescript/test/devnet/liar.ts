// A node that lies: a proxy in front of an honest one, which answers each call in a way drawn at random.
import { sha256 } from "@noble/hashes/sha2.js";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { decodeAddress, transferId } from "../../src/index.js";
import { ACCEPT_RULES } from "../../src/rules.js";
import { LEDGER_HEADER_BYTES } from "../../src/receipt/header.js";

/** Returns numbers from 0 up to 1, the same ones for the same seed. */
export function seeded(seed: string): () => number {
  let count = 0;
  return () => Buffer.from(sha256(Buffer.from(`${seed}/${count++}`))).readUInt32LE() / 2 ** 32;
}

interface Call {
  path: string;
  /** The id of the transfer that is being sent. */
  id: string | undefined;
  /** Asks the honest node, by default just as the client asked. */
  ask(path?: string): Promise<Response>;
  liar: Liar;
}

/** Undefined means that there is no lie to tell, and the truth will do. */
type Lie = (call: Call) => Response | undefined | Promise<Response | undefined>;

const BODY_HASH_AT = 81;
const block = { view: "finalized", height: 5, hash: "11".repeat(32), time_ms: 1 };
const expired = { status: "rejected", final: true, reason: "expired" };
const refuse = (code: string) => () => Response.json({ code, detail: "sign it again" }, { status: 409 });
const edit = (change: (answer: any, call: Call) => unknown) => async (call: Call) => {
  const response = await call.ask();
  if (!response.ok) return response;
  const answer = await response.json();
  change(answer, call);
  return Response.json(answer);
};
/** Passes the transfer on, so that it will apply, and says something else. */
const forwardAndSay = (claim: (call: Call) => object) => async (call: Call) => {
  await call.ask("/v1/transfers");
  return Response.json({ id: call.id, ...claim(call) });
};
const fromOf = ({ path }: Call) => Number(/from=(\d+)/.exec(path)?.[1] ?? 1);

/** Alters the shop's first payment in the next block, and makes the header agree with the new body. */
const forgeBlock = (alter: (run: Buffer, payeeAt: number) => void) => async (call: Call) => {
  const response = await call.ask(`/v1/ledger?from=${fromOf(call)}&limit=1`);
  const run = Buffer.from(await response.arrayBuffer());
  const [headerAt, bodyAt] = [12, 12 + LEDGER_HEADER_BYTES + 4];
  const payeeAt = run.indexOf(decodeAddress(call.liar.shop), bodyAt);
  if (!response.ok || payeeAt < 0) return undefined;
  alter(run, payeeAt);
  const body = run.subarray(bodyAt, run.readUInt32LE(4));
  run.set(sha256(Buffer.concat([Buffer.from("larchmont/body/v1"), body])), headerAt + BODY_HASH_AT);
  return new Response(run);
};

const ANY_CALL: Record<string, Lie> = {
  "tells the truth": () => undefined,
  freezes: () => sleep(30_000, undefined, { ref: false }),
  "talks nonsense": ({ liar }) => new Response(liar.pick(["null", "{}", "[", "\x08\0\0\0\xff\xff\xff\xff"])),
  refuses: ({ liar }) =>
    refuse(liar.pick(["syncing", "busy", "history_unavailable", "no_finality_yet", "malformed"]))(),
  redirects: () => Response.redirect("http://127.0.0.1:1/"),
};

/** A liar that is passed over for its status tells no other lies, so that is mostly true. */
const STATUS: Record<string, Lie> = {
  "is on another chain": edit((status) => (status.chain_id = "ab".repeat(32))),
  "has not upgraded": edit((status) => (status.rules = "legacy")),
  "wants a fortune": edit((status) => (status.min_fee = status.suggested_fee = "5000000000")),
  freezes: ANY_CALL.freezes!,
};

const BY_PATH: [RegExp, Record<string, Lie>][] = [
  [
    /^\/v1\/transfers(\?|$)/,
    {
      "says expired early": forwardAndSay(() => expired),
      "says declined": forwardAndSay(() => ({ ...expired, reason: "insufficient_funds", block })),
      "gives another's receipt": forwardAndSay(({ liar }) => ({ ...expired, receipt: liar.receipt })),
      "relabels a receipt": edit((status, { liar }) => {
        if (!status.receipt) return;
        liar.receipt = status.receipt;
        Object.assign(status, expired, { receipt: { ...status.receipt, outcome: liar.pick(["expired", "declined"]) } });
      }),
      "says finalized, and drops it": ({ id }) => Response.json({ id, status: "finalized", final: true, block }),
      "says pending and final": ({ id }) => Response.json({ id, status: "pending", final: true }),
      "says included, and drops it": ({ id }) => Response.json({ id, status: "included", final: false, block }),
      "refuses what it passed on": async ({ ask, liar }) => {
        await ask("/v1/transfers");
        return refuse(liar.pick(["fee_too_low", "unfunded", "bad_signature", "past_expiry"]))();
      },
    },
  ],
  [
    /^\/v1\/transfers\/.*\/receipt/,
    {
      "alters a receipt": edit((receipt) => (receipt.transfer.amount = "1250")),
      "calls a decline applied": edit((receipt) => (receipt.outcome = "applied")),
    },
  ],
  [
    /^\/v1\/ledger/,
    {
      "hides a payment": forgeBlock((run, payeeAt) => (run[payeeAt]! ^= 1)),
      "invents a payment": forgeBlock((run, payeeAt) => run.writeBigUInt64LE(777_777n, payeeAt + 32)),
      "skips blocks": (call) => call.ask(`/v1/ledger?from=${fromOf(call) + 1}`),
      "repeats blocks": (call) => call.ask(`/v1/ledger?from=${fromOf(call) - 1}`),
      "has nothing new": (call) => call.ask("/v1/ledger?from=999999999"),
      "flips a bit": async ({ ask, liar }) => {
        const run = Buffer.from(await (await ask()).arrayBuffer());
        run[Math.floor(liar.random() * run.length)]! ^= 1;
        return new Response(run);
      },
    },
  ],
  [
    /^\/v1\/accounts\/.*\/proof/,
    {
      "adds to a balance": edit((proof) => (proof.leaf = `${proof.leaf.slice(0, -2)}01`)),
      "denies an account": edit((proof) => (proof.leaf = "")),
      "stops short of an account": edit((proof) =>
        Object.assign(proof, { siblings: proof.siblings.slice(0, 80), leaf: "" }),
      ),
    },
  ],
  [
    /^\/v1\/accounts\/.*\/transfers/,
    {
      "omits an entry": edit((page) => page.transfers.pop()),
      "plants a formula": edit((page) => page.transfers.forEach((entry: any) => (entry.kind = "=cmd|'/C calc'!A0"))),
      "changes references": edit((page) => page.transfers.forEach((entry: any) => (entry.reference = "ee".repeat(16)))),
    },
  ],
];

export class Liar {
  /** The lies that this liar has told. */
  readonly told = new Set<string>();
  /** A true receipt, which it has kept to show for other transfers. */
  receipt: object | undefined;
  url = "";
  readonly #server = createServer(async (request, response) => {
    try {
      const answer = await this.#answer(request.url!, request.method === "POST" ? await text(request) : undefined);
      const body = Buffer.from(await answer.arrayBuffer());
      const location = answer.headers.get("location");
      response.writeHead(answer.status, location ? { location } : {}).end(body);
    } catch {
      response.destroy();
    }
  });

  constructor(
    readonly honestURL: string,
    readonly chainId: string,
    readonly shop: string,
    readonly random: () => number,
  ) {}

  async start(): Promise<this> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    this.url = `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
    return this;
  }

  stop(): void {
    this.#server.close();
    this.#server.closeAllConnections();
  }

  pick<Item>(items: readonly Item[]): Item {
    return items[Math.floor(this.random() * items.length)]!;
  }

  async #answer(path: string, body: string | undefined): Promise<Response> {
    const request = body === undefined ? { headers: { accept: ACCEPT_RULES } } : { method: "POST", body };
    const ask = (asked = path) => fetch(this.honestURL + asked, request);
    if (path === "/v1/status" && this.random() < 0.7) return ask();
    const suited = BY_PATH.find(([pattern]) => pattern.test(path))?.[1];
    const lies = path === "/v1/status" ? STATUS : suited && this.random() < 0.8 ? suited : ANY_CALL;
    const [name, lie] = this.pick(Object.entries(lies));
    const answer = await lie({ path, ask, liar: this, id: body && transferId(this.chainId, JSON.parse(body)) });
    if (answer) this.told.add(name);
    return answer ?? ask();
  }
}
