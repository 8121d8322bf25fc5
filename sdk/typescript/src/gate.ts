import type { Subject } from "./authority.js";
import { Problem, Unavailable } from "./errors.js";
import { post, Transport } from "./http.js";
import { checked, segment } from "./ids.js";
import { Merging } from "./merging.js";

const MOST_UNANSWERED = 10_000;

/** Fewer gain more by sharing a call with others. */
const LEAST_SCREENED = 64;
const HASTE_MS = 1000;
const REST_MS = 10_000;
const NO_SUCH_STORE = 404;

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

export interface Answer {
  writes: Verdict[];
  reads: ReadVerdict[];
  stamp?: number;
  closed?: string;
}

/** Where the subjects of a Kafka store's records stand. */
export interface Screened {
  generations: number[];

  /** These two go into each record that is sent. */
  stamp: number;
  closed: string;
}

interface ScreenAnswer extends Omit<Screened, "generations"> {
  subjects: number;
  fenced: { index: number; generation: number }[];
}

/** A hub's word on a database. */
interface Vouch {
  vouched: boolean;
  /** For the next question. Null if no guards would do. */
  needs: number | null;
  /** The only one that may be trusted, if the hubs know its name. */
  server?: string | null;
}

type Keep = (writes: readonly Claim[]) => Promise<boolean>;

/** A refused write. With a unique `id` it is audited once, however often it is handed in. */
type Refusal = Claim & { id?: string };

/** Asks whichever hub answers. No answer may be kept for a later write or read. */
export class Gate {
  readonly #path: string;
  readonly #hubs: string[];
  readonly #transport: Transport;
  readonly #merging = new Merging((request) => this.#transport.call(() => this.#hubs, request));
  #unanswered: Refusal[] = [];
  #restUntil = 0;
  #hastyHubs: string[];

  constructor(
    service: string,
    hubs: readonly string[],
    token: string,
    { caPem, timeoutMs = 30_000 }: { caPem?: string; timeoutMs?: number } = {},
  ) {
    const first = Math.floor(Math.random() * hubs.length);
    this.#path = `/v1/stores/${segment(service)}/gate`;
    this.#hubs = [...hubs.slice(first), ...hubs.slice(0, first)];
    this.#hastyHubs = this.#hubs;
    this.#transport = new Transport(token, caPem, timeoutMs);
  }

  /**
   * Takes up to 10,000 writes and reads together. `undated` says that the caller deletes no undated
   * rows, or that it has found some. If no hub answers, the writes wait in memory for their audit
   * events, unless `keep` has saved them.
   */
  async judge(
    writes: readonly Claim[],
    reads: readonly string[] = [],
    undated?: "spared" | "found",
    keep?: Keep,
  ): Promise<Answer> {
    const body = {
      writes: writes.map(({ subject, generation }) => ({ subject: checked(subject), generation })),
      reads: reads.map(checked),
    };
    const path = undated ? `${this.#path}?undated=${undated}` : this.#path;
    const response = await this.#send(path, body, keep);
    this.handIn();
    try {
      const answer = response.json<Answer>();
      if (
        answer.writes.length === writes.length &&
        answer.reads.length === reads.length &&
        answer.writes.every((verdict) => typeof verdict.accepted === "boolean") &&
        answer.reads.every((subject) => typeof subject.erased === "boolean")
      ) {
        // Only an explicit false lets old rows be deleted.
        for (const verdict of [...answer.writes, ...answer.reads]) verdict.undated ??= true;
        return answer;
      }
    } catch (error) {
      if (error instanceof Problem) throw error;
    }
    throw new Unavailable("The gate's answer is malformed");
  }

