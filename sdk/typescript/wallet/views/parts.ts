// What the views share.
import { explain, h, icon, type Child, type Icon } from "../dom.js";
import { stepsOf } from "../effects.js";
import type { Account, Keys } from "../keys.js";
import type { Payments, Saved } from "../payments.js";
import type { Site } from "../site.js";

/** One stay at one address of the page. */
export interface Visit extends Site {
  keys: Keys;
  account: Account;
  payments: Payments;
  /** Aborts when the address changes. From then on `show` does nothing. */
  signal: AbortSignal;
  show(...nodes: Node[]): void;
  reload(): void;
}

export const page = (...children: Child[]) => h("div", "page", ...children);
export const card = (...children: Child[]) => h("div", "card", ...children);
export const fine = (...children: Child[]) => h("p", "fine", ...children);
export const footer = (...children: Child[]) => h("div", "footer", ...children);
export const badge = (name: Icon, tone = "") => h("span", `badge ${tone}`, icon(name));
export const line = (name: Child, ...value: Child[]) => h("div", "line", h("span", "", name), h("span", "", ...value));
export const note = (tone: "warn" | "info", ...children: Child[]) => h("p", `note ${tone}`, ...children);
export const button = (className: string, onclick: () => unknown, ...children: Child[]) =>
  h("button", { type: "button", className, onclick }, ...children);
export const link = (className: string, href: string, ...children: Child[]) => h("a", { className, href }, ...children);

/** Another's words, which cannot reorder ours. */
export const quoted = (text: string) => h("bdi", "", text);

/** It is shown whole, since anyone can make an address that begins and ends like another. */
export const address = (text: string) => h("span", { className: "address", translate: false }, text);

export const goHome = ({ reload }: Visit) => (location.hash === "" ? reload() : (location.hash = ""));

export function titleBar(title: string, back: () => unknown = () => (location.hash = "")): HTMLElement {
  return h(
    "div",
    "title",
    Object.assign(button("round", back, icon("back")), { ariaLabel: "Back" }),
    h("h1", "", title),
  );
}

/** Its colour comes from the address, so a familiar name at a strange address looks different. */
export function avatar(account: string, label?: string): HTMLElement {
  const element = h(
    "span",
    { className: "avatar", ariaHidden: "true" },
    label?.match(/[\p{L}\p{N}]/u)?.[0] ?? icon("up"),
  );
  element.style.setProperty("--hue", String([...account].reduce((sum, c) => (sum * 31 + c.charCodeAt(0)) % 360, 0)));
  return element;
}

export function row(picture: Node, title: Child, detail: Child, end?: Child, href?: string): HTMLElement {
  const parts = [picture, h("span", "what", h("strong", "", title), h("small", "", detail)), end];
  return href ? link("row", href, ...parts) : h("div", "row", ...parts);
}

export function problem(title: string, detail: string): HTMLElement {
  const hero = h("div", "hero", badge("alert", "large bad"), h("h1", "", title), h("p", "", detail));
  return page(hero, location.hash !== "" && top === self && footer(link("button", "#", "Go to my wallet")));
}

export function field(label: string, properties: Partial<HTMLInputElement>) {
  const input = h("input", {
    required: true,
    autocomplete: "off",
    autocapitalize: "none",
    spellcheck: false,
    ...properties,
  });
  return { input, element: h("label", "field", h("span", "", label), input) };
}

/** A browser keeps what is typed into a text field, unencrypted, if it takes that for a user's name. It keeps no one-time code. */
export const codeField = (label: string, placeholder = "") =>
  field(label, { type: "password", autocomplete: "one-time-code", placeholder });

/** The field for the password, if the account has one. */
export function passwordField(account: Account) {
  const { input, element } = field("Wallet password", { type: "password", autocomplete: "current-password" });
  return { input, element: "sealed" in account && element };
}

/** A form whose action runs once at a time, and whose failure is shown above its button. */
export function form(submit: HTMLButtonElement, act: () => unknown, fields: Child[], ...below: Child[]) {
  const failure = h("p", { className: "note bad", role: "alert" });
  const element = h("form", "", ...fields, footer(failure, Object.assign(submit, { type: "submit" }), ...below));
  // Without it a browser takes whichever field comes before a password for the user's name, and stores that.
  if (element.querySelector("[type=password]"))
    element.prepend(h("input", { hidden: true, autocomplete: "username", defaultValue: "Larchmont wallet" }));
  element.onsubmit = async (event) => {
    event.preventDefault();
    if (element.ariaBusy || submit.disabled) return;
    [element.ariaBusy, failure.textContent] = ["true", ""];
    try {
      await act();
    } catch (error) {
      failure.textContent = explain(error);
    }
    element.ariaBusy = null;
  };
  return element;
}

export const mustTick = (text: string) => h("label", "check", h("input", { type: "checkbox", required: true }), text);

/** Waiting may never help, since most nodes keep only a week. But the payer may know. */
export function cannotTell(
  visit: Visit,
  title: string,
  why: string,
  goOn: (() => unknown) | undefined,
  ...more: Child[]
): HTMLElement {
  const hero = h("div", "hero", badge("alert", "large bad"), h("h1", "", title), h("p", "", why));
  const leave = button("primary", () => goHome(visit), "Go to my wallet");
  if (!goOn) return page(hero, ...more, footer(leave));
  const sure = mustTick("I am sure that nobody has paid it");
  return page(form(h("button", "", "Go on to pay it"), goOn, [hero, ...more, sure], leave));
}

export const primary = (...children: Child[]) => h("button", "primary", ...children);

/** Names each payee as the first request that was paid to it did. A later one, for a cent, cannot rename it. */
export function labelsOf(all: Saved[]): Map<string, string> {
  const labelled = all.filter(({ label, receipt }) => label && receipt?.outcome === "applied");
  return new Map(labelled.map(({ transfer, label }) => [payeeOf(transfer), label!]));
}

export const payeeOf = (transfer: Saved["transfer"]) => stepsOf(transfer)[0]!.to;
