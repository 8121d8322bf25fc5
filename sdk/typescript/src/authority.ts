import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { Unavailable } from "./errors.js";
import { post, type Response, type Transport } from "./http.js";
import { checked, segment } from "./ids.js";

const BATCH = 10_000;

export interface Subject {
  generation: number;
  erased: boolean;
}

/** As the HTTP API gives it, with the fields that are not named here too. */
export interface Erasure {
  id: string;
  subject: string;
  state: string;
  pending_stores: string[];
  /** They have confirmed with no fence. With any, `state` is at best "settled". */
  weaker_stores: string[];
  stores: Record<string, StoreProgress>;
  [field: string]: unknown;
}

/** What one store has done and shown. It has shown nothing while `verified_at` is null. */
export interface StoreProgress {
  rows_removed: number;
  last_error: string | null;
  verified_at: string | null;
  level: "fenced" | "sealed" | "counted" | "attested";
  not_checked: boolean;
  reference: string | null;
}

export interface Terms {
  ticket?: string;
  /** Erases an id that looks like an e-mail address, even if no store has a row of it. */
  literalIds?: boolean;
}

/** As the HTTP API gives it. The subject may be held, or may have been left alone as reopened. */
export interface BatchResult {
  subject: string;
  [field: string]: unknown;
}

export interface ExportedRow {
  store: string;
  key: string;
  value: Buffer;
}

/** All calls but `subject` need an operator's token, or an auditor's to read. */
export class Authority {
  constructor(
    private readonly transport: Transport,
    private readonly urls: readonly string[],
  ) {}

  async subject(subject: string): Promise<Subject> {
    return (await this.#get(`/v1/subjects/${segment(subject)}`)).json();
  }

  /** The subjects that the directory has for an identifier, such as an "email". */
  async resolve(kind: string, value: string): Promise<string[]> {
    return (await this.#change<{ subjects: string[] }>("/v1/resolve", { kind, value })).subjects;
  }

  /**
   * Ends one generation of the subject, and resolves once that is acknowledged. Asking again gives
   * the same erasure. It throws Held under a legal hold.
   */
  async erase(
    subject: string,
    { generation = 1, ticket, literalIds }: Terms & { generation?: number } = {},
  ): Promise<Erasure> {
    const body = { subject: checked(subject), expected_generation: generation, ticket };
    return this.#change("/v1/erasures", { ...body, literal_ids: literalIds });
  }

  /** `generations` has the generation to end, for each subject where that is not 1. */
  async eraseMany(
    subjects: Iterable<string>,
    { generations, ticket, literalIds }: Terms & { generations?: ReadonlyMap<string, number> } = {},
  ): Promise<BatchResult[]> {
    if (typeof subjects === "string") {
      throw new TypeError("eraseMany takes a list of ids. For one id, call erase");
    }
    const ids = Array.from(subjects, checked);
    // The authority may refuse an e-mail address, which must happen before anyone is erased.
    for (let start = BATCH; start < ids.length && !literalIds; start += BATCH) {
      const addresses = ids.slice(start, start + BATCH).filter((id) => id.includes("@"));
      if (addresses.length > 0) await this.#change("/v1/erasures/check", { subjects: addresses });
    }
    const key = randomUUID();
    const results: BatchResult[][] = [];
    for (let start = 0; start < ids.length; start += BATCH) {
      const batch = ids.slice(start, start + BATCH);
      const expected = Object.fromEntries(batch.map((id) => [id, generations?.get(id)]));
      const body = {
        subjects: batch,
        expected_generations: expected,
        batch_key: key,
        subjects_to_follow: ids.length - start - batch.length,
        ticket,
        literal_ids: literalIds,
      };
      results.push(
        (await this.#change<{ items: BatchResult[] }>("/v1/erasures/batch", body)).items,
      );
    }
    return results.flat();
  }

  async erasure(id: string): Promise<Erasure> {
    return (await this.#get(`/v1/erasures/${segment(id)}`)).json();
  }

  /** Gives the erasure once it is complete or settled, or throws Unavailable after the timeout. */
  async wait(id: string, timeoutMs = 60_000): Promise<Erasure> {
    const deadline = performance.now() + timeoutMs;
    for (let restMs = 20; ; restMs = Math.min(1000, restMs * 1.5)) {
      const erasure = await this.erasure(id);
      if (erasure.state === "complete" || erasure.state === "settled") return erasure;
      if (performance.now() >= deadline) {
        const waiting = erasure.pending_stores.join(", ") || "no store";
        throw new Unavailable(`Erasure ${id} is ${erasure.state}, awaiting ${waiting}`);
      }
      await sleep(restMs);
    }
  }

  /** The signed JSON document, as `cenotaph verify` takes it. */
  async certificate(id: string): Promise<Buffer> {
    return (await this.#get(`/v1/erasures/${segment(id)}/certificate`)).ok();
  }

  /** Ends the complete or settled erasure that has this generation. */
  async reopen(subject: string, generation = 2): Promise<Subject> {
    const path = `/v1/subjects/${segment(subject)}/reopen`;
    return this.#change(path, { expected_generation: generation });
  }

  /** Every store's rows of the subject. An export that is cut short is begun again. */
  async export(
    subject: string,
    { without = [] }: { without?: readonly string[] } = {},
  ): Promise<ExportedRow[]> {
    const query = new URLSearchParams(without.map((store): [string, string] => ["without", store]));
    const rounds = this.transport.rounds();
    const path = `/v1/subjects/${segment(subject)}`;
    const lives = async (url: string) =>
      (await rounds.ask([url], { method: "GET", path })) !== undefined;
    // A node may be silent for long while it reads slow stores.
    const request = {
      method: "GET",
      path: `${path}/export${without.length > 0 ? `?${query}` : ""}`,
      patience: 1,
      lives,
    };
    // The whole answer may be longer than the longest string.
    let left = (await this.transport.call(() => this.urls, request, rounds)).ok();
    const rows: ExportedRow[] = [];
    while (left.length > 0) {
      const line = left.subarray(0, left.indexOf("\n") + 1 || left.length);
      const { store, key, value } = JSON.parse(line.toString()) as Record<
        keyof ExportedRow,
        string
      >;
      rows.push({ store, key, value: Buffer.from(value, "base64") });
      left = left.subarray(line.length);
    }
    return rows;
  }

  #get(path: string): Promise<Response> {
    return this.transport.call(() => this.urls, { method: "GET", path });
  }

  /** Every sending has one key, so the change takes effect once. */
  async #change<T>(path: string, body: unknown): Promise<T> {
    const request = post(path, body, { "Idempotency-Key": randomUUID() });
    return (await this.transport.call(() => this.urls, request)).json();
  }
}
