// A node's suggested fee is only its word, but finalized blocks show what a place in one costs. The figures follow the
// rule by which a node suggests a fee (docs/api.md, "Fees and backlogs"), and client/price.go has the same.
import { fromDecimal } from "./bytes.js";
import { SLACK_MS } from "./clock.js";
import { ensure } from "./errors.js";
import type { Chain } from "./fresh.js";
import { HEDGE_DELAY_MS } from "./nodes.js";
import { feesIn, fetchRun, type Block } from "./run.js";
import { Deadline } from "./time.js";
import type { Fees } from "./transfer.js";

const PRICED_BLOCKS = 4;
const PRICED_WEIGHT_MIN = 512;
/**
 * The most by which a true suggestion passes the price: one step, which from a price of 1 doubles it, and twice that
 * for a place in a full mempool.
 */
const PRICE_MULTIPLE_MAX = 4n;
/** It keeps a liar from showing the blocks of an earlier flood. */
const PRICE_AGE_MS_MAX = 2 * 60_000;
/** All that a liar can gain by sending its blocks slowly. */
const PRICE_TIMEOUT_MS = 30_000;

const lesser = (a: bigint, b: bigint) => (a < b ? a : b);

/** Believes a suggestion only as far as the last finalized blocks bear it out. The nodes that suggest more must show them. */
export async function provedFees(chain: Chain, { least, suggested }: Fees, signal: AbortSignal): Promise<Fees> {
  let credible = PRICE_MULTIPLE_MAX * (least || 1n);
  if (suggested <= credible) return { least, suggested };
  const sinceMs = chain.now() - (await fastByMs(chain, signal)) - PRICE_AGE_MS_MAX;
  const calls = new Deadline(PRICE_TIMEOUT_MS, signal);
  const proving = chain.nodes.any(async (node, signal, status) => {
    const claimed = lesser(suggested, fromDecimal("its fee", status.suggested_fee));
    let from: number | "finalized" = "finalized";
    for (let read = 0; read < PRICED_BLOCKS && credible < claimed; read++) {
      const [block]: Block[] = await fetchRun(node, chain.verifier, from, signal, 1);
      if (!block || block.header.timeMs < sinceMs) break;
      const shown = PRICE_MULTIPLE_MAX * priceOf(block);
      if (shown > credible) credible = shown;
      from = Number(block.header.height) - 1;
    }
    ensure(credible >= suggested, "its blocks do not bear the suggested fee out");
  }, calls.signal);
  await proving.catch(() => {});
  calls.end();
  signal.throwIfAborted();
  return { least, suggested: lesser(suggested, credible) };
}

/** How far this machine's clock is ahead of the latest that any node gives. That is their word, so nothing read by it may say no. */
export async function fastByMs({ nodes, now }: Chain, signal: AbortSignal): Promise<number> {
  const answering = await nodes.ranked(signal, HEDGE_DELAY_MS).catch(() => []);
  const latestMs = Math.max(0, ...answering.map(({ status }) => status?.time_ms ?? 0));
  return latestMs > 0 && now() - latestMs > SLACK_MS ? now() - latestMs : 0;
}

/** The lowest bid that a block took, or zero if it had room for any. */
function priceOf(block: Block): bigint {
  const fees = feesIn(block);
  if (fees.reduce((sum, { weight }) => sum + weight, 0) < PRICED_WEIGHT_MIN) return 0n;
  return fees.map(({ fee, weight }) => fee / BigInt(weight)).reduce(lesser);
}
