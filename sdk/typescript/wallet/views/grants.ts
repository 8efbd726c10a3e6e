// Finds and ends the account's grants, which are its subscriptions and its spare keys.
import { grantId, isFull, steps, type GrantStatus, type OpenList } from "../../src/index.js";
import { h, type Child } from "../dom.js";
import type { Saved } from "../payments.js";
import { propose } from "./confirm.js";
import { address, fine, note, type Visit } from "./parts.js";

/** It is shown beside an empty list too, which would otherwise say that there are none. */
export const doubtAbout = (what: string) =>
  fine(`No node gave the whole history, so there may be ${what} not shown here.`);

export const isApplied = ({ receipt }: Saved) => receipt?.outcome === "applied";
export const mayHaveApplied = (saved: Saved) => !saved.receipt || isApplied(saved);

/** Those that this browser has seen opened are proved one by one, so no node can hide a subscription to keep it from being cancelled. */
export async function openGrants({ client, account, payments, signal }: Visit): Promise<OpenList<GrantStatus>> {
  const owner = account.address;
  const listed = await client.grants(owner, signal);
  const all = await payments.all();
  const own = (counts: (saved: Saved) => boolean) =>
    all
      .filter(counts)
      .flatMap(({ transfer }) => transfer.bundle?.steps ?? [])
      .filter(({ from, grant }) => grant && from === owner);
  const unlisted = new Map(own(mayHaveApplied).map(({ grant }) => [grantId(owner, grant!), grant!]));
  for (const { id } of listed.open) unlisted.delete(id);
  for (const { kind, grant } of own(isApplied)) if (kind === "revoke") unlisted.delete(grantId(owner, grant!));
  const others = await Promise.all([...unlisted.values()].map((grant) => client.grant(owner, grant, signal)));
  return { ...listed, open: [...listed.open, ...others.filter(({ state }) => state === "open")] };
}

export function revoke(
  visit: Visit,
  { id, owner, grant }: GrantStatus,
  question: string,
  verb: string,
  terms: Child[],
) {
  const above = [h("div", "hero", h("h1", "", question)), ...terms];
  const ifShort = [
    note(
      "info",
      `Send no more than that, since ${isFull(grant) ? "the key can take" : "they can bill"} it until this is done. `,
      "Or let another account pay the fee: save your key file under Keys, and run",
      address(`larchmont grant revoke ${id} --key larchmont.key --sponsor OTHER.key`),
    ),
  ];
  const draft = { steps: [steps.revoke(owner, grant)] };
  return propose(visit, { name: `revoke/${id}`, harmlessTwice: true, verb, above, ifShort, draft });
}
