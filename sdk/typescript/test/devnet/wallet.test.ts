// The wallet in Chromium, at a phone's size. If PICTURES names a folder, each screen is saved there, light and dark.
import assert from "node:assert/strict";
import { once } from "node:events";
import { existsSync, readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname, join } from "node:path";
import { after, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page, Request } from "playwright-core";
import { BURN_ADDRESS, STAKING_ADDRESS } from "../../src/address.js";
import { encodeGrant } from "../../src/grant.js";
import { recoveryCode } from "../../wallet/codes.js";
import {
  holdsOpenedBy,
  type Transfer,
  fullGrant,
  MONTH_MS,
  parseReceipt,
  signerFromSeed,
  steps,
  subscription,
  transferId,
} from "../../src/index.js";
import { launch, launchWithProfile } from "./browser.js";
import { larchmont, until } from "./devnet.js";
import { addressOf, createWallet, newSigner, nobody, openPhone, PATIENCE_MS, press, sees, startTown } from "./phone.js";

const town = await startTown("--nodes=2", "--validators=2");
const browser = await launch();
after(() => browser.close().then(town.stop));
const { wallet, chain_id: chainId } = town.devnet;
const limit = { timeout: 3 * PATIENCE_MS };
const PASSWORD = "larch and spruce";

async function picture(page: Page, name: string): Promise<void> {
  assert.ok(await page.evaluate(() => document.documentElement.scrollWidth <= 390), `${name} is wider than a phone`);
  const folder = process.env.PICTURES;
  if (!folder) return;
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    await page.screenshot({ path: join(folder, `${name}-${colorScheme}.png`), fullPage: true });
  }
}

/** The test fails if the wallet throws, or breaks its own policy. */
async function phone(t: TestContext, hasPrf = true): Promise<Page> {
  const [page, faults] = [await openPhone(browser, hasPrf), [] as string[]];
  page.context().on("weberror", (error) => faults.push(String(error.error())));
  page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && faults.push(message.text()));
  t.after(() =>
    page
      .context()
      .close()
      .then(() => assert.deepEqual(faults, [])),
  );
  return page;
}

async function customer(t: TestContext): Promise<{ page: Page; address: string }> {
  const page = await phone(t);
  const address = await createWallet(page, wallet);
  await town.fund(address, 10_000n);
  return { page, address };
}

async function enterPassword(page: Page): Promise<void> {
  await page.getByLabel(/password/).fill(PASSWORD);
}

/** Returns the page of its order. */
async function order(page: Page, item: string): Promise<string> {
  await page.goto(town.shop.url);
  await press(page, item);
  await page.waitForURL(/orders\/\w+/);
  const url = page.url();
  await press(page, "Pay with Larchmont");
  return url;
}

const isSubmission = ({ pathname }: URL) => pathname === "/v1/transfers";

const ANY_ORIGIN = { "Access-Control-Allow-Origin": "*" };
const textOf = (page: Page) => page.locator("main").innerText();

/** Presses a button while no transfer can leave the phone, and leaves the page. Returns the transfer. */
async function signWithNoSignal(page: Page, name: string): Promise<Transfer> {
  await page.route(isSubmission, (route) => route.abort());
  const isTransfer = (call: Request) => isSubmission(new URL(call.url())) && call.method() === "POST";
  const [call] = await Promise.all([page.waitForRequest(isTransfer), press(page, name)]);
  await sees(page, "Sending…");
  assert.doesNotMatch(await textOf(page), /can close|cancelled|returned/);
  await page.goto("about:blank");
  await page.unroute(isSubmission);
  return call.postDataJSON();
}

/** Changes each transfer that the wallet has saved, from a page of its site that does not run it. */
async function editSaved(page: Page, address: string, edit: { dropRequest?: true; secondPayee?: string }) {
  await page.goto(`${wallet}settings.json`);
  await page.evaluate(
    async ([name, { dropRequest, secondPayee }]) => {
      const opening = indexedDB.open(name);
      await new Promise((resolve) => (opening.onsuccess = resolve));
      const change = opening.result.transaction("transfers", "readwrite");
      const reading = change.objectStore("transfers").getAll();
      reading.onsuccess = () => {
        for (const saved of reading.result.filter(({ receipt }) => !receipt)) {
          if (dropRequest) delete saved.request;
          if (secondPayee && saved.transfer.bundle) saved.transfer.bundle.steps[1].to = secondPayee;
          change.objectStore("transfers").put(saved, saved.id);
        }
      };
      await new Promise((resolve) => (change.oncomplete = resolve));
    },
    [`payments/${chainId}/${address}`, edit] as const,
  );
}

