import { decodeAddress } from "./address.js";
import type { Account, BalanceProof } from "./api.js";
import { fromHex } from "./bytes.js";
import { ensure, hasCode } from "./errors.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import { balanceUnder } from "./receipt/balance.js";
import type { Verifier } from "./receipt/verifier.js";
import { fetchRun } from "./run.js";
import { Deadline } from "./time.js";

/** How far behind the finalized block a balance may be. With no slack, a liar could spoil any proof with the next block. */
const LAG_MS_MAX = 60_000;
const BLOCK_TIMEOUT_MS = 5000;

/** An old block can be proved as well as the newest, so all the nodes are asked, and the highest counts. */
export async function proveAccount(
  nodes: Nodes,
  verifier: Verifier,
  address: string,
  signal?: AbortSignal,
): Promise<Account> {
  let finalMs = 0;
  const proved = await nodes.every(
    async (node, signal): Promise<Account> => {
      const proof = await node.call<BalanceProof>(`/v1/accounts/${address}/proof`, { signal }).catch(async (error) => {
        // In a stall an honest node may have no balance to prove, and can still show that another's is old.
        if (!hasCode(error, "syncing")) throw error;
        const call = new Deadline(BLOCK_TIMEOUT_MS, signal);
        const run = await fetchRun(node, verifier, "finalized", call.signal).catch(() => []);
        call.end();
        finalMs = Math.max(finalMs, Number(run.at(-1)?.header.timeMs ?? 0));
        throw error;
      });
      const { stateRoot, height, hash, timeMs } = await verifier.verifyBlock(
        node,
        fromHex("a proof", proof.block),
        signal,
      );
      const [siblings, leaf] = [fromHex("a path", proof.siblings), fromHex("a leaf", proof.leaf)];
      const balance = String(balanceUnder(stateRoot, decodeAddress(address), siblings, leaf));
      return { address, balance, block: { view: "finalized", height: Number(height), hash, time_ms: Number(timeMs) } };
    },
    HEDGE_DELAY_MS,
    signal,
  );
  const newest = proved.reduce((a, b) => (b.block.height > a.block.height ? b : a));
  ensure(
    newest.block.time_ms + LAG_MS_MAX >= finalMs,
    `the newest proof is of block ${newest.block.height}, over a minute before the finalized one`,
  );
  return newest;
}
