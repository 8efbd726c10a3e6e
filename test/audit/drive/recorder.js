// The only way to a node. Whatever passes through here lands in the record; nothing here judges it.
import { execFile } from "node:child_process";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { sha256 } from "../protocol.js";

const ANSWER_TIMEOUT_MS = 5000;
const PAGE_EXCERPT_CHARS = 200;
const LARGE_BODY_CHARS = 20_000;

export function parseJson(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

// until polls for a truthy value, and gives up on the run if none comes.
export async function until(what, limitMs, poll) {
  for (const deadline = Date.now() + limitMs; Date.now() < deadline; await sleep(100)) {
    const value = await poll();
    if (value) return value;
  }
  throw new Error(`waited ${limitMs / 1000} s for ${what}`);
}

export class Recorder {
  events = [];
  #largeBodies = new Map();
  #agent = new http.Agent({ keepAlive: true });

  constructor(binary) {
    this.binary = binary;
  }

  note(type, fields) {
    const event = { type, at: Date.now(), ...fields };
    this.events.push(event);
    return event;
  }

  // call never throws: a call with no answer has no status. The node judged it between sent and at.
  call(node, path, { method = "GET", payload, waitMs = 0, accept, ...labels } = {}) {
    const sent = Date.now();
    const query = [...(labels.query ?? []), ...(waitMs ? [["wait", `${waitMs}ms`]] : [])];
    const url = node.url + path + (query.length > 0 ? `?${new URLSearchParams(query)}` : "");
    const headers = { ...(payload !== undefined && { "content-type": "application/json" }), ...(accept && { accept }) };
    return new Promise((resolve) => {
      const signal = AbortSignal.timeout(waitMs + ANSWER_TIMEOUT_MS);
      const request = http.request(url, { method, headers, signal, agent: this.#agent }, (response) => {
        readAnswer(response, labels.unrecorded ? parseJson : (text) => this.#parse(text)).then(resolve, (error) =>
          resolve({ error: error.code }),
        );
      });
      request.on("error", (error) => resolve({ error: error.code })).end(payload);
    }).then((answer) => this.note("call", { node: node.name, method, path, waitMs, sent, ...labels, ...answer }));
  }

  // Every node gives the same large blocks many times, and the record holds each once.
  #parse(text) {
    if (text.length < LARGE_BODY_CHARS) return parseJson(text);
    const digest = sha256(text).toString("hex");
    if (!this.#largeBodies.has(digest)) this.#largeBodies.set(digest, parseJson(text));
    return this.#largeBodies.get(digest);
  }

  // stream reads server-sent events for a while, and returns the id to resume from.
  async stream(node, path, lastId, forMs) {
    const headers = { accept: "text/event-stream", ...(lastId && { "last-event-id": lastId }) };
    let text = "";
    await new Promise((resolve) => {
      const request = http.get(node.url + path, { headers, signal: AbortSignal.timeout(forMs) }, (response) => {
        response
          .setEncoding("utf8")
          .on("data", (chunk) => (text += chunk))
          .on("error", resolve)
          .on("end", resolve);
      });
      request.on("error", resolve);
    });
    for (const fields of messagesIn(text)) {
      lastId = fields.id ?? lastId;
      if (fields.data && !fields.event) this.note("streamed", { node: node.name, path, entry: parseJson(fields.data) });
    }
    return lastId;
  }

  async command(args, expectedExit = 0) {
    return this.note("command", { args, expectedExit, ...(await this.execute(args)) });
  }

  execute(args) {
    return new Promise((resolve) => {
      execFile(this.binary, [...args, "--json"], { timeout: 90_000, maxBuffer: 1 << 26 }, (error, stdout, stderr) => {
        resolve({ exit: error ? error.code : 0, stderr, output: parseJson(stdout) });
      });
    });
  }
}

function messagesIn(stream) {
  const messages = stream.split("\n\n").slice(0, -1);
  return messages.map((message) => Object.fromEntries(message.split("\n").map((line) => line.split(/: ?(.*)/, 2))));
}

const isEvent = ({ data, event }) => data && !event;

function bodyOf(mediaType, content, parse) {
  if (mediaType === "application/octet-stream") return { base64: content.toString("base64") };
  const text = content.toString();
  if (mediaType !== "text/event-stream") return parse(text) ?? text.slice(0, PAGE_EXCERPT_CHARS);
  const messages = messagesIn(text);
  return {
    events: messages.filter(isEvent).map(({ data }) => parseJson(data)),
    problem: parseJson(messages.find(({ event }) => event === "problem")?.data),
    comments: messages.filter((fields) => "" in fields).length,
  };
}

// timesOfEvents returns when each of a stream's events had come whole.
function timesOfEvents(chunks, chunksAt) {
  let rest = "";
  return chunks.flatMap((chunk, i) => {
    const text = rest + chunk;
    rest = text.split("\n\n").at(-1);
    return messagesIn(text)
      .filter(isEvent)
      .map(() => chunksAt[i]);
  });
}

async function readAnswer(response, parse) {
  const [chunks, chunksAt] = [[], []];
  let firstAt;
  for await (const chunk of response) {
    chunks.push(chunk);
    chunksAt.push(Date.now());
    if (!firstAt && chunk.subarray(0, 5).toString() === "data:") firstAt = Date.now();
  }
  const mediaType = response.headers["content-type"]?.split(";")[0];
  return {
    status: response.statusCode,
    mediaType,
    firstAt,
    eventsAt: mediaType === "text/event-stream" ? timesOfEvents(chunks, chunksAt) : undefined,
    retryAfter: response.headers["retry-after"],
    body: bodyOf(mediaType, Buffer.concat(chunks), parse),
  };
}
