import { decodeAddress } from "./address.js";
import type { Account, BalanceProof } from "./api.js";
import { fromHex } from "./bytes.js";
import { ensure, hasCode, LegacyNodeError, type UnavailableError } from "./errors.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import { balanceUnder } from "./receipt/balance.js";
import type { Verifier } from "./receipt/verifier.js";
import { fetchRun } from "./run.js";
import { Deadline } from "./time.js";

/** How far behind the finalized block, or the clock, a balance may be. With none, the next block could spoil any proof. */
const LAG_MS_MAX = 60_000;
const BLOCK_TIMEOUT_MS = 5000;

/**
 * An old block can be proved as well as the newest, so all the nodes are asked, and the highest counts. Only a proof
 * that is recent by our clock cuts the others short. An older one is a liar's, or comes from a stall, and counts only
 * if every upgraded node has shown how far its chain is final.
 */
export async function proveAccount(
  nodes: Nodes,
  verifier: Verifier,
  address: string,
  now: () => number,
  signal?: AbortSignal,
): Promise<Account> {
  const old: Account[] = [];
  let [finalMs, shown] = [0, 0];
  const recent = nodes.every(
    async (node, signal): Promise<Account> => {
      const proof = await node.call<BalanceProof>(`/v1/accounts/${address}/proof`, { signal }).catch(async (error) => {
        // In a stall an honest node may have no balance to prove, and can still show that another's is old.
        if (!hasCode(error, "syncing")) throw error;
        const call = new Deadline(BLOCK_TIMEOUT_MS, signal);
        const run = await fetchRun(node, verifier, "finalized", call.signal).catch(() => []);
        call.end();
        if (run.length > 0) shown++;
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
      const block = { view: "finalized" as const, height: Number(height), hash, time_ms: Number(timeMs) };
      if (block.time_ms + LAG_MS_MAX >= now()) return { address, balance, block };
      old.push({ address, balance, block });
      throw new Error(`block ${height} is over a minute old by this machine's clock, so all the nodes must answer`);
    },
    HEDGE_DELAY_MS,
    signal,
  );
  const proved = await recent.catch((error: UnavailableError) => {
    const upgraded = error.errors.filter((why) => !(why instanceof LegacyNodeError));
    if (old.length === 0 || old.length + shown < upgraded.length) throw error;
    return old;
  });
  const newest = proved.reduce((a, b) => (b.block.height > a.block.height ? b : a));
  ensure(
    newest.block.time_ms + LAG_MS_MAX >= finalMs,
    `the newest proof is of block ${newest.block.height}, over a minute before the finalized one`,
  );
  return newest;
}