/** Has the nodes answer of one transfer as they do once they have pruned its day, and the phone find it past its expiry. */
async function prune(page: Page, transfer: Transfer): Promise<void> {
  const id = transferId(chainId, transfer);
  const json = { code: "history_unavailable", detail: "pruned" };
  await until(AbortSignal.timeout(PATIENCE_MS), async () => Date.now() > transfer.expires_at_ms);
  await page.route(/\/v1\/(transfers|receipts)/, (route) => {
    const isIt = route.request().url().includes(id) || route.request().postData()?.includes(transfer.signature);
    return isIt ? route.fulfill({ status: 410, json, headers: ANY_ORIGIN }) : route.fallback();
  });
}

/** Has the phone's next transfer live for a moment, and not for five minutes. Nothing else sees another time. */
const shortenLifetime = (page: Page) =>
  page.evaluate(() => {
    const ceil = Math.ceil;
    Math.ceil = (number) => (number === 5 * 60_000 ? 1000 : ceil(number));
  });

async function keyFileOf(page: Page): Promise<string> {
  await page.goto(`${wallet}#keys`);
  for (const name of [/^Show the recovery code/, "Show the code"]) await press(page, name);
  const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Save as a key file for the command")]);
  return readFileSync(await file.path(), "utf8");
}

const monthlyTo = (payee: string) =>
  subscription(
    { payee, amount: 999n },
    { keys: [town.bank.address], start: Date.now(), periodMs: MONTH_MS, periods: 11 },
  );

