// Paying an address, and being paid. Both make a request, so there is only one way to pay.
import { decodeAddress, formatRequest, qrCode } from "../../src/index.js";
import { h, Refusal } from "../dom.js";
import { address, button, card, field, fine, footer, form, page, primary, titleBar, type Visit } from "./parts.js";

export function sendPage({ client, signal, show }: Visit): void {
  const to = field("Payment link or address", { placeholder: "https://… or larch1…" });
  const open = async () => {
    const text = to.input.value.trim();
    const request = /larchmont:.*/is.exec(text)?.[0];
    // The reference is in the page's address, so a reload finds this payment and does not make another. Its date lets nodes
    // that have pruned say that it is unpaid.
    const place = request ?? (await client.newRequest({ payee: checked(text), amount: "any" }, signal));
    if (!signal.aborted) location.hash = place;
  };
  const hint = fine("To pay by a QR code, point your phone's camera at it.");
  show(page(titleBar("Pay"), form(primary("Continue"), open, [to.element, hint])));
}

function checked(payee: string): string {
  try {
    decodeAddress(payee.toLowerCase());
    return payee.toLowerCase();
  } catch {
    throw new Refusal("That is no payment link or address. Look for a typing error.");
  }
}

export function receivePage({ account, chainId, show }: Visit): void {
  const request = formatRequest(chainId, { payee: account.address, amount: "any" });
  const url = `${location.origin}${location.pathname}#${request}`;
  const copier = (className: string, name: string, text: string) => {
    const copy = () => navigator.clipboard.writeText(text).then(() => (element.textContent = "Copied"), console.warn);
    const element: HTMLElement = button(className, copy, name);
    return element;
  };
  show(
    page(
      titleBar("Receive"),
      card(h("img", { className: "code", src: qrCode(url), alt: "A QR code that pays you" }), address(account.address)),
      fine("Whoever knows your address can see your balance and your payments."),
      footer(copier("primary", "Copy my link", url), copier("", "Copy my address", account.address)),
    ),
  );
}
