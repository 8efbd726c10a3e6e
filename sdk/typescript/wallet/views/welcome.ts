// The ways in: a new passkey, one that exists, a password with a backup, and that backup.
import { signerFromSeed } from "../../src/index.js";
import { readCode, recoveryCode } from "../codes.js";
import { h, icon, Refusal, type Child } from "../dom.js";
import { NoPasskeyError, PASSWORD_LENGTH_MIN, random } from "../keys.js";
import {
  address,
  badge,
  button,
  card,
  codeField,
  field,
  fine,
  form,
  note,
  page,
  primary,
  row,
  titleBar,
  type Visit,
} from "./parts.js";
import { NewSecret } from "./secret.js";

type Guest = Pick<Visit, "client" | "keys" | "show" | "reload">;

/** `waiting` is the request that is opened once there is a wallet. */
export function welcome(guest: Guest, waiting?: HTMLElement): void {
  const create = () =>
    guest.keys.createPasskey().then(guest.reload, (error: unknown) => {
      if (!(error instanceof NoPasskeyError)) throw error;
      withPassword(guest, note("info", "Passkeys on this device cannot hold a wallet, so yours will have a password."));
    });
  const promises = card(
    row(badge("key", "good"), "Only you hold the key", "It comes from your passkey, and no server sees it"),
    row(badge("shield", "good"), "Every payment is proved", "This device checks each receipt for itself"),
  );
  const logo = h("img", { className: "logo", src: "icon.svg", alt: "" });
  guest.show(
    page(
      form(
        primary(icon("key"), "Create a wallet with a passkey"),
        create,
        [
          h("div", "hero", logo, h("h1", "", waiting ? "Set up a wallet to pay" : "Pay in a second")),
          waiting,
          promises,
        ],
        button("", () => signIn(guest), "I already have a wallet"),
        button("quiet", () => withPassword(guest), "Use a password instead"),
      ),
    ),
  );
}

function signIn(guest: Guest): void {
  const usePasskey = () => guest.keys.usePasskey().then(guest.reload);
  const ways = [
    row(badge("key"), "Your passkey", "It brings the wallet back on any device that has it"),
    row(badge("lock"), "Your recovery code", "Enter it below, and choose a new password"),
    row(badge("repeat"), "A spare key", "Create a new wallet, and then enter it under Keys"),
  ];
  const other = button("", () => restore(guest), "Use a recovery code");
  guest.show(
    page(titleBar("Open my wallet", guest.reload), form(primary("Use my passkey"), usePasskey, [card(...ways)], other)),
  );
}

const newPassword = () =>
  field(`A password for this device, of ${PASSWORD_LENGTH_MIN} characters or more`, {
    type: "password",
    autocomplete: "new-password",
    minLength: PASSWORD_LENGTH_MIN,
  });

/** The wallet has no address until its backup is made, since a browser may clear its storage at any time. */
function withPassword(guest: Guest, remark?: Child): void {
  const [seed, password] = [random(32), newPassword()];
  const why = fine(
    "This code is the only way back if you lose this device, clear this browser or forget the password.",
  );
  const secret = new NewSecret("recovery-code", recoveryCode(seed), signerFromSeed(seed).address);
  const create = async () => {
    secret.ensureSaved();
    await guest.keys.usePassword(seed, password.input.value);
    secret.noteUsed();
    guest.reload();
  };
  const fields = [remark, why, ...secret.fields, password.element];
  guest.show(page(titleBar("Your recovery code", guest.reload), form(primary("Create my wallet"), create, fields)));
}

function restore(guest: Guest): void {
  const [code, password] = [codeField("Recovery code", "secretkey1…"), newPassword()];
  const open = async () => {
    const { seed, owner, unchecked } = readCode(code.input.value);
    if (owner) throw new Refusal("That is a spare key. Create a new wallet, and then enter it under Keys.");
    const [own, use] = [
      signerFromSeed(seed).address,
      () => guest.keys.usePassword(seed, password.input.value).then(guest.reload),
    ];
    if (!unchecked || (await guest.client.account(own)).balance !== "0") return use();
    const why =
      "Any 64 digits are the key of some wallet, so look for a typing error. These open an empty one, at this address:";
    const title = titleBar("That wallet is empty", () => restore(guest));
    guest.show(page(title, form(primary("Open it anyway"), use, [note("warn", why, address(own))])));
  };
  guest.show(
    page(titleBar("Recover my wallet", guest.reload), form(primary("Recover"), open, [code.element, password.element])),
  );
}
