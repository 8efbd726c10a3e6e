// As verify/main.go, with the TypeScript SDK.
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { parseReceipt, Verifier } from "../../sdk/typescript/build/src/index.js";

const [network, checkpoint, receipt, url] = process.argv.slice(2);
const read = (path) => readFileSync(path, "utf8");
const store = { load: () => (existsSync(checkpoint) ? read(checkpoint) : undefined), save: (text) => writeFileSync(checkpoint, text) };
const node = { call: async (path) => (await fetch(url + path)).json() };
await new Verifier(JSON.parse(read(network)), { store }).verify(node, parseReceipt(read(receipt)));
