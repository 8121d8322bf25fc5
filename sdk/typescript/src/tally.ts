import { createHash } from "node:crypto";
import { type Database, type PostgresClient, PostgreSQL } from "./database.js";
import { overheard, tablesIn } from "./forgotten.js";
import type { Claim } from "./gate.js";
import { type FirstPage, RowKeys } from "./row-keys.js";

// A tally is kept as a guard is, so that any Database can hold it. An absent one reads as 1.
const NO_TALLY = 1;
const NO_ROWS = 2;
const PER_DIGEST = 2 ** 32;

/** No subject's id has a space, and the hash keeps the key as short as one. */
const keyOf = ({ subject, generation }: Claim) =>
  `rows ${generation} ${createHash("sha256").update(subject).digest("hex")}`;

/**
 * What rows each reopened subject had when its last write committed. Every write of a fenced
 * service passes the library. Any other row came by another way, such as a restore of one
 * table, and may be erased ones.
 */
export class Tally<Tx> {
  readonly #keys: RowKeys<Tx> | null;

  constructor(
    private readonly database: Database<Tx>,
    private readonly count: (tx: Tx, subject: string) => Promise<number>,
    firstPage: FirstPage<Tx> | undefined,
  ) {
    this.#keys = firstPage && database instanceof PostgreSQL ? new RowKeys(firstPage) : null;
  }

  async isExceeded(tx: Tx, claim: Claim): Promise<boolean> {
    if (claim.generation === 1) return false;
    const tally = await this.database.guard(tx, keyOf(claim));
    if (tally === NO_TALLY) return false;
    const now = await this.#present(tx, claim);
    if (now > tally && Math.floor(now / PER_DIGEST) === Math.floor(tally / PER_DIGEST)) return true;
    return this.#keys?.anyUnknown(tx, claim.subject, `${claim.generation} ${tally}`) ?? false;
  }

  /** The caller holds the subject's guard. */
  async take(tx: Tx, claim: Claim): Promise<void> {
    const tally = await this.#present(tx, claim);
    await this.#set(tx, claim, tally);
    const rows = (tally % PER_DIGEST) - NO_ROWS;
    await this.#keys?.note(tx, claim.subject, `${claim.generation} ${tally}`, rows);
  }

  /** Follows a hub's call. With a live generation, an operator has said what is to stay. */
  async swept(tx: Tx, claim: Claim): Promise<void> {
    if (claim.generation % 2 === 1) await this.take(tx, claim);
    else if (claim.generation > 2) await this.#keys?.forget(tx, claim.subject);
  }

  drop(tx: Tx, claim: Claim): Promise<void> {
    return this.#set(tx, claim, NO_TALLY);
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
