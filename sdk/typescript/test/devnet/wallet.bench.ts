// Times a payment in the wallet, from the opening of its link to its proof on the screen. Nothing is in the browser's cache.
// Usage: npm run bench:wallet [-- DEVNET_FLAGS]
import { launch } from "./browser.js";
import { createWallet, nobody, openPhone, sees, startTown } from "./phone.js";

const RUNS = 15;

const flags = process.argv.slice(2);
const town = await startTown(...(flags.length > 0 ? flags : ["--nodes=4", "--validators=64"]));
const browser = await launch();
const page = await openPhone(browser);
await town.fund(await createWallet(page, town.devnet.wallet), 1_000_000n);

const tools = await page.context().newCDPSession(page);
await tools.send("Network.enable");
await tools.send("Network.setCacheDisabled", { cacheDisabled: true });
let bytes = 0;
tools.on("Network.loadingFinished", ({ encodedDataLength }) => (bytes += encodedDataLength));

for (const rate of [1, 4]) {
  const [timesMs, sizes]: [number[], number[]] = [[], []];
  for (let run = 0; run < RUNS; run++) {
    const link = await town.link({ payee: nobody(), amount: 1250n, label: "Corner Café" });
    await page.goto(town.shop.url);
    await tools.send("Emulation.setCPUThrottlingRate", { rate });
    const beganMs = performance.now();
    bytes = 0;
    await page.goto(link, { waitUntil: "commit" });
    // Playwright's own waits poll ever more slowly, and would add up to half a second each.
    await page.waitForFunction(() => document.querySelector("button.primary:enabled"));
    await page.evaluate(() => document.querySelector<HTMLElement>("button.primary")!.click());
    await page.waitForFunction(() => document.querySelector(".proof"));
    timesMs.push(Math.round(performance.now() - beganMs));
    sizes.push(bytes);
    await sees(page, "Paid");
  }
  timesMs.sort((a, b) => a - b);
  console.log(`processor slowed ${rate} times: median ${timesMs[RUNS >> 1]} ms, of ${timesMs.join(" ")}`);
  console.log(`at most ${Math.ceil(Math.max(...sizes) / 1000)} kB came down, with the nodes' answers`);
}
await browser.close();
await town.stop();
