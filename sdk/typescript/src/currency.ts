// How people write money. With the unit LAR and 2 decimals, an amount of 1250 is "12.50 LAR".
import { fromDecimal } from "./bytes.js";
import { ensure } from "./errors.js";
import { unambiguous, type NetworkFile } from "./receipt/network.js";

/** Writes an amount in the network's unit, or bare if its file names none. */
export function formatAmount(file: NetworkFile, amount: bigint | string): string {
  const { currency } = unambiguous(file);
  const whole = String(fromDecimal("the amount", String(amount)));
  if (!currency) return whole;
  const digits = whole.padStart(currency.decimals + 1, "0");
  const point = digits.length - currency.decimals;
  return `${digits.slice(0, point)}${currency.decimals > 0 ? "." : ""}${digits.slice(point)} ${currency.unit}`;
}

/** Reads what {@link formatAmount} writes. Only text that names the unit is scaled, and it never rounds. */
export function parseAmount(file: NetworkFile, text: string): bigint {
  const { currency } = unambiguous(file);
  const [, whole, fraction = "", unit] = /^([0-9]+)(?:\.([0-9]+))? ([A-Z]+)$/.exec(text) ?? [];
  if (!whole) return fromDecimal("an amount without a unit", text);
  ensure(currency, "the network file names no unit, so give a whole amount");
  const fits = unit === currency.unit && fraction.length <= currency.decimals;
  ensure(fits, `"${text}" is not in ${currency.unit} with at most ${currency.decimals} decimals`);
  return fromDecimal("the amount", String(BigInt(whole + fraction.padEnd(currency.decimals, "0"))));
}
