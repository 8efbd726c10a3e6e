// The shop as a customer's browser sees it. The wallet does the paying, so these pages need no key and no SDK.
import { formatAmount, qrCode } from "@larchmont/sdk";
import { catalogue } from "./catalogue.js";

export const SHOP_NAME = "Larch Nursery";

const escape = (text) => String(text).replace(/[&<>"']/g, (mark) => `&#${mark.charCodeAt(0)};`);

const page = (body) => `<!doctype html><html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1"><meta name="color-scheme" content="light dark">
<title>${SHOP_NAME}</title><link rel="icon" href="data:,">
<style>
  body { max-width: 26rem; margin: 2rem auto; padding: 0 1rem; font: 1rem/1.4 Georgia, serif }
  form { padding: 0.5rem 0 1rem; border-top: 1px solid #8884 }
  button, .pay { display: block; padding: 0.7rem 1rem; border: 0; border-radius: 0.4rem; background: #6b4423; color: #fff; font: inherit; text-align: center }
  h2 { margin-bottom: 0; font-size: 1.15rem } img { width: 100%; image-rendering: pixelated }
</style>
<h1>${SHOP_NAME}</h1>${body}`;

/** Reloads the page once the order has that field. The same URL gives a script the order as JSON. */
const watch = (field) => `<script type="module">
  const read = () => fetch(location.href).then((answer) => answer.json()).catch(() => ({}));
  while (!(await read()).${field}) await new Promise((resolve) => setTimeout(resolve, 500));
  location.reload();
</script>`;

const priceOf = (network, { amount, splits = [] }) =>
  formatAmount(
    network,
    splits.reduce((sum, split) => sum + BigInt(split.amount), BigInt(amount)),
  );

export function frontPage(network, payee) {
  const offers = [...catalogue.values()].map(
    ({
      id,
      name,
      offer,
      ask,
    }) => `<form method="post" action="/orders?item=${id}"><h2>${name}</h2><p>${escape(offer)}</p>
      <button aria-label="${name}">${escape(priceOf(network, ask({ payee }, Date.now())))}</button></form>`,
  );
  return page(offers.join(""));
}

export function orderPage(network, order) {
  const title = `<h2>Your order, ${escape(priceOf(network, order))}</h2>`;
  if (order.cancelled) return page(`${title}<p>Your subscription is cancelled.</p>`);
  if (order.state === "lapsed")
    return page(`${title}<p>Your deposit came too late, so nothing has shipped. Take it back in your wallet.</p>`);
  const thanks = `<p>Thank you. Your order has shipped.</p><a href="/">Buy more</a>`;
  if (order.shipped) return page(title + thanks + (order.grant ? watch("cancelled") : ""));
  const code = `<img alt="The request's QR code" src="${qrCode(order.link ?? order.request)}">`;
  const ways = order.link
    ? `<p><a class="pay" href="${escape(order.link)}">Pay with Larchmont</a></p><p>Or point a phone's camera at this:</p>`
    : "<p>Scan this with your wallet:</p>";
  return page(title + ways + code + watch("shipped"));
}
