import { decodeAddress } from "./address.js";
import type { Account, BalanceProof } from "./api.js";
import { fromHex } from "./bytes.js";
import { ensure } from "./errors.js";
import type { Chain } from "./fresh.js";
import type { Node } from "./node.js";
import { balanceUnder, heldUnder } from "./receipt/balance.js";
import { openState } from "./receipt/proof.js";
import type { Verifier } from "./receipt/verifier.js";

/** It is the node's word, even beside a proof. */
const ageOf = ({ age_ms, stale }: Account | BalanceProof) => ({ ...(age_ms && { age_ms }), ...(stale && { stale }) });

/**
 * Returns the check of a read that is about to be sent. A node should wait for the payments until then, but one of an
 * earlier release does not. Later ones do not count, or a busy till's would stay ahead of every answer.
 */
function writesSoFar(node: Node): (height: number) => void {
  const written = node.written.height;
  return (height) => ensure(!(height < written), "it is behind this client's last payment");
}

/** Returns a node's word for a balance, under the label that was asked for. */
export async function askAccount(
  node: Node,
  address: string,
  at: "finalized" | "head",
  signal: AbortSignal,
  maxAgeMs = 0,
): Promise<Account> {
  const checkWritten = writesSoFar(node);
  const answer = await node.current<Account>(`/v1/accounts/${address}?at=${at}`, signal, maxAgeMs);
  checkWritten(answer.block?.height);
  return { address, balance: answer.balance, block: { ...answer.block, view: at }, ...ageOf(answer) };
}

/** Returns a balance that is true at its block, which may be old. */
export async function proveAccount(
  node: Node,
  verifier: Verifier,
  address: string,
  signal: AbortSignal,
  maxAgeMs = 0,
): Promise<Account> {
  const checkWritten = writesSoFar(node);
  const proof = await node.current<BalanceProof>(`/v1/accounts/${address}/proof`, signal, maxAgeMs);
  const { stateRoot, height, hash, timeMs } = await verifier.verifyState(node, fromHex("a proof", proof.block), signal);
  checkWritten(Number(height));
  const [siblings, leaf] = [fromHex("a path", proof.siblings), fromHex("a leaf", proof.leaf)];
  const balance = String(balanceUnder(stateRoot, decodeAddress(address), siblings, leaf));
  return {
    address,
    balance,
    block: { view: "finalized", height: Number(height), hash, time_ms: Number(timeMs) },
    ...ageOf(proof),
  };
}

/** Returns what the row with that key holds. Its block may be old, unless the node is told to wait for a height. */
export async function proveRow({ verifier, maxAgeMs }: Chain, node: Node, key: string, signal: AbortSignal, least = 0) {
  const checkWritten = writesSoFar(node);
  const path = `/v1/rows/${key}/proof`;
  const proof = await (least
    ? node.call<BalanceProof>(`${path}?min_height=${least}`, { signal })
    : node.current<BalanceProof>(path, signal, maxAgeMs));
  const block = fromHex("a proof", proof.block);
  const { stateRoot, height, hash, timeMs } = verifier
    ? await verifier.verifyState(node, block, signal)
    : openState(block);
  checkWritten(Number(height));
  const [siblings, leaf] = [fromHex("a path", proof.siblings), fromHex("a leaf", proof.leaf)];
  return { number: heldUnder(stateRoot, key, siblings, leaf), height: Number(height), hash, timeMs: Number(timeMs) };
}
