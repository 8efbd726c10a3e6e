import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { decodeAddress } from "../address.js";
import { fromDecimal, fromHex, fromNumber, hash, uint32, uint64 } from "../bytes.js";
import { ensure } from "../errors.js";
import { foldKeys } from "./keys.js";
import { HASH_BYTES } from "./ssz.js";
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
    state?: { root: string; accounts: number; supply: string };
  };
  handoff?: { beacon?: BeaconGenesis; deserted?: boolean };
  checkpoint_lifetime_ms?: number;
  currency?: { unit: string; decimals: number };
  predecessors?: Predecessor[];
}

/** A chain whose balances this one took over, as they were after a block. */
export interface Predecessor {
  chain_id: string;
  block: { height: number; hash: string };
}

interface BeaconGenesis {
  time_ms: number;
  slot_ms: number;
  epoch_slots: number;
  min_stake: string;
  withdrawal_delay_slots: number;
  suspension_slots?: number;
  notice_slots?: number;
  version?: number;
  era_slots?: number;
  deposit_block?: { height: number; hash: string };
  validators: { key: string; owner: string; stake: string }[];
  refunds?: { payee: string; amount: string }[];
}

const OFFSET_BYTES = 4;
const GENESIS_FIXED_BYTES = 56;
const ACCOUNT_BYTES = 40;
const DEPOSIT_FIXED_BYTES = 44;
const BEACON_FIXED_BYTES = 104;
const VALIDATOR_BYTES = 88;

const decimal = (text: string) => uint64(fromDecimal("an amount in the network file", text));
const number = (value: number) => uint64(fromNumber("a number in the network file", value));

const folded = new WeakMap<NetworkFile, NetworkFile>();

/** Returns the file as a node reads it, which takes "Validators" for "validators". Read nothing from the one that is given. */
export function unambiguous(file: NetworkFile): NetworkFile {
  const read = folded.get(file) ?? foldKeys("the network file", file);
  folded.set(file, read).set(read, read);
  return read;
}

/** The chain id is the hash of the genesis section, in SSZ. */
export function chainIdOf(file: NetworkFile): string {
  const { genesis } = unambiguous(file);
  if (!genesis.state) return hash("larchmont/chain/v1", encodeGenesis(genesis));
  const { root, accounts, supply } = genesis.state;
  const state = [fromHex("the state's root", root, HASH_BYTES), number(accounts), decimal(supply)];
  return hash("larchmont/chain/v2", [...state, ...encodeGenesis(genesis)]);
}

function* encodeGenesis(genesis: NetworkFile["genesis"]): Generator<Uint8Array> {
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

/** Validators sign the beacon id, which names the chain and one launch of its beacon chain. */
export function beaconIdOf(chainId: string, file: NetworkFile): string {
  const beacon = beaconOf(file);
  const genesis = hash(`larchmont/beacon-genesis/${beacon.version ? "v2" : "v1"}`, encodeBeacon(beacon));
  return hash("larchmont/beacon-id/v1", [hexToBytes(chainId), hexToBytes(genesis)]);
}

export function beaconOf(file: NetworkFile): BeaconGenesis {
  const beacon = unambiguous(file).handoff?.beacon;
  ensure(beacon, "the network file lists no validators; get the current one, which has a handoff.beacon section");
  return beacon;
}

function* encodeBeacon(beacon: BeaconGenesis): Generator<Uint8Array> {
  const { deposit_block: block = { height: 0, hash: "00".repeat(HASH_BYTES) }, validators } = beacon;
  if (beacon.version) yield* [number(beacon.version), number(beacon.era_slots ?? 0)];
  yield* [number(beacon.time_ms), number(beacon.slot_ms), number(beacon.epoch_slots)];
  yield* [decimal(beacon.min_stake), number(beacon.withdrawal_delay_slots)];
  yield* [number(beacon.suspension_slots ?? 0), number(beacon.notice_slots ?? 0)];
  yield* [number(block.height), fromHex("the deposit block's hash", block.hash, HASH_BYTES)];
  yield* [uint32(BEACON_FIXED_BYTES), uint32(BEACON_FIXED_BYTES + VALIDATOR_BYTES * validators.length)];
  for (const { key, owner, stake } of validators) {
    yield* [fromHex("a validator's key", key, KEY_BYTES), decodeAddress(owner), decimal(stake)];
  }
  for (const { payee, amount } of beacon.refunds ?? []) yield* [decodeAddress(payee), decimal(amount)];
}

export function firstValidatorsOf(file: NetworkFile): Validators {
  const members = beaconOf(file).validators.map(({ key, stake }) =>
    concatBytes(fromHex("a validator's key", key, KEY_BYTES), decimal(stake)),
  );
  // No check reads the first set's anchor or seed.
  const terms = concatBytes(new Uint8Array(8 + HASH_BYTES), uint32((beaconOf(file).version || 1) - 1));
  return Validators.of(0, terms, members);
}
