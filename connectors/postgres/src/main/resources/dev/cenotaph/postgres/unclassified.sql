-- The tables that are neither personal nor impersonal. A partition or child goes with its parent.
WITH RECURSIVE classified (oid) AS (
  SELECT unnest(?::bigint[])::oid
  UNION
  SELECT c.oid FROM unnest(?::text[], ?::text[]) i (schema, name)
  JOIN pg_namespace n ON nspname = i.schema JOIN pg_class c ON relnamespace = n.oid AND i.name IN (relname, '*')
  UNION
  SELECT inhrelid FROM classified JOIN pg_inherits ON inhparent = oid)
SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'f') AND NOT relispartition AND c.oid NOT IN (TABLE classified)
  AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cenotaph', 'cenotaph_link',
    'cenotaph_private')
ORDER BY 1
