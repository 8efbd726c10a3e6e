// Every node that the merchants are given lies, but the last. Both libraries are on trial: the SDK, and the Go
// client by way of `larchmont pay`, `webhooks` and `statement`. What happened is read from an honest node.
import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Account, BalanceProof, Feed, FeedEntry, Status } from "../../src/api.js";
import { Client, NotRefundableError, signerFromSeed, unsalted, type Order, type Outcome } from "../../src/index.js";
import { inRepository } from "../vectors.js";
import { ask, program, startDevnet, until } from "./devnet.js";
import { Liar, seeded } from "./liar.js";

const limit = { timeout: 150_000 };
const seed = process.env.LIARS_SEED ?? "1";
const random = seeded(seed);

const devnet = await startDevnet("--nodes=2", "--legacy=0", "--validators=2", "--handoff-after=1s");
const honest = devnet.nodes[1]!;
const inDevnet = (name: string) => join(devnet.dir, name);
const newSigner = () => signerFromSeed(crypto.getRandomValues(new Uint8Array(32)));
const [payer, shop, pauper] = [signerFromSeed(devnet.accounts[1]!.seed), newSigner(), newSigner()];
const liars = await Promise.all(
  [1, 2, 3].map((i) => new Liar(devnet.nodes[0]!.url, devnet.chain_id, shop.address, seeded(`${seed}/${i}`)).start()),
);
const nodes = [...liars.map(({ url }) => url), honest.url];
const env = {
  ...process.env,
  LARCHMONT_NODE: nodes.join(),
  LARCHMONT_NETWORK: inDevnet("network.json"),
  LARCHMONT_CHECKPOINT: inDevnet("checkpoint.json"),
};
after(() => (liars.forEach((liar) => liar.stop()), devnet.stop()));
await until(AbortSignal.timeout(90_000), async () => (await ask<Status>(honest, "/v1/status")).finalized);
const firstBalance = await until(AbortSignal.timeout(30_000), async () => {
  const proof = await ask<BalanceProof>(honest, `/v1/accounts/${shop.address}/proof`);
  return proof.block ? proof : undefined;
});
const firstFinalMs = (await ask<Status>(honest, "/v1/status")).finalized!.time_ms;

/** A new client has not learnt which node is honest. */
const connect = () => new Client({ nodes, network: devnet.network });
const feedOf = async (address: string) =>
  (await ask<Feed>(honest, `/v1/accounts/${address}/transfers?limit=1000`)).transfers;

async function run(...args: string[]) {
  const child = spawn(program, args, { env });
  const [output, errors, [code]] = await Promise.all([text(child.stdout), text(child.stderr), once(child, "close")]);
  return { code: code as number, output, errors };
}

/** Each does what the guide says: it settles one transfer until it is final, and signs again after `rejected`. */
const payers = {
  async sdk(order: Order): Promise<void> {
    for (const client = connect(); ;) {
      let outcome = await client.pay(payer, order);
      while (outcome.status === "unknown") outcome = await client.settle(outcome.transfer);
      if (outcome.status === "finalized") return;
    }
  },
  async command({ payee, amount, reference }: Order): Promise<void> {
    const order = ["--key", inDevnet("payer.key"), "--to", payee, "--amount", `${amount}`, "--reference", reference!];
    for (let signed = 0; ;) {
      const { code, errors } = await run("pay", ...order, "--save", inDevnet(`${reference}-${signed}.json`));
      if (code === 0) return;
      assert.ok(code === 20 || code === 3, errors);
      if (code === 20) signed++;
    }
  },
};

/** Spreads payments over several blocks, and over both libraries. */
function payAll(orders: Order[]): Promise<unknown> {
  return Promise.all(orders.map((order, i) => sleep(i * 400).then(() => (i % 2 ? payers.sdk : payers.command)(order))));
}

/** Waits for the honest node to finalize whatever has been sent. */
async function quiet(t: TestContext): Promise<void> {
  const since = Date.now() + 2000;
  await until(t.signal, async () => (await ask<Status>(honest, "/v1/status")).finalized!.time_ms > since);
}

/** Runs a program, and starts it again whenever it is killed. */
function supervise(t: TestContext, command: string, args: string[], more: object = {}) {
  let child: ChildProcess;
  const watched = { output: "", kills: 0, kill: () => (watched.kills++, child.kill("SIGKILL")) };
  const start = () => {
    child = spawn(command, args, { env: { ...env, ...more }, stdio: ["ignore", "pipe", "ignore"] });
    child.stdout!.on("data", (data) => (watched.output += data));
    child.once("close", (_, signal) => signal === "SIGKILL" && start());
  };
  start();
  t.after(() => void child.removeAllListeners("close").kill("SIGKILL"));
  return watched;
}

