import type { Database, PostgresClient } from "./database.js";
import type { Claim, Gate } from "./gate.js";

const AT_ONCE = 500;
const MOST_IN_MEMORY = 10_000;
const LOOK_EVERY_MS = 10_000;
const TAKEN_FOR_S = 60;

type Named = Claim & { id: string };

const KEEP = `INSERT INTO cenotaph_unanswered
  SELECT *, 0 FROM unnest($1::text[], $2::text[], $3::bigint[])`;
const TAKE = `UPDATE cenotaph_unanswered SET taken_until = $1::bigint + ${TAKEN_FOR_S}
  WHERE id IN (SELECT id FROM cenotaph_unanswered WHERE taken_until < $1
    LIMIT ${AT_ONCE} FOR UPDATE SKIP LOCKED)
  RETURNING id, subject, generation`;

/**
 * The writes that were refused with no hub, kept in the service's database until a hub has them. Any of the
 * service's processes hands them in. It first takes them, so that no other does. They also wait in
 * memory, since the database may be restored. A hub records each id once.
 */
export class Unanswered {
  #nextLook = 0;
  readonly #remembered = new Map<string, Named>();

  constructor(
    private readonly database: Database<PostgresClient>,
    private readonly gate: Gate,
  ) {}

  /** False if the database fails too. */
  readonly keep = async (claims: readonly Claim[]): Promise<boolean> => {
    const named = claims.map(({ subject, generation }) => ({
      id: crypto.randomUUID(),
      subject,
      generation,
    }));
    try {
      const ids = named.map((one) => one.id);
      const subjects = claims.map((one) => one.subject);
      const generations = claims.map((one) => one.generation);
      await this.#query(KEEP, ids, subjects, generations);
    } catch (error) {
      console.error("Cannot save the writes that reached no hub, so they wait in memory", error);
      return false;
    }
    if (this.#remembered.size < MOST_IN_MEMORY) {
      for (const one of named) this.#remembered.set(one.id, one);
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
      if (rows.length === 0) break;
      const ids = rows.map((row) => row.id);
      try {
        await this.#send(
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
    const left = [...this.#remembered.values()].slice(0, MOST_IN_MEMORY);
    if (left.length > 0) await this.#send(left);
  }

  async #send(named: readonly Named[]): Promise<void> {
    await this.gate.record(named);
    for (const { id } of named) this.#remembered.delete(id);
  }

  #query(statement: string, ...values: unknown[]) {
    return this.database.transaction("sweep", (tx) => tx.query(statement, values));
  }
}
