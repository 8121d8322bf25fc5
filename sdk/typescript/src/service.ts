import {
  type Database,
  EPOCH,
  type PostgresClient,
  PostgreSQL,
  type Standing,
} from "./database.js";
import { Refused, Unavailable } from "./errors.js";
import type { Claim, Gate } from "./gate.js";
import { checked } from "./ids.js";
import { continues, type Local, LocalFence, Moved } from "./local.js";
import { PAGE_ROWS, pageOf } from "./pages.js";
import {
  countable,
  forbidFilters,
  isDenial,
  type Kept,
  requireListed,
  requireUnfiltered,
} from "./tables.js";
import { Tally } from "./tally.js";
import { Unanswered } from "./unanswered.js";

const LEFTOVERS_AT_ONCE = 10_000;
/** A shared guard takes a place in PostgreSQL's table of locks, which is small. */
const MOST_SHARED = 64;
const UNDATED =
  "The reopened subject has rows of unknown age. Once the store is fenced," +
  " say whether they are old or new with cenotaph store reopened-rows";
const UNEXPLAINED =
  "The reopened subject has more rows than its last write left, so a restore may have brought" +
  " erased ones back. Delete those that are old, and call the service's acceptRows";
const MAYBE_KEPT =
  "The subject was reopened under an earlier library, and its kept rows may be from before its" +
  " erasure. Delete those that are, and call the service's acceptRows";
const KEPT =
  "The reopened subject has kept rows from before its erasure, which would pass for new ones." +
  " Delete them, or give the person a new subject id";

/** With these reasons the gate has not judged the write, or has yet to record its refusal. */
const UNDECIDED = new Set<string | null>(["unverified", "audit_pending"]);

/** What the service's team writes. */
export interface Tables<Tx> {
  /** Deletes the subject's rows, and gives how many. It stops at `limit`, and not before. */
  delete(tx: Tx, subject: string, limit: number): Promise<number>;

  /** Counts the subject's rows in every table. It shares no code with `delete`. */
  count(tx: Tx, subject: string): Promise<number>;

  /** In PostgreSQL, every table that `count` does not read must be here or in `impersonal`. */
  kept?: readonly Kept<Tx>[];

  /** The tables that have no personal data. "schema.*" stands for a whole schema. */
  impersonal?: readonly string[];

  /** The next rows in the order of their keys, which begin after the empty string. */
  export?(
    tx: Tx,
    subject: string,
    after: string,
    limit: number,
  ): Promise<{ key: string; value: Uint8Array }[]>;

  /** For the directory: the subjects that have an identifier, such as an "email". */
  resolve?(tx: Tx, kind: string, value: string): Promise<string[]>;

  /** For the directory: a subject's identifiers by kind, for the stores that need them. */
  identifiers?(tx: Tx, subject: string): Promise<Record<string, string | string[]>>;

  /** For the directory: the same person's other subjects, also once this one is erased. */
  linked?(tx: Tx, subject: string): Promise<string[]>;
}

/**
 * `value` is null if the subject is erased, or has written nothing since it was reopened. A write
 * that follows from the value must carry `generation`.
 */
export interface Reading<T> {
  generation: number;
  erased: boolean;
  value: T | null;
}

/** With `expire`, the subject also loses its kept rows that are due. */
type Target = Claim & { expire?: boolean };

export interface EraseCall {
  expect: string;
  mark: string;
  progress: string;
  limit: number;
  targets: Target[];
  local?: Local;
}

/** The guards alone cannot decide. */
class ForTheGate extends Error {}

/** The guards refuse these writes. */
class Guarded extends Error {
  constructor(readonly refused: (Claim & { guard: number })[]) {
    super();
  }
}

/** An erasure reached the guard before the write did. */
class Overtaken extends Error {}

/** These reopened subjects have rows under a guard that is below their generation. */
class LowRows extends Error {
  constructor(
    readonly claims: Claim[],
    readonly kept: boolean,
  ) {
    super();
  }
}

/** These reopened subjects have more rows than their tallies. */
class Unexplained extends Error {
  constructor(readonly claims: Claim[]) {
    super();
  }
}

/** Everyone locks guards in this order, so no two transactions wait for each other. */
const bySubject = (one: Claim, other: Claim) =>
  Number(one.subject > other.subject) - Number(one.subject < other.subject);

