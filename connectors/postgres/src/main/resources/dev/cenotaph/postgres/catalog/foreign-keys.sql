-- The foreign keys that lead to some tables or to their partitions. It takes no lock on them.
WITH RECURSIVE tree (root, relation, ancestors) AS (
  SELECT root, root, ARRAY[root] FROM unnest(?::bigint[]::oid[]) root
  UNION
  SELECT root, inhrelid, ancestors || inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
SELECT DISTINCT ON (k.oid) conname AS name, conrelid::regclass::text AS child_name,
  CASE c.relkind WHEN 'r' THEN 'ONLY ' ELSE '' END || conrelid::regclass AS child_from,
  coalesce(child.root, 0)::bigint AS child, parent.root::bigint AS parent,
  CASE WHEN confrelid = parent.root AND (p.relkind = 'p' OR NOT p.relhassubclass) THEN ''
    WHEN p.relkind = 'p' THEN ARRAY(SELECT relation FROM tree WHERE confrelid = ANY (ancestors))::text
    ELSE ARRAY[confrelid]::text END AS parent_parts,
  pair.*, convalidated AND conrelid = coalesce(child.root, 0)
    AND (c.relkind = 'p' OR NOT c.relhassubclass)
    -- A subscriber checks no key.
    AND NOT EXISTS (SELECT FROM pg_subscription_rel JOIN tree t ON t.relation = srrelid WHERE t.root = child.root) AS enforced
FROM pg_constraint k JOIN tree parent ON parent.relation = confrelid
LEFT JOIN tree child ON child.relation = conrelid
JOIN pg_class c ON c.oid = conrelid JOIN pg_class p ON p.oid = confrelid, LATERAL (
  SELECT array_agg(own.attname::text ORDER BY n) AS child_columns,
    array_agg(other.attname::text ORDER BY n) AS parent_columns,
    -- Where collations agree on what is equal, the child's is the one that its index can serve.
    array_agg(format('%s OPERATOR(%s.%s)', 'COLLATE ' || CASE WHEN other.attcollation <> own.attcollation
      THEN (SELECT CASE WHEN collisdeterministic THEN nullif(own.attcollation, 0) ELSE oid END::regcollation
        FROM pg_collation WHERE oid = other.attcollation) END,
      oprnamespace::regnamespace, oprname) ORDER BY n) AS operators
  FROM unnest(conkey, confkey, conpfeqop) WITH ORDINALITY pair (own_number, other_number, equals, n)
  JOIN pg_attribute own ON own.attrelid = conrelid AND own.attnum = own_number
  JOIN pg_attribute other ON other.attrelid = confrelid AND other.attnum = other_number
  JOIN pg_operator o ON o.oid = equals) pair
WHERE contype = 'f' AND conparentid = 0 ORDER BY k.oid
