import { ensure } from "../errors.js";

/**
 * Returns parsed JSON with its keys in lower case, as Go reads them, and copies only what that changes. It throws for a key
 * that has two spellings: a file's signatures cover what Go reads, so the other value would be one that nobody signed.
 */
export function foldKeys<Value>(what: string, value: Value): Value {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) {
    const items = value.map((item: unknown) => foldKeys(what, item));
    return items.every((item, i) => item === value[i]) ? value : (items as Value);
  }
  const members = new Map<string, unknown>();
  let same = true;
  for (const [spelt, member] of Object.entries(value)) {
    const key = spelt.toLowerCase().replaceAll("\u017f", "s"); // Go takes a long s for an s.
    ensure(!members.has(key), `${what} has a key twice, in upper and lower case, so it may have been doctored`);
    members.set(key, foldKeys(what, member));
    same &&= key === spelt && members.get(key) === member;
  }
  return same ? value : (Object.fromEntries(members) as Value);
}
