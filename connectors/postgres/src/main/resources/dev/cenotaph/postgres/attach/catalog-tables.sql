-- Every table that needs a place in the file, with its columns.
SELECT c.oid::bigint, c.oid::regclass::text AS name, relname::text, relkind IN ('r', 'p') AS fenceable, columns.*,
  ARRAY(SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = c.oid AND contype = 'p') AS key,
  (SELECT coalesce(jsonb_agg(ARRAY(SELECT attname::text FROM pg_attribute
      WHERE attrelid = indrelid AND attnum = ANY ((indkey::int2[])[:indnkeyatts - 1]))), '[]')
    FROM pg_index WHERE indrelid = c.oid AND indisunique AND indisvalid AND indexprs IS NULL AND indpred IS NULL)::text AS unique_keys
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, LATERAL (
  SELECT coalesce(array_agg(attname::text ORDER BY attnum), '{}') AS columns,
    coalesce(array_agg(attname::text) FILTER (WHERE attnotnull), '{}') AS required,
    coalesce(array_agg(attname::text ORDER BY attnum)
      FILTER (WHERE typname IN ('json', 'jsonb', 'xml', 'hstore', 'bytea', 'oid', 'lo') OR typtype = 'c'), '{}') AS opaque
  FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = c.oid AND attnum > 0 AND attname !~ '^cenotaph_') columns
WHERE relkind IN ('r', 'p', 'f', 'm') AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid)
  AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cenotaph', 'cenotaph_link', 'cenotaph_private')
ORDER BY c.oid::regclass::text COLLATE "C"
