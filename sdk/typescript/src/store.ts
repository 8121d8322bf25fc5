import { randomUUID } from "node:crypto";
import { crc32 } from "node:zlib";
import { CenotaphError, Refused } from "./errors.js";
import { type Nodes, post, type Request, type Response, type Transport } from "./http.js";
import { checked, segment } from "./ids.js";

const CALLS_AT_ONCE = 16;

// So many values of this size fit in the 4 MiB of one call.
const BATCH_WRITES = 250;
const BATCHED_VALUE_BYTES = 8192;

/** `generation` is the subject's at the time when the data was first read. */
export interface Write {
  subject: string;
  generation: number;
  key: string;
  value: Uint8Array;
}

export interface Row {
  key: string;
  value: Buffer;
  generation: number;
}

/** Write a job's results with its own `generation`. */
export interface Job extends Row {
  id: string;
  subject: string;
}

/** As a listing has it, which leaves out a large value. */
type Listed<T> = Omit<T, "value"> & { value?: string | null };

/** `once` is the idempotency key of each of the write's sendings. A null outcome means stored. */
interface Pending {
  write: Write;
  once: string;
  outcome?: CenotaphError | null | undefined;
}

interface Failure {
  index: number;
  status: number;
  reason: string;
  expected_generation: number;
}

interface Shard {
  shard: number;
  primary: string | null;
  modulus: number;
  residue: number;
  copies: { node: string; http: string | null }[];
}

/** The shard has been split since the request was made up. */
class Split extends Error {}

/** A built-in store's rows and jobs. The calls need a writer's token. */
export class Store {
  #table: Shard[] = [];
  #turns = 0;

  constructor(
    private readonly name: string,
    private readonly transport: Transport,
    private readonly members: readonly string[],
  ) {}

  /** Resolves once the row is durable, or throws Refused. A resent write is stored once. */
  put(subject: string, generation: number, key: string, value: Uint8Array): Promise<void> {
    return this.#change("PUT", subject, generation, key, value);
  }

  delete(subject: string, generation: number, key: string): Promise<void> {
    return this.#change("DELETE", subject, generation, key);
  }

