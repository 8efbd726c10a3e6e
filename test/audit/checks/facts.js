// What a record says, arranged for the checks. Nothing here passes judgement.

const ROUTES = [
  ["post", /^\/v1\/transfers$/],
  ["batch", /^\/v1\/transfers\/batch$/],
  ["ledger", /^\/v1\/ledger$/],
  ["validators", /^\/v1\/validators$/],
  ["headers", /^\/v1\/headers$/],
  ["tree", /^\/v1\/tree$/],
  ["finality", /^\/v1\/finality$/],
  ["search", /^\/v1\/(feed|accounts\/\w+\/transfers)$/],
  ["receipt", /^\/v1\/transfers\/\w+\/receipt$/],
  ["transfer", /^\/v1\/transfers\/\w+$/],
  ["feed", /^\/v1\/accounts\/\w+\/transfers/],
  ["account", /^\/v1\/accounts\//],
  ["block", /^\/v1\/blocks\//],
  ["status", /^\/v1\/status$/],
  ["readyz", /^\/readyz$/],
];

// Each doctored record has every path again, so they are matched once.
const knownRoutes = new Map();

export function routeOf({ path }) {
  if (!knownRoutes.has(path)) knownRoutes.set(path, ROUTES.find(([, pattern]) => pattern.test(path))?.[0]);
  return knownRoutes.get(path);
}

export const succeeded = (call) => call.status < 300;
// Only the refusal of a call that found no room: a node that fails to answer says busy too, but with 503.
export const isCrowdedOut = (call) => call.status === 429;
// Half of the second for which a call may wait its turn. A call that asked to be held is slow anyway.
export const wasKeptInLine = (call) => isCrowdedOut(call) || (!call.waitMs && call.at - call.sent >= 500);
export const isFateOf = (call) => succeeded(call) && ["post", "transfer"].includes(routeOf(call));
export const asksHead = (call) => call.path.endsWith("head");
export const asksFinalized = (call) => !call.expectedCode && /finalized$|^\/v1\/accounts\/\w+$/.test(call.path);
export const heightNamedIn = (call) => Number(/(?:^\/v1\/blocks\/|\?at=)(\d{1,9})$/.exec(call.path)?.[1]);

// blocksIn lists the labelled blocks that an answer names.
export function blocksIn(call) {
  if (!succeeded(call) || !routeOf(call)) return [];
  const { body } = call;
  return [body.view && body, body.block, body.head, body.finalized, ...(body.blocks ?? [])].filter(Boolean);
}

export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (groups.has(key)) groups.get(key).push(item);
    else groups.set(key, [item]);
  }
  return groups;
}

export class Facts {
  #events;
  #routes;
  #faults;
  #transfers;
  #included;

