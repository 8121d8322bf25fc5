-- The tables that are neither personal nor impersonal, and whether each came from a personal one.
-- A partition or child goes with its parent.
WITH RECURSIVE declared (schema, name) AS (SELECT * FROM unnest(?::name[], ?::name[])),
commented AS (${declarations}),
-- A detached partition keeps the policy, and a copy of whole rows has the added columns. Only its own
-- name makes such a table impersonal, or moving it to another schema would take it out of the promise.
offshoot AS NOT MATERIALIZED (
  SELECT polrelid AS oid FROM pg_policy WHERE polname = 'cenotaph_fence'
  UNION ALL
  SELECT attrelid FROM pg_attribute WHERE attname = 'cenotaph_generation'
  UNION ALL
  SELECT attrelid FROM pg_attribute WHERE attname = 'cenotaph_owner'),
classified (oid) AS (
  SELECT unnest(?::bigint[])::oid
  UNION
  SELECT c.oid FROM declared JOIN pg_namespace n ON nspname = schema
  JOIN pg_class c ON relnamespace = n.oid AND relname = name
  UNION
  SELECT c.oid FROM pg_class c WHERE relkind IN ('r', 'p', 'f', 'm')
    AND relnamespace IN (SELECT n.oid FROM declared JOIN pg_namespace n ON nspname = schema AND name = '*')
    AND NOT EXISTS (SELECT FROM offshoot o WHERE o.oid = c.oid OFFSET 0) AND c.oid NOT IN (SELECT oid FROM commented)
  UNION
  SELECT oid FROM commented WHERE says = 'impersonal'
  UNION
  SELECT inhrelid FROM classified JOIN pg_inherits ON inhparent = oid)
SELECT c.oid::regclass::text, EXISTS (SELECT FROM offshoot o WHERE o.oid = c.oid OFFSET 0)
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'f', 'm') AND NOT relispartition AND c.oid NOT IN (TABLE classified)
  AND nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'cenotaph', 'cenotaph_link', 'cenotaph_private')
ORDER BY 1
