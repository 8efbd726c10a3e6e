import { createParser, type EventSourceMessage } from "eventsource-parser";
import { decodeAddress } from "./address.js";
import type { Feed, FeedEntry, Problem } from "./api.js";
import { ensure, hasCode, HistoryMissingError, NodeError, type UnavailableError } from "./errors.js";
import type { Node } from "./node.js";
import { Round, type Nodes } from "./nodes.js";
import { Deadline, pause, RETRY_PAUSE_MS } from "./time.js";

/** Two of a node's heartbeats, and a little more. */
const SILENCE_MS_MAX = 35_000;

export interface FollowOptions {
  /** The `cursor` of the last entry that was handled, from any node, or `now`. Defaults to the beginning. */
  cursor?: string;
  /** Aborting ends the loop, without an error. */
  signal?: AbortSignal;
  /** Is told whenever every node has been tried and the feed is held up. Following goes on. */
  onStall?: (why: UnavailableError) => void;
}

function feedPath(address: string, cursor: string): string {
  return `/v1/accounts/${address}/transfers${cursor && `?cursor=${encodeURIComponent(cursor)}`}`;
}

export async function* follow(nodes: Nodes, address: string, options: FollowOptions): AsyncGenerator<FeedEntry, void> {
  const { signal, onStall } = options;
  let cursor = options.cursor ?? "";
  decodeAddress(address);
  ensure(/^(|now|\d{1,19}-\d{1,9})$/.test(cursor), `"${cursor}" is not a cursor; give an entry's, or "now"`);

  for (; !signal?.aborted; await pause(RETRY_PAUSE_MS, signal)) {
    const round = new Round();
    for await (const [node] of nodes.candidates(round, signal)) {
      try {
        // "Now" is fixed once, or each new connection would skip what became final since the last.
        if (cursor === "now") cursor = await feedEnd(node, address, signal);
        for await (const entry of stream(node, feedPath(address, cursor), signal)) {
          if (signal?.aborted) return;
          cursor = entry.cursor;
          yield entry;
        }
      } catch (error) {
        round.fail(node, error);
      }
    }
    const lacking = round.failures.filter(({ error }) => error instanceof HistoryMissingError).length;
    if (lacking > 0 && lacking + round.legacy === round.failures.length) throw new HistoryMissingError();
    if (!signal?.aborted) onStall?.(round.error);
  }
}

async function feedEnd(node: Node, address: string, signal?: AbortSignal): Promise<string> {
  try {
    return (await node.call<Feed>(feedPath(address, "now"), { signal })).next_cursor;
  } catch (error) {
    if (hasCode(error, "no_finality_yet")) return ""; // The feed is still empty, so its end is its beginning.
    throw error;
  }
}

/** Reads server-sent events until they break off. EventSource cannot change nodes, and Node 20 has none. */
async function* stream(node: Node, path: string, signal?: AbortSignal): AsyncGenerator<FeedEntry, never> {
  const silence = new Deadline(SILENCE_MS_MAX, signal);
  try {
    const { body } = await node.open(path, { headers: { Accept: "text/event-stream" }, signal: silence.signal });
    ensure(body, "it sent no feed");
    const reader = body.pipeThrough(new TextDecoderStream()).getReader();
    const events: EventSourceMessage[] = [];
    const parser = createParser({ onEvent: (event) => events.push(event) });
    for (; ; silence.reset(SILENCE_MS_MAX)) {
      const chunk = await reader.read();
      ensure(!chunk.done, "the feed was broken off");
      silence.reset(Infinity); // The caller's time over an entry is not the node's silence.
      parser.feed(chunk.value);
      for (const { event, data } of events.splice(0)) {
        if (event === "history_missing") throw new HistoryMissingError();
        if (event === "problem") throw new NodeError(JSON.parse(data) as Problem);
        if (event === undefined) yield JSON.parse(data) as FeedEntry;
      }
    }
  } finally {
    silence.end();
  }
}
