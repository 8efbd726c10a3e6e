// A customer. Usage: node buy.js SHOP_URL KEY_FILE PURCHASE_FILE
// Run it again with the same purchase file, after a crash at any point or at the same time, and it still pays once.
import { Client, signerFromSeed } from "@larchmont/sdk";
import { readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { checkpointAt, load, storeOnce } from "./store.js";

const [shopURL, keyFile, purchaseFile] = process.argv.slice(2);
const client = new Client({
  nodes: process.env.LARCHMONT_NODE.split(","),
  network: load(process.env.LARCHMONT_NETWORK),
  checkpoint: checkpointAt(process.env.LARCHMONT_CHECKPOINT || join(dirname(purchaseFile), "checkpoint.json")),
});
const askShop = async (method, path) => (await fetch(shopURL + path, { method })).json();

async function payOnce() {
  const saved = load(purchaseFile);
  if (saved) return client.settle(saved);

  const { request } = await askShop("POST", "/orders");
  if (!request) throw new Error("the shop takes no order just now");
  const signer = signerFromSeed(readFileSync(keyFile, "utf8"));
  // Another run may have saved first, with an order of its own. Then ours is never sent.
  return client.settle(storeOnce(purchaseFile, await client.sign(signer, request)));
}

const outcome = await payOnce();
if (outcome.status === "unknown") {
  console.error(`not known yet, so run this again: ${outcome.cause.message}`);
  process.exit(3);
}
if (outcome.status === "rejected") {
  console.error(`rejected (${outcome.reason}); to try afresh, delete ${purchaseFile}`);
  process.exit(2);
}
console.log(`finalized in block ${outcome.block.height}: ${outcome.id}`);

while ((await askShop("GET", `/orders/${outcome.transfer.reference}`)).shipped !== true) await sleep(200);
console.log("the shop has verified the receipt, and has shipped");
