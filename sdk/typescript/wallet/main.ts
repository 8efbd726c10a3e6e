// The wallet: a static page that holds one account's key, and believes no node. docs/wallet.md is the guide.
//
// It trusts only the domain that serves it, for its code, its network file and its checkpoint. A link supplies a request and
// nothing else: no node, no network and no address to go on to. What a link or a node says is put on the page only as text,
// and never as the wallet's own words.
import { h, explain, mount } from "./dom.js";
import { Keys } from "./keys.js";
import { Payments } from "./payments.js";
import { openSite, type Site } from "./site.js";
import { home } from "./views/home.js";
import { keysPage } from "./views/keys.js";
import { problem, type Visit } from "./views/parts.js";
import { paymentPage } from "./views/payment.js";
import { requestPage, requestSummary } from "./views/request.js";
import { receivePage, sendPage } from "./views/send.js";
import { welcome } from "./views/welcome.js";

export function start(): void {
  // A frame could cover the page with another. A host need not send the header that forbids frames, so this does not rest on it.
  if (top !== self) return mount(problem("Open the wallet in its own tab", "It does not work inside another page."));
  if (!isSecureContext) return mount(problem("This connection is not private", "The wallet works only over HTTPS."));
  Promise.all([openSite(), Keys.open()]).then(
    ([site, keys]) => navigate(site, keys),
    (error: unknown) => mount(problem("The wallet cannot start", explain(error))),
  );
}

function navigate(site: Site, keys: Keys): void {
  let leaving = new AbortController();
  let payments: Payments | undefined;
  const visit = async () => {
    leaving.abort();
    const { signal } = (leaving = new AbortController());
    const show = (...nodes: Node[]) => void (signal.aborted || mount(...nodes));
    const place = location.hash.slice(1);
    show(h("div", { className: "spinner", role: "status", ariaLabel: "Loading" }));
    try {
      const account = await keys.account();
      if (!account)
        return welcome({ ...site, keys, show, reload }, isRequest(place) ? requestSummary(site, place) : undefined);
      if (payments?.address !== account.address) payments = await Payments.open(site, account.address);
      await route({ ...site, keys, account, payments, signal, show, reload }, place);
    } catch (error) {
      show(problem("This cannot be opened", explain(error)));
    }
  };
  const reload = () => void visit();
  addEventListener("hashchange", reload);
  reload();
}

const PLACES = /^(|send|receive|keys|payment\/[0-9a-f]{64})$/;
const isRequest = (place: string) => !PLACES.test(place);

async function route(visit: Visit, place: string): Promise<void> {
  if (isRequest(place)) return requestPage(visit, place);
  if (place === "") return home(visit);
  if (place === "send") return sendPage(visit);
  if (place === "receive") return receivePage(visit);
  if (place === "keys") return keysPage(visit);
  const saved = await visit.payments.byId(place.replace("payment/", ""));
  return saved ? paymentPage(visit, saved) : home(visit);
}