/** Fences one database. */
export class Service<Tx> {
  readonly #kept: Kept<Tx>[];
  readonly #tally: Tally<Tx>;
  readonly #unanswered: Unanswered | null;
  readonly #local: LocalFence<Tx & PostgresClient> | null;

  private constructor(
    private readonly gate: Gate,
    private readonly database: Database<Tx>,
    private readonly tables: Tables<Tx>,
  ) {
    this.#kept = countable(tables.kept ?? []);
    this.#tally = new Tally(database, (tx, subject) => tables.count(tx, subject));
    this.#unanswered = database instanceof PostgreSQL ? new Unanswered(database, gate) : null;
    this.#local =
      database instanceof PostgreSQL ? new LocalFence(database, gate, this.#unanswered!) : null;
    this.#local?.lookSoon();
  }

  /** Whether this process now goes by its database's guards, or asks the gate. */
  get fence(): "local" | "gate" {
    return this.#local?.trust() ? "local" : "gate";
  }

  /** Creates the library's own tables, unless they exist. */
  static async open<Tx>(gate: Gate, database: Database<Tx>, tables: Tables<Tx>) {
    await database.prepare();
    return new Service(gate, database, tables);
  }

  /**
   * Runs a transaction for the subject's rows. It throws Refused if the subject is erased or has
   * another generation, and Unavailable if the gate cannot tell. Nothing is written then. The work
   * must not commit, since that would release the lock that a sweep waits for.
   */
  write<T>(subject: string, generation: number, work: (tx: Tx) => Promise<T>): Promise<T> {
    return this.writeAll([{ subject, generation }], work);
  }

  /** Like `write`, for several subjects and with one call to the gate. All pass, or none. */
  async writeAll<T>(claims: readonly Claim[], work: (tx: Tx) => Promise<T>): Promise<T> {
    const ordered = [...claims].sort(bySubject);
    const trust = this.#local?.trust();
    if (
      trust &&
      ordered.every((one) => Number.isSafeInteger(one.generation) && one.generation > 0)
    ) {
      try {
        return await this.#local!.database.transaction("write", async (tx) => {
          await this.#enterLocally(tx, ordered, trust);
          await this.#noteKeptRows(tx, ordered);
          const result = await work(tx);
          await this.#leave(tx, ordered, true);
          return result;
        });
      } catch (error) {
        if (error instanceof Guarded) {
          const refused = error.refused.map(({ subject, generation }) => ({ subject, generation }));
          // The caller hears "refused" only once the event is durable.
          if (!(await this.gate.remember(refused, this.#unanswered?.keep))) {
            throw new Unavailable(
              "The write's refusal cannot be put on record. Nothing was written",
            );
          }
          const { guard } = error.refused[0]!;
          throw new Refused(guard % 2 === 1 ? "stale_generation" : "erased", guard);
        }
        if (!(error instanceof ForTheGate || error instanceof Unexplained)) throw error;
      }
    }
    const undated = await this.#passGate(ordered);
    const fenced = await this.#isFenced(ordered.find(({ subject }) => undated.has(subject)));
    for (let swept = false; ; swept = true) {
      try {
        return await this.database.transaction("write", async (tx) => {
          await this.#enter(tx, ordered);
          if (fenced) await this.#requireExplained(tx, ordered);
          await this.#noteKeptRows(tx, ordered);
          const result = await work(tx);
          await this.#leave(tx, ordered, fenced);
          return result;
        });
      } catch (error) {
        if (error instanceof Overtaken) {
          // Asking again puts the refusal on record.
          await this.#passGate(ordered);
          throw new Unavailable("The subject's guard is above its generation at the gate");
        }
        if (error instanceof Unexplained) {
          await this.#judge(error.claims, [], "found");
          throw new Unavailable(UNEXPLAINED);
        }
        if (!(error instanceof LowRows)) throw error;
        const found = error.claims.filter(({ subject }) => undated.has(subject));
        if (found.length > 0) {
          await this.#judge(found, [], "found");
          throw new Unavailable(UNDATED);
        }
        if (swept) {
          throw new Unavailable(error.kept ? KEPT : "`delete` leaves old rows that `count` finds");
        }
        for (const claim of error.claims) await this.#deleteLeftovers(claim);
      }
    }
  }

  /** Runs a query of the subject's rows, unless they must stay hidden. */
  async read<T>(subject: string, query: (tx: Tx) => Promise<T>): Promise<Reading<T>> {
    const trust = this.#local?.trust();
    const local = trust && (await this.#readLocally(subject, query, trust));
    if (local) return local;
    const { generation, erased, undated } = (await this.#judge([], [subject])).reads[0]!;
    if (erased) return { generation, erased, value: null };
    return this.database.transaction("read", async (tx) => {
      const current = generation === 1 || (await this.database.guard(tx, subject)) === generation;
      if (!current && undated && (await this.#hasRows(tx, subject))) {
        throw new Unavailable(UNDATED);
      }
      if (current && !undated) await this.#requireNewRows(tx, { subject, generation });
      return { generation, erased, value: current ? await query(tx) : null };
    });
  }

  /** Says that a reopened subject's rows are all new, though some did not come by `write`. */
  acceptRows(subject: string): Promise<void> {
    return this.database.transaction("sweep", async (tx) => {
      const generation = await this.database.lockGuard(tx, checked(subject));
      await this.#accept(tx, { subject, generation });
    });
  }

  async #accept(tx: Tx, claim: Claim): Promise<void> {
    await this.#tally.take(tx, claim);
    await this.#tally.callKeptRowsNew(tx, claim);
  }

  /** If a reopened subject has none before a write, all later ones are new. */
  async #noteKeptRows(tx: Tx, claims: readonly Claim[]): Promise<void> {
    for (const claim of claims) {
      if ((await this.#hasUndatedKeptRows(tx, claim)) === false) {
        await this.#tally.callKeptRowsNew(tx, claim);
      }
    }
  }

  /** Null if that is settled already. The library of 0.5.0 raised guards over kept rows. */
  async #hasUndatedKeptRows(tx: Tx, claim: Claim): Promise<boolean | null> {
    const reopened = claim.generation > 1 && claim.generation % 2 === 1;
    if (!reopened || (await this.#tally.hasNewKeptRows(tx, claim))) return null;
    return (await this.#retained(tx, claim.subject)).length > 0;
  }

  async #requireNewRows(tx: Tx, claim: Claim): Promise<void> {
    if (await this.#tally.isExceeded(tx, claim)) throw new Unavailable(UNEXPLAINED);
    if (await this.#hasUndatedKeptRows(tx, claim)) throw new Unavailable(MAYBE_KEPT);
  }

  async answerState(): Promise<object> {
    return this.database.transaction("read", async (tx) => {
      const state = await this.database.state(tx);
      const look = await this.#local?.database.look(tx as Tx & PostgresClient);
      const local = look && {
        epoch: look.now.epoch,
        guarded: look.now.guarded,
        server: look.server ?? undefined,
      };
      return { protocol: 1, level: "fenced", ...state, ...(local && { local }) };
    });
  }

  /** Null if the mark, the server or the guards are not the expected ones. */
  async answerErase(call: EraseCall): Promise<object | null> {
    const { expect, mark, progress, limit, targets, local } = call;
    const sharing = local && this.#local?.database;
    const answer = await this.database
      .transaction("sweep", async (tx) => {
        if (!(await this.database.replaceState(tx, expect, mark, progress))) return null;
        if (local) await this.#local?.saveEpoch(tx as Tx & PostgresClient, local);
        const results = new Map<Claim, object>();
        for (const target of [...targets].sort(bySubject)) {
          await sharing?.stopSharing(tx as Tx & PostgresClient, target.subject);
          results.set(target, await this.#sweep(tx, target, limit));
        }
        if (local) await this.#local?.saveGuarded(tx as Tx & PostgresClient, local);
        return { results: targets.map((target) => results.get(target)) };
      })
      .catch((error: unknown) => {
        if (error instanceof Moved) return null;
        throw error;
      });
    if (local && local.epoch % 2 === 0 && !this.#local?.trust()) this.#local?.lookSoon();
    return answer;
  }

  /** Throws UnlistedTables unless every table is accounted for. */
  async answerCount(subjects: readonly string[]): Promise<object> {
    try {
      return await this.#countAll(subjects);
    } catch (error) {
      if (isDenial(error)) {
        const impersonal = this.tables.impersonal ?? [];
        await this.#local?.database.transaction("read", (tx) => requireUnfiltered(tx, impersonal));
      }
      throw error;
    }
  }

  #countAll(subjects: readonly string[]): Promise<object> {
    return this.database.transaction("read", async (tx) => {
      if (this.database instanceof PostgreSQL) await forbidFilters(tx as Tx & PostgresClient);
      const counts = [];
      for (const subject of subjects) counts.push(await this.tables.count(tx, subject));
      if (this.database instanceof PostgreSQL && subjects.length > 0) {
        const listed = [...(this.tables.impersonal ?? []), ...this.#kept.map((one) => one.table)];
        await requireListed(tx as Tx & PostgresClient, listed);
      }
      const results = [];
      for (const [at, subject] of subjects.entries()) {
        const retained = await this.#retained(tx, subject);
        results.push({
          rows: counts[at],
          generation: await this.database.guard(tx, subject),
          retained: retained.length > 0 ? retained : undefined,
          stored_as: await this.tables.linked?.(tx, subject),
        });
      }
      return { results };
    });
  }

  /** Null if the service has no export. */
  answerExport(subject: string, cursor: string): Promise<object | null> {
    return this.database.transaction("read", async (tx) => {
      const rows = await this.tables.export?.(tx, subject, cursor, PAGE_ROWS);
      if (!rows) return null;
      const generation = await this.database.guard(tx, subject);
      await this.#requireNewRows(tx, { subject, generation });
      return { generation, ...pageOf(rows) };
    });
  }

  async #enterLocally(tx: Tx & PostgresClient, claims: readonly Claim[], trust: Standing) {
    const { database } = this.#local!;
    // A reopened subject's tally needs its writes one at a time.
    const shared = claims.length <= MOST_SHARED && claims.every((one) => one.generation === 1);
    const seen = [];
    const judged = [];
    for (const claim of claims) {
      const subject = checked(claim.subject);
      if (shared) seen.push(await database.shareGuard(tx, subject));
      judged.push({
        ...claim,
        guard: seen.at(-1)?.guard ?? (await database.lockGuard(tx, subject)),
      });
    }
    if (!shared) seen.push(await database.standing(tx, EPOCH));
    if (!seen.every((one) => continues(one, trust))) throw new ForTheGate();
    const refused = judged.filter(({ generation, guard }) => generation < guard + 1 - (guard % 2));
    if (refused.length > 0) throw new Guarded(refused);
    if (judged.some(({ generation, guard }) => generation > guard)) throw new ForTheGate();
    await this.#requireExplained(tx, claims);
  }

  async #readLocally<T>(subject: string, query: (tx: Tx) => Promise<T>, trust: Standing) {
    const { database } = this.#local!;
    const reading = await database.transaction("read", async (tx): Promise<Reading<T> | null> => {
      const now = await database.standing(tx, checked(subject));
      const generation = now.guard;
      if (!continues(now, trust)) return null;
      if (generation % 2 === 0) return { generation, erased: true, value: null };
      await this.#requireNewRows(tx, { subject, generation });
      return { generation, erased: false, value: await query(tx) };
    });
    // A reopening reaches the guard only with the subject's next write.
    return reading?.erased && (await this.gate.hasReopened(subject)) ? null : reading;
  }

  async #judge(writes: readonly Claim[], reads: string[], undated?: "spared" | "found") {
    const verdicts = await this.gate.judge(writes, reads, undated, this.#unanswered?.keep);
    this.#unanswered?.handIn();
    return verdicts;
  }

  /** Gives the subjects whose rows under a lower guard are not known to be old. */
  async #passGate(claims: readonly Claim[]): Promise<Set<string>> {
    const { writes } = await this.#judge(claims, [], "spared");
    const refusals = writes.filter((one) => !one.accepted);
    const final = refusals.find((one) => !UNDECIDED.has(one.reason));
    if (final) throw new Refused(String(final.reason), final.expected_generation);
    if (refusals.length > 0) {
      throw new Unavailable("The gate could not judge the write. Nothing was written");
    }
    return new Set(claims.filter((_, at) => writes[at]?.undated).map(({ subject }) => subject));
  }

  /** In a weaker store, every reopened subject is undated, and is so for a read too. */
  async #isFenced(undated: Claim | undefined): Promise<boolean> {
    if (!undated) return true;
    const now = (await this.#judge([], [undated.subject])).reads[0]!;
    return now.generation === undated.generation && !now.undated;
  }

  async #enter(tx: Tx, claims: readonly Claim[]): Promise<void> {
    const reopened = [];
    for (const claim of claims) {
      const guard = await this.database.lockGuard(tx, claim.subject);
      if (guard > claim.generation) throw new Overtaken();
      if (guard < claim.generation) reopened.push(claim);
    }
    // MySQL takes its snapshot at the first plain read, so every lock comes before that.
    const withRows = [];
    let kept = false;
    for (const claim of reopened) {
      if (!(await this.#hasRows(tx, claim.subject))) continue;
      withRows.push(claim);
      kept ||= (await this.#retained(tx, claim.subject)).length > 0;
    }
    if (withRows.length > 0) throw new LowRows(withRows, kept);
    for (const { subject, generation } of reopened) {
      await this.database.setGuard(tx, subject, generation);
    }
  }

  async #hasRows(tx: Tx, subject: string): Promise<boolean> {
    return (
      (await this.tables.count(tx, subject)) > 0 || (await this.#retained(tx, subject)).length > 0
    );
  }

  /** A count that is no number is passed on, for the hub to refuse. */
  async #retained(tx: Tx, subject: string) {
    const retained = [];
    for (const kept of this.#kept) {
      const rows = Number((await kept.count(tx, subject)) ?? NaN);
      if (rows === 0) continue;
      const dates = (await kept.dates?.(tx, subject))?.map((one) => one.toISOString());
      const due = dates && { first_due: dates[0], until: dates[1] };
      retained.push({ table: kept.table, rows, why: kept.why, ...due });
    }
    return retained;
  }

  async #requireExplained(tx: Tx, claims: readonly Claim[]): Promise<void> {
    const exceeded = [];
    for (const claim of claims) {
      if (await this.#tally.isExceeded(tx, claim)) exceeded.push(claim);
    }
    if (exceeded.length > 0) throw new Unexplained(exceeded);
  }

  /** A weaker store may have writers that keep no tally. */
  async #leave(tx: Tx, claims: readonly Claim[], fenced: boolean): Promise<void> {
    for (const claim of claims.filter(({ generation }) => generation > 1)) {
      if (fenced) await this.#tally.take(tx, claim);
      else await this.#tally.drop(tx, claim);
    }
  }

  /** Sweeps what a restore brought back. In the write itself, that could lock others out. */
  async #deleteLeftovers({ subject, generation }: Claim): Promise<void> {
    const tombstone = { subject, generation: generation - 1 };
    const sweep = (tx: Tx) => this.#sweep(tx, tombstone, LEFTOVERS_AT_ONCE);
    while ((await this.database.transaction("sweep", sweep)).status !== "done");
  }

  async #sweep(tx: Tx, { subject, generation, expire }: Target, limit: number) {
    const guard = await this.database.lockGuard(tx, subject);
    if (guard > generation) return { status: "done", removed: 0, guard };
    await this.database.setGuard(tx, subject, generation);
    let removed = limit > 0 ? await this.tables.delete(tx, subject, limit) : 0;
    for (const kept of expire ? this.#kept : []) {
      if (removed < limit) removed += (await kept.deleteDue?.(tx, subject, limit - removed)) ?? 0;
    }
    // An operator has said which of a reopened subject's rows are to stay.
    if (generation % 2 === 1) await this.#accept(tx, { subject, generation });
    return { status: removed < limit ? "done" : "more", removed };
  }

  /** Null unless the service is a directory. */
  async answerResolve(kind: string, value: string) {
    const subjects = await this.database
      .transaction("read", async (tx) => this.tables.resolve?.(tx, kind, value))
      .catch((error: unknown) => {
        // A database's error can quote the address that was looked up, and errors are logged.
        throw new Error(`The look-up failed with ${Object(error).constructor.name}`);
      });
    return subjects ? { subjects } : null;
  }

  /** Null unless the service is a directory that gives them. */
  async answerIdentifiers(subject: string) {
    const identifiers = await this.database.transaction("read", async (tx) =>
      this.tables.identifiers?.(tx, subject),
    );
    return identifiers ? { identifiers } : null;
  }
}
