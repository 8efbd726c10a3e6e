// What a merchant rests on beyond single transfers: batches, searches of the feed, proved blocks and `pay`.
import { isDeepStrictEqual } from "node:util";
import { bytes, sha256 } from "../protocol.js";
import { groupBy } from "./facts.js";
import { checkBlockProof, hashOfHeader, HEADER_BYTES, part } from "./proofs.js";
import { mayBeReleased } from "./silence.js";

const TRANSFER_OFFSET_AT = 168;
const ROOMY_BLOCK = 512;

const befell = (facts, call, action, since) =>
  facts.faultsOf(call.node, "engine", action).some(({ at }) => at >= since && at <= call.at);

// A final status in a batch also counts as the answer to a single call, so the checks of those judge it too.
export function batches(facts, expect) {
  const calls = facts.served("batch");
  expect(new Set(calls.map(({ mediaType }) => mediaType)).size === 2, "batches were answered whole, and as streams");
  for (const call of calls) {
    const isStream = call.mediaType === "text/event-stream";
    const all = facts.resultsOf(call);
    const events = groupBy(all, ({ index }) => index);
    const lastStatusAt = all.findLastIndex(({ status }) => status);
    const isOverAt = (at) =>
      at - call.sent >= call.waitMs - 1 || befell(facts, { ...call, at }, "terminate", facts.startedAt(call));
    const evidence = (index) => ({ node: call.node, at: call.at, sent: call.items[index], got: events.get(index) });
    expect(events.size === call.items.length, "each transfer of a batch has a result", evidence());
    call.items.forEach(({ id, expectedCode }, index) => {
      const results = events.get(index) ?? [];
      const isRight = ({ status, problem }) =>
        ["busy", "syncing"].includes(problem?.code) ||
        (expectedCode ? problem?.code === expectedCode && !status : status?.id === id && !problem);
      expect(results.every(isRight), "results keep their order, and a bad transfer spoils no other", evidence(index));
      const [first, second, ...more] = results;
      const isLastWord = second?.status?.final || (second?.problem && all.indexOf(second) > lastStatusAt);
      expect(
        !second || (isStream && more.length === 0 && first.status?.final === false && isLastWord),
        "a second event comes only to make a transfer final, or to refuse it at the end",
        evidence(index),
      );
      expect(
        !(isStream && second?.problem) || isOverAt(call.eventsAt[all.indexOf(second)]),
        "a transfer that was taken is refused only once the wait is over",
        evidence(index),
      );
    });
  }
}

// A node that stops answers its held calls at once, and one that is paused sends nothing.
export function batchesWait(facts, expect) {
  const calls = facts.served("batch");
  for (const call of calls) {
    const { node, sent, at, waitMs, body } = call;
    const latest = new Map(facts.resultsOf(call).map((result) => [result.index, result]));
    if (![...latest.values()].some(({ status }) => status?.final === false)) continue;
    const isTimeUp = at - sent >= waitMs - 1;
    expect(
      isTimeUp ||
        body.problem ||
        befell(facts, call, "terminate", facts.startedAt(call)) ||
        (!body.events && mayBeReleased(call, facts.served("status"))),
      "a batch is held until all is final, the wait is over, or a problem ends it",
      { node, sent, at, body },
    );
    if (body.events && isTimeUp && !befell(facts, call, "resume", sent))
      expect(body.comments > 0, "a stream that waits gives signs of life", { node, sent, at });
  }
  expect(
    calls.some(({ body, firstAt, at }) => body.events && at - firstAt > facts.slotMs),
    "a stream's first events do not wait for its last",
  );
}

// A block's price is at most its lowest fee, and a step is 1 for fees as small as the day's.
export function fees(facts, expect) {
  const minimum = Number(facts.network.genesis.min_fee);
  const prices = facts.chain.map(({ transfers }) =>
    transfers.length < ROOMY_BLOCK ? minimum : Math.min(...transfers.map(({ fee }) => Number(fee))),
  );
  for (const call of facts.served("status")) {
    const { head, min_fee: least, suggested_fee: suggested } = call.body;
    expect(Number(least) === minimum, "the minimum fee is the genesis's until the rules change", call);
    if (call.closing) expect(suggested === least, "with no backlog the minimum is suggested", call);
    if (!head || !facts.isCanonical(head) || head.time_ms < call.at - facts.slotMs) continue;
    const price = Math.max(...prices.slice(Math.max(0, head.height - 3), head.height + 1));
    expect(Number(suggested) <= price + 1, "while blocks come, at most a step above their price is suggested", call);
  }
}

export function statusesEcho(facts, expect) {
  const whole = (transfer) => ({ ...transfer, memo: transfer?.memo ?? "" });
  for (const call of facts.served("transfer").filter(({ body }) => body.transfer || body.block)) {
    const signed = facts.transfers.get(call.id).transfer;
    expect(isDeepStrictEqual(whole(call.body.transfer), whole(signed)), "a status has its transfer as sent", call);
  }
}

