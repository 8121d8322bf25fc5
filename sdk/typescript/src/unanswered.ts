import type { Database, PostgresClient } from "./database.js";
import type { Claim, Gate } from "./gate.js";

const AT_ONCE = 500;
const LOOK_EVERY_MS = 10_000;
const TAKEN_FOR_S = 60;

const KEEP = `INSERT INTO cenotaph_unanswered
  SELECT gen_random_uuid(), *, 0 FROM unnest($1::text[], $2::bigint[])`;
const TAKE = `UPDATE cenotaph_unanswered SET taken_until = $1::bigint + ${TAKEN_FOR_S}
  WHERE id IN (SELECT id FROM cenotaph_unanswered WHERE taken_until < $1
    LIMIT ${AT_ONCE} FOR UPDATE SKIP LOCKED)
  RETURNING id, subject, generation`;

/**
 * The writes that were refused with no hub, kept in the service's database until a hub has them. Any of the
 * service's processes hands them in. It first takes them, so that no other does.
 */
export class Unanswered {
  #nextLook = 0;

  constructor(
    private readonly database: Database<PostgresClient>,
    private readonly gate: Gate,
  ) {}

  /** False if the database fails too. */
  readonly keep = async (claims: readonly Claim[]): Promise<boolean> => {
    try {
      const subjects = claims.map((one) => one.subject);
      const generations = claims.map((one) => one.generation);
      await this.#query(KEEP, subjects, generations);
    } catch (error) {
      console.error("Cannot save the writes that reached no hub, so they wait in memory", error);
      return false;
    }
    this.#nextLook = 0;
    return true;
  };

  /** It works in the background. */
  handIn(): void {
    if (performance.now() < this.#nextLook) return;
    this.#nextLook = performance.now() + LOOK_EVERY_MS;
    // What a failure leaves is taken again once its time is up.
    this.#handInAll().catch(() => {});
  }

  async #handInAll(): Promise<void> {
    for (;;) {
      const { rows } = await this.#query(TAKE, Math.floor(Date.now() / 1000));
      if (rows.length === 0) return;
      const ids = rows.map((row) => row.id);
      try {
        await this.gate.record(
          rows.map((row) => ({
            id: String(row.id),
            subject: String(row.subject),
            generation: Number(row.generation),
          })),
        );
      } catch {
        await this.#query("UPDATE cenotaph_unanswered SET taken_until = 0 WHERE id = ANY($1)", ids);
        return;
      }
      await this.#query("DELETE FROM cenotaph_unanswered WHERE id = ANY($1)", ids);
    }
  }

  #query(statement: string, ...values: unknown[]) {
    return this.database.transaction("sweep", (tx) => tx.query(statement, values));
  }
}