async function listen(server = createServer()): Promise<number> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  return (server.address() as AddressInfo).port;
}

const webhooks = (t: TestContext, name: string, port: number) =>
  supervise(t, program, [
    ...["webhooks", "--account", shop.address, "--account", pauper.address, "--secret", inDevnet(`${name}.secret`)],
    ...["--url", `http://127.0.0.1:${port}/webhooks`, "--cursor", inDevnet(`${name}.cursor`)],
  ]);

test("no invoice is paid twice, and none is called paid that is not", limit, async (t) => {
  const payee = newSigner().address;
  const invoices = Array.from({ length: 30 }, (_, i) => ({ payee, amount: 1000n, reference: `${i + 10}`.repeat(16) }));
  await payAll(invoices);
  await quiet(t);
  const paid = (await feedOf(payee)).map(({ reference, outcome }) => [reference, outcome]).sort();
  assert.deepEqual(
    paid,
    invoices.map(({ reference }) => [reference, "applied"]),
  );
  assert.deepEqual(new Set((await feedOf(payee)).map(({ fee }) => fee)), new Set([devnet.network.genesis.min_fee]));
});

test("both libraries refund one payment at once, and again later, and it is paid once", limit, async (t) => {
  const [customer, seller] = [signerFromSeed(devnet.accounts[2]!.seed), signerFromSeed(devnet.accounts[0]!.seed)];
  const paid = await connect().pay(customer, { payee: seller.address, amount: 77n });
  assert.ok(paid.status === "finalized");
  const bySDK = async () => (await connect().refund(seller, paid.id)).status === "finalized";
  const byCommand = async () => (await run("refund", paid.id, "--key", inDevnet("payer.key"))).code === 0;
  const round = async () => {
    await Promise.all([bySDK, byCommand, bySDK, byCommand].map((attempt) => until(t.signal, attempt)));
    await quiet(t);
    return feedOf(customer.address);
  };
  const listed = await round();
  assert.deepEqual(await round(), listed, "a repeat sent a transfer, and so paid a fee");
  const moves = listed.flatMap(({ payee, amount, steps, outcome }) =>
    outcome === "applied" ? (steps?.map(({ to, amount }) => [to, amount]) ?? [[payee, amount]]) : [],
  );
  assert.deepEqual(moves, [
    [seller.address, "77"],
    [customer.address, "77"],
  ]);
});

test("partial refunds and a whole one return the sale between them, and are listed", limit, async (t) => {
  const [customer, seller] = [signerFromSeed(devnet.accounts[7]!.seed), signerFromSeed(devnet.accounts[8]!.seed)];
  const client = connect();
  const sold = await client.pay(customer, { payee: seller.address, amount: 1000n });
  assert.ok(sold.status === "finalized");
  const { payer } = sold.transfer;
  const part = (amount: bigint, byte: string) => client.refund(seller, sold.id, { amount, reference: byte.repeat(16) });
  const first = await part(300n, "01");
  assert.ok(first.status === "finalized");
  const [repeat] = await Promise.all([
    part(300n, "01"),
    assert.rejects(part(301n, "01"), NotRefundableError),
    assert.rejects(part(701n, "02"), /700 is left/),
  ]);
  assert.ok(repeat.status === "finalized" && repeat.id === first.id);
  // Whichever of these is first, 700 go back.
  const [, rest] = await Promise.all([
    part(200n, "02").catch((error: unknown) => assert.ok(error instanceof NotRefundableError)),
    client.refund(seller, sold.id),
  ]);
  assert.ok(rest.status === "finalized");
  await quiet(t); // The receipt may have come from the other node, through a liar.
  const listed = await feedOf(payer);
  const returned = listed.flatMap(({ outcome, steps = [] }) => (outcome === "applied" ? steps : []));
  assert.equal(
    returned.reduce((sum, { amount }) => sum + BigInt(amount), 0n),
    1000n,
  );
  const followed: FeedEntry[] = [];
  for await (const entry of client.follow(payer, { cursor: `${sold.block.height}-0` })) {
    if (followed.push(entry) === listed.length) break;
  }
  assert.deepEqual(followed, listed);
});

