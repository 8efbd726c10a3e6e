import { decodeAddress } from "./address.js";
import type { Feed, Receipt } from "./api.js";
import { partiesOf } from "./bundle.js";
import { ensure } from "./errors.js";
import type { Node } from "./node.js";
import { SURVEY_GRACE_MS, type Nodes } from "./nodes.js";
import type { Verifier } from "./receipt/verifier.js";

const [LIMIT_DEFAULT, LIMIT_MAX] = [20, 1000];

export interface RecentOptions {
  /** How many entries each node is asked for. At most 1,000. Defaults to 20. */
  limit?: number;
  /** The ids whose receipts the caller has. They are left out, since each proof takes a phone about a tenth of a second. */
  known?: ReadonlySet<string>;
  signal?: AbortSignal;
}

export async function recent(nodes: Nodes, verifier: Verifier, account: string, options: RecentOptions) {
  const { limit = LIMIT_DEFAULT, known, signal } = options;
  decodeAddress(account);
  ensure(Number.isInteger(limit) && limit >= 1 && limit <= LIMIT_MAX, `give a limit of 1 to ${LIMIT_MAX}`);
  const list = async (node: Node, signal: AbortSignal) => {
    const path = `/v1/accounts/${account}/transfers?order=newest&cursor=now&limit=${limit}`;
    return (await node.current<Feed>(path, signal)).transfers.slice(0, limit).flatMap(({ id }) => id ?? []);
  };
  const ids = new Set((await nodes.every(list, SURVEY_GRACE_MS, signal)).flat().filter((id) => !known?.has(id)));
  const prove = (id: string) => nodes.any((node, signal) => verifier.proveId(node, id, { signal }), signal);
  const receipts = await Promise.all([...ids].map((id) => prove(id).catch(() => undefined)));
  const isOurs = ({ transfer }: Receipt) => partiesOf({ ...transfer, steps: transfer.bundle?.steps }).includes(account);
  return receipts
    .flatMap((receipt) => (receipt && isOurs(receipt) ? [receipt] : []))
    .sort((a, b) => b.block.height - a.block.height || b.index - a.index);
}
