import { createHash } from "node:crypto";
import { type Database, type PostgresClient, PostgreSQL } from "./database.js";
import type { Claim } from "./gate.js";
import { overheard, tablesIn } from "./statements.js";

// A tally is kept as a guard is, so that any Database can hold it. An absent one reads as 1.
const NO_TALLY = 1;
const NO_ROWS = 2;
const PER_DIGEST = 2 ** 32;
const ALL_NEW = 2;

/** No subject's id has a space, and the hash keeps the key as short as one. */
const keyOf = ({ subject, generation }: Claim, kind = "rows") =>
  `${kind} ${generation} ${createHash("sha256").update(subject).digest("hex")}`;

/**
 * How many rows each reopened subject had when its last write committed. Every write of a fenced
 * service passes the library. More rows than that came by another way, such as a restore of one
 * table, and may be erased ones.
 */
export class Tally<Tx> {
  constructor(
    private readonly database: Database<Tx>,
    private readonly count: (tx: Tx, subject: string) => Promise<number>,
  ) {}

  async isExceeded(tx: Tx, claim: Claim): Promise<boolean> {
    if (claim.generation === 1) return false;
    const tally = await this.database.guard(tx, keyOf(claim));
    if (tally === NO_TALLY) return false;
    const now = await this.#present(tx, claim);
    return now > tally && Math.floor(now / PER_DIGEST) === Math.floor(tally / PER_DIGEST);
  }

  /** The caller holds the subject's guard. */
  async take(tx: Tx, claim: Claim): Promise<void> {
    await this.#set(tx, claim, await this.#present(tx, claim));
  }

  drop(tx: Tx, claim: Claim): Promise<void> {
    return this.#set(tx, claim, NO_TALLY);
  }

  /** Whether it is known that no kept row is from before the subject's reopening. */
  async hasNewKeptRows(tx: Tx, claim: Claim): Promise<boolean> {
    return (await this.database.guard(tx, keyOf(claim, "kept"))) === ALL_NEW;
  }

  async callKeptRowsNew(tx: Tx, claim: Claim): Promise<void> {
    await this.database.lockGuard(tx, keyOf(claim, "kept"));
    await this.database.setGuard(tx, keyOf(claim, "kept"), ALL_NEW);
  }

  /** The number lies under a digest of the tables, since a later `count` may read others. */
  async #present(tx: Tx, { subject }: Claim): Promise<number> {
    const statements = new Set<string>();
    const sql = this.database instanceof PostgreSQL;
    const rows = await this.count(
      sql ? overheard(tx as Tx & PostgresClient, statements) : tx,
      subject,
    );
    const tables = tablesIn(statements).sort().join(" ");
    const digest = tables ? createHash("sha256").update(tables).digest("hex").slice(0, 5) : "0";
    return parseInt(digest, 16) * PER_DIGEST + NO_ROWS + Number(rows);
  }

  async #set(tx: Tx, claim: Claim, tally: number): Promise<void> {
    await this.database.lockGuard(tx, keyOf(claim));
    await this.database.setGuard(tx, keyOf(claim), tally);
  }
}
