import type { Claim } from "./gate.js";
import { post, type Request, Response } from "./http.js";

const MOST_MERGED = 1000;
const IN_FLIGHT = 2;

/** A hub that hangs holds up only the calls that were sent to it. */
const LONGEST_WAIT_MS = 50;

interface Body {
  writes: Claim[];
  reads: string[];
}

interface Caller {
  body: Body;
  resolve(response: Response): void;
  reject(error: unknown): void;
}

/** The calls to one path. */
interface Lane {
  waiting: Caller[];
  size: number;
  inFlight: number;
  timer?: NodeJS.Timeout;
}

/**
 * Sends the calls that are made to the gate at the same time as one. A call joins only a batch
 * that has yet to leave, so its verdict is never older than it.
 */
export class Merging {
  readonly #lanes = new Map<string, Lane>();

  constructor(private readonly send: (request: Request) => Promise<Response>) {}

  call(path: string, body: Body): Promise<Response> {
    const size = body.writes.length + body.reads.length;
    // A hub would refuse a whole batch for one malformed generation.
    if (
      size > MOST_MERGED ||
      !body.writes.every((one) => Number.isSafeInteger(one.generation) && one.generation >= 0)
    ) {
      return this.send(post(path, body));
    }
    const lane = this.#lanes.get(path) ?? { waiting: [], size: 0, inFlight: 0 };
    this.#lanes.set(path, lane);
    return new Promise((resolve, reject) => {
      lane.waiting.push({ body, resolve, reject });
      lane.size += size;
      if (lane.size >= MOST_MERGED) {
        void this.#flush(path, lane);
      } else if (lane.waiting.length === 1) {
        lane.timer = setTimeout(() => this.#flush(path, lane), LONGEST_WAIT_MS);
        this.#flushSoon(path, lane);
      }
    });
  }

  /** Callers that one answer has woken all ask again before this runs. */
  #flushSoon(path: string, lane: Lane): void {
    setImmediate(() => lane.inFlight < IN_FLIGHT && this.#flush(path, lane));
  }

  async #flush(path: string, lane: Lane): Promise<void> {
    const callers = lane.waiting.splice(0);
    if (callers.length === 0) return;
    clearTimeout(lane.timer);
    lane.size = 0;
    lane.inFlight++;
    const all = {
      writes: callers.flatMap(({ body }) => body.writes),
      reads: callers.flatMap(({ body }) => body.reads),
    };
    try {
      share(await this.send(post(path, all)), all, callers);
    } catch (error) {
      for (const caller of callers) caller.reject(error);
    }
    lane.inFlight--;
    this.#flushSoon(path, lane);
  }
}

function share(response: Response, all: Body, callers: Caller[]): void {
  if (callers.length === 1 || response.status !== 200) {
    for (const caller of callers) caller.resolve(response);
    return;
  }
  const answer = whole(response, all);
  for (const { body, resolve } of callers) {
    const own = answer && {
      ...answer,
      writes: answer.writes.splice(0, body.writes.length),
      reads: answer.reads.splice(0, body.reads.length),
    };
    resolve(new Response(200, Buffer.from(JSON.stringify(own))));
  }
}

/** Null unless it has something for every subject. */
function whole(response: Response, all: Body): { writes: unknown[]; reads: unknown[] } | null {
  try {
    const answer = response.json<{ writes: unknown[]; reads: unknown[] }>();
    const fits = (part: keyof Body) =>
      Array.isArray(answer[part]) && answer[part].length === all[part].length;
    return fits("writes") && fits("reads") ? answer : null;
  } catch {
    return null;
  }
}
