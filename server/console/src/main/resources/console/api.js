const TOKEN_KEY = "cenotaph.token";
const TIMEOUT_MS = 60_000;
const REPEAT_MS = 600_000;
/** Calls that have a body and change nothing. */
const READS = /^\/v1\/(csv|previews)\b/;

/** The token lasts as long as the tab, and is only ever sent as a header. */
export const session = {
  token: () => sessionStorage.getItem(TOKEN_KEY),
  start: (token) => sessionStorage.setItem(TOKEN_KEY, token),
  end: () => sessionStorage.removeItem(TOKEN_KEY),
};

export class ApiError extends Error {
  /** The status is 0 if there was no answer. */
  constructor(status, problem) {
    super(problem.detail);
    this.status = status;
    this.problem = problem;
  }
}

/** The last change, if its outcome is unknown. Asking for it again is the same call. */
let unanswered = null;

function callOf(path, text) {
  const again =
    unanswered?.path === path && unanswered.text === text && Date.now() < unanswered.until;
  if (again) return unanswered;
  const key = crypto.getRandomValues(new Uint32Array(4)).join("-");
  return { path, text, key, until: Date.now() + REPEAT_MS };
}

export async function request(method, path, body) {
  const text = body === undefined || body instanceof Blob ? body : JSON.stringify(body);
  const call = method === "POST" && !READS.test(path) ? callOf(path, text) : null;
  if (call) unanswered = call;
  const response = await fetch(path, {
    method,
    headers: {
      Authorization: `Bearer ${session.token()}`,
      ...(call && { "Idempotency-Key": call.key }),
    },
    body: text,
    cache: "no-store",
    signal: AbortSignal.timeout(TIMEOUT_MS),
  }).catch(() => {
    throw new ApiError(0, {
      detail: "This authority node did not answer. The others serve the same console.",
    });
  });
  if (unanswered === call && response.status < 500) unanswered = null;
  if (response.ok) return response;
  if (response.status === 401) dispatchEvent(new Event("token-refused"));
  throw new ApiError(
    response.status,
    await response.json().catch(() => ({ detail: `HTTP ${response.status}` })),
  );
}

export const get = async (path, query) => (await request("GET", path + queryString(query))).json();
export const post = async (path, body) => (await request("POST", path, body)).json();

/** Leaves out empty values, and is empty itself if all are. */
export function queryString(query = {}) {
  const text = new URLSearchParams(Object.entries(query).filter(([, value]) => value)).toString();
  return text && `?${text}`;
}

/** Reads on past short and empty pages, until it has `limit` items or the list ends. */
export async function page(path, query, limit, signal) {
  const items = [];
  let next = query.cursor;
  do {
    const part = await get(path, { ...query, cursor: next, limit: limit - items.length });
    items.push(...part.items);
    next = part.next;
  } while (next && items.length < limit && !signal.aborted);
  return { items, next };
}

export function* chunks(items, size) {
  for (let i = 0; i < items.length; i += size) yield items.slice(i, i + size);
}
