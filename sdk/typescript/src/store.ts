import { isUint8Array } from "node:util/types";
import { crc32 } from "node:zlib";
import { CenotaphError, Problem, Refused, Unavailable } from "./errors.js";
import { items, post, type Request, type Response, type Rounds, type Transport } from "./http.js";
import { checked, segment } from "./ids.js";
import { type Key, Keys } from "./keys.js";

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
  once?: Key;
  outcome?: CenotaphError | null | undefined;
}

type Failure = {
  index: number;
  status: number;
  reason: string;
  expected_generation: number;
};

interface Shard {
  shard: number;
  primary: string | null;
  modulus: number;
  residue: number;
  copies: { node: string; http: string | null }[];
}

/**
 * What has been unavailable in one `putMany`. A write in doubt may still land, and would then
 * replace a later one of its subject.
 */
class Outage {
  readonly #bySubject = new Map<string, Unavailable>();
  readonly #byShard = new Map<number | undefined, Unavailable>();

  constructor(private readonly shardOf: (subject: string) => number | undefined) {}

  note(sent: Pending[]): void {
    for (const { write, outcome } of sent) {
      if (outcome instanceof Unavailable) {
        this.#bySubject.set(write.subject, outcome);
        this.#byShard.set(this.shardOf(write.subject), outcome);
      }
    }
  }

  /** Ends the writes that must not be sent, and gives the others. */
  spare(due: Pending[]): Pending[] {
    for (const one of due) {
      const { subject } = one.write;
      const why = this.#bySubject.get(subject) ?? this.#byShard.get(this.shardOf(subject));
      if (!why) continue;
      // A write that has gone out in a batch may still land.
      const state = one.once ? "In doubt" : "Not sent";
      const error = new Unavailable(`${state}, since an earlier write failed. ${why.message}`);
      error.unsent = !one.once;
      one.outcome = error;
    }
    return due.filter((one) => one.outcome === undefined);
  }
}

/** A built-in store's rows and jobs. The calls need a writer's token. */
export class Store {
  #table: Shard[] = [];
  #doubted = false;
  #turns = 0;
  readonly #keys = new Keys();

  constructor(
    private readonly name: string,
    private readonly transport: Transport,
    private readonly members: readonly string[],
  ) {}

  /** Resolves once the row is durable, or throws Refused. A resent write is stored once. */
  async put(subject: string, generation: number, key: string, value: Uint8Array): Promise<void> {
    return this.#change("PUT", subject, generation, key, copyOf(value));
  }

  delete(subject: string, generation: number, key: string): Promise<void> {
    return this.#change("DELETE", subject, generation, key);
  }

