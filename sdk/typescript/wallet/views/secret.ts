import { download, h, type Child } from "../dom.js";
import { button, card, note } from "./parts.js";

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
    h(
      "label",
      "check",
      h("input", { type: "checkbox", required: true }),
      "I have put it somewhere safe, away from this device",
    ),
  ];
}
