import type { Subject } from "./authority.js";
import { Problem, Unavailable } from "./errors.js";
import { post, Transport } from "./http.js";
import { checked, segment } from "./ids.js";

const MOST_UNANSWERED = 10_000;

export interface Claim {
  subject: string;
  generation: number;
}

export interface Verdict {
  accepted: boolean;
  reason: string | null;
  expected_generation: number;

  /** Rows under a lower guard may be the live subject's, and must not be deleted. */
  undated?: boolean;
}

export interface ReadVerdict extends Subject {
  /** Rows under a lower guard may be the live subject's, and must not be hidden. */
  undated?: boolean;
}

/** Asks whichever hub answers. No answer may be kept for a later write or read. */
export class Gate {
  readonly #path: string;
  readonly #hubs: string[];
  readonly #transport: Transport;
  #unanswered: Claim[] = [];

  constructor(
    service: string,
    hubs: readonly string[],
    token: string,
    { caPem, timeoutMs = 30_000 }: { caPem?: string; timeoutMs?: number } = {},
  ) {
    const first = Math.floor(Math.random() * hubs.length);
    this.#path = `/v1/stores/${segment(service)}/gate`;
    this.#hubs = [...hubs.slice(first), ...hubs.slice(0, first)];
    this.#transport = new Transport(token, caPem, timeoutMs);
  }

  /**
   * Takes up to 10,000 writes and reads together. `undated` says that the caller deletes no undated
   * rows, or that it has found some.
   */
  async judge(
    writes: readonly Claim[],
    reads: readonly string[] = [],
    undated?: "spared" | "found",
  ): Promise<{ writes: Verdict[]; reads: ReadVerdict[] }> {
    const body = {
      writes: writes.map(({ subject, generation }) => ({ subject: checked(subject), generation })),
      reads: reads.map(checked),
    };
    const path = undated ? `${this.#path}?undated=${undated}` : this.#path;
    const response = await this.#send(path, body);
    if (this.#unanswered.length > 0) {
      const late = { writes: this.#unanswered.splice(0) };
      void this.#send(`${this.#path}?unanswered=true`, late).catch(() => {});
    }
    try {
      const answer = response.json<{ writes: Verdict[]; reads: ReadVerdict[] }>();
      if (
        answer.writes.length === writes.length &&
        answer.reads.length === reads.length &&
        answer.writes.every((verdict) => typeof verdict.accepted === "boolean") &&
        answer.reads.every((subject) => typeof subject.erased === "boolean")
      ) {
        // A hub of release 0.4.0 does not say, so it vouches for no row's age.
        for (const verdict of [...answer.writes, ...answer.reads]) verdict.undated ??= true;
        return answer;
      }
    } catch (error) {
      if (error instanceof Problem) throw error;
    }
    throw new Unavailable("The gate's answer is malformed");
  }

  /** Keeps the writes that get no verdict, to be put on record once a hub answers. */
  async #send(path: string, body: { writes: Claim[] }) {
    try {
      return await this.#transport.call(() => this.#hubs, post(path, body));
    } catch (error) {
      if (error instanceof Unavailable) {
        this.#unanswered = this.#unanswered.concat(body.writes).slice(-MOST_UNANSWERED);
      }
      throw error;
    }
  }
}