// Only the entries that are transfers are compared. A cursor places each exactly, fees and withdrawals included.
export function searches(facts, expect) {
  const entries = facts.chain.flatMap(({ height, transfers }) =>
    transfers.map(({ id, payer, payee, amount, outcome }, index) => ({
      id,
      payer,
      payee,
      amount,
      outcome,
      height,
      index,
    })),
  );
  const byParty = new Map(facts.description.accounts.map(({ address }) => [address, []]));
  entries.forEach(({ payer, payee }, place) => [payer, payee].forEach((party) => byParty.get(party)?.push(place)));
  const byReference = groupBy(entries, ({ id }) => facts.transfers.get(id)?.transfer.reference);
  const summary = (list) => list.map((e) => [e.cursor, e.id, e.payer, e.payee, e.amount, e.outcome].join()).join();
  const candidates = ({ accounts, reference }) => {
    if (reference) return byReference.get(reference) ?? [];
    if (accounts.length === 0 || !accounts.every((address) => byParty.has(address))) return entries;
    return [...new Set(accounts.flatMap((a) => byParty.get(a)))].sort((a, b) => a - b).map((place) => entries[place]);
  };
  for (const pages of groupBy(facts.served("search"), ({ walk }) => walk).values()) {
    const [{ search }, last] = [pages[0], pages.at(-1).body];
    const heights = pages.map(({ body }) => body.block.height);
    const [from, to] = search.newest ? [0, heights[0]] : [search.from, Math.max(...heights)];
    const isNamed = ({ payer, payee }) => search.accounts.includes(payer) || search.accounts.includes(payee);
    const due = candidates(search).filter(
      (entry) => entry.height >= from && entry.height <= to && (search.accounts.length === 0 || isNamed(entry)),
    );
    if (search.newest) due.reverse();
    // An entry's cursor is the place from which to go on, which is before it when reading backwards.
    const placed = (entry) => ({ ...entry, cursor: `${entry.height}-${entry.index + (search.newest ? 0 : 1)}` });
    const got = pages.flatMap(({ body }) => body.transfers).filter(({ kind }) => kind === "transfer");
    // A last page from a node that lags, or whose history is short, rightly ends before the list does.
    const isWhole = !last.has_more && !last.history_missing && (search.newest || last.block.height === to);
    if (!search.newest && pages.some(({ body }) => body.history_missing)) continue;
    expect(
      summary(got) === summary((isWhole ? due : due.slice(0, got.length)).map(placed)),
      "pages from several nodes skip and repeat nothing",
      {
        search,
        pages: pages.map(({ node, query, body }) => [node, query.at(-2), body.block.height, body.next_cursor]),
      },
    );
  }
}

function itemsOf(list) {
  const count = list.length === 0 ? 0 : list.readUInt32LE(0) / 4;
  return Array.from({ length: count }, (_, i) => part(list, 4 * i, i + 1 < count ? 4 * i + 4 : undefined));
}

// provedBlocks reads /v1/ledger as docs/api.md describes it, and compares each block with the chain.
export function provedBlocks(facts, expect) {
  for (const { body: encoded, ...call } of facts.served("ledger")) {
    const answer = Buffer.from(encoded.base64, "base64");
    const blocks = itemsOf(part(answer, 0, 4));
    blocks.forEach((block, i) => {
      const [header, body] = [block.subarray(0, HEADER_BYTES), part(block, HEADER_BYTES)];
      const { hash, transfers } = facts.chain[call.from + i];
      const idOf = (transfer) =>
        sha256(
          "larchmont/transfer/v1",
          bytes(facts.description.chain_id),
          transfer.subarray(0, 104),
          part(transfer, TRANSFER_OFFSET_AT),
        ).toString("hex");
      const outcomes = part(body, 4, 8);
      const got = itemsOf(part(body, 0, 4)).map((t, place) => idOf(t) + ["applied", "declined"][outcomes[place]]);
      expect(hashOfHeader(header).toString("hex") === hash, "the blocks are those from the height asked for", call);
      expect(sha256("larchmont/body/v1", body).equals(header.subarray(81, 113)), "a body is its header's", call);
      expect(got.join() === transfers.map(({ id, outcome }) => id + outcome).join(), "it has the transfers", call);
    });
    if (blocks.length === 0) continue;
    const proof = part(answer, 4);
    const isOfLast = proof.subarray(0, HEADER_BYTES).equals(blocks.at(-1).subarray(0, HEADER_BYTES));
    expect(isOfLast, "the proof is of the last block", call);
    checkBlockProof(proof, facts, (holds, rule) => expect(holds, rule, call));
  }
}

export function payExits(facts, expect) {
  const payments = facts.all("payment");
  for (const exit of [0, 3])
    expect(
      payments.some((payment) => payment.exit === exit),
      `some payment exits ${exit}`,
    );
  for (const payment of payments) {
    const { exit, output, signed, until } = payment;
    expect(signed ? [0, 3, 20].includes(exit) : exit === 1, "once it has signed, pay reports an outcome", payment);
    const outcome = facts.included.get(output?.id)?.outcome;
    if (exit === 20) expect(outcome !== "applied", "exit 20 means that the money never moves", payment);
    if (exit === 0 && until === "included")
      expect(/^(included|finalized)/.test(output.status) && !output.would_decline, "it is included, and paid", payment);
    if (exit !== 0 || until === "included") continue;
    const height = facts.included.get(output.id)?.block.height;
    expect(outcome === "applied" && output.status === "finalized", "exit 0 means that the money moved", payment);
    // Readers ask each node eight times a second, so one hears of it within a slot, unless a fault strikes first.
    expect(
      facts.finalizedBy(payment.at + facts.slotMs) >= height || facts.mayHaveFinalized(payment, height),
      "and is final",
      payment,
    );
  }
}

export function validators(facts, expect) {
  for (const { node, body } of facts.served("validators")) {
    const sound = body.validators.filter(({ stage, slashed }) => stage === "active" && !slashed);
    const keys = sound.map(({ key }) => key).sort();
    const genesis = facts.network.handoff.beacon.validators.map(({ key }) => key).sort();
    expect(isDeepStrictEqual(keys, genesis), "after all the faults every validator is active, and none slashed", node);
  }
}

export function engineSocket(facts, expect) {
  for (const folder of facts.all("socketFolder"))
    expect(folder.mode === "700" && folder.hasSocket, "only its owner may enter the engine socket's folder", folder);
}
