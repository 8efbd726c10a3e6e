import { concatBytes } from "@noble/hashes/utils.js";
import type { Problem, Status } from "./api.js";
import { ensure, NodeError } from "./errors.js";
import { Deadline } from "./time.js";

/** How long a node has to answer, beyond any wait that it was asked for. */
export const ANSWER_TIMEOUT_MS = 5000;
const ANSWER_BYTES_MAX = 16 << 20;
/** Twice what a full block has. An item of two bytes can become an object of a hundred. */
const ANSWER_ITEMS_MAX = 1 << 18;
const [COMMA, BRACKET, BRACE] = [0x2c, 0x5b, 0x7b];
/** A status is kept briefly, so that payments do not each ask for it. */
const SURVEY_LIFE_MS = 2000;

interface Call {
  signal?: AbortSignal;
  body?: string;
  waitMs?: number;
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
  readonly url: string;
  readonly #fetch: typeof fetch;
  #survey: Survey | undefined;

  constructor(url: string, fetcher: typeof fetch) {
    if (!/^https?:\/\//.test(url)) throw new Error(`"${url}" is not a node's URL, which begins http:// or https://`);
    this.url = url.replace(/\/$/, "");
    this.#fetch = fetcher;
  }

  /** Returns a recent survey, which may still be under way. `check` throws for a status that is of no use. */
  survey(check: (status: Status) => Status): Survey {
    if (!this.#survey || performance.now() > (this.#survey.endedMs ?? Infinity) + SURVEY_LIFE_MS) {
      this.#survey = new Survey(this.call<Status>("/v1/status").then(check));
    }
    return this.#survey;
  }

  async call<Answer>(path: string, { signal, body, waitMs = 0 }: Call = {}): Promise<Answer> {
    if (waitMs > 0) path += `${path.includes("?") ? "&" : "?"}wait=${Math.ceil(waitMs)}ms`;
    return parse(await this.fetch(path, waitMs + ANSWER_TIMEOUT_MS, signal, body)) as Answer;
  }

  /** Returns the body of a successful answer. It reads every answer to its end, which keeps the connection. */
  async fetch(path: string, timeoutMs: number, signal?: AbortSignal, body?: string): Promise<Uint8Array> {
    const deadline = new Deadline(timeoutMs, signal);
    try {
      return await readBounded(await this.#open(path, "*/*", deadline.signal, body));
    } finally {
      deadline.end();
    }
  }

  /** Posts a body, and yields the text of the server-sent events that answer it, as it comes. */
  async *stream(path: string, timeoutMs: number, signal: AbortSignal, body: string): AsyncGenerator<string, void> {
    const deadline = new Deadline(timeoutMs, signal);
    try {
      const reader = (await this.#open(path, "text/event-stream", deadline.signal, body)).body?.getReader();
      const decoder = new TextDecoder();
      for (let chunk, size = 0; (chunk = (await reader?.read())?.value);) {
        ensure((size += chunk.length) <= ANSWER_BYTES_MAX, "its answer is too long");
        yield decoder.decode(chunk, { stream: true });
      }
    } finally {
      deadline.end();
    }
  }

  async #open(path: string, accept: string, signal: AbortSignal, body?: string): Promise<Response> {
    const headers = { Accept: accept, "Content-Type": "application/json" };
    const response = await this.#fetch.call(globalThis, this.url + path, {
      signal,
      // A node never redirects, and a hostile one must not aim our calls at the merchant's own network.
      redirect: "error",
      ...(body !== undefined && { method: "POST", headers, body }),
    });
    if (response.ok) return response;
    throw refusalOf(response.status, await readBounded(response));
  }
}

function parse(bytes: Uint8Array): unknown {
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

async function readBounded({ body }: Response): Promise<Uint8Array> {
  const reader = body?.getReader();
  let [bytes, size] = [new Uint8Array(0), 0];
  for (let chunk; (chunk = (await reader?.read())?.value); size += chunk.length) {
    ensure(size + chunk.length <= ANSWER_BYTES_MAX, "its answer is too long");
    if (size + chunk.length > bytes.length) bytes = concatBytes(bytes, new Uint8Array(size + chunk.length));
    bytes.set(chunk, size);
  }
  return bytes.subarray(0, size);
}
