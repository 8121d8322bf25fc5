/**
 * What a transaction is for. A `write` is the service's own, at its connection's isolation level. A
 * `sweep` waits at most 2 s for a lock, and holds up no other subject. A `read` has one snapshot.
 */
export type Purpose = "write" | "sweep" | "read";

/** A service's guards and mark. Implement this for a database that the library does not know. */
export interface Database<Tx> {
  /** Creates the guards' table and the state's one row, unless they exist. */
  prepare(): Promise<void>;

  /** Commits durably, unless the work throws. */
  transaction<T>(purpose: Purpose, work: (tx: Tx) => Promise<T>): Promise<T>;

  /**
   * Locks the guard until the transaction ends, creating it at 1, and gives it. It must be an
   * upsert, since SELECT FOR UPDATE locks nothing if the guard is not there yet.
   */
  lockGuard(tx: Tx, subject: string): Promise<number>;

  guard(tx: Tx, subject: string): Promise<number>;
  setGuard(tx: Tx, subject: string, generation: number): Promise<void>;
  state(tx: Tx): Promise<{ mark: string; progress: string }>;

  /** Changes nothing, and gives false, unless the mark is the expected one. */
  replaceState(tx: Tx, expect: string, mark: string, progress: string): Promise<boolean>;
}

/** The part of a node-postgres `PoolClient` that the library uses. */
export interface PostgresClient {
  query(
    text: string,
    values?: unknown[],
  ): Promise<{ command: string; rowCount: number | null; rows: Record<string, unknown>[] }>;
  release(destroy?: boolean): void;
  on(event: "error", listener: () => void): unknown;
  off(event: "error", listener: () => void): unknown;
}

const BEGIN: Record<Purpose, string> = {
  write: "BEGIN",
  // A sweep locks the mark, so the server must end one whose connection falls silent.
  // An erasure is acknowledged on its commit, so a crash must not undo that.
  sweep: `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL lock_timeout = '2s';
    SET LOCAL idle_in_transaction_session_timeout = '30s';
    SELECT set_config('synchronous_commit', 'local', true)
      WHERE current_setting('synchronous_commit') = 'off'`,
  read: "BEGIN ISOLATION LEVEL REPEATABLE READ",
};

// Two processes that create one table at once would collide without the lock.
const PREPARE = `
  SELECT pg_advisory_xact_lock(hashtext('cenotaph_guard'));
  CREATE TABLE IF NOT EXISTS cenotaph_guard
    (subject text COLLATE "C" PRIMARY KEY, generation bigint NOT NULL);
  CREATE TABLE IF NOT EXISTS cenotaph_state
    (id int PRIMARY KEY CHECK (id = 1), mark text NOT NULL, progress text NOT NULL);
  CREATE TABLE IF NOT EXISTS cenotaph_unanswered (id varchar(36) PRIMARY KEY,
    subject varchar(128) NOT NULL, generation bigint NOT NULL, taken_until bigint NOT NULL);
  INSERT INTO cenotaph_state VALUES (1, '', '') ON CONFLICT DO NOTHING`;

/** A guard, and what tells whether it may be trusted. */
export interface Standing {
  guard: number;
  epoch: number;
  guarded: number;
  /** The server's process, or null on a standby. */
  process: string | null;
}

/** The server has no name until the fence has first been local. */
export interface Look {
  now: Standing;
  server: string | null;
}

/** The local fence keeps its two numbers as guards. No subject's id has a space. */
export const EPOCH = " epoch";
export const GUARDED = " guarded";

const TRUST = `(SELECT generation FROM cenotaph_guard WHERE subject = '${EPOCH}') AS epoch,
  (SELECT generation FROM cenotaph_guard WHERE subject = '${GUARDED}') AS guarded,
  CASE WHEN NOT pg_is_in_recovery()
    THEN extract(epoch FROM pg_postmaster_start_time())::text END AS process`;

// It outlasts a restart, and no replica or promoted standby has it.
const NAME = `SELECT CASE WHEN NOT pg_is_in_recovery() THEN concat_ws(' ', system_identifier,
    left(pg_walfile_name(pg_current_wal_lsn()), 8), current_database()) END AS name
  FROM pg_control_system()`;

// A new sharer of a row passes a sweep that waits for it. An advisory lock has a fair queue.
// Its seed keeps it apart from an app's own lock on the same id.
const SHARE = `
  WITH turn AS MATERIALIZED (SELECT pg_advisory_xact_lock_shared(hashtextextended($1, 6207))),
  held AS (SELECT generation FROM cenotaph_guard
    WHERE subject = $1 AND EXISTS (TABLE turn) FOR SHARE),
  made AS (INSERT INTO cenotaph_guard SELECT $1, 1 FROM turn WHERE NOT EXISTS (TABLE held)
    ON CONFLICT (subject) DO UPDATE SET generation = cenotaph_guard.generation
    RETURNING generation)
  SELECT generation, ${TRUST} FROM (TABLE held UNION ALL TABLE made) AS guard`;

