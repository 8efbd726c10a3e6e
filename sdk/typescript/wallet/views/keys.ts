// Backups and spare keys. A spare is a full grant, so the wallet makes its key itself: it takes none from a link, and none
// that someone has talked its owner into pasting.
import { hex } from "@scure/base";
import { fullGrant, isFull, signerFromSeed, steps, type GrantStatus } from "../../src/index.js";
import { readCode, recoveryCode, spareCode } from "../codes.js";
import { download, explain, h, icon, present, Refusal } from "../dom.js";
import { random, unlock } from "../keys.js";
import { money, short } from "../words.js";
import { propose } from "./confirm.js";
import { doubtAbout, openGrants, revoke } from "./grants.js";
import {
  address,
  badge,
  button,
  card,
  codeField,
  fine,
  form,
  line,
  mustTick,
  note,
  page,
  passwordField,
  primary,
  row,
} from "./parts.js";
import { titleBar, type Visit } from "./parts.js";
import { NewSecret, secretFields } from "./secret.js";

/** Whoever signs under a grant pays the fee, so a spare is given this many times the least. A rescue takes three. */
const SPARE_FEES = 30n;

export async function keysPage(visit: Visit): Promise<void> {
  const { account } = visit;
  const spares = h("section");
  const choice = (
    name: "key" | "down" | "lock" | "cross",
    title: string,
    detail: string,
    open: (visit: Visit) => unknown,
  ) => button("choice", () => open(visit), row(badge(name), title, detail, icon("next")));
  const risk =
    "passkey" in account
      ? "Your key comes from a passkey for this site. If either is lost, only a spare key or the recovery code gets your money back."
      : "Your key is in this browser, under your password. Keep the recovery code safe.";
  visit.show(
    page(
      titleBar("Keys"),
      note("info", risk),
      card(
        choice("key", "Add a spare key", "A backup that you can withdraw", addSpare),
        choice("lock", "Show the recovery code", "The key itself, which can never be changed", reveal),
      ),
      spares,
      card(
        choice("down", "Use a spare key", "Move a lost wallet's money here", rescue),
        choice("cross", "Remove from this device", "The money stays at its address", forget),
      ),
    ),
  );
  const spareRow = (status: GrantStatus, removes = true): HTMLElement => {
    const remove = () => revoke(visit, status, "Remove this spare key?", "Remove it", [card(spareRow(status, false))]);
    return row(
      badge("key"),
      "Spare key",
      status.grant.keys.map(short).join(", "),
      removes && button("small", remove, "Remove"),
    );
  };
  try {
    const { open, doubt } = await openGrants(visit);
    const rows = open.filter(({ grant }) => isFull(grant)).map((status) => spareRow(status));
    const none = rows.length === 0 && h("p", "empty", "You have no spare key.");
    spares.append(...present([h("h2", "", "Spare keys"), card(...rows, none), doubt && doubtAbout("spare keys")]));
  } catch (error) {
    spares.append(fine(`Spare keys could not be read. ${explain(error)}`));
  }
}

function addSpare(visit: Visit): Promise<void> {
  const { account, client, network } = visit;
  const [seed, fees] = [random(32), SPARE_FEES * (client.verifier!.minFee || 1n)];
  const spare = signerFromSeed(seed).address;
  const secret = new NewSecret("spare-key", spareCode(account.address, seed), spare);
  return propose(visit, {
    secret,
    name: `spare/${spare}`,
    verb: "Add this spare key",
    above: [
      titleBar("Add a spare key", visit.reload),
      fine("If you lose this wallet, the code moves its money to a new one. It works once you have added it, below."),
      ...secret.fields,
    ],
    lines: [line("For its own fees", money(network, fees))],
    draft: { steps: [steps.grant(account.address, fullGrant(1, [spare])), steps.pay(account.address, spare, fees)] },
  });
}

function rescue(visit: Visit): void {
  const [{ account, network, signal }, client] = [visit, visit.freshClient()];
  const code = codeField("The spare key's code", "secretspare1…");
  const look = async () => {
    const { seed, owner } = readCode(code.input.value);
    if (!owner) throw new Refusal("That is a recovery code. To use it, remove this wallet from the device first.");
    if (owner === account.address) throw new Refusal("That is a spare key of this very wallet.");
    const signer = signerFromSeed(seed);
    const grant = fullGrant(1, [signer.address]);
    const [{ state }, { balance }, staying] = await Promise.all([
      client.grant(owner, grant, signal),
      client.account(owner, "finalized", signal),
      whatStays(visit, owner),
    ]);
    if (state !== "open") throw new Refusal("That spare key was never added, or has been removed.");
    if (balance === "0") throw new Refusal(`That wallet is empty. ${staying}`.trim());
    void propose(visit, {
      name: `rescue/${owner}`,
      repeatable: true,
      harmlessTwice: true,
      verb: "Move it here",
      above: [
        h("div", "hero", h("p", "", "Move to this wallet"), h("h1", "amount", money(network, balance))),
        card(
          h("div", "party", row(badge("key"), "From the lost wallet", "Its spare key pays the fee"), address(owner)),
        ),
        staying !== "" && note("warn", staying),
      ],
      draft: { steps: [steps.under(grant, steps.pay(owner, account.address, balance))] },
      signer,
    });
  };
  visit.show(page(titleBar("Use a spare key", visit.reload), form(primary("Continue"), look, [code.element])));
}

/** A rescue moves only the balance. */
async function whatStays({ client, network, signal }: Visit, owner: string): Promise<string> {
  const [holds, grants] = await Promise.all([client.holds(owner, signal), client.grants(owner, signal)]);
  const held = holds.open.reduce((sum, hold) => (hold.owner === owner ? sum + BigInt(hold.amount) : sum), 0n);
  return present([
    held > 0n && `It also has ${money(network, held)} held. Use the spare key again once that has been returned.`,
    grants.open.some(({ grant }) => !isFull(grant)) &&
      "It has a subscription, which can bill whatever reaches it later.",
    !!(holds.doubt ?? grants.doubt) && "It may have held money or subscriptions that the network cannot list.",
  ]).join(" ");
}

function reveal(visit: Visit): void {
  const password = passwordField(visit.account);
  const title = () => titleBar("Your recovery code", visit.reload);
  const open = async () => {
    const seed = await unlock(visit.account, password.input.value);
    const keyFile = button(
      "quiet",
      () => download("larchmont.key", `${hex.encode(seed)}\n`),
      "Save as a key file for the command",
    );
    const fields = secretFields(recoveryCode(seed), "larchmont-recovery-code.txt", keyFile);
    visit.show(page(title(), form(primary("Done"), visit.reload, fields)));
  };
  const warning = note("warn", "If someone has asked you for this code, stop: they are stealing from you.");
  visit.show(page(title(), form(primary(icon("lock"), "Show the code"), open, [warning, password.element])));
}

function forget(visit: Visit): void {
  const way = "passkey" in visit.account ? "my passkey or my recovery code" : "my recovery code";
  const sure = mustTick(`I have ${way}`);
  const warning = note("warn", "Nobody can give you back a wallet whose key you have lost.");
  const remove = () => visit.keys.forget(visit.account).then(() => (location.hash = ""));
  visit.show(page(titleBar("Remove from this device", visit.reload), form(primary("Remove"), remove, [warning, sure])));
}
