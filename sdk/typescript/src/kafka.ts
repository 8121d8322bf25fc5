// Gated sends and polls for KafkaJS. Only its shapes are named here, so it is no dependency.
import { CenotaphError, Refused, Unavailable } from "./errors.js";
import type { Gate } from "./gate.js";
import { isId } from "./ids.js";

const HEADER = "cenotaph";
const PROBE_HEADER = "cenotaph-probe";
const MOST_PER_CALL = 10_000;
const MOST_TRIES = 4;

/** A broker refuses a record whose stamp has grown too old, and the rest of its batch with it. */
const TURNED_AWAY = ["INVALID_TIMESTAMP", "INVALID_RECORD"];

type Bytes = Buffer | string;
type Headers = Record<string, Bytes | Bytes[] | undefined>;

interface Content {
  key?: Bytes | null;
  value: Bytes | null;
  partition?: number;
  headers?: Headers;
}

/**
 * A record of one subject, under the generation that its work began with. Its timestamp is the
 * gate's stamp, so an event's own time belongs in its value.
 */
export interface Outgoing extends Content {
  subject: string;
  generation: number;
}

type Stamped = Content & { timestamp: string };

/** A producer or a transaction. One that wraps it must pass on `messages` itself, and the answer. */
export interface KafkaSender {
  send(record: { topic: string; messages: Stamped[] }): Promise<unknown>;
}

export interface KafkaMessage {
  offset: string;
  headers?: Headers;
}

/** What KafkaJS gives to `eachBatch`. */
export interface KafkaBatch<M extends KafkaMessage> {
  batch: { topic: string; partition: number; messages: M[] };
  resolveOffset(offset: string): void;
}

/** A record whose subject was live after it was fetched. Pass its generation to every write. */
export interface Incoming<M> {
  subject: string;
  generation: number;
  message: M;
}

/** Nothing says whether a record's subject is erased. To go on without it, seek past it. */
export class UnlabelledRecord extends CenotaphError {
  constructor(
    readonly topic: string,
    readonly partition: number,
    readonly offset: string,
  ) {
    super(`The record at offset ${offset} of ${topic}-${partition} has no cenotaph header`);
  }
}

/** Sends to and polls from one Kafka store's topics. */
export class KafkaGate {
  readonly #gate: Gate;

  constructor(gate: Gate) {
    this.#gate = gate;
  }

  /**
   * Sends the records that the gate accepts, and waits for the brokers. It gives null for each that
   * was sent, and a Refused for each that must be dropped. If it throws, any may have been sent.
   */
  async send(
    producer: KafkaSender,
    topic: string,
    records: readonly Outgoing[],
  ): Promise<(Refused | null)[]> {
    const outcomes: (Refused | null)[] = [];
    for (let first = 0; first < records.length; first += MOST_PER_CALL) {
      const some = records.slice(first, first + MOST_PER_CALL);
      outcomes.push(...(await this.#send(producer, topic, some)));
    }
    return outcomes;
  }

  async #send(producer: KafkaSender, topic: string, records: readonly Outgoing[]) {
    const refusals = new Map<Outgoing, Refused>();
    let unsent = [...records];
    let failure: unknown;
    let mayRepeat = true;
    // A record that was turned away is judged again even if it is not repeated, for the audit.
    for (let tries = 1; unsent.length > 0; tries++) {
      const { stamp, closed } = await this.#judge(unsent, refusals);
      if (tries > MOST_TRIES || !mayRepeat) throw failure;
      unsent = unsent.filter((record) => !refusals.has(record));
      if (unsent.length === 0) break;
      const messages = unsent.map(({ subject, generation, key, value, partition, headers }) => ({
        key,
        value,
        partition,
        timestamp: `${stamp}`,
        headers: { ...headers, [HEADER]: `${generation} ${closed} ${subject}` },
      }));
      try {
        const skipped = await sendOnce(producer, topic, messages);
        unsent = unsent.filter((_, index) => skipped.has(messages[index]!));
        failure = new CenotaphError(`No broker has confirmed some of the records for ${topic}`);
      } catch (error) {
        if (!wasTurnedAway(error)) throw error;
        failure = error;
        // The batches of a transaction's other partitions would be sent twice.
        mayRepeat = !("commit" in producer);
      }
    }
    return records.map((record) => refusals.get(record) ?? null);
  }

  /** Only the records that the screen leaves in doubt go to the gate, which audits them. */
  async #judge(records: Outgoing[], refusals: Map<Outgoing, Refused>) {
    const now = await this.#gate.screen(records.map((one) => one.subject)).catch(async (error) => {
      if (error instanceof Unavailable) {
        await this.#gate.remember(
          records.map(({ subject, generation }) => ({ subject, generation })),
        );
      }
      throw error;
    });
    const doubted = records.filter(
      ({ generation }, index) => generation !== now.generations[index] || isTombstone(generation),
    );
    const verdicts = doubted.length > 0 ? (await this.#gate.judge(doubted)).writes : [];
    verdicts.forEach(({ accepted, reason, expected_generation }, index) => {
      if (reason === "unverified" || reason === "audit_pending") {
        throw new Unavailable(`The hub could not tell: ${reason}`);
      }
      if (!accepted) refusals.set(doubted[index]!, new Refused(`${reason}`, expected_generation));
    });
    return now;
  }

  /**
   * Call it in `eachBatch`, with `eachBatchAutoResolve: false`. It gives `handle` the records of
   * live subjects, and then resolves them and those that it left out. `subjectOf` says whose a
   * record is that was sent before its producer used the gate. It counts as generation 1.
   *
   * Set `autoCommitThreshold: 1` too. KafkaJS shows `eachBatch` no batch of aborted records or
   * markers alone, and otherwise commits past one only with the next job.
   */
  async poll<M extends KafkaMessage>(
    { batch, resolveOffset }: KafkaBatch<M>,
    handle: (records: Incoming<M>[]) => Promise<void> | void,
    subjectOf: (message: M) => string | undefined = () => undefined,
  ): Promise<void> {
    const owners = batch.messages.map((message) => ownerOf(message, subjectOf));
    const readings = await this.#read([...new Set(owners.flatMap((one) => one?.subject ?? []))]);
    const live: Incoming<M>[] = [];
    let judged = 0;
    for (const message of batch.messages) {
      const owner = owners[judged];
      const now = owner && readings.get(owner.subject);
      if (!now && !isProbe(message)) break;
      if (owner && now && !isTombstone(now)) {
        const generation = owner.generation ?? 1;
        if (generation >= now) live.push({ ...owner, generation, message });
        // It may be from before the subject's erasure, or from after the reopening.
        else if (owner.generation === undefined) break;
      }
      judged++;
    }
    if (live.length > 0) await handle(live);
    const [last, next] = [batch.messages[judged - 1], batch.messages[judged]];
    if (last) resolveOffset(last.offset);
    if (next) throw new UnlabelledRecord(batch.topic, batch.partition, next.offset);
  }

  async #read(subjects: string[]): Promise<Map<string, number>> {
    const readings = new Map<string, number>();
    for (let first = 0; first < subjects.length; first += MOST_PER_CALL) {
      const some = subjects.slice(first, first + MOST_PER_CALL);
      const { generations } = await this.#gate.screen(some);
      generations.forEach((generation, index) => readings.set(some[index]!, generation));
    }
    return readings;
  }
}

