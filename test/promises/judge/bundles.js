// The steps of a bundle, and the rows that they leave in the state, from docs/bundles.md and docs/ledger.md. Nothing here passes judgement.
// In the books, an account is its address, and any other row is its key in hex. A name with a space is a note, and holds no money.
import { actorOf, amountOfSale, bytes, encodeGrant, endsHold, foundedBy, holdEndedBy, holdsOf, keyOf, NO_REFERENCE, sha256, uint32, uint64 } from "../protocol.js";

const [NAME_BYTES, ROW_BYTES, LEAF_DEPTH, LEAF_ROWS] = [16, 40, 20, 64];
export const isMoney = (row) => !row.includes(" ");
export const names = ({ payer, payee, steps }, address) => payer === address || payee === address || Boolean(steps?.some(({ from, to }) => from === address || to === address));
export const holdRow = (hold) => sha256("larchmont/state/hold/v1", bytes(hold.id), keyOf(hold.owner), keyOf(hold.taker), uint64(hold.amount), uint64(hold.deadline_ms)).toString("hex");
export const accountKey = (address) => Buffer.concat([keyOf(address).subarray(0, 1), sha256("larchmont/state/key/v1", keyOf(address)).subarray(1)]);
const counterRow = (name, kind) => name.toString("hex", 0, NAME_BYTES) + Buffer.from(`larchmont/${kind}/1`).toString("hex");
const feedRow = (address) => counterRow(accountKey(address), "feed");
const dayRow = (address, day) => counterRow(sha256("larchmont/state/day/v1", accountKey(address).subarray(0, NAME_BYTES), uint64(day)), "days");
export const grantRow = (owner, grant) => sha256("larchmont/state/grant/v1", keyOf(owner), encodeGrant(grant)).toString("hex");
export const usedNote = (owner, grant, period) => `used ${sha256("larchmont/state/period/v1", bytes(grantRow(owner, grant)), uint32(period)).toString("hex")}`;
export const periodAt = (grant, timeMs) => Math.floor((timeMs - (grant.start_ms ?? 0)) / grant.period_ms);
export const usedBy = (step) => BigInt(endsHold(step) ? step.held : step.amount);
export const stateOf = (owner, grant, held) => ["unopened", "open", "revoked"][Number(held(grantRow(owner, grant))) + (foundedBy(grant) === owner)];

// takeSteps takes all the steps, or none, and says which.
export function takeSteps(transfer, timeMs, heldBefore, credit) {
  const changes = new Map();
  const held = (row) => heldBefore(row) + (changes.get(row) ?? 0n);
  const add = (row, amount) => changes.set(row, (changes.get(row) ?? 0n) + amount);
  const move = (from, to, amount) => held(from) >= amount && add(from, -amount) && add(to, amount);
  const isAllowed = (step) => {
    const { under, period = 0 } = step;
    if (stateOf(actorOf(step), under, held) !== "open") return false;
    const note = usedNote(actorOf(step), under, period);
    return !under.kinds || (periodAt(under, timeMs) === period && add(note, usedBy(step)) && held(note) <= BigInt(under.limit));
  };
  const take = (step, i) => {
    const [{ kind, from, to }, amount, isLate] = [step, BigInt(step.amount), timeMs > step.deadline_ms];
    if (step.under && !isAllowed(step)) return false;
    if (step.grant) return stateOf(from, step.grant, held) === (kind === "grant" ? "unopened" : "open") && move(transfer.payer, grantRow(from, step.grant), 1n);
    if (kind === "pay") return move(from, to, amount);
    if (kind === "hold") return !isLate && move(from, holdRow(holdsOf(transfer)[i]), amount);
    if (kind === "count") return !held(`counted ${from}`) && add(`counted ${from}`, 1n) && move(transfer.payer, feedRow(from), 1n);
    if (endsHold(step)) {
      const [row, taken] = [holdRow(holdEndedBy(step)), kind === "capture" ? amount : 0n];
      return held(row) > 0n && (kind === "release" || isLate === (kind === "return")) && move(row, to, taken) && move(row, from, held(row));
    }
    const sale = sha256("larchmont/state/sale/v1", Buffer.of(step.sale_step ?? 0), bytes(step.sale));
    const [used, note] = [sha256("larchmont/state/refund/v1", sale, bytes(step.reference ?? NO_REFERENCE)).toString("hex"), `refunded ${sale.toString("hex")}`];
    const before = held(note);
    return !held(used) && before + amount <= amountOfSale(step) && move(from, to, amount) && add(note, amount) && move(transfer.payer, used, 2n) &&
      (before > 0n || move(used, counterRow(sale, "sale"), 1n));
  };
  if (!transfer.bundle.steps.every(take)) return false;
  changes.forEach((amount, row) => credit(row, amount));
  return true;
}

