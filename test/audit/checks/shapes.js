// The JSON of each answer. A shape is a predicate, a list of one shape, or an object of shapes.
// Answers may gain fields, so extra ones are allowed.
import { isAddress } from "../protocol.js";

export function fits(value, shape) {
  if (typeof shape === "function") return shape(value);
  if (Array.isArray(shape)) return Array.isArray(value) && value.every((item) => fits(item, shape[0]));
  return (
    typeof value === "object" && value !== null && Object.entries(shape).every(([key, part]) => fits(value[key], part))
  );
}

const matching = (pattern) => (value) => typeof value === "string" && pattern.test(value);
const oneOf =
  (...choices) =>
  (value) =>
    choices.includes(value);
const orNull = (shape) => (value) => value === null || fits(value, shape);
const orAbsent = (shape) => (value) => value === undefined || fits(value, shape);

const knownAddresses = new Set();
const address = (value) => knownAddresses.has(value) || (isAddress(value) && Boolean(knownAddresses.add(value)));
const boolean = oneOf(true, false);
const count = (value) => Number.isSafeInteger(value) && value >= 0;
const decimal = matching(/^(0|[1-9]\d*)$/);
const hash = matching(/^[0-9a-f]{64}$/);
const hex = matching(/^([0-9a-f]{2})*$/);
const text = matching(/\S/);
const outcome = oneOf("applied", "declined");
const cursor = matching(/^\d+-\d+$/);
const blockWith = (...views) => ({ view: oneOf(...views), height: count, hash, time_ms: count });
const block = blockWith("head", "finalized");

const fate = {
  id: hash,
  status: oneOf("pending", "included", "finalized", "rejected"),
  final: boolean,
  reason: orAbsent(oneOf("insufficient_funds", "expired")),
  would_decline: orAbsent(oneOf(true)),
  block: orAbsent(block),
};

export const SHAPES = {
  post: fate,
  transfer: fate,
  account: { address, balance: decimal, block },
  block: {
    ...blockWith("head", "finalized", "orphaned"),
    parent_hash: hash,
    kind: oneOf("work", "staked"),
    total_work: decimal,
    state_root: hash,
    state_height: count,
    fee_account: address,
    transfers: [{ id: hash, payer: address, payee: address, amount: decimal, fee: decimal, outcome }],
    withdrawals: [{ payer: address, payee: address, amount: decimal }],
  },
  status: {
    chain_id: hash,
    rules: oneOf("upgraded", "legacy"),
    phase: oneOf("work", "handoff", "staked"),
    syncing: boolean,
    head: orNull(block),
    finalized: orNull(blockWith("finalized")),
    terminal: orNull({ height: count, hash, settled: boolean }),
    total_work: orNull(decimal),
    threshold: orNull(decimal),
    min_fee: decimal,
    suggested_fee: decimal,
    version: text,
    protocol_version: count,
    slot_ms: orNull(count),
    epoch_slots: orNull(count),
  },
  feed: {
    address,
    block: blockWith("finalized"),
    has_more: boolean,
    next_cursor: cursor,
    transfers: [
      { cursor, kind: oneOf("transfer", "withdrawal", "fees"), amount: decimal, block: blockWith("finalized") },
    ],
  },
  receipt: {
    chain_id: hash,
    id: hash,
    outcome: oneOf("applied", "declined", "expired"),
    block: blockWith("finalized"),
    era: count,
    proof: hex,
    transfer: {
      payer: address,
      payee: address,
      amount: decimal,
      fee: decimal,
      expires_at_ms: count,
      reference: hex,
      signature: hex,
    },
  },
};

export const PROBLEM = { code: text, retryable: boolean, detail: text };

export const DEVNET = {
  chain_id: hash,
  nodes: [
    {
      name: text,
      url: matching(/^http:\/\/127\.0\.0\.1:\d+$/),
      rules: oneOf("upgraded", "legacy"),
      home: text,
      validators: count,
      engine_pid: count,
      consensus_pid: orNull(count),
    },
  ],
  accounts: [{ address, seed: hash }],
};