  constructor(events) {
    this.#events = groupBy(events, (event) => event.type);
    Object.assign(this, this.all("begin")[0]);
    this.threshold = BigInt(this.network.handoff.threshold);
    this.slotMs = this.network.handoff.beacon.slot_ms;
    this.epochMs = this.slotMs * this.network.handoff.beacon.epoch_slots;
    this.legacy = this.description.nodes.find((node) => node.rules === "legacy").name;
    this.answers = this.all("call")
      .filter((call) => call.status)
      .flatMap((call) => (call.items && succeeded(call) ? [call, ...this.#asSingleCalls(call)] : [call]));
    this.fates = this.answers.filter(isFateOf);
    this.#routes = groupBy(this.answers.filter(succeeded), routeOf);
    this.#faults = groupBy(this.all("fault"), ({ node, part }) => `${node} ${part}`);

    this.chain = this.chainOf(this.description.nodes[0].name);
    this.finality = this.#finalityTimeline();
  }

  // These two are large, and most checks need neither.
  get transfers() {
    return (this.#transfers ??= new Map(this.all("transfer").map((signed) => [signed.id, signed])));
  }

  get included() {
    return (this.#included ??= new Map(
      this.chain.flatMap((block) => block.transfers.map(({ id, outcome }) => [id, { block, outcome }])),
    ));
  }

  // resultsOf lists a batch's results, whole or streamed, each with its transfer's index.
  resultsOf({ body }) {
    return body.events ?? body.results.map((result, index) => ({ index, ...result }));
  }

  // A batch promises the answers that single calls would get. Its final ones are judged as if they had been such.
  #asSingleCalls(call) {
    const { node, sent, at, method, items } = call;
    const single = { node, sent, at, method, path: "/v1/transfers", status: 200, mediaType: "application/json" };
    return this.resultsOf(call)
      .filter(({ status }) => status?.final)
      .map(({ index, status }) => ({ ...single, id: items[index].id, body: status }));
  }

  // mayHaveFinalized is true if a node showed that height as final when it was first asked after that time.
  // If its engine ended before it could answer again, there is no telling.
  mayHaveFinalized({ node, at }, height) {
    if (this.downSince(node, "engine", at - this.slotMs, at)) return false;
    const next = this.served("status").find((call) => call.node === node && call.sent > at);
    return Boolean(next) && (next.body.finalized?.height >= height || !(this.startedAt(next) < at));
  }

  all(type) {
    return this.#events.get(type) ?? [];
  }

  served(route) {
    return this.#routes.get(route) ?? [];
  }

  // chainOf is what a node gave, height by height, when the books were closed.
  chainOf(node) {
    return this.served("block")
      .filter((call) => call.closing && call.node === node)
      .map((call) => call.body);
  }

  isCanonical({ height, hash }) {
    return this.chain[height]?.hash === hash;
  }

  // finalizedBy is the greatest height that any node had called finalized by that time.
  finalizedBy(timeMs) {
    return this.finality.findLast(({ at }) => at <= timeMs)?.height ?? -1;
  }

  // wasCarried is true if an entrusted transfer was final before its payer sent it again. The payer asks nodes at
  // random, and may have met only those that were down, so what any node had called finalized by then counts too.
  wasCarried({ id, at, carried }) {
    return carried || this.included.get(id)?.block.height <= this.finalizedBy(at - 1);
  }

  #finalityTimeline() {
    const rises = [];
    for (const {
      at,
      body: { finalized },
    } of this.served("status")) {
      if (finalized?.height > (rises.at(-1)?.height ?? -1)) rises.push({ at, ...finalized });
    }
    return rises;
  }

  // waits gives each acceptable transfer the time from its scheduled arrival to its first final answer.
  // One that was lost with a node's disk is timed from when its payer sent it again; poolsCarry judges the loss.
  // A payout is answered when the payroll reads the finalized block that has it.
  waits() {
    const finals = groupBy(
      this.fates.filter(({ body }) => body.final),
      ({ id }) => id,
    );
    const sent = [...this.transfers.values()].filter(({ kind }) => kind !== "unacceptable");
    const resent = new Map(
      this.all("entrusted")
        .filter((event) => !this.wasCarried(event))
        .map(({ id, at }) => [id, at]),
    );
    const sighted = new Map(this.all("sighted").map((block) => [block.hash, block]));
    return sent.map(({ id, kind, due }) => {
      const answer = kind === "payout" ? sighted.get(this.included.get(id)?.block.hash) : finals.get(id)?.[0];
      return { id, kind, due, waitMs: (answer?.at ?? Infinity) - (resent.get(id) ?? due) };
    });
  }

  faultsOf(node, part, ...actions) {
    return (this.#faults.get(`${node} ${part}`) ?? []).filter(({ action }) => actions.includes(action));
  }

  // downSince is when a part stopped, if it was stopped for the whole of [from, to].
  downSince(node, part, from, to = from) {
    const last = this.faultsOf(node, part, "kill", "pause", "start", "resume").findLast(({ at }) => at <= to);
    return ["kill", "pause"].includes(last?.action) && last.at <= from ? last.at : undefined;
  }

  // startedAt is when the engine that answered a call was started: 0 if by the devnet, NaN if that is unclear.
  startedAt(call) {
    const at = this.faultsOf(call.node, "engine", "start").findLast((start) => start.at <= call.at)?.at ?? 0;
    return at > call.sent ? NaN : at;
  }

  // isStillCatchingUpAfter is true if the engine that answered a call, asked afterwards, had nothing final to serve.
  // One that is only out of touch names no finalized block either, but still names the terminal block.
  isStillCatchingUpAfter(call) {
    return this.served("status").some(
      (status) =>
        status.node === call.node &&
        status.sent > call.at &&
        status.body.syncing &&
        !status.body.terminal &&
        this.startedAt(status) === this.startedAt(call),
    );
  }

  // spellsBelow lists the periods in which the running consensus processes held less than a share of the stake.
  spellsBelow(share) {
    const { nodes } = this.description;
    const spells = [];
    let from;
    for (const { at } of this.all("fault")) {
      const running = nodes.filter(({ name }) => !this.downSince(name, "consensus", at));
      const isBelow = running.reduce((sum, node) => sum + node.validators, 0) < share * this.asked.validators;
      if (from && !isBelow) spells.push({ from, to: at });
      from = isBelow ? (from ?? at) : undefined;
    }
    return spells;
  }
}
