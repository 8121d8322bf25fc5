-- The columns of some tables, with the types beneath their domains.
WITH RECURSIVE typed AS (
  SELECT attrelid, attname, attcollation, attgenerated, atttypid AS type, attnotnull AS not_null
  FROM pg_attribute a WHERE attrelid = ANY (?::bigint[]::oid[]) AND attnum > 0 AND NOT attisdropped
  UNION ALL
  SELECT attrelid, attname, attcollation, attgenerated, typbasetype, not_null OR typnotnull
  FROM typed JOIN pg_type t ON t.oid = type AND typtype = 'd')
SELECT attrelid::bigint, attname, type::regtype::text, typtype = 'e',
  coalesce(collnamespace::regnamespace || '.' || quote_ident(collname), ''),
  NOT coalesce(collisdeterministic, true),
  CASE typname WHEN 'citext' THEN typnamespace::regnamespace::text ELSE '' END,
  not_null, attgenerated <> ''
FROM typed JOIN pg_type t ON t.oid = type AND typtype <> 'd'
LEFT JOIN pg_collation c ON c.oid = attcollation
