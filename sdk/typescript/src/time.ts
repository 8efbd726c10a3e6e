/** The pause between rounds of asking every node. */
export const RETRY_PAUSE_MS = 250;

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

  reset(afterMs: number): void {
    clearTimeout(this.#timer);
    // A timer given more than this fires at once.
    if (afterMs < 2 ** 31) {
      this.#timer = setTimeout(() => this.#controller.abort(new Error(`no answer in ${afterMs} ms`)), afterMs);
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
  if (!deadline.signal.aborted) await new Promise((resolve) => deadline.signal.addEventListener("abort", resolve));
  deadline.end();
}
