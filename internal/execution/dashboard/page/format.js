// Numbers, times and the chain's bytes, as people read them.

export const number = (value) => BigInt(value).toLocaleString("en");
export const count = (value, noun) => `${number(value)} ${noun}${Number(value) === 1 ? "" : "s"}`;
export const sentence = (text) => `${text.charAt(0).toUpperCase()}${text.slice(1)}${text.endsWith(".") ? "" : "."}`;

/** Rounds down, so that stake just short of a quorum never looks like one. */
export function percent(part, whole, decimals = 0) {
  const scale = 10 ** decimals;
  return `${(Math.floor((100 * scale * Number(part)) / Number(whole) + 1e-9) / scale).toFixed(decimals)}%`;
}

/** Writes an amount exactly, in the network's unit if it has one. */
export function money(amount, currency) {
  if (!currency) return number(amount);
  const digits = String(amount).padStart(currency.decimals + 1, "0");
  const point = digits.length - currency.decimals;
  return `${number(digits.slice(0, point))}${currency.decimals ? "." : ""}${digits.slice(point)} ${currency.unit}`;
}

export function span(ms) {
  const units = [
    [86400, "days"],
    [3600, "h"],
    [60, "min"],
  ];
  const [size, unit] = units.find(([size]) => ms >= 2000 * size) ?? [1, "s"];
  return `${Math.max(Math.round(ms / 1000 / size), 0)} ${unit}`;
}

export function seconds(ms) {
  if (ms < 1000) return `${Math.max(ms, 0)} ms`;
  return ms < 100_000 ? `${(ms / 1000).toFixed(1)} s` : span(ms);
}

export const ago = (timeMs, nowMs) => (nowMs - timeMs < 1000 ? "just now" : `${span(nowMs - timeMs)} ago`);

/** A payer may choose an expiry that is beyond any calendar. */
export function date(timeMs) {
  const at = new Date(timeMs);
  return Number.isNaN(at.getTime()) ? "never" : `${at.toISOString().slice(0, -5).replace("T", " ")} UTC`;
}

/**
 * Returns a memo as text, or undefined if it is not UTF-8. Characters that are invisible or that steer the layout
 * are spelt out, as are tall stacks of accents, so that a memo cannot rearrange or cover what is around it.
 */
export function memoText(hex) {
  try {
    const bytes = Uint8Array.from(hex.match(/../g), (pair) => parseInt(pair, 16));
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
    const spell = (character) => `\\u{${character.codePointAt(0).toString(16)}}`;
    return text.replace(/[\p{C}\p{Zl}\p{Zp}]|(?<=\p{M}{3})\p{M}/gu, spell);
  } catch {
    return undefined;
  }
}
