import type { Receipt } from "../api.js";
import { UINT64_MAX } from "../bytes.js";
import { ensure, orInvalid } from "../errors.js";
import { openReceipt } from "./proof.js";
import { checkShape } from "./shape.js";

/**
 * A number, with its key. A node writes those of the first keys as strings, and the others bare.
 * A string must be plain digits, since programs differ over what "5000e-2" is.
 */
const NUMBER_FIELD =
  /"(?:(amount|fee|held|limit|memo|reference)|\w+_ms|height|era|sale_step|threshold|periods?)"\s*:\s*("\d+"|\d[\d.eE+-]*)/g;
/** It bounds the cost of working out a value. */
const SHORT_NUMBER = /^(0|[1-9]\d{0,99})(?:\.(\d{1,99}))?(?:[eE]([+-]?0*\d{1,2}))?$/;

/**
 * Reads a receipt that someone has handed over as text. Use it in place of `JSON.parse`, which lets
 * the later of two equal keys win. The result is unchecked until a `Verifier` has accepted it.
 *
 * @throws `InvalidReceiptError` unless the text, apart from white space, the order of keys and the spelling of numbers,
 * is as a node writes it. If it is not JSON at all, or its respelled numbers have lost digits, the error is a plain one,
 * since an editor or another program may have done that to a true receipt.
 */
export function parseReceipt(text: string): Receipt {
  checkSyntax(text);
  const { plain, changed } = respell(text.trim());
  const receipt = JSON.parse(plain) as Receipt;
  orInvalid(() => {
    checkShape(receipt);
    // Parsing keeps the order of the keys, so only a repeat or a second spelling can make these differ.
    ensure(JSON.stringify(receipt) === plain.replace(/\s/g, ""), "it has a field that is repeated or oddly spelt");
  });
  try {
    if (changed) openReceipt(receipt.chain_id, receipt); // The id and the proof fix every number.
  } catch {
    throw rounded(changed);
  }
  return receipt;
}

function checkSyntax(text: string): void {
  try {
    JSON.parse(text.trim()); // That drops a byte order mark too.
  } catch (cause) {
    const remedy = "get it again, and save it as plain UTF-8 with no wrapped lines or curly quotation marks";
    throw new Error(`the receipt is not JSON, so it was not checked; ${remedy}`, { cause });
  }
}

/** Writes a JSON text's numbers as a node does, such as 123 for 123.0 or 1.23e2, and changes no value. */
function respell(text: string): { plain: string; changed: string } {
  let changed = "";
  const plain = text.replace(NUMBER_FIELD, (field, stringKey: string | undefined, given: string) => {
    if (stringKey ? given.startsWith('"') : /^\d+$/.test(given)) return field;
    const value = wholeNumber(given.replaceAll('"', ""));
    // A memo and a reference are hex, whose leading zeros count.
    if (value === undefined || stringKey === "memo" || stringKey === "reference") throw rounded(field);
    changed = field;
    return field.slice(0, -given.length) + (stringKey ? `"${value}"` : value);
  });
  return { plain, changed };
}

function wholeNumber(spelt: string): bigint | undefined {
  const [, whole, fraction = "", exponent = "0"] = SHORT_NUMBER.exec(spelt) ?? [];
  if (whole === undefined) return undefined;
  const power = Number(exponent) - fraction.length;
  const above = BigInt(whole + fraction) * 10n ** BigInt(Math.max(power, 0));
  const below = 10n ** BigInt(Math.max(-power, 0));
  return above % below === 0n && above / below <= UINT64_MAX ? above / below : undefined;
}

function rounded(field: string): Error {
  const cause = "a program has rewritten the receipt's numbers, and digits seem to be lost, so it proves nothing";
  return new Error(`${cause}; get it again, and keep it as text (it has ${field.slice(0, 60)})`);
}
