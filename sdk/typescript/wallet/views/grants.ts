// Finds and ends the account's grants, which are its subscriptions and its spare keys.
import { grantId, steps, type GrantStatus, type OpenList } from "../../src/index.js";
import { h, type Child } from "../dom.js";
import { propose } from "./confirm.js";
import type { Visit } from "./parts.js";

export const DOUBT = "No node has the whole history, so there may be older ones.";

/** Those that this browser has seen opened are proved one by one, so no node can hide a subscription to keep it from being cancelled. */
export async function openGrants({ client, account, payments, signal }: Visit): Promise<OpenList<GrantStatus>> {
  const owner = account.address;
  const listed = await client.grants(owner, signal);
  const applied = (await payments.all()).filter(({ receipt }) => receipt?.outcome === "applied");
  const own = applied
    .flatMap(({ transfer }) => transfer.bundle?.steps ?? [])
    .filter(({ from, grant }) => grant && from === owner);
  const unlisted = new Map(own.map(({ grant }) => [grantId(owner, grant!), grant!]));
  for (const { id } of listed.open) unlisted.delete(id);
  for (const { kind, grant } of own) if (kind === "revoke") unlisted.delete(grantId(owner, grant!));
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
  return propose(visit, { name: `revoke/${id}`, verb, above, draft: { steps: [steps.revoke(owner, grant)] } });
}