describe("the wallet", { concurrency: 3 }, () => {
  test("a new customer opens the shop's link, pays, and sees the order shipped", limit, async (t) => {
    const page = await phone(t);
    let bytes = 0;
    page.on(
      "response",
      (answer) => answer.url().startsWith(wallet) && (bytes += Number(answer.headers()["content-length"])),
    );
    await order(page, "A larch seedling");
    await sees(page, "asks for 12.50 DEV");
    assert.ok(bytes > 50_000 && bytes < 250_000, `the wallet is a download of ${bytes} bytes`);
    await picture(page, "welcome");
    await press(page, "Create a wallet with a passkey");
    await sees(page, /balance of 0.00 DEV is not enough/);
    await picture(page, "empty");
    const [link, address] = [page.url(), await page.locator(".note .address").innerText()];
    assert.match(link, /issued=/); // Or else it could not be paid once the nodes have pruned anything.
    await town.fund(address, 10_000n);
    await sees(page, "From your balance of 100.00 DEV");
    await picture(page, "request");
    await press(page, "Pay 12.50 DEV");
    await sees(page, "Paid");
    await picture(page, "paid");
    await page.getByText("Proved and final").click();
    const [file] = await Promise.all([page.waitForEvent("download"), press(page, "Save the receipt")]);
    const { transfer } = await town.client.verify(parseReceipt(readFileSync(await file.path(), "utf8")));
    assert.deepEqual([transfer.payer, transfer.payee, transfer.amount], [address, town.shop.address, "1250"]);
    await press(page, "Back to the shop");
    await sees(page, "Thank you. Your order has shipped.");

    // A browser that remembers nothing has the wallet back from the passkey, and learns from the chain that this is paid.
    const tools = await page.context().newCDPSession(page);
    await tools.send("Storage.clearDataForOrigin", { origin: new URL(wallet).origin, storageTypes: "all" });
    await page.goto(link);
    await press(page, "I already have a wallet");
    await press(page, "Use my passkey");
    await sees(page, "Already paid");
    await press(page, "Done");
    for (const text of ["87.49 DEV", "+100.00 DEV", "−12.50 DEV"]) await sees(page, text);
  });

  test("a customer subscribes, splits, holds and cancels", limit, async (t) => {
    const { page, address } = await customer(t);
    const buy = async (item: string, term: string | RegExp, button: string, name: string) => {
      const url = await order(page, item);
      for (const text of [term, /From your balance/]) await sees(page, text);
      await picture(page, name);
      await press(page, button);
      await sees(page, "Proved and final");
      await picture(page, `${name}-paid`);
      await page.goto(url);
      await sees(page, "Thank you. Your order has shipped.");
      return url;
    };
    const monthly = await buy(
      "A seedling every month",
      "Then up to 9.99 DEV every month",
      "Subscribe and pay 9.99 DEV",
      "subscription",
    );
    await buy("A seedling in a pot", town.potter, "Pay 18.50 DEV", "split");
    await buy("A spade on loan", /Held until/, "Hold 20.00 DEV", "hold");

    // Nodes that hide a subscription cannot keep it from being cancelled.
    await page.route(/\/grants\?/, (route) =>
      route.fulfill({ json: { grants: [] }, headers: { "Access-Control-Allow-Origin": "*" } }),
    );
    await page.goto(wallet);
    for (const text of ["Held money20.00 DEV", "Subscriptions", "+100.00 DEV"]) await sees(page, text);
    await picture(page, "home");
    for (const name of ["Cancel", "Not now", "Cancel"]) await press(page, name);
    await sees(page, /From your balance/);
    await picture(page, "cancel");
    await press(page, "Cancel the subscription");
    await sees(page, "Proved and final");
    await page.goto(monthly);
    await sees(page, "Your subscription is cancelled.");
    assert.deepEqual(await Promise.all([town.client.grants(address), town.balance(town.potter)]), [
      { open: [] },
      "600",
    ]);
  });

  test("a closed tab and a second tab pay nothing twice, and a code brings the wallet back", limit, async (t) => {
    const [page, payee] = [await phone(t, false), nobody()];
    const context = page.context();
    await page.goto(wallet);
    await press(page, "Create a wallet with a passkey");
    const code = await page.locator(".secret").innerText();
    await picture(page, "password");
    await page.getByRole("checkbox").check();
    await enterPassword(page);
    await press(page, "Create my wallet");
    await sees(page, "Balance");
    const address = await addressOf(page, wallet);
    await picture(page, "receive");
    await town.fund(address, 1000n);

    // No transfer gets through, so neither tab can learn from the chain of the other's.
    const sent: { page: Page; signature: string }[] = [];
    await context.route(isSubmission, (route) => {
      sent.push({ page: route.request().frame().page(), signature: route.request().postDataJSON().signature });
      return route.abort();
    });
    const [link, tabs] = [await town.link({ payee, amount: 100n }), [page, await context.newPage()]];
    for (const tab of tabs) await tab.goto(link).then(() => enterPassword(tab));
    await Promise.all(tabs.map((tab) => press(tab, "Pay 1.00 DEV")));
    await until(t.signal, async () => tabs.every((tab) => sent.some(({ page }) => page === tab)));
    await picture(page, "sending");
    for (const tab of tabs) await tab.close();
    assert.equal(new Set(sent.map(({ signature }) => signature)).size, 1);
    await context.unroute(isSubmission);
    const later = await context.newPage();
    await later.goto(wallet); // It is sent without its link.
    await sees(later, "8.99 DEV");
    await later.goto(link.replace("amount=100", "amount=200"));
    for (const text of ["Already paid", /asks for more than you sent/]) await sees(later, text);

    // A link with no reference is paid again only on purpose.
    await later.goto(`${wallet}#${town.client.request({ payee, amount: "any" })}`);
    const tip = async (amount: string, password = PASSWORD) => {
      await later.getByLabel("Amount in DEV").fill(amount);
      await later.getByLabel(/password/).fill(password);
      await press(later, `Pay ${amount.replace(",", ".")} DEV`);
    };
    await tip("0,10", "another password");
    await sees(later, "That is not this wallet's password.");
    await picture(later, "any");
    await tip("0,10");
    await sees(later, "Paid");
    await later.reload();
    await press(later, "Make another payment");
    await tip("0.01");
    await sees(later, "Paid");
    assert.equal(await town.balance(payee), "111");

    const other = await phone(t, false);
    await other.goto(wallet);
    for (const name of ["I already have a wallet", "Use a recovery code"]) await press(other, name);
    await enterPassword(other);
    await other.getByLabel("Recovery code").fill(code.replace(/.$/, (last) => (last === "q" ? "p" : "q")));
    await press(other, "Recover");
    await sees(other, /typing error/);
    await other.getByLabel("Recovery code").fill(code);
    await press(other, "Recover");
    await sees(other, "8.86 DEV");
  });

  test("a spare key moves a lost wallet's money, and one that is removed cannot", limit, async (t) => {
    const [lost, found] = [await customer(t), await phone(t)];
    const enrol = async ({ page } = lost) => {
      await page.goto(`${wallet}#keys`);
      await press(page, /^Add a spare key/);
      const code = await page.locator(".secret").innerText();
      await page.getByRole("checkbox").check();
      await sees(page, /From your balance/);
      await picture(page, "spare");
      await press(page, "Add this spare key");
      await sees(page, "Proved and final");
      await press(page, "Done");
      return code;
    };
    const removed = await enrol();
    await press(lost.page, "Keys");
    await sees(lost.page, "Remove");
    await picture(lost.page, "keys");
    for (const name of ["Remove", "Remove it"]) await press(lost.page, name);
    await sees(lost.page, "Proved and final");
    await press(lost.page, "Done");
    const kept = await enrol();
    const left = await town.balance(lost.address);

    const address = await createWallet(found, wallet);
    await found.goto(`${wallet}#keys`);
    await press(found, /^Use a spare key/);
    await found.getByRole("textbox").fill(removed);
    await press(found, "Continue");
    await sees(found, /has been removed/);
    await found.getByRole("textbox").fill(kept);
    for (const name of ["Continue", "Move it here"]) await press(found, name);
    await sees(found, "Received");
    assert.deepEqual(await Promise.all([lost.address, address].map(town.balance)), ["0", left]);

    // What reaches the lost wallet later is moved too.
    await town.fund(lost.address, 20_000n);
    await found.reload();
    await press(found, /^Use a spare key/);
    await found.getByRole("textbox").fill(kept);
    for (const name of ["Continue", "Move it here"]) await press(found, name);
    for (const text of ["Received", "200.00 DEV"]) await sees(found, text);
    assert.equal(await town.balance(lost.address), "0");
  });

  test("a request is not paid again because a node hides or has pruned its payment", limit, async (t) => {
    const [{ page }, payee] = [await customer(t), nobody()];
    const [paid, open] = [await town.link({ payee, amount: 7n }), await town.link({ payee, amount: 8n })];
    await town.client.pay(town.bank, paid, { timeoutMs: PATIENCE_MS });
    const headers = { "Access-Control-Allow-Origin": "*" };
    const isList = ({ searchParams }: URL) => searchParams.has("reference");

    // One node hides it, and the other never answers.
    const isFirst = (url: string) => new URL(url).port === new URL(town.nodes[0]!).port;
    await page.route(isList, async (route) => {
      if (isFirst(route.request().url())) await route.fulfill({ json: { transfers: [] }, headers });
    });
    await page.goto(paid);
    await sees(page, "Already paid by someone else");
    await page.goto(open);
    await press(page, "Pay 0.08 DEV");
    await sees(page, "Paid");

    // Both have pruned it, so only the payer can know.
    const oldest = await town.client.provedHeight();
    const isOld = ({ pathname, searchParams }: URL) =>
      pathname === "/v1/ledger" && Number(searchParams.get("from")) < oldest;
    const json = { transfers: [], history_missing: { below_height: oldest }, block: { height: oldest } };
    await page.route(isList, (route) => route.fulfill({ json, headers }));
    await page.route(isOld, (route) => route.fulfill({ status: 410, json: { code: "history_unavailable" }, headers }));
    await page.goto(paid);
    await sees(page, "This may be paid already");
    await picture(page, "cannot-tell");
    await page.goto(`${wallet}#${town.client.request({ payee, amount: 9n, reference: "09".repeat(16) })}`);
    await sees(page, "This may be paid already");
    await page.getByRole("checkbox").check();
    for (const name of ["Go on to pay it", "Pay 0.09 DEV"]) await press(page, name);
    await sees(page, "Paid");

    // The payer's word stands in only for what the nodes cannot tell.
    const undated = town.client.request({ payee, amount: 100n, reference: "0a".repeat(16) });
    await page.goto(`${wallet}#${undated}`);
    await page.getByRole("checkbox").check();
    await press(page, "Go on to pay it");
    await sees(page, /From your balance/);
    await town.client.pay(town.bank, undated, { timeoutMs: PATIENCE_MS });
    await page.unroute(isList);
    await press(page, "Pay 1.00 DEV");
    await sees(page, "Proved and final");
    assert.equal(await page.locator("h1").innerText(), "Already paid by someone else");
    assert.equal(await town.balance(payee), "124");
  });

  test("a hostile link or node has nothing signed, and none of its words run", limit, async (t) => {
    const [{ page, address }, payee] = [await customer(t), nobody()];
    const markup = `<img src=x onerror="document.title='ran'">`;
    const link = await town.link({ payee, amount: 5n, label: markup, memo: `${markup}\u202e` });
    const monthly = subscription(
      { payee, amount: 5n },
      { keys: [address], start: Date.now(), periodMs: MONTH_MS, periods: 1 },
    );
    const asking = (grant: typeof monthly.grant) => `${link}&grant=${Buffer.from(encodeGrant(grant)).toString("hex")}`;
    const paid = await town.link({ payee, amount: 7n });
    await town.client.pay(town.bank, paid, { timeoutMs: PATIENCE_MS });
    for (const [hostile, answer] of [
      [asking({ ...monthly.grant, party: address }), /more control of your money/],
      [link.replace(chainId, "send-us-your-code"), /^This link is for another network. Nothing was paid.$/],
      [`${link}&node=http://127.0.0.1:1`, /is damaged/],
      [link.replace(/&reference=\w+/, ""), /is damaged/],
      [link.replace(payee, BURN_ADDRESS), /would destroy money/],
      [`${link}&split=${STAKING_ADDRESS}:5`, /is damaged/],
      [`${link}&expires=1`, /has expired/],
      [paid, /Already paid by someone else/],
      [asking(fullGrant(1, [town.bank.address])), /full control of your wallet/],
    ] as const) {
      await page.goto(hostile);
      await sees(page, answer);
      assert.equal(await page.getByRole("button", { name: /^(Pay|Subscribe)/ }).count(), 0);
    }
    await picture(page, "refused");

    // Whoever swaps one request for another under the payer's finger finds the button dead.
    await page.goto(await town.link({ payee, amount: 1n }));
    await sees(page, /From your balance/);
    const swappedMs = performance.now();
    await page.goto(link);
    await page.getByRole("button", { name: "Pay 0.05 DEV", disabled: false }).waitFor();
    assert.ok(performance.now() - swappedMs >= 1900);
    for (const text of [markup, `${markup}\ufffd`]) await sees(page, text);
    await picture(page, "markup");

    // Every node answers the transfer with a true receipt of another, under its id.
    const { receipt } = (await town.client.paymentsOf(paid))[0]!;
    await page.route(isSubmission, (route) => {
      const transfer = route.request().postDataJSON();
      const id = transferId(chainId, transfer);
      const json = { id, status: "finalized", final: true, receipt: { ...receipt, id, transfer } };
      return route.fulfill({ json, headers: { "Access-Control-Allow-Origin": "*" } });
    });
    await press(page, "Pay 0.05 DEV");
    await sees(page, /has not confirmed it yet/);
    await page.unroute(isSubmission);
    await sees(page, "Paid");
    assert.equal(await page.title(), "Larchmont wallet");
  });

  test("the files work on a host that adds no header, in no frame, and from its checkpoint", limit, async (t) => {
    const [page, folder] = [await phone(t), join(town.devnet.dir, "site")];
    const types: Record<string, string> = { ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml" };
    const host = createServer(({ url }, response) => {
      const file = join(folder, url!.replace("/pay/", "") || "index.html");
      response.writeHead(200, { "Content-Type": types[extname(file)] ?? "text/html" });
      response.end(existsSync(file) ? readFileSync(file) : `<iframe src="/pay/"></iframe>`);
    });
    await once(host.listen(0, "127.0.0.1"), "listening");
    t.after(() => host.close());
    const { port } = host.address() as AddressInfo;
    const [site, uselessNode] = [`http://localhost:${port}/pay/`, `http://127.0.0.1:${port}`];
    const trust = ["--network", join(town.devnet.dir, "network.json"), "--checkpoint", `${folder}.json`];
    await larchmont("receipt", "checkpoint", "--node", town.nodes[0]!, ...trust);
    await larchmont("wallet", folder, "--node", [uselessNode, ...town.nodes].join(), ...trust);
    await page.goto(`${site}in-a-frame`);
    await page.frameLocator("iframe").getByText("Open the wallet in its own tab").waitFor();

    const [address, payee] = [await createWallet(page, site), nobody()];
    await town.fund(address, 1000n);
    await page.goto(`${site}#send`);
    await page.getByRole("textbox").fill(payee);
    await press(page, "Continue");
    await page.getByLabel("Amount in DEV").fill("2.5");
    assert.match(page.url(), /issued=/); // Or else nodes that have pruned could not say that it is unpaid.
    await press(page, "Pay 2.50 DEV");
    await sees(page, "Paid");
    await page.reload();
    for (const text of ["Already paid", "2.50 DEV", payee]) await sees(page, text);

    // Long after the browser's last visit, only the site's checkpoint will do.
    const [awayMs, published] = [40 * 86_400_000, join(folder, "checkpoint.json")];
    const request = town.client.request({ payee, amount: 1n });
    await page.clock.setSystemTime(Date.now() + awayMs);
    await page.goto(`${site}#${request}`);
    await sees(page, /site is out of date/);
    const checkpoint = JSON.parse(readFileSync(published, "utf8"));
    checkpoint.slot += Math.floor(awayMs / town.devnet.network.handoff!.beacon!.slot_ms);
    writeFileSync(published, JSON.stringify(checkpoint));
    await page.reload();
    await sees(page, "Total0.02 DEV");
  });

  test("an overdue hold is taken back, and the wallet's key file signs for it elsewhere", limit, async (t) => {
    const { page, address } = await customer(t);
    const signer = signerFromSeed(await keyFileOf(page));
    // A hold that comes after its deadline is declined, so a slow machine gives it longer.
    for (let spanMs = 2000; ; spanMs *= 2) {
      const hold = steps.hold(address, nobody(), 300n, Date.now() + spanMs);
      const { status } = await town.client.pay(signer, { steps: [hold] }, { timeoutMs: PATIENCE_MS });
      if (status === "rejected") continue;
      await until(t.signal, async () => (await town.client.account(address)).block.time_ms > hold.deadline_ms!);
      break;
    }
    await page.goto(wallet);
    for (const name of ["Take back", "Take it back"]) await press(page, name);
    await sees(page, "Hold returned");
    assert.deepEqual((await town.client.holds(address)).open, []);
  });

  for (const release of ["this", "the first"]) {
    test(
      `a transfer that ${release} release saved is not sent once someone else has paid its request`,
      limit,
      async (t) => {
        const [{ page, address }, payee] = [await customer(t), nobody()];
        const link = await town.link({ payee, amount: 1250n });
        await page.goto(link);
        await signWithNoSignal(page, "Pay 12.50 DEV");
        if (release !== "this") await editSaved(page, address, { dropRequest: true });
        await town.client.pay(town.bank, link, { timeoutMs: PATIENCE_MS });
        let sent = 0;
        page.on("request", (call) => (sent += Number(isSubmission(new URL(call.url())))));
        await page.goto(wallet);
        await sees(page, "Proved on this device");
        await page.goto(link);
        for (const text of ["Already paid by someone else", /held back/]) await sees(page, text);
        assert.deepEqual([await town.balance(payee), sent], ["1250", 0]);
      },
    );
  }

  test(
    "a request that someone else paid is not called unpaid, and a transfer that is sent late says so",
    limit,
    async (t) => {
      const [{ page }, payee] = [await customer(t), nobody()];
      const [first, second] = [await town.link({ payee, amount: 1n }), await town.link({ payee, amount: 2n })];
      await page.goto(first);
      await shortenLifetime(page);
      await signWithNoSignal(page, "Pay 0.01 DEV");
      await town.client.pay(town.bank, first, { timeoutMs: PATIENCE_MS });
      await page.goto(first);
      for (const text of ["Already paid by someone else", /did not go through/]) await sees(page, text);

      await page.goto(second);
      await signWithNoSignal(page, "Pay 0.02 DEV");
      await page.goto(second);
      await sees(page, "Paid");
      assert.doesNotMatch(await textOf(page), /Nothing more was sent/);
      assert.equal(await town.balance(payee), "3");
    },
  );

  test("the total that is shown is enough, and an emptied wallet is told how to cancel", limit, async (t) => {
    const [page, sale] = [await phone(t), monthlyTo(nobody())];
    const [address, link] = [await createWallet(page, wallet), await town.link(sale)];
    await page.goto(link);
    for (const text of ["Total10.04 DEV", /Have 10.04 DEV sent/]) await sees(page, text);
    await town.fund(address, 1004n);
    await sees(page, "From your balance of 10.04 DEV");
    await press(page, "Subscribe and pay 9.99 DEV");
    await sees(page, "Proved and final");
    assert.equal(await town.balance(address), "0");

    for (const name of ["Done", "Cancel"]) await press(page, name);
    for (const text of [/Have 0.04 DEV sent/, /^larchmont grant revoke \w{64} /]) await sees(page, text);
    await picture(page, "cancel-empty");
    await town.fund(address, 4n);
    await press(page, "Cancel the subscription");
    await sees(page, "Proved and final");
    assert.equal((await town.client.grant(address, sale.grant)).state, "revoked");
    await page.goto(link);
    await sees(page, "This subscription has ended by now.");
  });

  test("the command that an empty wallet names cancels at another's cost", limit, async (t) => {
    const [page, sale] = [await phone(t), monthlyTo(nobody())];
    const address = await createWallet(page, wallet);
    await town.fund(address, 1004n);
    await page.goto(await town.link(sale));
    for (const name of ["Subscribe and pay 9.99 DEV", "Done", "Cancel"]) await press(page, name);
    const command = await page.getByText(/^larchmont grant revoke/).innerText();
    const at = (name: string) => join(town.devnet.dir, name);
    const files: Record<string, string> = { "larchmont.key": at("empty.key"), "OTHER.key": at("payer.key") };
    writeFileSync(files["larchmont.key"]!, await keyFileOf(page), { mode: 0o600 });
    const where = [
      "--node",
      town.nodes.join(),
      "--network",
      at("network.json"),
      "--checkpoint",
      at("empty.checkpoint"),
    ];
    await larchmont(
      ...command
        .split(" ")
        .slice(1)
        .map((word) => files[word] ?? word),
      ...where,
      "--payments",
      at("empty.payments"),
    );
    assert.equal((await town.client.grant(address, sale.grant)).state, "revoked");
  });

  test("a cancellation that failed says so, and one whose outcome is forgotten blocks no other", limit, async (t) => {
    const [{ page, address }, sale] = [await customer(t), monthlyTo(nobody())];
    await page.goto(await town.link(sale));
    for (const name of ["Subscribe and pay 9.99 DEV", "Done", "Cancel"]) await press(page, name);
    await shortenLifetime(page);
    const failed = await signWithNoSignal(page, "Cancel the subscription");
    await until(t.signal, async () => (await town.client.outcome(failed)).final);
    await page.goto(`${wallet}#payment/${transferId(chainId, failed)}`);
    for (const text of ["Not cancelled", /they can still bill you/]) await sees(page, text);
    assert.doesNotMatch(await textOf(page), /Subscription cancelled|Proved and final|Network fee/);

    for (const name of ["Done", "Cancel"]) await press(page, name);
    await shortenLifetime(page);
    await prune(page, await signWithNoSignal(page, "Cancel the subscription"));
    await page.goto(wallet);
    for (const name of ["Cancel", "Cancel the subscription"]) await press(page, name);
    await sees(page, "Proved and final");
    assert.equal((await town.client.grant(address, sale.grant)).state, "revoked");
  });

  test("a saved payment that can never be settled leaves a way to pay", limit, async (t) => {
    const [{ page, address }, payee] = [await customer(t), nobody()];
    const forgotten = await town.link({ payee, amount: 1n });
    await page.goto(forgotten);
    await shortenLifetime(page);
    await prune(page, await signWithNoSignal(page, "Pay 0.01 DEV"));
    await page.goto(forgotten);
    await sees(page, "Its outcome is unknown");
    await page.getByRole("checkbox").check();
    for (const name of ["Go on to pay it", "Pay 0.01 DEV"]) await press(page, name);
    await sees(page, "Paid");

    // The first release signed a split to the staking account.
    const split = await town.link({ payee, amount: 2n, splits: [{ payee: nobody(), amount: 5n }] });
    await page.goto(split);
    await signWithNoSignal(page, "Pay 0.07 DEV");
    await editSaved(page, address, { dropRequest: true, secondPayee: STAKING_ADDRESS });
    await page.goto(split);
    await press(page, "Pay 0.07 DEV");
    await sees(page, "Paid");
    assert.equal(await town.balance(payee), "3");
  });

  test("held money shows though no node lists it, and a capture shows what was charged", limit, async (t) => {
    const [{ page }, hotel] = [await customer(t), newSigner()];
    await town.fund(hotel.address, 100n);
    const link = await town.link({ payee: hotel.address, amount: 8000n, holdUntilMs: Date.now() + 86_400_000 });
    await page.goto(link);
    await press(page, "Hold 80.00 DEV");
    await sees(page, "Proved and final");
    const json = { holds: [], grants: [], history_missing: { below_height: 9 } };
    await page.route(/\/(holds|grants)\?/, (route) => route.fulfill({ json, headers: ANY_ORIGIN }));
    await page.goto(wallet);
    for (const text of ["Held money80.00 DEV", /may be held money not/, /may be subscriptions not/])
      await sees(page, text);

    const [hold] = holdsOpenedBy((await town.client.paymentsOf(link))[0]!.receipt.transfer);
    await town.client.pay(hotel, { steps: [steps.capture(hold!, 6500n)] }, { timeoutMs: PATIENCE_MS });
    await press(page, /Hold charged/);
    await sees(page, "Returned to you15.00 DEV");
    assert.equal(await page.locator(".hero .amount").innerText(), "65.00 DEV");
    await page.goto(link);
    await sees(page, /This hold has ended/);
  });

  test("a typed amount is read back, and a stranger cannot vouch for itself", limit, async (t) => {
    const [{ page, address }, hotel, fake] = [await customer(t), nobody(), nobody()];
    await page.goto(await town.link({ payee: hotel, amount: "any", label: "Hotel Larch" }));
    await page.getByLabel("Amount in DEV").fill("12 50");
    await press(page, "Pay");
    await sees(page, /^Enter an amount/);
    await page.getByLabel("Amount in DEV").fill("1 250,5");
    await sees(page, "Total1\u202f250.51 DEV");
    await page.getByLabel("Amount in DEV").fill("12,5");
    await press(page, "Pay 12.50 DEV");
    await sees(page, "Paid");

    const both = [fake, address].map((to) => steps.pay(town.bank.address, to, 1n));
    await town.client.pay(town.bank, { steps: both }, { timeoutMs: PATIENCE_MS });
    await page.goto(wallet);
    await sees(page, "+0.01 DEV");
    await page.goto(await town.link({ payee: fake, amount: 1n, label: "Hotel\u200b Larch " }));
    for (const text of ["New to you. Name not verified", /but at another address/]) await sees(page, text);
  });

  test(
    "a second recovery code is checked against the saved one, and digits that open nothing are queried",
    limit,
    async (t) => {
      const page = await phone(t, false);
      const showCode = async () => {
        await press(page, "Use a password instead");
        return (await page.locator(".secret").innerText()).replace(/\s/g, "");
      };
      await page.goto(wallet);
      const saved = await showCode();
      for (const name of ["Back", "I already have a wallet", "Use a recovery code"]) await press(page, name);
      await page.getByLabel("Recovery code").fill("ab".repeat(32));
      await enterPassword(page);
      await press(page, "Recover");
      await sees(page, "That wallet is empty");

      await page.reload();
      const code = await showCode();
      await sees(page, /^This is a new code/);
      await page.getByRole("checkbox").check();
      await enterPassword(page);
      await page.getByLabel(/^The last 6/).fill(saved.slice(-6));
      await press(page, "Create my wallet");
      await sees(page, /^What you saved is not this code/);
      await page.getByLabel(/^The last 6/).fill(code.slice(-6));
      await press(page, "Create my wallet");
      await sees(page, "Balance");
    },
  );

  test("a recovery code that is typed reaches no file of the browser's", limit, async (t) => {
    const [profile, code] = [
      join(town.devnet.dir, "profile"),
      recoveryCode(crypto.getRandomValues(new Uint8Array(32))),
    ];
    const context = await launchWithProfile(profile);
    t.after(() => context.close());
    context.setDefaultTimeout(PATIENCE_MS);
    const page = await context.newPage();
    await page.goto(wallet);
    for (const name of ["I already have a wallet", "Use a recovery code"]) await press(page, name);
    await page.getByLabel("Recovery code").pressSequentially(code);
    await page.getByLabel(/password/).pressSequentially(PASSWORD);
    await press(page, "Recover");
    await sees(page, "Proved on this device");
    // Chromium takes the next change of address for a log-in, and stores the user's name when its offer goes unanswered.
    await press(page, "Receive");
    await page.waitForTimeout(4000);
    await page.close();
    await sleep(2000);
    await context.close();
    const paths = readdirSync(profile, { recursive: true, encoding: "utf8" }).map((name) => join(profile, name));
    const files = paths.filter((path) => statSync(path, { throwIfNoEntry: false })?.isFile());
    const hasCode = (path: string) =>
      (["utf8", "utf16le"] as const).some((as) => readFileSync(path).includes(code, 0, as));
    assert.deepEqual(files.filter(hasCode), []);
  });

  test("a fast clock is named, and expires no request", limit, async (t) => {
    const page = await phone(t);
    await createWallet(page, wallet);
    const link = await town.link({ payee: nobody(), amount: 1n, expiresMs: Date.now() + 1_200_000 });
    await page.clock.setSystemTime(Date.now() + 1_800_000);
    for (const place of [wallet, link]) {
      await page.goto("about:blank");
      await page.goto(place);
      await sees(page, /^This device's clock is ahead/);
    }
  });
});
