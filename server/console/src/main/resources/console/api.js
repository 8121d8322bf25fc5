import { inOperatorsWords } from "./problems.js";

const TOKEN_KEY = "cenotaph.token";
const TIMEOUT_MS = 60_000;
const REPORT_TIMEOUT_MS = 30 * 60_000;
const MOST_UNANSWERED = 100;
/** Refusals that are the outcome of a call, and not just of one sending. */
const JUDGED = [409, 423];

/** The token lasts as long as the tab, and is only ever sent as a header. */
export const session = {
  token: () => sessionStorage.getItem(TOKEN_KEY),
  start: (token) => sessionStorage.setItem(TOKEN_KEY, token),
  end: () => sessionStorage.removeItem(TOKEN_KEY),
};

export class ApiError extends Error {
  /** The status is 0 if there was no answer. */
  constructor(status, problem) {
    super(inOperatorsWords(problem));
    this.status = status;
    this.problem = problem;
  }
}

/** A change may or may not have taken effect. */
export class UnknownOutcome extends Error {
  constructor(message, path, body) {
    super(message);
    const about = body?.subject ?? body?.name;
    this.call = about ? `${path}, for ${about}` : path;
  }
}

/** @returns {never} */
function noAnswer() {
  throw new ApiError(0, {
    detail: "This authority node did not answer. The others serve the same console.",
  });
}

/** Resolves to the whole body of a successful answer. */
export async function request(method, path, body, headers) {
  const response = await fetch(path, {
    method,
    headers: { Authorization: `Bearer ${session.token()}`, ...headers },
    body: body === undefined || body instanceof Blob ? body : JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(path.startsWith("/v1/reports/") ? REPORT_TIMEOUT_MS : TIMEOUT_MS),
  }).catch(noAnswer);
  if (response.ok) return response.blob().catch(noAnswer);
  if (response.status === 401) dispatchEvent(new Event("token-refused"));
  throw new ApiError(
    response.status,
    await response.json().catch(() => ({ detail: `HTTP ${response.status}` })),
  );
}

const json = async (answer) => JSON.parse(await (await answer).text());

/** @type {<P extends string>(path: P, query?: object) => Promise<Answer<"get", P>>} */
export const get = (path, query) => json(request("GET", path + queryString(query)));

/**
 * For a call that has a body and changes nothing.
 *
 * @type {<P extends string>(path: P, body: object, query?: object) => Promise<Answer<"post", P>>}
 */
export const ask = (path, body, query) => json(request("POST", path + queryString(query), body));

export const randomKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

/**
 * One decision of the operator's. The function that is returned sends it, and it takes effect at
 * most once however often that is called. Only after a refusal does it make a new call.
 *
 * @template {string} P
 * @param {P} path
 * @returns {() => Promise<Answer<"post", P>>}
 */
export function call(path, body) {
  let key = null;
  let mayHaveLanded = false;
  return async () => {
    key ??= randomKey();
    try {
      return await json(
        request("POST", path, body, { "Idempotency-Key": key, Prefer: "respond-async" }),
      );
    } catch (error) {
      if (JUDGED.includes(error.status)) [key, mayHaveLanded] = [null, false];
      else mayHaveLanded ||= !(error.status >= 400 && error.status < 500);
      throw mayHaveLanded ? new UnknownOutcome(error.message, path, body) : error;
    }
  };
}

/** The calls of `change` whose outcome is not known, oldest first. */
const unanswered = new Map();

/**
 * A change that must not be made twice. Asking for it again is the same call until it is answered,
 * unless that comes from another `occasion`, such as a new preview.
 *
 * @template {string} P
 * @param {P} path
 * @returns {Promise<Answer<"post", P>>}
 */
export async function change(path, body, occasion = "") {
  const name = JSON.stringify([session.token(), path, body, occasion]);
  const send = unanswered.get(name) ?? call(path, body);
  unanswered.set(name, send);
  if (unanswered.size > MOST_UNANSWERED) unanswered.delete(unanswered.keys().next().value);
  try {
    const answer = await send();
    unanswered.delete(name);
    return answer;
  } catch (error) {
    if (!(error instanceof UnknownOutcome)) unanswered.delete(name);
    throw error;
  }
}

/**
 * A change that only sets something, where each press is a new decision.
 *
 * @type {<P extends string>(path: P, body?: object) => Promise<Answer<"post", P>>}
 */
export const order = (path, body) => call(path, body)();

/** Leaves out empty values, and is empty itself if all are. */
export function queryString(query = {}) {
  const pairs = Object.entries(query).flatMap(([name, value]) =>
    [value].flat().map((one) => [name, one]),
  );
  const text = new URLSearchParams(pairs.filter(([, value]) => value)).toString();
  return text && `?${text}`;
}

/**
 * Gives a function that reads a list from a cursor. It reads on past short and empty pages, until it
 * has `limit` items or the list ends.
 *
 * @template {string} P
 * @param {P} path
 * @returns {Source<Item<P>>}
 */
export function listing(path, query) {
  return async (cursor, limit, signal) => {
    const items = [];
    let next = cursor;
    do {
      /** @type {any} */
      const part = await get(path, { ...query, cursor: next, limit: limit - items.length });
      items.push(...part.items);
      next = part.next;
    } while (next && items.length < limit && !signal.aborted);
    return { items, next };
  };
}

export function* chunks(items, size) {
  for (let i = 0; i < items.length; i += size) yield items.slice(i, i + size);
}
