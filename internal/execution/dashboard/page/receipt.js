// Checks a transfer's receipt in the browser, with the SDK's verifier.
//
// A receipt proves an outcome to whoever knows the validators. Until the reader gives a network file or a
// checkpoint of their own, the validators are those that the node names, and the page says so.
import { get } from "./api.js";
import { h, show } from "./dom.js";
import { number, sentence } from "./format.js";
import { prose } from "./parts.js";

/** The texts of the reader's own files. They last until the tab is reloaded, and are sent nowhere. */
const own = { network: undefined, checkpoint: undefined };

const node = { call: (path) => get(path) };
const library = () => import("./verifier.js"); // It is most of the page's bytes, and only this view needs it.

/** Returns the node's newest validators, in the form that `larchmont receipt checkpoint` saves. */
async function checkpointOfNode() {
  const [eras, { consensus }] = await Promise.all([
    get(`/v1/eras?from=${Number.MAX_SAFE_INTEGER}`),
    get("/v1/handoff"),
  ]);
  const { proof } = eras.current > 0 ? await get(`/v1/eras/${eras.current - 1}`) : { proof: "" };
  return JSON.stringify({ beacon_id: eras.beacon_id, slot: consensus?.finalized_slot ?? 0, proof });
}

async function newVerifier({ network, checkpoint }) {
  const { Verifier } = await library();
  const storeOf = (text) => ({ load: () => text, save() {} });
  if (network) return new Verifier(JSON.parse(network), { store: storeOf(checkpoint) });
  // A checkpoint names the hash of the chain id and of the file's validators and timing, so the node can lie about
  // none of them. It does not cover checkpoint_lifetime_ms, which is therefore left out for the reader's checkpoint.
  const { chain_id: chainId, file } = await get("/v1/network");
  const trimmed = { ...(checkpoint ? { handoff: file.handoff } : file), genesis: { min_fee: "0" } };
  return new Verifier(trimmed, { chainId, store: storeOf(checkpoint ?? (await checkpointOfNode())) });
}

function whoseWord({ network, checkpoint }) {
  if (checkpoint) return "The validators were followed, by their own signatures, from your checkpoint.";
  if (network) return "The validators were followed, by their own signatures, from your network file.";
  return "The list of validators is only this node's word. Below, you can give your own network file or checkpoint.";
}

function holds({ outcome, block, era }, files) {
  const what = {
    applied: "holds this transfer as paid",
    declined: "holds this transfer as declined",
    expired: "shows that this transfer expired unpaid",
  }[outcome];
  return {
    tone: outcome === "applied" ? "good" : "wait",
    title: outcome === "applied" ? "The receipt holds" : "The receipt holds: the payment was not made",
    texts: [
      `This browser checked that two thirds of the stake of era ${number(era)} made block ${number(block.height)} ` +
        `final, and that the block ${what}.`,
      whoseWord(files),
    ],
  };
}

/** Returns the verdict on a receipt's text, with the receipt if it holds. */
async function judge(text, status, files) {
  try {
    const [{ parseReceipt }, verifier] = await Promise.all([library(), newVerifier(files)]);
    const proved = await verifier.proveId(node, status.id, { given: parseReceipt(text) });
    const said = status.reason === "expired" ? "expired" : status.reason ? "declined" : "applied";
    if (proved.outcome === said && (!status.block || status.block.hash === proved.block.hash)) {
      return { ...holds(proved, files), proved };
    }
    const truth = `It proves that the transfer was ${proved.outcome}, in block ${number(proved.block.height)}.`;
    return { tone: "bad", title: "The receipt contradicts this node", texts: [truth] };
  } catch (error) {
    return error.name === "InvalidReceiptError"
      ? {
          tone: "bad",
          title: "The receipt is false",
          texts: [sentence(error.message.replace("invalid receipt", "why"))],
        }
      : unchecked(error);
  }
}

const unchecked = (error) => ({
  tone: "wait",
  title: "The receipt could not be checked",
  texts: [sentence(error.message), "That is no verdict on it."],
});

const stepsByTone = {
  good: { detail: "Checked in this browser", state: "done" },
  bad: { detail: "The check failed", state: "failed" },
  wait: { detail: "Could not be checked", state: "ahead" },
  plain: { detail: "Checking…", state: "now" },
};

function button(label, action) {
  return Object.assign(h("button", { type: "button" }, label), { onclick: action });
}