test("the example's customer, run twice at once with one purchase file, pays once", limit, async (t) => {
  const payee = newSigner().address;
  const asking: (() => void)[] = [];
  const counter = createServer(({ method }, answer) => {
    const order = { request: `larchmont:${payee}?amount=9&chain=${devnet.chain_id}`, shipped: true };
    const send = () => void answer.end(JSON.stringify(order));
    if (method !== "POST") send();
    else if (asking.push(send) === 2) asking.forEach((waiting) => waiting()); // Both have found no file.
  });
  t.after(() => counter.close());
  const args = [inRepository("examples/shop/buy.js"), `http://127.0.0.1:${await listen(counter)}`];
  const buy = async () => {
    const files = [inDevnet("payer.key"), inDevnet("customer/purchase.json")];
    const child = spawn(process.execPath, [...args, ...files], { env: { ...env, LARCHMONT_NODE: honest.url } });
    return (await once(child, "close"))[0];
  };
  assert.deepEqual(await Promise.all([buy(), buy()]), [0, 0]);
  await quiet(t);
  assert.equal((await feedOf(payee)).length, 1);
});

test("an empty wallet is not final until its transfer has provably expired", limit, async () => {
  const client = connect();
  const refused = await client.pay(pauper, { payee: shop.address, amount: 5n, lifetimeMs: 4000 }, { timeoutMs: 2500 });
  assert.equal(refused.status, "unknown");
  let outcome = refused as Outcome;
  while (outcome.status === "unknown") outcome = await sleep(500).then(() => client.settle(refused.transfer));
  assert.ok(outcome.status === "rejected" && outcome.receipt?.outcome === "expired", JSON.stringify(outcome));
  assert.ok(Date.now() > refused.transfer.expires_at_ms);
});

test("every paid order ships, and no other, with the shop and its webhooks killed at random", limit, async (t) => {
  const spare = createServer();
  const port = await listen(spare);
  spare.close();
  const hooks = webhooks(t, "shop", port);
  await until(t.signal, async () => existsSync(inDevnet("shop.secret")));
  const args = [inRepository("examples/shop/shop.js"), shop.address, inDevnet("shop.secret"), inDevnet("orders")];
  const server = supervise(t, process.execPath, args, { PORT: port });
  const open = () => fetch(`http://127.0.0.1:${port}/orders`, { method: "POST" }).then((answer) => answer.json());
  const orders: Order[] = [];
  while (orders.length < 28) orders.push(await until(t.signal, () => open().catch(() => false)));
  const [underpaid, overdrawn, misdirected, _unpaid, ...bought] = orders as [Order, Order, Order, Order, ...Order[]];

  await payers.sdk({ payee: pauper.address, amount: 10n });
  let paying = true;
  const payments = Promise.all([
    payAll([{ ...underpaid, amount: 1249n }, { ...misdirected, payee: pauper.address, amount: 1n }, ...bought]),
    new Client({ nodes: [honest.url], network: devnet.network }).pay(pauper, overdrawn),
  ]).finally(() => (paying = false));
  while (paying) {
    await sleep(100 + 900 * random());
    (random() < 0.5 ? hooks : server).kill();
  }
  await payments;

  const isShipped = ({ reference }: Order) =>
    JSON.parse(readFileSync(inDevnet(`orders/${reference}.json`), "utf8")).shipped;
  await until(t.signal, async () => bought.every(isShipped));
  const shipments = [...server.output.matchAll(/order (\w+) is paid: ship it/g)].map((match) => match[1]);
  assert.deepEqual(new Set(shipments), new Set(bought.map(({ reference }) => reference)));
  assert.deepEqual(orders.filter(isShipped), bought);
  t.diagnostic(`${hooks.kills + server.kills} kills; ${shipments.length} calls to ship ${bought.length} orders`);
});

const asOrdered = (entries: FeedEntry[]) =>
  entries.map(({ memo, ...entry }) => ({ ...entry, ...(unsalted(memo) && { memo: unsalted(memo) }) }));

test("feeds, webhooks and statements hold exactly what the chain does", limit, async (t) => {
  await quiet(t);
  const truth = await feedOf(shop.address);
  assert.ok(truth.length > 20);

  for (let round = 0; round < 5; round++) {
    const followed: FeedEntry[] = [];
    for await (const entry of connect().follow(shop.address, { signal: t.signal })) {
      if (followed.push(entry) === truth.length) break;
    }
    assert.deepEqual(followed, truth);
  }

  const heard = new Map<unknown, { account: string; data: FeedEntry }>();
  const receiver = createServer(async (request, response) => {
    await text(request).then(
      (body) => heard.set(request.headers["webhook-id"], JSON.parse(body)),
      () => {},
    );
    response.end();
  });
  t.after(() => (receiver.close(), receiver.closeAllConnections()));
  webhooks(t, "audit", await listen(receiver));
  const heardOf = (address: string) => [...heard.values()].filter((e) => e.account === address).map((e) => e.data);
  const pauperTruth = await feedOf(pauper.address);
  await until(t.signal, async () => heard.size >= truth.length + pauperTruth.length);
  assert.deepEqual([heardOf(shop.address), heardOf(pauper.address)], [asOrdered(truth), asOrdered(pauperTruth)]);

  const statements = Array.from({ length: 12 }, () => run("statement", shop.address, "--json", "--timeout=8s"));
  for (const { code, output, errors } of await Promise.all(statements)) {
    assert.equal(code, 0, errors);
    const rows = JSON.parse(output).rows.map(({ credit: _c, debit: _d, balance: _b, ...entry }: any) => entry);
    assert.deepEqual(rows, asOrdered(truth));
    assert.ok(JSON.parse(output).proved);
  }
  t.diagnostic(
    `seed ${seed}; the lies told: ${[...new Set(liars.flatMap(({ told }) => [...told]))].sort().join("; ")}`,
  );
});

