import type { PostgresClient } from "./database.js";
import { isId } from "./ids.js";

const SAMPLE_ROWS = 200;
const SAMPLE_CHARACTERS = 1000;
const INTEGER = /^(0|[1-9]\d{0,17})$/;
const NEXT_PART = /\bunion\b|[+,]\s*\(\s*select\b/i;
const TABLE_READ = /\b(?:from|join|table)\s+(?:"?(\w+)"?\.)?"?(\w+)/g;
const JSON_STRING = /"((?:[^"\\]|\\.)*)"(\s*:)?/g;
const JSON_NUMBER = /"(\w+)"\s*:\s*"?(\d+)["\s,}]/g;

// A schema with guards of its own is another service's.
const COLUMNS = `
  SELECT CASE WHEN pg_table_is_visible(c.oid) THEN '' ELSE n.nspname || '.' END || c.relname AS table,
    a.attname AS name, c.oid::regclass::text AS source,
    quote_ident(a.attname) || CASE t.typcategory WHEN 'N' THEN '' ELSE '::text' END AS value,
    t.typcategory = 'N' AS integer,
    (SELECT min(p.attrelid::regclass::text || '.' || p.attname)
      FROM pg_constraint k JOIN pg_attribute p ON p.attrelid = k.confrelid
        AND p.attnum = k.confkey[array_position(k.conkey, a.attnum)]
      WHERE k.conrelid = c.oid AND k.conparentid = 0) AS parent
  FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid JOIN pg_type t ON t.oid = a.atttypid
    JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relkind IN ('r', 'p') AND NOT c.relispartition AND c.relname !~ '^cenotaph_'
    AND n.nspname !~ '^(pg_|information_schema$|cenotaph(_private)?$)'
    AND (pg_table_is_visible(c.oid) OR has_schema_privilege(n.oid, 'USAGE') AND n.oid NOT IN
      (SELECT relnamespace FROM pg_class WHERE relname = 'cenotaph_guard'))
    AND a.attnum > 0 AND has_column_privilege(c.oid, a.attnum, 'SELECT')
    AND NOT row_security_active(c.oid)
    AND (t.typcategory = 'S' OR t.typname IN ('uuid', 'int4', 'int8', 'json', 'jsonb'))`;

type Column = {
  /** With its schema, if that is off the search path. */
  table: string;
  name: string;
  /** SQL for the table, and for the column. */
  source: string;
  value: string;
  integer: boolean;
  /** The table and column that a foreign key leads to, as in "users.id". */
  parent: string | null;
};

/** A subject, and a number of its rows. */
type Find = readonly [string, number];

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

/** A table that is named with its schema is given both with it and without. */
export function tablesIn(statements: Set<string>): string[] {
  const found = [...[...statements].join(" ").toLowerCase().matchAll(TABLE_READ)];
  return [
    ...new Set(found.flatMap(([, at, table]) => [table!, ...(at ? [`${at}.${table}`] : [])])),
  ];
}

/** Two columns with one of these in common hold the same ids. */
const keysOf = ({ table, name, parent }: Column) =>
  [`${table}.${name}`, ...(parent ? [parent.replaceAll('"', "")] : [])].map(lower);

const lower = (text: string) => text.toLowerCase();
const isNumber = (text: string) => /^\d+$/.test(text);
/** A field's name is left out, since it may be a word that is also someone's id. */
const stringsIn = (json: string) =>
  [...json.matchAll(JSON_STRING)].filter(([, , colon]) => !colon).map((found) => found[1]!);
const numbersIn = (json: string) =>
  [...json.matchAll(JSON_NUMBER)].map((found) => ({ field: found[1]!, number: found[2]! }));

/**
 * Counts subjects' rows in the tables that the service's own statements do not name.
 *
 * It searches only the columns that seem to hold subjects' ids, so that it scans no other table.
 * Such a column has the name of one that the statements search, or a foreign key ties it to one, or
 * its first rows have a known subject, alone or in JSON. A number alone is no such sign, since any
 * column may have it.
 */
