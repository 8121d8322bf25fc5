-- Every foreign key. One that is declared on a partition or a child counts for its parent.
WITH RECURSIVE top (relation, root) AS (
  SELECT oid, oid FROM pg_class c
  WHERE relkind IN ('r', 'p') AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = c.oid)
  UNION
  SELECT inhrelid, root FROM top JOIN pg_inherits ON inhparent = relation)
SELECT DISTINCT child.root::regclass::text AS child, parent.root::regclass::text AS parent, pairs.*,
  EXISTS (SELECT FROM pg_constraint u WHERE u.conrelid = k.conrelid AND u.contype IN ('p', 'u') AND u.conkey <@ k.conkey) AS one_to_one
FROM pg_constraint k JOIN top child ON child.relation = conrelid JOIN top parent ON parent.relation = confrelid, LATERAL (
  SELECT array_agg(own.attname::text ORDER BY n) AS child_columns, array_agg(other.attname::text ORDER BY n) AS parent_columns
  FROM unnest(conkey, confkey) WITH ORDINALITY pair (own_number, other_number, n)
  JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = own_number
  JOIN pg_attribute other ON other.attrelid = confrelid AND other.attnum = other_number) pairs
WHERE contype = 'f' AND conparentid = 0 ORDER BY 1, 2, 3
