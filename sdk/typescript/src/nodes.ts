import type { Status } from "./api.js";
import { ensure, LegacyNodeError, UnavailableError, type Failure } from "./errors.js";
import { Node, type Survey } from "./node.js";
import { Deadline, pause, unlessAborted } from "./time.js";

/** How long the preferred node has to itself, before the others are asked too. A frozen node costs no more. */
export const HEDGE_DELAY_MS = 1500;
/** How long a node's status is waited for, if another node's has come. */
export const SURVEY_GRACE_MS = 250;

const upgraded = ({ status }: Survey) => (status?.rules === "legacy" ? undefined : status);

/** Chooses among a client's nodes. */
export class Nodes {
  readonly all: readonly Node[];
  /** The network file's chain, or else that of the first trusted node to answer. */
  chainId: string | undefined;
  /** Is given each status that a node of this chain sends. */
  onStatus: (status: Status) => void = () => {};
  readonly #trusted: boolean;
  /** The node that succeeded last, and so is asked first. */
  #preferred = 0;
  readonly #hasValidators: boolean;
  #handedOff = false;

  constructor(
    urls: readonly string[],
    chainId: string | undefined,
    trusted: boolean,
    fetcher: typeof fetch,
    hasValidators = false,
  ) {
    ensure(urls.length > 0, "a client needs the URL of at least one node");
    const written = { height: 0 };
    this.all = urls.map((url) => new Node(url, fetcher, written));
    this.chainId = chainId;
    this.#trusted = trusted;
    this.#hasValidators = hasValidators;
  }

  /** Some node has said that mining has ended. */
  get handedOff(): boolean {
    return this.#handedOff;
  }

  /** There may be a shadow chain. */
  get mayHaveHandedOff(): boolean {
    return this.#hasValidators || this.#handedOff;
  }