function filePicker(name, label, changed) {
  const [input, inUse] = [
    h("input", { type: "file", name }),
    h("span.quiet", own[name] && "One that you gave earlier is in use."),
  ];
  input.onchange = async () => {
    own[name] = await input.files[0]?.text();
    show(inUse);
    changed();
  };
  return h("label.picker", h("b", label), input, inUse);
}

function download(id, text) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  h("a", { href, download: `receipt-${id.slice(0, 8)}.json` }).click();
  URL.revokeObjectURL(href);
}

const honesty =
  "This page's code came from the node too, so a dishonest node could fake the verdict. For money " +
  "that matters, download the receipt and run `larchmont receipt verify FILE --network network.json`.";

const expiryNeedsFields =
  "The proof of an expiry is made from the signed transfer, which this node no longer has. " +
  "Its payer has it, and gets the proof by sending it again, as `larchmont pay --save FILE` does.";

/** What the reader can do with a receipt. check takes a text, and by default the editor's. */
function toolsOf(id, editor, check, original) {
  function forge() {
    const forged = JSON.parse(original());
    const paid = forged.transfer.bundle?.steps[0] ?? forged.transfer;
    paid.amount = String(BigInt(paid.amount) + 1n);
    check(JSON.stringify(forged, null, 2));
  }

  return h(
    "div.stack",
    { hidden: "" },
    h(
      "details",
      { id: "trust" },
      h("summary", "Use your own network file or checkpoint"),
      h(
        "p.quiet",
        prose(
          "Get the network file from its publisher, or a checkpoint by running " +
            "`larchmont receipt checkpoint` against a node that you trust. They stay in this tab.",
        ),
      ),
      h("div.pair", filePicker("network", "Network file", check), filePicker("checkpoint", "Checkpoint", check)),
    ),
    h(
      "details",
      { id: "tamper" },
      h("summary", "Read the receipt, or try to forge it"),
      editor,
      h(
        "div.buttons",
        button("Check this text", () => check()),
        button("Add 1 to the amount", forge),
        button("Restore", () => check(original())),
      ),
    ),
    h(
      "div.closing",
      h("p.quiet", prose(honesty)),
      button("Download receipt", () => download(id, original())),
    ),
  );
}

/** Returns the receipt's part of a transfer's page. It calls back whenever its step or what it has proved changes. */
export function receiptCard(id, changed) {
  const verdict = h("div", { id: "verdict", role: "status" });
  const editor = h("textarea.hash", { rows: 12, spellcheck: "false", "aria-label": "The receipt, as JSON" });
  let status,
    original,
    checks = 0;

  function report({ tone, title, texts = [], proved }) {
    show(
      verdict,
      h(
        `div.warning.${tone}`,
        h("h3", title),
        texts.map((text) => h("p", prose(text))),
      ),
    );
    Object.assign(self, { proved, step: { title: "Proved", ...stepsByTone[proved ? "good" : tone] } });
    changed();
  }

  async function check(text = editor.value) {
    const mine = ++checks;
    editor.value = text;
    report({ tone: "plain", title: "Checking the signatures…" });
    const result = await judge(text, status, { ...own });
    if (mine !== checks) return;
    if (tools.contains(document.activeElement)) verdict.scrollIntoView({ block: "nearest" });
    if (text !== original)
      result.texts.push("This is the receipt as it was changed below, and not as the node gave it.");
    report(result);
  }

  const tools = toolsOf(id, editor, check, () => original);
  const self = {
    element: h("section.card.stack", { id: "receipt", hidden: "" }, h("h2", "Receipt"), verdict, tools),
    step: { title: "Proved", detail: "By its receipt, once final", state: "ahead" },
    proved: undefined,
    /** Fetches and checks the receipt of a final status. After a failure to fetch it, a later call tries again. */
    async load(final) {
      if (original) return;
      status = final;
      self.element.hidden = false;
      const expired = status.reason === "expired";
      if (expired && !status.transfer) {
        return report({ tone: "wait", title: "That it expired is only this node's word", texts: [expiryNeedsFields] });
      }
      const query = expired ? `?transfer=${encodeURIComponent(JSON.stringify(status.transfer))}` : "";
      try {
        // A bundle may be too long for a URL.
        const asked =
          expired && status.transfer.bundle
            ? get("/v1/receipts", status.transfer)
            : get(`/v1/transfers/${encodeURIComponent(id)}/receipt${query}`);
        original = JSON.stringify(await asked, null, 2);
      } catch (error) {
        return report(unchecked(error));
      }
      tools.hidden = false;
      await check(original);
    },
  };
  return self;
}