  /**
   * Gives each write's error, or null if it is stored. Writes share calls, and each subject's are
   * made in order. Once a write is Unavailable, those that are still to go to its shard are
   * Unavailable too, and say whether they are `unsent`.
   */
  async putMany(writes: readonly Write[]): Promise<(CenotaphError | null)[]> {
    const pending = [...writes].map(({ subject, generation, key, value }): Pending => ({
      write: { subject: checked(subject), generation, key: checked(key), value: copyOf(value) },
    }));
    const outage = new Outage((subject) => ownerIn(this.#table, subject)?.shard);
    const send = async (group: Pending[], put: (group: Pending[]) => Promise<void>) => {
      const due = outage.spare(group);
      if (due.length > 0) await put(due);
      outage.note(due);
    };
    for (const wave of wavesOf(pending)) {
      const due = wave.filter((run) => outage.spare(run).length > 0);
      await sideBySide(await this.#batches(due), (batch) => send(batch, (b) => this.#putBatch(b)));
      await sideBySide(due, async (run) => {
        for (const one of run.filter(({ outcome }) => outcome === undefined)) {
          await send([one], (alone) => this.#putSingly(alone));
        }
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
    const call = (request: Request) => this.#call(subject, request);
    const path = `/v1/subjects/${segment(subject)}/rows`;
    for await (const { key, generation, value } of items<Listed<Row>>(call, path)) {
      const whole = value == null ? await this.get(subject, key) : Buffer.from(value, "base64");
      if (whole !== null) yield { key, generation, value: whole };
    }
  }

  /**
   * Takes jobs from the next shard that has any. One that is not acknowledged comes back. The list
   * is empty only if every shard has said that it has none.
   */
  async take(most = 1, visibilityMs = 30_000): Promise<Job[]> {
    const body = { max: most, visibility_s: visibilityMs / 1000 };
    const first = this.#turns++;
    for (const rounds = this.transport.rounds(); ; await rounds.rest()) {
      const shards = await this.#shards(rounds.failed() || this.#doubted, rounds);
      let silent = false;
      for (let step = 0; step < shards.length; step++) {
        const shard = shards[(first + step) % shards.length]!;
        const request = post(`/v1/jobs/take?shard=${shard.shard}&modulus=${shard.modulus}`, body);
        // A take that is given up hides its jobs, so no repeat may be more patient.
        const response = await rounds.ask(urlsOf(shard), {
          ...this.#named(request),
          patience: 0.5,
          lives: (url) => this.#leads(shard.shard, url),
        });
        if (!response) silent = this.#doubted = true;
        const jobs = response?.json<{ items: (Omit<Job, "value"> & { value: string })[] }>().items;
        if (jobs?.length) {
          return jobs.map((job) => ({ ...job, value: Buffer.from(job.value, "base64") }));
        }
      }
      if (!silent) return [];
    }
  }

  async ack(job: Job): Promise<void> {
    const path = `/v1/jobs/${segment(job.id)}/ack?shard=`;
    (await this.#callShard(job.subject, (shard) => ({ method: "POST", path: path + shard }))).ok();
  }

  async #batches(wave: Pending[][]): Promise<Pending[][]> {
    if (wave.length === 0) return [];
    // Without the table each write goes alone, and gets its own error.
    if ((await this.#shards().catch(ownError)) instanceof CenotaphError) return [];
    const batches: Pending[][] = [];
    const open = new Map<number | undefined, Pending[]>();
    for (const run of wave.filter(([first]) => batchable(first!))) {
      const shard = (await this.#shardOf(run[0]!.write.subject))?.shard;
      let batch = open.get(shard);
      if (batch === undefined || batch.length + run.length > BATCH_WRITES) {
        batch = [];
        open.set(shard, batch);
        batches.push(batch);
      }
      batch.push(...run);
    }
    return batches;
  }

  /**
   * Ends the writes that are stored or refused, and leaves the others to go alone. One that a later
   * write of its subject has overtaken ends with its error instead.
   */
  async #putBatch(batch: Pending[]): Promise<void> {
    const stem = this.#keys.make();
    batch.forEach((one, index) => (one.once = { ...stem, text: `${stem.text}-${index}` }));
    const writes = batch.map(({ write: { subject, generation, key, value }, once }) => ({
      subject,
      generation,
      key,
      value: Buffer.from(value).toString("base64"),
      idempotency_key: once!.text,
    }));
    const request = post("/v1/writes", { writes });
    const response = await this.#call(batch[0]!.write.subject, request).catch(ownError);
    if (response instanceof CenotaphError) {
      for (const one of batch) one.outcome = response;
    } else if (response.status === 200 || response.status === 207) {
      const { failures } = response.json<{ failures: Failure[] }>();
      const failed = new Map(failures.map((failure) => [failure.index, failure]));
      const stored = new Set<string>();
      for (const [index, one] of [...batch.entries()].reverse()) {
        const failure = failed.get(index);
        if (!failure) {
          one.outcome = null;
          stored.add(one.write.subject);
        } else if (failure.status === 409) {
          one.outcome = new Refused(failure.reason, failure.expected_generation);
        } else if (stored.has(one.write.subject)) {
          one.outcome = new Problem(failure.status, failure);
        }
      }
      if (failures.some(({ status }) => status === 421)) await this.#shards(true).catch(ownError);
    }
  }

  async #putSingly(writes: Pending[]): Promise<void> {
    for (const one of writes) {
      const { subject, generation, key, value } = one.write;
      const sent = this.#change("PUT", subject, generation, key, value, one.once);
      one.outcome = await sent.then(() => null, ownError);
    }
  }

  async #change(
    method: string,
    subject: string,
    generation: number,
    key: string,
    body?: Uint8Array,
    once: Key = this.#keys.make(),
  ): Promise<void> {
    const path = pathOf(subject, key);
    const send = ({ text }: Key) => {
      const headers = { "Cenotaph-Generation": String(generation), "Idempotency-Key": text };
      return this.#call(subject, { method, path, body, headers });
    };
    const first = await send(once);
    const redated = this.#keys.insteadOf(once, first);
    const response = redated ? await send(redated) : first;
    if (response.status === 409) {
      const { details } = response.problem();
      throw new Refused(String(details.reason), Number(details.expected_generation));
    }
    response.ok();
  }

  #call(subject: string, request: Request): Promise<Response> {
    return this.#callShard(subject, () => request);
  }

  /** Each round makes the request afresh, for the shard that has the subject by then. */
  async #callShard(subject: string, request: (shard: number) => Request): Promise<Response> {
    for (const rounds = this.transport.rounds(); ; await rounds.rest()) {
      const owner = await this.#shardOf(subject, rounds.failed(), rounds);
      const response =
        owner && (await rounds.ask(urlsOf(owner), this.#named(request(owner.shard))));
      if (response) return response;
    }
  }

  /** An address can pass to another store's node, which then turns the call away. */
  #named(request: Request): Request {
    return { ...request, headers: { ...request.headers, "Cenotaph-Store": this.name } };
  }

  async #leads(shard: number, url: string): Promise<boolean> {
    return urlsOf((await this.#shards(true)).find((one) => one.shard === shard))[0] === url;
  }

  async #shardOf(subject: string, afresh = false, within?: Rounds): Promise<Shard | undefined> {
    checked(subject);
    return ownerIn(await this.#shards(afresh, within), subject);
  }

  async #shards(afresh = false, within?: Rounds): Promise<Shard[]> {
    if (this.#table.length === 0) {
      await this.#readTable((request) => this.transport.call(() => this.members, request));
    } else if (afresh) {
      await this.#readTable((request) => this.transport.once(this.members, request, within)).catch(
        (error) => {
          // A store with a lease serves while the authority is away.
          if (!(error instanceof Unavailable)) throw error;
        },
      );
    }
    return this.#table;
  }

  async #readTable(ask: (request: Request) => Promise<Response>): Promise<void> {
    this.#doubted = false;
    const table: Shard[] = [];
    for await (const one of items<Shard>(ask, `/v1/shards?store=${segment(this.name)}`)) {
      table.push(one);
    }
    if (table.length === 0) throw new RangeError(`${this.name} is no built-in store`);
    // Part-way through a split, a shard may serve no subject yet.
    this.#table = table.filter((one) => one.modulus > 0);
  }
}

/** The caller may fill its own array again while the write is under way. */
function copyOf(value: unknown): Buffer {
  if (!isUint8Array(value)) throw new TypeError("A value is a Uint8Array, such as a Buffer");
  return Buffer.from(value);
}

function batchable({ write }: Pending): boolean {
  return write.value.length <= BATCHED_VALUE_BYTES;
}

function mayJoin(one: Pending, run: Pending[]): boolean {
  const first = run[0]!;
  return (
    run.length < BATCH_WRITES &&
    batchable(one) &&
    batchable(first) &&
    one.write.generation === first.write.generation
  );
}

/** Cuts each subject's writes into runs that fit in one call. A wave has one run of each. */
function wavesOf(pending: Pending[]): Pending[][][] {
  const waves: Pending[][][] = [];
  const newest = new Map<string, { run: Pending[]; wave: number }>();
  for (const one of pending) {
    const last = newest.get(one.write.subject);
    if (last && mayJoin(one, last.run)) {
      last.run.push(one);
    } else {
      const next = { run: [one], wave: last ? last.wave + 1 : 0 };
      newest.set(one.write.subject, next);
      (waves[next.wave] ??= []).push(next.run);
    }
  }
  return waves;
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

function ownerIn(table: Shard[], subject: string): Shard | undefined {
  const crc = crc32(subject);
  return table.find((one) => crc % one.modulus === one.residue);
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