  get inOrder(): Node[] {
    return [...this.all.slice(this.#preferred), ...this.all.slice(0, this.#preferred)];
  }

  /** How many have lately said `busy`. */
  get busyCount(): number {
    return this.all.filter((node) => node.refusals.busy).length;
  }

  prefer(node: Node): void {
    this.#preferred = this.all.indexOf(node);
  }

  /**
   * Returns a node's status, or throws why the node is of no use. Legacy nodes are used only if all are
   * legacy: a merchant who has not upgraded must still be able to pay, but their head may be a shadow chain's.
   * A node that does not answer counts as upgraded once there may be such a chain.
   */
  async usable(node: Node, signal?: AbortSignal): Promise<Status> {
    const survey = this.#survey(node);
    await unlessAborted(survey.done, signal);
    if (!survey.status) throw survey.error;
    if (survey.status.rules !== "legacy") return survey.status;
    const surveys = (await this.#surveyAll(0, signal)).map(({ survey }) => survey);
    signal?.throwIfAborted();
    if (surveys.some((other) => (other.status ? upgraded(other) : this.mayHaveHandedOff))) throw new LegacyNodeError();
    return survey.status;
  }

  /** When a node was asked for a status that has yet to come, or else now. */
  silentSinceMs(node: Node): number {
    const { beganMs, endedMs } = this.#survey(node);
    return endedMs === undefined ? beganMs : performance.now();
  }

  /** Waits for one upgraded node's status, until {@link HEDGE_DELAY_MS} after it was asked for. */
  async timelyStatus(node: Node, signal?: AbortSignal): Promise<Status | undefined> {
    const survey = this.#survey(node);
    const wait = new Deadline(Math.max(0, survey.beganMs + HEDGE_DELAY_MS - performance.now()), signal);
    await Promise.race([survey.done, wait.passed]).finally(() => wait.end());
    return upgraded(survey);
  }

  /**
   * Surveys all the nodes at once, and returns them best first: upgraded, syncing, legacy, and the rest.
   * Only the upgraded ones that answered promptly come with a status.
   */
  async ranked(signal?: AbortSignal, graceMs = SURVEY_GRACE_MS): Promise<{ node: Node; status: Status | undefined }[]> {
    const rank = (survey: Survey) => (!survey.status ? 3 : !upgraded(survey) ? 2 : survey.status.syncing ? 1 : 0);
    return (await this.#surveyAll(graceMs, signal))
      .sort((a, b) => rank(a.survey) - rank(b.survey))
      .map(({ node, survey }) => ({ node, status: upgraded(survey) }));
  }

  /**
   * Returns when all the surveys are over, or an upgraded node has answered and the rest have had their grace.
   * While there can be no shadow chain, a legacy node's answer leaves the rest {@link HEDGE_DELAY_MS}.
   */
  async #surveyAll(graceMs: number, signal?: AbortSignal): Promise<{ node: Node; survey: Survey }[]> {
    const surveys = this.inOrder.map((node) => ({ node, survey: this.#survey(node) }));
    while (!signal?.aborted) {
      const legacyWillDo = !this.mayHaveHandedOff && surveys.some(({ survey }) => survey.status);
      const waitMs = surveys.some(({ survey }) => upgraded(survey))
        ? graceMs
        : legacyWillDo
          ? HEDGE_DELAY_MS
          : Infinity;
      const lateMs = performance.now() - waitMs;
      const awaited = surveys.find(({ survey }) => survey.endedMs === undefined && survey.beganMs > lateMs);
      if (!awaited) break;
      await Promise.race([awaited.survey.done, pause(SURVEY_GRACE_MS / 5)]);
    }
    return surveys;
  }

  /**
   * Returns the first attempt that succeeds, or throws an {@link UnavailableError}. The best node is tried
   * alone, and all the others at once when it fails or has had its time.
   */
  async any<Answer>(
    attempt: (node: Node, signal: AbortSignal, status: Status) => Promise<Answer>,
    signal?: AbortSignal,
  ): Promise<Answer> {
    const ranked = await this.ranked(signal);
    const calls = new Deadline(Infinity, signal);
    const head = new Deadline(HEDGE_DELAY_MS, signal);
    const failures: Failure[] = [];
    let over = false;
    const attempts = ranked.map(async ({ node }, place) => {
      try {
        if (place > 0) await head.passed;
        ensure(!over, "it was not needed");
        const answer = await attempt(node, calls.signal, await this.usable(node, calls.signal));
        if (!over) this.prefer(node);
        over = true;
        return answer;
      } catch (error) {
        failures.push({ url: node.url, error });
        throw error;
      } finally {
        head.end();
      }
    });
    try {
      return await Promise.any(attempts);
    } catch {
      throw new UnavailableError(failures);
    } finally {
      calls.linger();
    }
  }

  /**
   * Tries all the usable nodes at once, for an answer that can be true and yet not the whole truth. It returns
   * those that come within `graceMs` of the first, or throws an {@link UnavailableError}.
   */
  every<Answer>(
    attempt: (node: Node, signal: AbortSignal) => Promise<Answer>,
    graceMs: number,
    signal?: AbortSignal,
  ): Promise<Answer[]> {
    return this.each((node, signal) => this.usable(node, signal).then(() => attempt(node, signal)), graceMs, signal);
  }

  /** As {@link every}, for a caller that sees for itself whether a node is usable. */
  async each<Answer>(
    attempt: (node: Node, signal: AbortSignal) => Promise<Answer>,
    graceMs: number,
    signal?: AbortSignal,
  ): Promise<Answer[]> {
    const calls = new Deadline(Infinity, signal);
    const [answers, failures]: [Answer[], Failure[]] = [[], []];
    const attempts = this.all.map(async (node) => {
      try {
        if (answers.push(await attempt(node, calls.signal)) === 1) calls.reset(graceMs);
      } catch (error) {
        failures.push({ url: node.url, error });
      }
    });
    await Promise.all(attempts);
    calls.end();
    if (answers.length === 0) throw new UnavailableError(failures);
    return answers;
  }

  #survey(node: Node): Survey {
    return node.survey((status) => {
      ensure(typeof status?.chain_id === "string", "its status is not a node's");
      if (this.#trusted) this.chainId ??= status.chain_id;
      const wanted = this.chainId ?? status.chain_id;
      ensure(status.chain_id === wanted, `it follows chain ${status.chain_id}, not ${wanted}`);
      this.#handedOff ||= status.phase === "handoff" || status.phase === "staked";
      this.onStatus(status);
      return status;
    });
  }
}