  /** Takes 1 to 10,000 subjects of a Kafka store. It refuses nothing, and so audits nothing. */
  async screen(subjects: readonly string[]): Promise<Screened> {
    if (subjects.length < LEAST_SCREENED) {
      const { reads, stamp = 0, closed } = await this.judge([], subjects);
      if (!closed) throw new RangeError("The gate gives no stamps for this store. Is it Kafka's?");
      return { generations: reads.map((read) => read.generation), stamp, closed };
    }
    const body = { subjects: subjects.map(checked).join(" ") };
    const request = post(this.#path.replace(/gate$/, "screen"), body);
    const response = await this.#transport.call(() => this.#hubs, request);
    this.handIn();
    try {
      const { fenced, stamp, closed, subjects: count } = response.json<ScreenAnswer>();
      const generations = subjects.map(() => 1);
      for (const { index, generation } of fenced) generations[index] = generation;
      if (count === subjects.length) return { generations, stamp, closed };
    } catch (error) {
      if (error instanceof Problem) throw error;
    }
    throw new Unavailable("The gate's answer is malformed");
  }

  /** Puts writes that got no verdict on record. */
  async record(writes: readonly Refusal[]): Promise<void> {
    const request = post(`${this.#path}?unanswered=true`, { writes });
    const response = await this.#transport.call(() => this.#hubs, request);
    // A malformed batch would never pass, and would hold up the others.
    if (response.status !== 400) response.ok();
  }

  /** Puts the writes that wait in memory on record, in the background. */
  handIn(): void {
    if (this.#unanswered.length > 0) {
      const late = this.#unanswered.splice(0);
      this.record(late).catch(() => this.#remember(late));
    }
  }

  /** Saves refused writes for their audit events, with `keep`. False if they are only in memory. */
  async remember(writes: readonly Claim[], keep?: Keep): Promise<boolean> {
    // A hub would refuse a whole batch for one malformed generation.
    const sound = writes.filter(
      (one) => Number.isSafeInteger(one.generation) && one.generation >= 0,
    );
    if (sound.length > 0 && !(await keep?.(sound))) {
      this.#remember(sound.map((one) => ({ ...one, id: crypto.randomUUID() })));
      return false;
    }
    return true;
  }

  /** False also if no hub says within a second, which they share. Then they get a rest. */
  async hasReopened(subject: string): Promise<boolean> {
    if (performance.now() < this.#restUntil) return false;
    const request = post(this.#path, { reads: [checked(subject)] });
    const rounds = this.#transport.rounds(performance.now() + HASTE_MS);
    const hubs = this.#hastyHubs;
    try {
      for (const [at, hub] of hubs.entries()) {
        const response = await rounds.ask([hub], { ...request, patience: 1 / (hubs.length - at) });
        if (!response) continue;
        this.#hastyHubs = [...hubs.slice(at), ...hubs.slice(0, at)];
        return response.json<{ reads: ReadVerdict[] }>().reads[0]!.erased === false;
      }
    } catch {
      // An answer that is no verdict counts as none.
    }
    this.#restUntil = performance.now() + REST_MS;
    return false;
  }

  /** Whether a database in this state has every acknowledged fence. */
  async vouch(epoch: number, guarded: number, needs: number | null): Promise<Vouch> {
    const request = post(this.#path.replace(/gate$/, "vouch"), { epoch, guarded, needs });
    const response = await this.#transport.once(this.#hubs, request);
    if (response.status === NO_SUCH_STORE) return { vouched: false, needs: null };
    const answer = response.json<Vouch>();
    this.#restUntil = 0;
    return { ...answer, vouched: answer.vouched === true };
  }

  #remember(writes: Refusal[]): void {
    this.#unanswered = this.#unanswered.concat(writes).slice(-MOST_UNANSWERED);
  }

  /** Keeps the writes that get no verdict, to be put on record once a hub answers. */
  async #send(path: string, body: { writes: Claim[]; reads: string[] }, keep?: Keep) {
    try {
      return await this.#merging.call(path, body);
    } catch (error) {
      if (error instanceof Unavailable) await this.remember(body.writes, keep);
      throw error;
    }
  }
}
