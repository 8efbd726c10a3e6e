// A stand-in for a node, which passes calls on to a real one, late or with its answers changed. Only commands are sent to it.
import http from "node:http";
import { parseJson, sleep } from "./recorder.js";

// lie(path, body) may change an answer's JSON in place. ask(path) gives the path that is really asked for, and spoil(path, bytes) an answer that is not JSON.
export async function standIn(node, { delayMs = 0, lie = () => {}, ask = (path) => path, spoil = (path, content) => content }) {
  const server = http.createServer(async (request, response) => {
    await sleep(delayMs);
    const onward = http.request(node.url + ask(request.url), { method: request.method, headers: { ...request.headers, "accept-encoding": "identity" } }, async (answer) => {
      const content = Buffer.concat(await answer.toArray().catch(() => []));
      const body = parseJson(content);
      if (body) lie(request.url, body);
      response.writeHead(answer.statusCode, { "content-type": answer.headers["content-type"] ?? "" }).end(body ? JSON.stringify(body) : spoil(request.url, content));
    });
    request.pipe(onward.on("error", () => response.destroy()));
  });
  await new Promise((listening) => server.listen(0, node.ip, listening));
  return { url: `http://${node.ip}:${server.address().port}`, close: () => (server.closeAllConnections(), server.close()) };
}
