import type { PostgresClient } from "./database.js";

const SAMPLE_ROWS = 200;
const INTEGER = /^(0|[1-9]\d{0,17})$/;

const COLUMNS = `
  SELECT c.relname AS table, a.attname AS name, c.oid::regclass::text AS source,
    quote_ident(a.attname) || CASE t.typcategory WHEN 'N' THEN '' ELSE '::text' END AS value,
    t.typcategory = 'N' AS integer
  FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid JOIN pg_type t ON t.oid = a.atttypid
  WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND pg_table_is_visible(c.oid)
    AND c.relnamespace <> 'pg_catalog'::regnamespace AND c.relname !~ '^cenotaph_'
    AND a.attnum > 0 AND has_column_privilege(c.oid, a.attnum, 'SELECT')
    AND NOT row_security_active(c.oid)
    AND (t.typcategory = 'S' OR t.typname IN ('uuid', 'int4', 'int8'))`;

/** `source` and `value` are SQL for the table and for the column. */
type Column = { table: string; name: string; source: string; value: string; integer: boolean };

/** The same client, which also adds each of its statements to a set. */
export function overheard<Tx extends PostgresClient>(tx: Tx, statements: Set<string>): Tx {
  return new Proxy(tx, {
    get(target, name) {
      const member: unknown = Reflect.get(target, name);
      if (name !== "query" || typeof member !== "function") return member;
      return (...given: unknown[]) => {
        statements.add(String(Object(given[0]).text ?? given[0]));
        return member.apply(target, given);
      };
    },
  });
}

const namesIn = (text: string, pattern: RegExp) => [
  ...new Set([...text.toLowerCase().matchAll(pattern)].map((found) => String(found[1]))),
];

export const tablesIn = (statements: Set<string>) =>
  namesIn([...statements].join(" "), /\b(?:from|join|table)\s+(?:["\w]+\.)?"?(\w+)/g);

/**
 * Counts subjects' rows in the tables that the service's own statements do not name.
 *
 * It searches only the columns that seem to hold subjects' ids, so that it scans no other table.
 * Such a column has the name of one that the statements search, or a known subject in its first
 * rows. A number alone is no such sign, since any column may have it.
 */
export async function forgottenRows(
  tx: PostgresClient,
  subjects: readonly string[],
  statements: Set<string>,
  kept: readonly string[],
): Promise<Map<string, number>> {
  const known = new Set([...kept.map((one) => one.toLowerCase()), ...tablesIn(statements)]);
  // Of two compared columns, one may be a tenant's.
  const compared = [...statements].map((one) => namesIn(one, /(\w+)"?\s*=\s*\$\d/g));
  const searched = new Set(compared.filter((names) => names.length === 1).flat());
  searched.delete("id");
  const rows = new Map<string, number>();
  for (const column of (await tx.query(COLUMNS)).rows as Column[]) {
    if (known.has(column.table.toLowerCase())) continue;
    if (searched.has(column.name.toLowerCase()) || (await hasSubjects(tx, column, subjects))) {
      for (const [subject, count] of await search(tx, column, subjects)) {
        rows.set(subject, (rows.get(subject) ?? 0) + count);
      }
    }
  }
  return rows;
}

async function hasSubjects(tx: PostgresClient, column: Column, subjects: readonly string[]) {
  if (column.integer) return false;
  const query = `
    SELECT FROM (SELECT left(${column.value}, 129) COLLATE "C" AS id FROM ${column.source}
      LIMIT ${SAMPLE_ROWS}) AS sample
    WHERE id !~ '^[0-9]+$'
      AND (id = ANY($1) OR (SELECT true FROM cenotaph_guard WHERE subject = id)) LIMIT 1`;
  return (await tx.query(query, [subjects])).rows.length > 0;
}

async function search(tx: PostgresClient, column: Column, subjects: readonly string[]) {
  const { table, name, source, value, integer } = column;
  const query = `SELECT ${value}::text AS subject, count(*) FROM ${source}
    WHERE ${value} = ANY($1::${integer ? "bigint" : "text"}[]) GROUP BY 1`;
  const { rows } = await tx.query(query, [subjects.filter((id) => !integer || INTEGER.test(id))]);
  if (rows.length > 0) {
    console.warn(
      `${table}.${name} has a subject's id, but \`count\` finds no row of that subject.` +
        " Add the table to `delete` and `count`, or to `kept` if its rows are to stay",
    );
  }
  return rows.map((row) => [String(row.subject), Number(row.count)] as const);
}