/**
 * Gives the messages for whose partition no broker answered. When KafkaJS retries, it leaves out
 * each broker that has answered once, even if that one has since become a failed partition's leader.
 *
 * It has no call that tells a message's partition. But it sorts the messages into partitions with
 * their array's `reduce`, at each try. So this notes the first sorting, and gives that every time.
 */
async function sendOnce(producer: KafkaSender, topic: string, messages: Stamped[]) {
  type Sorted = Record<string, Stamped[]>;
  let sorted: Sorted | undefined;
  const reduce = (...given: Parameters<Stamped[]["reduce"]>) => {
    const result: unknown = messages.reduce(...given);
    const lists = Object.entries(Object(result));
    const isSorting = lists.every(([name, some]) => /^\d+$/.test(name) && Array.isArray(some));
    return lists.length > 0 && isSorting ? (sorted ??= result as Sorted) : result;
  };
  const watched = Object.defineProperty([...messages], "reduce", { value: reduce });
  const answers = await producer.send({ topic, messages: watched });
  if (!Array.isArray(answers) || answers.length === 0) {
    throw new CenotaphError("The producer gave no broker's answer. It must not use acks: 0");
  }
  const answered = new Set(answers.map((one: { partition: number } | null) => one?.partition));
  const skipped = Object.entries(sorted ?? {}).filter(([partition]) => !answered.has(+partition));
  return new Set(skipped.flatMap(([, some]) => some));
}

const isTombstone = (generation: number) => generation % 2 === 0;
const isProbe = (message: KafkaMessage) => PROBE_HEADER in (message.headers ?? {});

function ownerOf<M extends KafkaMessage>(
  message: M,
  subjectOf: (message: M) => string | undefined,
): { subject: string; generation?: number } | undefined {
  const label = [message.headers?.[HEADER]].flat().at(-1)?.toString("latin1") ?? "";
  const [, generation, labelled] = /^([1-9][0-9]{0,14}) [^ ]* ([!-~]{1,128})$/.exec(label) ?? [];
  if (labelled) return { subject: labelled, generation: Number(generation) };
  const subject = isProbe(message) ? undefined : subjectOf(message);
  return subject !== undefined && isId(subject) ? { subject } : undefined;
}

function wasTurnedAway(error: unknown): boolean {
  const { type, cause } = Object(error) as { type?: string; cause?: unknown };
  return TURNED_AWAY.includes(`${type}`) || (cause !== undefined && wasTurnedAway(cause));
}
