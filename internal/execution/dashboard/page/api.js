// Calls to the node's public API.

const timeoutMs = 8000;

/** Returns the answer, or throws an error that has the problem's code if the node refused. A question too long for a URL is posted. */
export async function get(path, question) {
  const posted = question && {
    method: "POST",
    body: JSON.stringify(question),
    headers: { "Content-Type": "application/json" },
  };
  const response = await fetch(path, { ...posted, signal: AbortSignal.timeout(timeoutMs) }).catch(() => {
    throw new Error("the node is not answering");
  });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.detail), { code: answer.code });
  return answer;
}

/** Is get for a caller to whom some refusals are an answer. It returns undefined for those. */
export const find = (path, ...codes) =>
  get(path).catch((error) => (codes.includes(error.code) ? undefined : Promise.reject(error)));

/** Returns what a node says of itself. A node that is out of touch has no tree of blocks. */
export async function observe(url, withTree) {
  try {
    const [status, handoff, tree] = await Promise.all([
      get(`${url}/v1/status`),
      get(`${url}/v1/handoff`),
      withTree && get(`${url}/v1/tree`).catch(() => undefined),
    ]);
    return { url, status, handoff, blocks: tree?.blocks ?? [] };
  } catch {
    return { url, down: true, blocks: [] };
  }
}

/** Wraps a task that is called at every poll, so that it runs only once in a while unless it fails. */
export function every(ms, task) {
  let doneAt = -Infinity;
  return async (...args) => {
    if (performance.now() - doneAt < ms) return;
    await task(...args);
    doneAt = performance.now();
  };
}
