import type { Node } from "./node.js";

/** How long a node may take to begin its answer, before it is sent less. It allows 10 s for a body. */
const SLOW_UPLOAD_MS = 5000;
const WINDOW_MIN = 8;

/** A call that has its place in a node's window. */
export interface Upload<Member> {
  members: Member[];
  /** The node, with as much time as its calls have come to need. */
  callee: Node;
  /** Gives the place up, when the answer begins or the call is over. Only its first call counts. */
  end(answered: boolean): void;
  /** Gives the node's later calls more time, if the error is a timeout. */
  note(error: unknown): void;
}

interface Lane<Member> {
  callee: Node;
  window: number;
  flying: number;
  /** What each batch has yet to send, in the order in which they came. */
  waiting: { left: Member[]; allSent?: boolean; go: (count: number) => void }[];
}

/**
 * Shares the line among the calls of one `settleAll`. Bodies that are sent together arrive together, so on a slow
 * line all would come too late. Each node therefore has a window: how many transfers may be in calls that it has not
 * begun to answer. That grows with each quick answer, and shrinks with each slow one.
 * The windows are apart, so a node that stalls holds up only its own calls.
 */
export class Uplink<Member extends object> {
  readonly #lanes = new Map<Node, Lane<Member>>();
  readonly #sent = new WeakSet<Member>();

  constructor(
    readonly windowFirst: number,
    readonly windowMax: number,
    readonly fitInACall: (members: Member[]) => number = (members) => members.length,
  ) {}

  /** Yields the members that are still open, in parts, each as soon as the node may be sent it. */
  async *admit(node: Node, members: Member[], isOpen: (member: Member) => boolean): AsyncGenerator<Upload<Member>> {
    const lane = this.#lanes.get(node) ?? { callee: node, window: this.windowFirst, flying: 0, waiting: [] };
    this.#lanes.set(node, lane);
    for (let left = [...members]; left.length > 0; left = left.filter(isOpen)) {
      const count = await new Promise<number>((go) => {
        lane.waiting.push({ left, go });
        this.#serve(lane);
      });
      const upload = this.#upload(lane, count, left.splice(0, count).filter(isOpen));
      if (upload.members.length > 0) yield upload;
      else upload.end(false);
    }
  }

  /** Makes a call that needs no place in the window, to a node that has had an upload. A timeout gives later ones more time. */
  async call<Answer>(node: Node, call: (callee: Node) => Promise<Answer>): Promise<Answer> {
    const lane = this.#lanes.get(node)!;
    const { callee } = lane;
    return call(callee).catch((error: unknown) => (note(lane, callee, error), Promise.reject(error)));
  }

  /** What no node has been sent goes first, so that the line carries no transfer twice while others wait. */
  #serve(lane: Lane<Member>): void {
    const sent = (member: Member) => Number(this.#sent.has(member));
    const hasUnsent = (batch: Lane<Member>["waiting"][0]) => !(batch.allSent ||= batch.left.every(sent));
    for (let next; (next = lane.waiting.find(hasUnsent) ?? lane.waiting[0]);) {
      if (lane.flying + Math.min(next.left.length, lane.window) > lane.window) return;
      lane.waiting.splice(lane.waiting.indexOf(next), 1);
      const count = Math.min(this.fitInACall(next.left.sort((a, b) => sent(a) - sent(b))), lane.window);
      lane.flying += count;
      for (const member of next.left.slice(0, count)) this.#sent.add(member);
      next.go(count);
    }
  }

  #upload(lane: Lane<Member>, count: number, members: Member[]): Upload<Member> {
    const [beganMs, { callee }] = [performance.now(), lane];
    let ended = false;
    const end = (answered: boolean) => {
      if (ended) return;
      const tookMs = performance.now() - beganMs;
      if (tookMs >= SLOW_UPLOAD_MS) {
        lane.window = Math.max(WINDOW_MIN, Math.min(lane.window, Math.floor(members.length / (answered ? 2 : 4))));
      } else if (answered && tookMs < SLOW_UPLOAD_MS / 2) {
        lane.window = Math.min(lane.window + members.length, this.windowMax);
      }
      [ended, lane.flying] = [true, lane.flying - count];
      this.#serve(lane);
    };
    return { members, callee, end, note: (error) => note(lane, callee, error) };
  }
}

function note(lane: { callee: Node }, called: Node, error: unknown): void {
  const later = called.after(error);
  if (later.patienceMs > lane.callee.patienceMs) lane.callee = later;
}
