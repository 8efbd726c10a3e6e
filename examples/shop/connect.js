// What the short examples share. Each is run as: node FILE CUSTOMER_KEY BUSINESS_KEY FOLDER
// They play both parties. In real life each key stays on its owner's machine.
import { Client, signerFromSeed } from "@larchmont/sdk";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { checkpointAt, load, storeOnce } from "./store.js";

const [customerKey, businessKey, folder] = process.argv.slice(2);
const { LARCHMONT_NODE, LARCHMONT_NETWORK, LARCHMONT_CHECKPOINT } = process.env;

export const client = new Client({
  nodes: LARCHMONT_NODE.split(","),
  network: load(LARCHMONT_NETWORK),
  checkpoint: checkpointAt(LARCHMONT_CHECKPOINT || join(folder, "checkpoint.json")),
});
export const [customer, business] = [customerKey, businessKey].map((path) =>
  signerFromSeed(readFileSync(path, "utf8")),
);

/** Returns what was first stored under that name, so that a run after a crash pays nothing twice. */
export const once = (name, value) => storeOnce(join(folder, `${name}.json`), value);

export const payOnce = (name, signer, order) => client.pay(signer, order, { save: (transfer) => once(name, transfer) });

/** Makes up a further party's key, and keeps it in the folder. */
export const keyOf = (name) => signerFromSeed(once(`${name}.key`, randomBytes(32).toString("hex")));

export function finalized(outcome) {
  if (outcome.status === "finalized") return outcome;
  throw new Error(outcome.final ? `it was rejected: ${outcome.reason}` : "the outcome is unknown; run this again");
}
