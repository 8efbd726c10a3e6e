// A large genesis takes many seconds to parse and hash, so that is done on a thread of its own.
import { Verifier } from "@larchmont/sdk";
import { once } from "node:events";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";
import { load } from "./store.js";

/** Returns a client's `network` and `chainId`. The id stands in for the genesis's accounts. */
export async function readNetwork(path) {
  const [read] = await once(new Worker(new URL(import.meta.url), { workerData: path }), "message");
  return read;
}

if (!isMainThread) {
  const file = load(workerData);
  const { chainId } = new Verifier(file);
  parentPort.postMessage({ network: { ...file, genesis: { min_fee: file.genesis.min_fee } }, chainId });
}
