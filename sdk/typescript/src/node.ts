import type { Problem, Status } from "./api.js";
import { NodeError } from "./errors.js";
import { Deadline } from "./time.js";

/** How long a node has to answer, beyond any wait that it was asked for. */
const ANSWER_TIMEOUT_MS = 5000;
/** A status is kept briefly, so that a payment costs one call and a dead node is not asked by every payment. */
const SURVEY_LIFE_MS = 2000;

interface Call {
  signal?: AbortSignal;
  body?: string;
  waitMs?: number;
}

/** Makes single calls to one node. */
export class Node {
  readonly url: string;
  readonly #fetch: typeof fetch;
  #survey: { status: Promise<Status>; staleAtMs: number } | undefined;

  constructor(url: string, fetcher: typeof fetch) {
    if (!/^https?:\/\//.test(url)) throw new Error(`"${url}" is not a node's URL, which begins http:// or https://`);
    this.url = url.replace(/\/$/, "");
    this.#fetch = fetcher;
  }

  /** Returns a recent status. Callers share the call, so one's signal ends only its own wait. */
  status(signal?: AbortSignal): Promise<Status> {
    if (!this.#survey || performance.now() > this.#survey.staleAtMs) {
      const survey = { status: this.call<Status>("/v1/status"), staleAtMs: Infinity };
      const age = () => (survey.staleAtMs = performance.now() + SURVEY_LIFE_MS);
      survey.status.then(age, age);
      this.#survey = survey;
    }
    const { status } = this.#survey;
    return new Promise((resolve, reject) => {
      signal?.throwIfAborted();
      const abort = () => reject(signal?.reason);
      signal?.addEventListener("abort", abort);
      status.then(resolve, reject).finally(() => signal?.removeEventListener("abort", abort));
    });
  }

  async call<Answer>(path: string, { signal, body, waitMs = 0 }: Call = {}): Promise<Answer> {
    const deadline = new Deadline(waitMs + ANSWER_TIMEOUT_MS, signal);
    try {
      const response = await this.open(waitMs > 0 ? `${path}?wait=${Math.ceil(waitMs)}ms` : path, {
        signal: deadline.signal,
        ...(body !== undefined && { method: "POST", headers: { "Content-Type": "application/json" }, body }),
      });
      return (await response.json()) as Answer;
    } finally {
      deadline.end();
    }
  }

  /** Returns a response only if it is a success. */
  async open(path: string, request: RequestInit): Promise<Response> {
    const response = await this.#fetch.call(globalThis, this.url + path, request);
    if (response.ok) return response;
    const problem = (await response.json().catch(() => null)) as Problem | null;
    throw problem?.code ? new NodeError(problem) : new Error(`it answered ${response.status}, and not as a node would`);
  }
}
