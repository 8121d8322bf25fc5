import type { Subject } from "./authority.js";
import { Problem, Unavailable } from "./errors.js";
import { post, Transport } from "./http.js";
import { checked, segment } from "./ids.js";

export interface Claim {
  subject: string;
  generation: number;
}

export interface Verdict {
  accepted: boolean;
  reason: string | null;
  expected_generation: number;
}

/** Asks whichever hub answers. No answer may be kept for a later write or read. */
export class Gate {
  readonly #path: string;
  readonly #hubs: string[];
  readonly #transport: Transport;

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

  /** Takes up to 10,000 writes and reads together. */
  async judge(
    writes: readonly Claim[],
    reads: readonly string[] = [],
  ): Promise<{ writes: Verdict[]; reads: Subject[] }> {
    const body = {
      writes: writes.map(({ subject, generation }) => ({ subject: checked(subject), generation })),
      reads: reads.map(checked),
    };
    const response = await this.#transport.call(() => this.#hubs, post(this.#path, body));
    try {
      const answer = response.json<{ writes: Verdict[]; reads: Subject[] }>();
      if (
        answer.writes.length === writes.length &&
        answer.reads.length === reads.length &&
        answer.writes.every((verdict) => typeof verdict.accepted === "boolean") &&
        answer.reads.every((subject) => typeof subject.erased === "boolean")
      ) {
        return answer;
      }
    } catch (error) {
      if (error instanceof Problem) throw error;
    }
    throw new Unavailable("The gate's answer is malformed");
  }
}