async function standing(tx: PostgresClient, query: string, subject: string): Promise<Standing> {
  const { generation, epoch, guarded, process } = (await tx.query(query, [subject])).rows[0]!;
  return {
    guard: Number(generation ?? 1),
    epoch: Number(epoch ?? 1),
    guarded: Number(guarded ?? 1),
    process: process as string | null,
  };
}

/** The part of a node-postgres `Pool` that the library uses. */
export interface PostgresPool<Tx> {
  connect(): Promise<Tx>;
  // TypeScript infers `Tx` from a pool's last overload, so this one must be here too.
  connect(callback: (error: Error | undefined, client: Tx | undefined) => void): void;
  on(event: "error", listener: () => void): unknown;
}

/**
 * For node-postgres, as in `new PostgreSQL(pool)`. Whoever gives a function in place of the pool
 * must listen for the pool's errors.
 */
export class PostgreSQL<Tx extends PostgresClient> implements Database<Tx> {
  private readonly connect: () => Promise<Tx>;

  constructor(pool: PostgresPool<Tx> | (() => Promise<Tx>)) {
    if (typeof pool === "function") {
      this.connect = pool;
    } else {
      this.connect = () => pool.connect();
      // The pool drops an idle connection that is lost. With no listener, it ends the process too.
      pool.on("error", () => {});
    }
  }

  async prepare(): Promise<void> {
    await this.transaction("write", (tx) => tx.query(PREPARE));
  }

  async transaction<T>(purpose: Purpose, work: (tx: Tx) => Promise<T>): Promise<T> {
    const tx = await this.connect();
    let broken = false;
    // Without a listener, a connection that is lost between two queries would end the process.
    const lost = () => void (broken = true);
    tx.on("error", lost);
    try {
      await tx.query(BEGIN[purpose]);
      const result = await work(tx);
      if ((await tx.query("COMMIT")).command !== "COMMIT") {
        throw new Error("The transaction was rolled back, because one of its statements failed");
      }
      return result;
    } catch (error) {
      await tx.query("ROLLBACK").catch(lost);
      throw error;
    } finally {
      tx.off("error", lost);
      tx.release(broken);
    }
  }

  async lockGuard(tx: Tx, subject: string): Promise<number> {
    const upsert = `INSERT INTO cenotaph_guard VALUES ($1, 1) ON CONFLICT (subject)
      DO UPDATE SET generation = cenotaph_guard.generation RETURNING generation`;
    return Number((await tx.query(upsert, [subject])).rows[0]?.generation);
  }

  async guard(tx: Tx, subject: string): Promise<number> {
    const query = "SELECT generation FROM cenotaph_guard WHERE subject = $1";
    return Number((await tx.query(query, [subject])).rows[0]?.generation ?? 1);
  }

  standing(tx: Tx, subject: string): Promise<Standing> {
    const guard = "(SELECT generation FROM cenotaph_guard WHERE subject = $1)";
    return standing(tx, `SELECT ${guard} AS generation, ${TRUST}`, subject);
  }

  async server(tx: Tx): Promise<string | null> {
    return (await tx.query(NAME)).rows[0]!.name as string | null;
  }

  async look(tx: Tx): Promise<Look> {
    const now = await this.standing(tx, GUARDED);
    return { now, server: now.epoch > 1 ? await this.server(tx) : null };
  }

  /** Keeps the guard as it is until the transaction ends. Other writers may do the same. */
  shareGuard(tx: Tx, subject: string): Promise<Standing> {
    return standing(tx, SHARE, subject);
  }

  /** Makes later writers wait behind this transaction. */
  async stopSharing(tx: Tx, subject: string): Promise<void> {
    await tx.query("SELECT pg_advisory_xact_lock(hashtextextended($1, 6207))", [subject]);
  }

  async setGuard(tx: Tx, subject: string, generation: number): Promise<void> {
    const update = "UPDATE cenotaph_guard SET generation = $2 WHERE subject = $1";
    await tx.query(update, [subject, generation]);
  }

  async state(tx: Tx): Promise<{ mark: string; progress: string }> {
    const [row] = (await tx.query("SELECT mark, progress FROM cenotaph_state")).rows;
    if (!row) throw new Error("cenotaph_state has lost its row");
    return { mark: String(row.mark), progress: String(row.progress) };
  }

  async replaceState(tx: Tx, expect: string, mark: string, progress: string): Promise<boolean> {
    const update = "UPDATE cenotaph_state SET mark = $2, progress = $3 WHERE mark = $1";
    return (await tx.query(update, [expect, mark, progress])).rowCount === 1;
  }
}
