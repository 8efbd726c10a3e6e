import { concatBytes } from "@noble/hashes/utils.js";
import type { Problem, Status } from "./api.js";
import { CutShortError, ensure, hasCode, NodeError } from "./errors.js";
import { Refusals } from "./overload.js";
import { ACCEPT_RULES } from "./rules.js";
import { Deadline, timedOut } from "./time.js";

/** How long a node has to answer, beyond any wait that it was asked for. */
export const ANSWER_TIMEOUT_MS = 5000;
/** Lets a large answer arrive over a slow line. Other nodes must be asked meanwhile. */
export const LONG_TIMEOUT_MS = 60_000;
/** Blocks have {@link LONG_TIMEOUT_MS} for each piece, and this in all. The largest then needs 200 kbit/s. */
export const RUN_TIMEOUT_MS = 4 * 60_000;
const PIECE_BYTES = 256 << 10;
const ANSWER_BYTES_MAX = 44 << 20;
/** The most room that is made on an answer's word for its length. A run of blocks fits. */
const RESERVED_BYTES_MAX = 4 << 20;
/** Twice what a full block has. An item of two bytes can become an object of a hundred. */
const ANSWER_ITEMS_MAX = 1 << 18;
const [COMMA, BRACKET, BRACE] = [0x2c, 0x5b, 0x7b];
/** A status is kept briefly, so that payments do not each ask for it. */
const SURVEY_LIFE_MS = 2000;

/** How long a node that does not know `min_height` is asked without it. It may be upgraded at any time. */
const OLDER_NODE_REST_MS = 60_000;

/** The height of the last block that is proved to hold one of a client's payments. All its nodes share it. */
export interface Written {
  height: number;
}

interface Call {
  signal?: AbortSignal;
  body?: string;
  waitMs?: number;
  /** For a large answer that cannot be asked for in parts. */
  long?: boolean;
}

/** One call for a node's status, which all who need that status share. */
export class Survey {
  readonly beganMs = performance.now();
  /** Never rejects. Once it has resolved, `endedMs` is set, and so is `status` or `error`. */
  readonly done: Promise<void>;
  endedMs: number | undefined;
  status: Status | undefined;
  error: unknown;

  constructor(call: Promise<Status>) {
    this.done = call
      .then(
        (status) => (this.status = status),
        (error: unknown) => (this.error = error),
      )
      .then(() => void (this.endedMs = performance.now()));
  }
}

/** Makes single calls to one node. What it returns is the node's word, whatever its type says. */
export class Node {
  /** It has no user or password, so errors may name it. */
  readonly url: string;
  /** How long it has to answer, beyond any wait. */
  readonly patienceMs: number;
  readonly refusals: Refusals;
  readonly #given: string;
  readonly #fetch: typeof fetch;
  #survey: Survey | undefined;
  #olderUntilMs = -Infinity;

