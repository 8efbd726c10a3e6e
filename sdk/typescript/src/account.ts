import { decodeAddress } from "./address.js";
import type { Account, BalanceProof } from "./api.js";
import { fromHex } from "./bytes.js";
import { HEDGE_DELAY_MS, type Nodes } from "./nodes.js";
import { balanceUnder } from "./receipt/balance.js";
import type { Verifier } from "./receipt/verifier.js";

/** An old block can be proved as well as the newest, so all the nodes are asked, and the highest counts. */
export async function proveAccount(
  nodes: Nodes,
  verifier: Verifier,
  address: string,
  signal?: AbortSignal,
): Promise<Account> {
  const proved = await nodes.every(
    async (node, signal): Promise<Account> => {
      const proof = await node.call<BalanceProof>(`/v1/accounts/${address}/proof`, { signal });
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
  return proved.reduce((a, b) => (b.block.height > a.block.height ? b : a));
}