test("a finalized balance is the true one, and with an honest node the newest", { timeout: 120_000 }, async (t) => {
  const payee = newSigner().address;
  const read = (path = "") => ask<Account>(honest, `/v1/accounts/${payee}${path}`);
  const old = await read("/proof");
  await payers.sdk({ payee, amount: 7n });
  await until(t.signal, async () => (await read()).balance === "7");
  const truth = await read();
  const fresh = (await read(`/proof?min_height=${truth.block.height}`)) as unknown as { leaf: string };
  const among = (urls: string[], proof: object, maxAgeMs = 0) =>
    new Client({
      maxAgeMs,
      nodes: urls,
      network: devnet.network,
      fetch: async (url, request) => {
        if (!`${url}`.startsWith("http://liar")) return fetch(url, request);
        if (`${url}`.includes("/accounts/"))
          return Response.json(`${url}`.includes("/proof") ? proof : { ...truth, balance: "9" });
        return fetch(`${url}`.replace("http://liar", honest.url), request);
      },
    }).account(payee);

  for (const leaf of ["", `${fresh.leaf.slice(0, -2)}01`]) {
    await assert.rejects(among(["http://liar"], { ...fresh, leaf }), /not the account's/);
  }
  await assert.rejects(among(["http://liar"], old), /cannot tell what is final now/);
  const stale = await among(["http://liar"], old, 600_000);
  assert.ok(stale.balance === "0" && stale.block.height < truth.block.height);
  assert.equal((await among(["http://liar", honest.url], old)).balance, "7");
  const amongLiars = await Promise.all(Array.from({ length: 12 }, () => connect().account(payee)));
  for (const { balance } of amongLiars) assert.equal(balance, "7");
});

test(
  "beside a node that can prove no balance, a liar's counts only up to the stated age",
  { timeout: 120_000 },
  async (t) => {
    await until(
      t.signal,
      async () => (await ask<Status>(honest, "/v1/status")).finalized!.time_ms > firstFinalMs + 60_000,
    );
    const beside = (proof: BalanceProof) =>
      new Client({
        maxAgeMs: 60_000,
        nodes: ["http://liar", honest.url],
        network: devnet.network,
        fetch: async (url, request) => {
          if (!`${url}`.includes("/proof")) return fetch(`${url}`.replace("http://liar", honest.url), request);
          if (`${url}`.startsWith("http://liar")) return Response.json(proof);
          return Response.json({ code: "syncing", detail: "" }, { status: 503 });
        },
      }).account(shop.address);
    await beside(await ask<BalanceProof>(honest, `/v1/accounts/${shop.address}/proof`));
    await assert.rejects(beside(firstBalance), /cannot tell what is final now/);
  },
);

test("a liar cannot pass off an old balance beside a node that is busy or late", { timeout: 120_000 }, async (t) => {
  const finalMs = async () => (await ask<Status>(honest, "/v1/status")).finalized!.time_ms;
  await until(t.signal, async () => (await finalMs()) > firstFinalMs + 60_000);
  const beside = (trouble: () => Promise<Response | undefined>) =>
    new Client({
      nodes: ["http://liar", honest.url],
      network: devnet.network,
      fetch: async (url, request) => {
        if (!`${url}`.includes("/proof")) return fetch(`${url}`.replace("http://liar", honest.url), request);
        return `${url}`.startsWith("http://liar")
          ? Response.json(firstBalance)
          : ((await trouble()) ?? fetch(url, request));
      },
    }).account(shop.address);
  const busy = async () => Response.json({ code: "busy", detail: "" }, { status: 503 });
  await assert.rejects(beside(busy), /cannot tell what is final now/);
  assert.ok((await beside(() => sleep(2500, undefined))).block.time_ms > firstFinalMs + 60_000);
});