// countedBy lists the entries that an account's feed has had by a block, from the one that started the count.
function countedBy(address, { height }, { feed }) {
  const own = feed.filter((entry) => entry.height <= height && names(entry, address));
  const first = own.findIndex(({ outcome, steps }) => outcome === "applied" && steps?.some(({ kind, from }) => kind === "count" && from === address));
  return first < 0 ? [] : own.slice(first);
}
export const countAt = (address, block, f) => countedBy(address, block, f).length;

// rowsAt gives the state after a block of the chain, sorted. The books have a counter's deposit, and the state has its number.
export function rowsAt(block, f) {
  const notes = (kind) => [...f.books.keys()].filter((row) => row.startsWith(`${kind} `)).map((row) => row.slice(kind.length + 1));
  const rows = new Map([...f.books.keys()].filter(isMoney).map((row) => [row, f.balanceAt(row, block)]));
  for (const sale of notes("refunded")) rows.set(counterRow(bytes(sale), "sale"), f.balanceAt(`refunded ${sale}`, block));
  for (const period of notes("used")) rows.set(counterRow(bytes(period), "used"), f.balanceAt(`used ${period}`, block));
  for (const address of notes("counted")) {
    countedBy(address, block, f).forEach(({ height }, before) => {
      const day = BigInt(f.chain.find((block) => block.height === height).time_ms) / 86_400_000n + 1n;
      if (!rows.has(dayRow(address, day))) rows.set(dayRow(address, day), before ? rows.get(feedRow(address)) : day << 44n);
      rows.set(feedRow(address), (day << 44n) + BigInt(before + 1));
    });
  }
  return [...rows].filter(([, value]) => value).map(([row, value]) => Buffer.concat([row.startsWith("larch") ? accountKey(row) : bytes(row), uint64(value)])).sort(Buffer.compare);
}

const bitOf = (key, depth) => (key[depth >> 3] >> (7 - (depth & 7))) & 1;
const leafOf = (rows) => ({ hash: rows.length ? sha256("larchmont/state/leaf/v1", ...rows) : Buffer.alloc(32), count: rows.length });
const branchOf = (left, right) => ({ hash: sha256("larchmont/state/branch/v1", left.hash, uint64(left.count), right.hash, uint64(right.count)), count: left.count + right.count });
const subtreeOf = (rows, depth) => (!rows.length || (depth >= LEAF_DEPTH && rows.length <= LEAF_ROWS) ? leafOf(rows)
  : branchOf(...[0, 1].map((bit) => subtreeOf(rows.filter((row) => bitOf(row, depth) === bit), depth + 1))));
export const stateRootOf = (rows) => subtreeOf(rows, 0).hash.toString("hex");

// provedRows reads the proof of a balance, by docs/api.md, "Proved balances".
export function provedRows(address, proof) {
  const pieces = (hex) => (hex.match(new RegExp(`.{${2 * ROW_BYTES}}`, "g")) ?? []).map(bytes);
  const [key, rows] = [accountKey(address), pieces(proof.leaf)];
  const root = pieces(proof.siblings).reduceRight((own, piece, depth) => {
    const sibling = { hash: piece.subarray(0, 32), count: Number(piece.readBigUInt64LE(32)) };
    return bitOf(key, depth) ? branchOf(sibling, own) : branchOf(own, sibling);
  }, leafOf(rows));
  const rowNamed = (name) => rows.find((row) => row.subarray(0, name.length).equals(name));
  return { root: root.hash.toString("hex"), balance: rowNamed(key)?.readBigUInt64LE(32) ?? 0n, count: Number(BigInt.asUintN(44, rowNamed(bytes(feedRow(address)))?.readBigUInt64LE(32) ?? 0n)) };
}