  /**
   * Gives each write's error, or null if it is stored. Different subjects share calls, and each
   * subject's writes are made in order.
   */
  async putMany(writes: readonly Write[]): Promise<(CenotaphError | null)[]> {
    // A write that is tried again must not follow a later one of its subject.
    const waves: Pending[][] = [];
    const counts = new Map<string, number>();
    const pending = writes.map((write): Pending => ({ write, once: randomUUID() }));
    for (const one of pending) {
      checked(one.write.key);
      const earlier = counts.get(checked(one.write.subject)) ?? 0;
      counts.set(one.write.subject, earlier + 1);
      (waves[earlier] ??= []).push(one);
    }
    for (const wave of waves) {
      await sideBySide(await this.#batches(wave), (batch) => this.#putBatch(batch));
      const left = wave.filter((one) => one.outcome === undefined);
      await sideBySide(left, async (one) => {
        const { subject, generation, key, value } = one.write;
        const sent = this.#change("PUT", subject, generation, key, value, one.once);
        one.outcome = await sent.then(() => null, ownError);
      });
    }
    return pending.map((one) => one.outcome ?? null);
  }

  /** Null if there is no such row, or the subject is erased. */
  async get(subject: string, key: string): Promise<Buffer | null> {
    const response = await this.#call(subject, { method: "GET", path: pathOf(subject, key) });
    return response.status === 404 ? null : response.ok();
  }

  async *rows(subject: string): AsyncGenerator<Row> {
    const nodes = this.#owners(subject);
    const path = `/v1/subjects/${segment(subject)}/rows`;
    for await (const { key, generation, value } of this.transport.items<Listed<Row>>(nodes, path)) {
      const whole = value == null ? await this.get(subject, key) : Buffer.from(value, "base64");
      if (whole !== null) yield { key, generation, value: whole };
    }
  }

  /** Takes jobs from the next shard that has any. One that is not acknowledged comes back. */
  async take(most = 1, visibilityMs = 30_000): Promise<Job[]> {
    const shards = await this.#shards();
    const first = this.#turns++;
    for (let step = 0; step < shards.length; step++) {
      const shard = shards[(first + step) % shards.length]!;
      const body = { max: most, visibility_s: visibilityMs / 1000 };
      const request = post(`/v1/jobs/take?shard=${shard.shard}&modulus=${shard.modulus}`, body);
      const response = await this.transport.call(this.#copies(shard), request).catch(splitOnly);
      if (response instanceof Split) return this.take(most, visibilityMs);
      const { items } = response.json<{ items: (Omit<Job, "value"> & { value: string })[] }>();
      if (items.length > 0) {
        return items.map((job) => ({ ...job, value: Buffer.from(job.value, "base64") }));
      }
    }
    return [];
  }

  async ack(job: Job): Promise<void> {
    const owner = await this.#shardOf(job.subject);
    const path = `/v1/jobs/${segment(job.id)}/ack?shard=${owner?.shard}`;
    (await this.#call(job.subject, { method: "POST", path })).ok();
  }

  async #batches(wave: Pending[]): Promise<Pending[][]> {
    // Without the table each write goes alone, and gets its own error.
    if ((await this.#shards().catch(ownError)) instanceof CenotaphError) return [];
    const batches: Pending[][] = [];
    const open = new Map<number | undefined, Pending[]>();
    for (const one of wave.filter(({ write }) => write.value.length <= BATCHED_VALUE_BYTES)) {
      const shard = (await this.#shardOf(one.write.subject))?.shard;
      let batch = open.get(shard);
      if (batch === undefined || batch.length === BATCH_WRITES) {
        batch = [];
        open.set(shard, batch);
        batches.push(batch);
      }
      batch.push(one);
    }
    return batches;
  }

  /** Ends the writes that are stored or refused, and leaves the others to go alone. */
  async #putBatch(batch: Pending[]): Promise<void> {
    const writes = batch.map(({ write: { subject, generation, key, value }, once }) => ({
      subject,
      generation,
      key,
      value: Buffer.from(value).toString("base64"),
      idempotency_key: once,
    }));
    const request = post("/v1/writes", { writes });
    const response = await this.#call(batch[0]!.write.subject, request).catch(ownError);
    if (response instanceof CenotaphError) {
      for (const one of batch) one.outcome = response;
    } else if (response.status === 200 || response.status === 207) {
      const { failures } = response.json<{ failures: Failure[] }>();
      for (const one of batch) one.outcome = null;
      for (const { index, status, reason, expected_generation: expected } of failures) {
        batch[index]!.outcome = status === 409 ? new Refused(reason, expected) : undefined;
      }
      if (failures.some(({ status }) => status === 421)) await this.#shards(true).catch(ownError);
    }
  }

  async #change(
    method: string,
    subject: string,
    generation: number,
    key: string,
    body?: Uint8Array,
    once: string = randomUUID(),
  ): Promise<void> {
    const headers = { "Cenotaph-Generation": String(generation), "Idempotency-Key": once };
    const response = await this.#call(subject, {
      method,
      path: pathOf(subject, key),
      body,
      headers,
    });
    if (response.status === 409) {
      const { details } = response.problem();
      throw new Refused(String(details.reason), Number(details.expected_generation));
    }
    response.ok();
  }

  #call(subject: string, request: Request): Promise<Response> {
    return this.transport.call(this.#owners(subject), request);
  }

  #owners(subject: string): Nodes {
    return async (failed) => urlsOf(await this.#shardOf(subject, failed));
  }

  #copies({ shard, modulus }: Shard): Nodes {
    return async (failed) => {
      const now = (await this.#shards(failed)).find((one) => one.shard === shard);
      if (now?.modulus !== modulus) throw new Split();
      return urlsOf(now);
    };
  }

  async #shardOf(subject: string, afresh = false): Promise<Shard | undefined> {
    const crc = crc32(checked(subject));
    return (await this.#shards(afresh)).find((one) => crc % one.modulus === one.residue);
  }

  async #shards(afresh = false): Promise<Shard[]> {
    if (afresh || this.#table.length === 0) {
      const table: Shard[] = [];
      const path = `/v1/shards?store=${segment(this.name)}`;
      for await (const one of this.transport.items<Shard>(() => this.members, path))
        table.push(one);
      if (table.length === 0) throw new RangeError(`${this.name} is no built-in store`);
      // Part-way through a split, a shard may serve no subject yet.
      this.#table = table.filter((one) => one.modulus > 0);
    }
    return this.#table;
  }
}

async function sideBySide<T>(items: T[], call: (item: T) => Promise<void>): Promise<void> {
  const queue = items.values();
  const work = async () => {
    for (const item of queue) await call(item);
  };
  await Promise.all(Array.from({ length: CALLS_AT_ONCE }, work));
}

function ownError(error: unknown): CenotaphError {
  if (error instanceof CenotaphError) return error;
  throw error;
}

function splitOnly(error: unknown): Split {
  if (error instanceof Split) return error;
  throw error;
}

/** The primary's comes first. */
function urlsOf(shard: Shard | undefined): string[] {
  const rank = (copy: { node: string }) => (copy.node === shard?.primary ? 0 : 1);
  const copies = [...(shard?.copies ?? [])].sort((one, other) => rank(one) - rank(other));
  return copies.flatMap((copy) => copy.http || []);
}

function pathOf(subject: string, key: string): string {
  return `/v1/subjects/${segment(subject)}/rows/${segment(key)}`;
}
