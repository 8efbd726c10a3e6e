// Makes elements. Every string becomes a text node, and the page's policy has the browser refuse any other way to make markup.
import { nothingIsFinal } from "../src/fresh.js";
import {
  NewerRulesError,
  NotFreshError,
  NoValidatorsError,
  StaleCheckpointError,
  UnavailableError,
} from "../src/index.js";

export type Child = Node | string | false | undefined;

export const present = (children: Child[]) => children.filter((child) => child !== false && child !== undefined);

/** Takes the element's class, or else its properties. */
export function h<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  properties: string | Partial<HTMLElementTagNameMap[Tag]> = {},
  ...children: Child[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  Object.assign(element, typeof properties === "string" ? properties && { className: properties } : properties);
  element.append(...present(children));
  return element;
}

export function mount(...nodes: Node[]): void {
  document.querySelector("main")!.replaceChildren(...nodes);
  scrollTo(0, 0);
  const heading = document.querySelector("h1");
  if (heading) Object.assign(heading, { tabIndex: -1 }).focus({ preventScroll: true }); // A screen reader then begins there.
}

const ICONS = {
  check: "M5 12.5l4.5 4.5L19 7.5",
  cross: "M7 7l10 10M17 7L7 17",
  alert: "M12 6v7M12 17.5v.1",
  back: "M15 5l-7 7 7 7",
  next: "M9 5l7 7-7 7",
  up: "M7 17L17 7M9 7h8v8",
  down: "M17 7L7 17M15 17H7V9",
  key: "M11.5 12.5L20 4M16 8l3 3M12 16a4.5 4.5 0 11-9 0 4.5 4.5 0 019 0z",
  lock: "M8 11V8a4 4 0 018 0v3M6 11h12v9H6z",
  repeat: "M4 11a8 8 0 0114-4.5L20 9M20 4v5h-5M20 13a8 8 0 01-14 4.5L4 15M4 20v-5h5",
  shield: "M12 3l7 3v6c0 4-3 7.5-7 9-4-1.5-7-5-7-9V6zM9 12l2.2 2.2L15 10",
  clock: "M12 7v5l3 2M21 12a9 9 0 11-18 0 9 9 0 0118 0z",
};
export type Icon = keyof typeof ICONS;

export function icon(name: Icon): Element {
  const [svg, path] = ["svg", "path"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  svg!.setAttribute("viewBox", "0 0 24 24");
  svg!.ariaHidden = "true";
  svg!.appendChild(path!).setAttribute("d", ICONS[name]);
  return svg!;
}

export const sleep = (ms: number) => new Promise<void>((resolve) => setTimeout(resolve, ms));

export function download(name: string, text: string): void {
  const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** An error whose message is wholly the wallet's own, and so may be shown. */
export class Refusal extends Error {}

/** Other errors can quote a node or a link, which could pass off its own instructions as ours. They go only to the console. */
export function explain(error: unknown): string {
  if (error instanceof Refusal) return error.message;
  console.warn(error);
  if (error instanceof UnavailableError) return whyUnavailable(error);
  if (error instanceof NoValidatorsError) return "This network cannot prove payments yet.";
  if (error instanceof NewerRulesError) return "The network has newer rules than this wallet. Its site must update it.";
  if (error instanceof StaleCheckpointError)
    return "This device's date is wrong, or the wallet's site is out of date, so nothing can be proved.";
  if (error instanceof DOMException && error.name === "NotAllowedError") return "The passkey was not given.";
  if (error instanceof DOMException) return "This browser refused a passkey, or has no room to save the wallet.";
  return "Something went wrong. Reload the page, and try again.";
}

function whyUnavailable(error: UnavailableError): string {
  const stale = error.errors.filter((why) => why instanceof NotFreshError);
  if (stale.length > 0 && stale.every(({ clockIsFast }) => clockIsFast))
    return "This device's clock is ahead of the network's. Set it right, and reload the page.";
  if (stale.length > 0) return "The network is not confirming payments just now. Try again later.";
  if (nothingIsFinal(error)) return "This network cannot prove payments yet. The wallet works from its handoff on.";
  return "The network cannot be reached just now. Try again in a moment.";
}
