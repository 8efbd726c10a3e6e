// A devnet with the example shop on it, and a customer's phone. The wallet's test and its benchmark share them.
import assert from "node:assert/strict";
import { spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer, type AddressInfo } from "node:net";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import {
  Client,
  encodeAddress,
  requestLink,
  signerFromSeed,
  type PaymentRequest,
  type Status,
} from "../../src/index.js";
import { inRepository } from "../vectors.js";
import { ask, program, startDevnet, until } from "./devnet.js";

/** It only ends a hang, and is no measure of speed. */
export const PATIENCE_MS = 240_000;

export const newSigner = () => signerFromSeed(crypto.getRandomValues(new Uint8Array(32)));
export const nobody = () => encodeAddress(crypto.getRandomValues(new Uint8Array(32)));

export async function startTown(...flags: string[]) {
  const devnet = await startDevnet("--legacy=0", "--handoff-after=1s", ...flags);
  const [node, signal] = [devnet.nodes[0]!, AbortSignal.timeout(2 * PATIENCE_MS)];
  await until(signal, async () => (await ask<Status>(node, "/v1/status")).finalized);
  const nodes = devnet.nodes.map(({ url }) => url);
  const client = new Client({ nodes, network: devnet.network });
  const [bank, shop, potter] = [signerFromSeed(devnet.accounts[1]!.seed), newSigner(), nobody()];

  const spare = createServer().listen(0, "127.0.0.1");
  await once(spare, "listening");
  const PORT = String((spare.address() as AddressInfo).port);
  await once(spare.close(), "close");
  const [url, secret, children] = [`http://127.0.0.1:${PORT}`, join(devnet.dir, "secret"), [] as ChildProcess[]];
  const env = {
    ...{ PORT, BILLER: bank.address, POTTER: potter, LARCHMONT_WALLET: devnet.wallet, LARCHMONT_NODE: nodes.join() },
    ...{ LARCHMONT_NETWORK: join(devnet.dir, "network.json"), LARCHMONT_CHECKPOINT: join(devnet.dir, "checkpoint") },
  };
  const run = (command: string, ...args: string[]) => children.push(spawn(command, args, { env, stdio: "ignore" }));
  process.on("exit", () => children.forEach((child) => child.kill()));
  const files = ["--secret", secret, "--cursor", join(devnet.dir, "cursor")];
  run(program, "webhooks", "--account", shop.address, "--url", `${url}/webhooks`, ...files);
  await until(signal, async () => existsSync(secret));
  run(process.execPath, inRepository("examples/shop/shop.js"), shop.address, secret, join(devnet.dir, "orders"));
  await until(signal, () => fetch(url).catch(() => undefined));

  return {
    ...{ devnet, client, bank, nodes, potter, shop: { ...shop, url } },
    link: async (sale: PaymentRequest) => requestLink(devnet.wallet, await client.newRequest(sale)),
    balance: async (address: string) => (await client.account(address)).balance,
    async fund(payee: string, amount: bigint, memo?: string) {
      assert.equal((await client.pay(bank, { payee, amount, memo }, { timeoutMs: PATIENCE_MS })).status, "finalized");
    },
    async stop() {
      await Promise.all(children.map((child) => child.kill() && once(child, "exit")));
      await devnet.stop();
    },
  };
}

/** Opens a browser of its own, whose authenticator can give a key unless `hasPrf` is false. */
export async function openPhone(browser: Browser, hasPrf = true): Promise<Page> {
  const viewport = { width: 390, height: 760 };
  const context = await browser.newContext({
    viewport,
    deviceScaleFactor: 2,
    isMobile: true,
    hasTouch: true,
    locale: "en-GB",
  });
  context.setDefaultTimeout(PATIENCE_MS);
  const page = await context.newPage();
  const tools = await context.newCDPSession(page);
  await tools.send("WebAuthn.enable");
  const user = { hasResidentKey: true, hasUserVerification: true, isUserVerified: true, hasPrf };
  const options = { protocol: "ctap2", ctap2Version: "ctap2_1", transport: "internal", ...user } as const;
  await tools.send("WebAuthn.addVirtualAuthenticator", { options });
  return page;
}

export const press = (page: Page, name: string | RegExp) =>
  page
    .getByRole("button", { name, exact: true })
    .or(page.getByRole("link", { name, exact: true }))
    .click();

export const sees = (page: Page, text: string | RegExp) => page.getByText(text, { exact: true }).first().waitFor();

export async function addressOf(page: Page, wallet: string): Promise<string> {
  await page.goto(`${wallet}#receive`);
  await sees(page, "Copy my address");
  return page.locator(".address").innerText();
}

/** Returns its address. */
export async function createWallet(page: Page, wallet: string): Promise<string> {
  await page.goto(wallet);
  await press(page, "Create a wallet with a passkey");
  await sees(page, "Balance");
  return addressOf(page, wallet);
}
