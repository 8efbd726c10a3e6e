// Pays 600 people, each once. After a crash, or if any outcome is unknown, run it again with the same folder.
//
//   node payroll.js PAYER_KEY FOLDER
import { Client, encodeAddress, signerFromSeed } from "@larchmont/sdk";
import { hash } from "node:crypto";
import { readFileSync } from "node:fs";
import { checkpointAt, load, storeOnce } from "./store.js";

const [keyFile, folder] = process.argv.slice(2);
const { LARCHMONT_NODE, LARCHMONT_NETWORK, LARCHMONT_CHECKPOINT } = process.env;
const client = new Client({
  nodes: LARCHMONT_NODE.split(","),
  network: load(LARCHMONT_NETWORK),
  checkpoint: checkpointAt(LARCHMONT_CHECKPOINT),
});
const signer = signerFromSeed(readFileSync(keyFile, "utf8"));

// Every run must give the same rows in the same order.
function* payroll() {
  for (let i = 0; i < 600; i++) yield { payee: encodeAddress(hash("sha256", `employee ${i}`, "buffer")), amount: 10n };
}
const { rejected, unknown } = await client.payAll(signer, payroll(), {
  save: (transfers, part) => storeOnce(`${folder}/${part}.json`, transfers),
  onOutcome: ({ status }, row) => status === "finalized" || console.log(`row ${row} is ${status}`),
});
if (rejected + unknown > 0) throw new Error("not everyone has been paid");
