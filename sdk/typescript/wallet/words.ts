// Amounts, times and terms, as people read them.
import { hex } from "@scure/base";
import { formatAmount, MONTH_MS, parseAmount, type Grant, type NetworkFile } from "../src/index.js";
import { Refusal } from "./dom.js";

const [HOUR_MS, DAY_MS] = [3_600_000, 86_400_000];
const UINT64_MAX = 2n ** 64n - 1n;
/** A grant or a hold may name a time that no Date can hold. */
const TIME_MS_MAX = Date.UTC(9999, 0);

/** Thousands are set apart by a narrow space, which no country reads as a decimal point. */
export function money(network: NetworkFile, amount: bigint | string): string {
  if (BigInt(amount) > UINT64_MAX) return "more than exists";
  return formatAmount(network, amount).replace(/^\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, "\u202f"));
}

/**
 * Takes a point or a comma before the decimals, and spaces only between thousands. It refuses "1,250", which is 1.25 in one
 * country and 1250 in another, and "12 50".
 */
export function readMoney(network: NetworkFile, text: string): bigint {
  const { currency } = network;
  const plain = text
    .trim()
    .replace(/^[1-9]\d{0,2}(\s\d{3})+(?!\d)/, (whole) => whole.replace(/\s/g, ""))
    .replace(/,(?!\d{3}$)/, ".");
  try {
    const amount = parseAmount(network, currency ? `${plain} ${currency.unit}` : plain);
    if (amount > 0n) return amount;
  } catch {
    // The refusal below says it more simply.
  }
  throw new Refusal(`Enter an amount, such as ${formatAmount(network, 1250n).split(" ")[0]}.`);
}

const dated = (timeMs: number, style: Intl.DateTimeFormatOptions) =>
  timeMs > TIME_MS_MAX ? "the far future" : new Date(timeMs).toLocaleString(undefined, style);
export const day = (timeMs: number) => dated(timeMs, { dateStyle: "medium" });
export const recentDay = (timeMs: number) =>
  Date.now() - timeMs < 300 * DAY_MS ? dated(timeMs, { day: "numeric", month: "short" }) : day(timeMs);
export const moment = (timeMs: number) => dated(timeMs, { dateStyle: "medium", timeStyle: "short" });

export const short = (address: string) => `${address.slice(0, 9)}…${address.slice(-4)}`;

/** It rounds down, so a limit never seems to be renewed less often than it is. */
export function period({ period_ms: ms = 0 }: Grant): string {
  if (ms === MONTH_MS) return "month";
  if (ms < HOUR_MS) return "few moments";
  const [count, unit] = ms % DAY_MS === 0 || ms > 7 * DAY_MS ? [ms / DAY_MS, "day"] : [ms / HOUR_MS, "hour"];
  return Math.floor(count) === 1 ? unit : `${Math.floor(count)} ${unit}s`;
}

export const endOf = (grant: Grant) => (grant.start_ms ?? 0) + grant.period_ms! * grant.periods!;

/** A memo may hold any bytes. Those that could end a line, or turn the text around it, are replaced. */
export function memoText(memo: string | Uint8Array = ""): string {
  const text = typeof memo === "string" ? memo : new TextDecoder().decode(memo);
  return text.replace(/[\p{Cc}\u2028-\u202e\u2066-\u2069]/gu, "\ufffd");
}

export const memoOfHex = (memo: string) => memoText(hex.decode(memo));
