import type { PostgresClient } from "./database.js";
import { CenotaphError } from "./errors.js";

/** Migration tools and frameworks make these, and put no person in them. */
const BOOKKEEPING = new Set([
  "__drizzle_migrations",
  "_prisma_migrations",
  "alembic_version",
  "ar_internal_metadata",
  "auth_group",
  "auth_group_permissions",
  "auth_permission",
  "databasechangelog",
  "databasechangeloglock",
  "django_content_type",
  "django_migrations",
  "django_site",
  "flyway_schema_history",
  "knex_migrations",
  "knex_migrations_lock",
  "pgmigrations",
  "schema_migrations",
  "sequelizemeta",
]);

// A transaction holds a lock on each table that it has read, also through a view or a function.
// A schema with guards of its own is another service's.
const UNREAD = `
  SELECT n.nspname AS schema, c.relname AS name, pg_table_is_visible(c.oid) AS visible
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relkind IN ('r', 'p', 'm') AND NOT c.relispartition
    AND n.nspname !~ '^(pg_|information_schema$|cenotaph(_private)?$)'
    AND (n.nspname = ANY(current_schemas(false)) OR has_schema_privilege(n.oid, 'USAGE')
      AND n.oid NOT IN (SELECT relnamespace FROM pg_class WHERE relname = 'cenotaph_guard'))
    AND c.oid NOT IN
      (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
    AND c.oid NOT IN
      (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND locktype = 'relation')`;

const FILTERED = `
  SELECT n.nspname AS schema, c.relname AS name, pg_table_is_visible(c.oid) AS visible
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relrowsecurity AND row_security_active(c.oid)`;

type Table = { schema: string; name: string; visible: boolean };

/** A table whose rows outlast an erasure, which is only settled while there are any. */
export interface Kept<Tx> {
  table: string;

  /** It goes on the certificate. */
  why: string;

  /** Counts the subject's rows in this table. */
  count(tx: Tx, subject: string): Promise<number>;

  /**
   * When the subject's first and last rows fall due. With this and `deleteDue`, a hub has them
   * deleted then, unless a legal hold saves them.
   */
  dates?(tx: Tx, subject: string): Promise<[first: Date, last: Date]>;

  /** Deletes up to `limit` of the subject's rows that are due now, and gives how many. */
  deleteDue?(tx: Tx, subject: string, limit: number): Promise<number>;
}

/** No count is given, since these tables may have rows of the subject. */
export class UnlistedTables extends CenotaphError {
  constructor(readonly tables: readonly string[]) {
    super(
      `\`count\` does not read these tables: ${JSON.stringify(tables)}. Add each to \`delete\` and` +
        " `count`, or to `kept` as { table, why, count } if its rows are to stay," +
        " or to `impersonal` if it has no personal data",
    );
  }
}

/** A name alone cannot be counted, so its table stays unlisted. */
export function countable<Tx>(kept: readonly (Kept<Tx> | string)[]): Kept<Tx>[] {
  const described = kept.filter((one) => typeof one !== "string");
  if (!described.every(({ table, why }) => [table, why].every(isLabel))) {
    throw new RangeError("A kept table's name and reason have 1 to 200 printable characters");
  }
  if (described.some((one) => !one.dates !== !one.deleteDue)) {
    throw new RangeError("A kept table has both `dates` and `deleteDue`, or neither");
  }
  if (described.length < kept.length) {
    console.warn("`kept` has a name alone. Give { table, why, count }, or erasures stay partial");
  }
  return described;
}

const isLabel = (text: string) => /^\P{Cc}{1,200}$/u.test(text ?? "");

/**
 * Throws unless the transaction has read every table that is not listed. A name with no schema
 * stands only for the table that a statement would find by it.
 */
export const requireListed = (tx: PostgresClient, listed: readonly string[]) =>
  requireNone(tx, UNREAD, listed, "");

/** Makes a query fail if row-level security would hide rows from it. */
export const forbidFilters = (tx: PostgresClient) => tx.query("SET LOCAL row_security = off");

/** Whether this may be such a failure. */
export const isDenial = (failure: unknown) => Object(failure).code === "42501";

/** Throws if a table with personal data may have caused it. */
export const requireUnfiltered = (tx: PostgresClient, impersonal: readonly string[]) =>
  requireNone(tx, FILTERED, impersonal, " (the rows that row-level security hides)");

async function requireNone(
  tx: PostgresClient,
  query: string,
  listed: readonly string[],
  part: string,
): Promise<void> {
  const names = new Set(listed.map((name) => name.toLowerCase()));
  const label = ({ schema, name, visible }: Table) => (visible ? name : `${schema}.${name}`);
  const isListed = (table: Table) =>
    [label(table), `${table.schema}.${table.name}`, `${table.schema}.*`].some((name) =>
      names.has(name.toLowerCase()),
    );
  const unlisted = ((await tx.query(query)).rows as Table[])
    .filter(({ name }) => !BOOKKEEPING.has(name.toLowerCase()) && !name.startsWith("cenotaph_"))
    .filter((table) => !isListed(table));
  if (unlisted.length > 0)
    throw new UnlistedTables(unlisted.map((one) => label(one) + part).sort());
}
