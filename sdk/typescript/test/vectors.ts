// The vectors that the Go implementation is held to, read from where it keeps them.
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import type { BalanceProof, Hold } from "../src/api.js";
import type { NetworkFile, Receipt, Transfer } from "../src/index.js";

/** Returns a path in the repository. Tests run from sdk/typescript/build/test. */
export const inRepository = (path: string) => fileURLToPath(new URL(`../../../../${path}`, import.meta.url));

export const readJSON = <Shape>(path: string) => JSON.parse(readFileSync(path, "utf8")) as Shape;

export const transfers = readJSON<{ chain_id: string; payer_seed: string; id: string; transfer: Transfer }[]>(
  inRepository("protocol/ledger/testdata/transfers.json"),
);

export const genesis = readJSON<{
  chain_id: string;
  beacon_id: string;
  versioned_beacon_id: string;
  network: NetworkFile;
}>(inRepository("protocol/network/testdata/chain_id.json"));

export const namedState = readJSON<{ chain_id: string; network: NetworkFile }>(
  inRepository("protocol/network/testdata/named_state.json"),
);

export const receipts = readJSON<{
  chain_id: string;
  network: NetworkFile;
  now_ms: number;
  node: Record<string, unknown>;
  checkpoint: string;
  unknown_rules_checkpoint: string;
  valid: Receipt[];
  invalid: Record<string, Receipt>;
  closing: Receipt;
  retired_forgery: Receipt;
  false_finalities: Record<string, unknown>;
  false_changes: Record<string, string>;
  ambiguities: [string, string][];
  respellings: [string, string][];
  roundings: [string, string][];
}>(inRepository("protocol/receipt/testdata/receipts.json"));

/** They are of the same network as the receipts. A true proof gives 100 more than its block's height. */
export const balances = readJSON<{
  address: string;
  node: Record<string, unknown>;
  valid: Record<string, BalanceProof>;
  invalid: Record<string, BalanceProof>;
}>(inRepository("protocol/receipt/testdata/balances.json"));

export const bundles = readJSON<
  Record<
    string,
    {
      chain_id: string;
      id: string;
      transfer: Transfer;
      encoding: string;
      holds?: Hold[];
      rows?: string[];
      signer_seeds: string[];
      weight: number;
      terms: string;
    }
  >
>(inRepository("protocol/ledger/testdata/bundles.json"));
