import { build } from "esbuild";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { delimiter, join } from "node:path";
import type { TestContext } from "node:test";
import { chromium, type Page } from "playwright-core";
import { inRepository } from "../vectors.js";

const PAGE = `<script type="module">globalThis.sdk = await import("/sdk.js")</script>`;

/** Opens headless Chromium on a page, of another origin than any node, that has the SDK as `sdk`. */
export async function openPage(t: TestContext): Promise<Page> {
  const entryPoints = [inRepository("sdk/typescript/build/src/index.js")];
  const bundle = await build({ entryPoints, bundle: true, minify: true, format: "esm", write: false });
  const script = bundle.outputFiles[0]!.contents;
  t.diagnostic(`the SDK and its libraries minify to ${Math.round(script.length / 1000)} kB`);

  const server = createServer((request, response) => {
    const [type, body] = request.url === "/sdk.js" ? ["text/javascript", script] : ["text/html", PAGE];
    response.writeHead(200, { "Content-Type": type }).end(body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());

  const browser = await launch();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
  await page.waitForFunction("globalThis.sdk");
  return page;
}

export const launch = () => chromium.launch({ executablePath: findChromium(), args: ["--disable-quic"] });

/** Opens a browser as a customer has it: with a profile on the disk, and a password manager, which automation turns off. */
export const launchWithProfile = (profile: string) =>
  chromium.launchPersistentContext(profile, {
    executablePath: findChromium(),
    ignoreDefaultArgs: ["--enable-automation"],
    args: ["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE localhost, EXCLUDE 127.0.0.1"],
  });

function findChromium(): string {
  const onPath = (process.env.PATH ?? "").split(delimiter).map((dir) => join(dir, "chromium"));
  const found = process.env.CHROMIUM ?? onPath.find((path) => existsSync(path));
  if (!found) throw new Error("install chromium, or set CHROMIUM to the path of a browser like it");
  return found;
}
