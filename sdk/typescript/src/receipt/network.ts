import { concatBytes } from "@noble/hashes/utils.js";
import { decodeAddress } from "../address.js";
import { fromDecimal, fromHex, fromNumber, hash, toHex, uint32, uint64 } from "../bytes.js";
import { ensure } from "../errors.js";
import { KEY_BYTES, Validators } from "./validators.js";

/** The parts of network.json that a verifier reads. */
export interface NetworkFile {
  genesis: {
    time_ms: number;
    difficulty: string;
    block_time_ms: number;
    min_fee: string;
    accounts?: { address: string; balance: string }[] | null;
    deposits?: { payer: string; amount: string; memo?: string }[];
    filler?: { count: number; balance: string };
  };
  handoff?: { beacon?: { validators: { key: string; stake: string }[] } };
}

const OFFSET_BYTES = 4;
const GENESIS_FIXED_BYTES = 56;
const ACCOUNT_BYTES = 40;
const DEPOSIT_FIXED_BYTES = 44;

/** The chain id is the hash of the genesis section, in SSZ. */
export function chainIdOf({ genesis }: NetworkFile): string {
  return hash("larchmont/chain/v1", encodeGenesis(genesis));
}

function* encodeGenesis(genesis: NetworkFile["genesis"]): Generator<Uint8Array> {
  const decimal = (text: string) => uint64(fromDecimal("an amount in the network file", text));
  const number = (value: number) => uint64(fromNumber("a number in the network file", value));
  const accounts = genesis.accounts ?? [];
  yield* [
    number(genesis.time_ms),
    decimal(genesis.difficulty),
    number(genesis.block_time_ms),
    decimal(genesis.min_fee),
  ];
  yield* [uint32(GENESIS_FIXED_BYTES), uint32(GENESIS_FIXED_BYTES + ACCOUNT_BYTES * accounts.length)];
  yield* [number(genesis.filler?.count ?? 0), decimal(genesis.filler?.balance ?? "0")];
  for (const { address, balance } of accounts) yield* [decodeAddress(address), decimal(balance)];

  const deposits = (genesis.deposits ?? []).map(({ payer, amount, memo }) =>
    concatBytes(decodeAddress(payer), decimal(amount), uint32(DEPOSIT_FIXED_BYTES), fromHex("a memo", memo ?? "")),
  );
  let offset = OFFSET_BYTES * deposits.length;
  for (const deposit of deposits) {
    yield uint32(offset);
    offset += deposit.length;
  }
  yield* deposits;
}

export function firstValidatorsOf(file: NetworkFile): Validators {
  const listed = file.handoff?.beacon?.validators;
  ensure(listed, "the network file lists no validators; get the current one, which has a handoff.beacon section");
  const members = listed.map(({ key, stake }) => ({
    key: toHex(fromHex("a validator's key", key, KEY_BYTES)),
    stake: fromDecimal("a validator's stake", stake),
  }));
  return new Validators(0, members);
}
