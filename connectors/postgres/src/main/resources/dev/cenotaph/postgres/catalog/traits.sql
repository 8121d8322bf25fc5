-- Of some tables: the primary key, and whether the team has a trigger that runs before, or after, a row is updated or deleted.
WITH RECURSIVE tree (root, relation) AS (
  SELECT root, root FROM unnest(?::bigint[]::oid[]) root
  UNION SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
SELECT root::bigint,
  ARRAY(SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = root AND contype = 'p') AS key,
  array_remove(array_agg(DISTINCT CASE tgtype & 3 WHEN 3 THEN 'BEFORE' WHEN 1 THEN 'AFTER' END), NULL) AS timings
FROM tree LEFT JOIN pg_trigger ON tgrelid = relation AND NOT tgisinternal AND tgtype & 24 <> 0
  AND tgname !~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)'
GROUP BY root