export async function forgottenRows(
  tx: PostgresClient,
  subjects: readonly string[],
  statements: Set<string>,
  kept: readonly string[],
): Promise<Map<string, number>> {
  const read = new Set(tablesIn(statements));
  const isKept = (table: string) =>
    kept.some((one) => table === lower(one) || table.endsWith(`.${lower(one)}`));
  const parts = [...statements].flatMap((one) => one.split(NEXT_PART));
  // Of two compared columns, one may be a tenant's.
  const compared = parts.map((one) => namesIn(one, /(\w+)"?\s*=\s*\$\d/g));
  const searched = new Set(compared.filter((names) => names.length === 1).flat());
  searched.delete("id");
  const every = (await tx.query(COLUMNS)).rows as Column[];
  const own = every.filter((one) => read.has(lower(one.table)) && searched.has(lower(one.name)));
  const keys = new Set(own.flatMap(keysOf));
  const rows = new Map<string, number>();
  for (const column of every) {
    if (read.has(lower(column.table)) || isKept(lower(column.table))) continue;
    const named = searched.has(lower(column.name)) || keysOf(column).some((key) => keys.has(key));
    const finds = named
      ? await search(tx, column, subjects)
      : await searchBySample(tx, column, subjects, searched);
    for (const [subject, count] of finds) rows.set(subject, (rows.get(subject) ?? 0) + count);
    if (finds.length > 0) {
      console.warn(
        `${column.table}.${column.name} has a subject's id, but \`count\` finds no row of that subject.` +
          " Add the table to `delete` and `count`, or to `kept` if its rows are to stay",
      );
    }
  }
  return rows;
}

async function searchBySample(
  tx: PostgresClient,
  column: Column,
  subjects: readonly string[],
  searched: Set<string>,
): Promise<Find[]> {
  if (column.integer) return [];
  const sample = `SELECT left(${column.value}, ${SAMPLE_CHARACTERS}) AS text FROM ${column.source}
    LIMIT ${SAMPLE_ROWS}`;
  const texts = (await tx.query(sample)).rows.map((row) => String(row.text ?? ""));
  const documents = texts.filter((text) => /^[{[]/.test(text));
  const names = new Set(documents.flatMap(numbersIn).map(({ field }) => field));
  const fields = [...names].filter((name) => searched.has(lower(name)));
  const inJson =
    fields.length > 0 || (await hasSubject(tx, documents.flatMap(stringsIn), subjects));
  return [
    ...((await hasSubject(tx, texts, subjects)) ? await search(tx, column, subjects) : []),
    ...(inJson ? await searchJson(tx, column, subjects, fields) : []),
  ];
}

async function hasSubject(tx: PostgresClient, texts: string[], subjects: readonly string[]) {
  const ids = new Set(texts.filter((text) => isId(text) && !isNumber(text)));
  if (subjects.some((subject) => ids.has(subject))) return true;
  const guarded = "SELECT FROM cenotaph_guard WHERE subject = ANY($1) LIMIT 1";
  return ids.size > 0 && (await tx.query(guarded, [[...ids]])).rows.length > 0;
}

async function search(tx: PostgresClient, column: Column, subjects: readonly string[]) {
  const { source, value, integer } = column;
  const query = `SELECT ${value}::text AS subject, count(*) FROM ${source}
    WHERE ${value} = ANY($1::${integer ? "bigint" : "text"}[]) GROUP BY 1`;
  const { rows } = await tx.query(query, [subjects.filter((id) => !integer || INTEGER.test(id))]);
  return rows.map((row): Find => [String(row.subject), Number(row.count)]);
}

/** A number counts only in these fields. LIKE may match too much, so each row is read. */
async function searchJson(
  tx: PostgresClient,
  { source, value }: Column,
  subjects: readonly string[],
  fields: string[],
) {
  const patterns = subjects.flatMap((id) =>
    isNumber(id)
      ? fields.flatMap((at) => [`"${id}"`, `${id},`, `${id}}`].map((form) => `%"${at}":${form}%`))
      : [`%"${id}"%`],
  );
  const query = `SELECT ${value} AS text FROM ${source}
    WHERE translate(${value}, E' \\n', '') LIKE ANY($1::text[])`;
  return (await tx.query(query, [patterns])).rows.flatMap(({ text }) => {
    const numbers = numbersIn(String(text)).filter(({ field }) => fields.includes(field));
    const words = stringsIn(String(text)).filter((word) => !isNumber(word));
    const ids = new Set([...words, ...numbers.map(({ number }) => number)]);
    return subjects.filter((id) => ids.has(id)).map((id): Find => [id, 1]);
  });
}