  constructor(
    url: string,
    fetcher: typeof fetch,
    readonly written: Written = { height: 0 },
    patienceMs = ANSWER_TIMEOUT_MS,
    refusals = new Refusals(),
  ) {
    this.url = url.replace(/^(\w+:\/\/)?.*@/s, "$1").replace(/\/$/, "");
    ensure(/^https?:\/\//.test(url), `"${this.url}" is not a node's URL, which begins http:// or https://`);
    ensure(!url.includes("@") || URL.canParse(url), `the password for ${this.url} must be escaped`);
    this.#given = url;
    this.#fetch = fetcher;
    this.patienceMs = patienceMs;
    this.refusals = refusals;
  }

  /** Returns what to call for the next try. After a timeout that is a copy which has twice the time. */
  after(error: unknown): Node {
    if (!timedOut(error)) return this;
    return new Node(
      this.#given,
      this.#fetch,
      this.written,
      Math.min(2 * this.patienceMs, LONG_TIMEOUT_MS),
      this.refusals,
    );
  }

  /** Returns a copy that answers at once, even from a block before the client's last payment. */
  withoutOwnWrites(): Node {
    return new Node(this.#given, this.#fetch, { height: 0 }, this.patienceMs, this.refusals);
  }

  /** Returns a recent survey, which may still be under way. `check` throws for a status that is of no use. */
  survey(check: (status: Status) => Status): Survey {
    if (!this.#survey || performance.now() > (this.#survey.endedMs ?? Infinity) + SURVEY_LIFE_MS) {
      this.#survey = new Survey(this.call<Status>("/v1/status").then(check));
    }
    return this.#survey;
  }

  async call<Answer>(path: string, { signal, body, waitMs = 0, long }: Call = {}): Promise<Answer> {
    if (waitMs > 0) path = withParameter(path, `wait=${Math.ceil(waitMs)}ms`);
    return parse(await this.fetch(path, waitMs + (long ? LONG_TIMEOUT_MS : this.patienceMs), signal, body)) as Answer;
  }

  /**
   * Is {@link call} for a read about now, which the node then holds until it has the client's last payment. A node of an
   * earlier release refuses the parameter, and is asked without it.
   */
  async current<Answer>(path: string, signal: AbortSignal, maxAgeMs = 0): Promise<Answer> {
    if (maxAgeMs > 0) return orAged(maxAgeMs, (age) => this.current(age ? withParameter(path, age) : path, signal));
    const { height } = this.written;
    const sendsHeight = height > 0 && performance.now() > this.#olderUntilMs;
    try {
      return await this.call(sendsHeight ? withParameter(path, `min_height=${height}`) : path, { signal });
    } catch (error) {
      if (!sendsHeight || !hasCode(error, "malformed")) throw error;
    }
    const answer = await this.call<Answer>(path, { signal });
    this.#olderUntilMs = performance.now() + OLDER_NODE_REST_MS;
    return answer;
  }

  /** Returns the body of a successful answer. It reads every answer to its end, which keeps the connection. */
  async fetch(path: string, timeoutMs: number, signal?: AbortSignal, body?: string): Promise<Uint8Array> {
    const deadline = new Deadline(timeoutMs, signal);
    try {
      return await readBounded(await this.#open(path, "*/*", deadline.signal, body), deadline.signal);
    } finally {
      deadline.end();
    }
  }

  /** Is {@link fetch} for an answer that may hold blocks, which is given more time for as long as it flows. */
  async fetchFlowing(path: string, signal: AbortSignal): Promise<Uint8Array> {
    const whole = new Deadline(RUN_TIMEOUT_MS, signal);
    const piece = new Deadline(LONG_TIMEOUT_MS, whole.signal);
    try {
      const response = await this.#open(path, ACCEPT_RULES, piece.signal);
      return await readBounded(response, piece.signal, () => piece.reset(LONG_TIMEOUT_MS));
    } finally {
      piece.end();
      whole.end();
    }
  }

  /** Posts a body, and yields the text of the server-sent events that answer it, as it comes. */
  async *stream(path: string, timeoutMs: number, signal: AbortSignal, body: string): AsyncGenerator<string, void> {
    const deadline = new Deadline(timeoutMs, signal);
    try {
      const response = await this.#open(path, "text/event-stream", deadline.signal, body);
      const decoder = new TextDecoder();
      for await (const chunk of chunksOf(response, deadline.signal)) yield decoder.decode(chunk, { stream: true });
    } finally {
      deadline.end();
    }
  }

  async #open(path: string, accept: string, signal: AbortSignal, body?: string): Promise<Response> {
    const [, scheme, user, rest] = /^(\w+:\/\/)(?:([^/]*)@)?(.*?)\/?$/s.exec(this.#given)!;
    const headers = { Accept: accept, ...(user && { Authorization: authorization(user) }) };
    const response = await this.#fetch.call(globalThis, `${scheme}${rest}${path}`, {
      signal,
      // A node never redirects, and a hostile one must not aim our calls at the merchant's own network.
      redirect: "error",
      headers,
      ...(body !== undefined && { method: "POST", headers: { ...headers, "Content-Type": "application/json" }, body }),
    });
    if (response.ok) return response;
    this.refusals.noteRetryAfter(response.headers);
    throw this.refusals.note(refusalOf(response.status, await readBounded(response, signal)));
  }
}

/** Reads at the finalized block. A node that is cut off refuses that, unless it is told that an age is accepted. */
export function orAged<Answer>(maxAgeMs: number, read: (parameter?: string) => Promise<Answer>): Promise<Answer> {
  return read().catch((error: unknown) => {
    if (maxAgeMs === 0 || !hasCode(error, "syncing")) throw error;
    return read(`max_age=${Math.min(Math.ceil(maxAgeMs / 1000), 999_999)}s`).catch(() => Promise.reject(error));
  });
}

const withParameter = (path: string, parameter: string) => `${path}${path.includes("?") ? "&" : "?"}${parameter}`;

/** `fetch` refuses a URL that has a user and password, so they go in a header, as Go sends them. */
function authorization(user: string): string {
  const { username, password } = new URL(`http://${user}@node`);
  const unescaped = `${username}:${password}`.replace(/%([0-9a-f]{2})/gi, (_, hex) =>
    String.fromCharCode(parseInt(hex, 16)),
  );
  return unescaped.startsWith("bearer:") ? `Bearer ${unescaped.slice("bearer:".length)}` : `Basic ${btoa(unescaped)}`;
}

export function parse(bytes: Uint8Array): unknown {
  let items = 0;
  for (let i = 0; i < bytes.length; i++) if (bytes[i] === COMMA || bytes[i] === BRACKET || bytes[i] === BRACE) items++;
  ensure(items <= ANSWER_ITEMS_MAX, "its answer has too many items");
  return JSON.parse(new TextDecoder().decode(bytes));
}

function refusalOf(status: number, bytes: Uint8Array): Error {
  try {
    const problem = parse(bytes) as Problem;
    ensure(typeof problem.code === "string", "it has no code");
    return new NodeError(problem);
  } catch {
    return new Error(`it answered ${status}, and not as a node would`);
  }
}

/**
 * Yields a body as it comes, until the signal aborts. It sees to that itself, since Node's fetch forgets its
 * signal at the first garbage collection after the headers have come.
 */
async function* chunksOf({ body }: Response, signal: AbortSignal): AsyncGenerator<Uint8Array, void> {
  if (!body) return;
  const reader = body.getReader();
  const cancel = () => void reader.cancel().catch(() => {});
  signal.addEventListener("abort", cancel);
  try {
    for (let size = 0; !signal.aborted;) {
      const { value } = await reader.read().catch((error: unknown) => Promise.reject(new CutShortError(error)));
      if (!value) break;
      ensure((size += value.length) <= ANSWER_BYTES_MAX, "its answer is too long");
      yield value;
    }
    if (signal.aborted) throw new CutShortError(signal.reason);
  } finally {
    signal.removeEventListener("abort", cancel);
    cancel();
  }
}

/** Calls `flowing` after each piece. */
async function readBounded(response: Response, signal: AbortSignal, flowing?: () => void): Promise<Uint8Array> {
  const claimed = Number(response.headers.get("Content-Length"));
  let [bytes, size] = [new Uint8Array(claimed > 0 ? Math.min(Math.floor(claimed), RESERVED_BYTES_MAX) : 0), 0];
  for await (const chunk of chunksOf(response, signal)) {
    if (size + chunk.length > bytes.length) bytes = concatBytes(bytes, new Uint8Array(size + chunk.length));
    bytes.set(chunk, size);
    if ((size % PIECE_BYTES) + chunk.length >= PIECE_BYTES) flowing?.();
    size += chunk.length;
  }
  return bytes.subarray(0, size);
}
