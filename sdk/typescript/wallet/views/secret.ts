import { download, h, Refusal, type Child } from "../dom.js";
import { button, card, codeField, mustTick, note } from "./parts.js";

/** Shows a code that is worth the whole account, and keeps its form from being sent until the owner says that it is saved. */
export function secretFields(code: string, fileName: string, ...more: Child[]): Child[] {
  const [prefix, data] = [code.slice(0, code.lastIndexOf("1") + 1), code.slice(code.lastIndexOf("1") + 1)];
  const groups = [prefix, ...data.match(/.{1,6}/g)!].map((group) => h("span", "", group));
  return [
    card(
      h("p", { className: "secret", translate: false }, ...groups),
      button("", () => download(fileName, `${code}\n`), "Save as a file"),
      ...more,
    ),
    note("warn", "Whoever has this code can take all your money. No shop or helper ever needs it."),
    mustTick("I have put it somewhere safe, away from this device"),
  ];
}

/** That many characters are a code's checksum, so they tell it from any other. */
const CHECK_LENGTH = 6;

/**
 * A code that is not in use yet. It may not be stored in the clear, so a reload or another tab makes a new one, while its owner
 * may have saved the last. So the browser notes whose code it has shown, and after a second one the saved copy is checked.
 */
export class NewSecret {
  readonly fields: Child[];
  readonly #check = h("div");
  readonly #ending = codeField(`The last ${CHECK_LENGTH} characters of the code that you saved`);
  readonly #place: string;

  /** `address` is the public half of the code's key. */
  constructor(
    kind: "recovery-code" | "spare-key",
    readonly code: string,
    readonly address: string,
  ) {
    this.#place = `shown/${kind}`;
    localStorage.setItem(this.#place, localStorage.getItem(this.#place) ? "several" : address);
    this.fields = [...secretFields(code, `larchmont-${kind}-${address.slice(-4)}.txt`), this.#check];
    this.#askIfInDoubt();
  }

  /** Throws unless no other code can have been saved in this one's place. */
  ensureSaved(): void {
    const typed = this.#ending.input.value.replace(/\s/g, "").toLowerCase();
    if (this.#askIfInDoubt() && !(typed.length >= CHECK_LENGTH && this.code.endsWith(typed)))
      throw new Refusal("What you saved is not this code. Save the one above, and enter its last characters.");
  }

  noteUsed(): void {
    localStorage.removeItem(this.#place);
  }

  #askIfInDoubt(): boolean {
    if (localStorage.getItem(this.#place) === this.address) return false;
    const why = "This is a new code. Another was shown here and not put to use. If you saved that one, replace it.";
    if (!this.#check.hasChildNodes()) this.#check.append(note("warn", why), this.#ending.element);
    return true;
  }
}
