/** The least time between two calls to one node about one transfer. */
export const RETRY_PAUSE_MS = 250;
const LINGER_MS = 1000;
const TURN_MS = 20;

class TimeoutError extends Error {}

/** Whether a {@link Deadline}'s time was up, in this error or in its cause. */
export function timedOut(error: unknown): boolean {
  return error instanceof TimeoutError || (error instanceof Error && timedOut(error.cause));
}

/** A signal that aborts when its time is up or its parent aborts. Always {@link end} it. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly #parent: AbortSignal | undefined;
  readonly #follow = () => this.#controller.abort(this.#parent?.reason);
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly signal = this.#controller.signal;

  constructor(afterMs: number, parent?: AbortSignal) {
    this.#parent = parent;
    if (parent?.aborted) this.#follow();
    parent?.addEventListener("abort", this.#follow);
    this.reset(afterMs);
  }

  /** Resolves once the signal has aborted. */
  get passed(): Promise<unknown> {
    if (this.signal.aborted) return Promise.resolve();
    return new Promise((resolve) => this.signal.addEventListener("abort", resolve));
  }

  /** Ends it in a moment. Aborting a call closes its connection, so those that lost a race get time to finish. */
  linger(): void {
    this.#parent?.removeEventListener("abort", this.#follow);
    this.reset(LINGER_MS);
    this.#timer?.unref?.(); // Browsers have no such method, and no process to keep alive.
  }

  reset(afterMs: number): void {
    clearTimeout(this.#timer);
    // A timer given more than this fires at once.
    if (afterMs < 2 ** 31) {
      this.#timer = setTimeout(() => this.#controller.abort(new TimeoutError(`no answer in ${afterMs} ms`)), afterMs);
    }
  }

  /** Releases the timer, and any request that is still open. */
  end(): void {
    clearTimeout(this.#timer);
    this.#parent?.removeEventListener("abort", this.#follow);
    this.#controller.abort();
  }
}

/** Resolves after a time, or as soon as the signal aborts. */
export async function pause(ms: number, signal?: AbortSignal): Promise<void> {
  const deadline = new Deadline(ms, signal);
  await deadline.passed;
  deadline.end();
}

/** Waits for work that others may share. The signal ends only this wait, by throwing. */
export async function unlessAborted(work: Promise<unknown>, signal?: AbortSignal): Promise<void> {
  const wait = new Deadline(Infinity, signal);
  await Promise.race([work, wait.passed]).finally(() => wait.end());
  signal?.throwIfAborted();
}

let turnMs = 0;

/** Lets the rest of the process have a turn now and then. A long loop awaits it at each step. */
export function giveWay(): Promise<unknown> | undefined {
  if (performance.now() - turnMs < TURN_MS) return undefined;
  return pause(0).then(() => (turnMs = performance.now()));
}
