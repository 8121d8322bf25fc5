-- The primary keys of some tables.
SELECT root::bigint,
  ARRAY(SELECT attname::text FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
    WHERE conrelid = root AND contype = 'p') AS key
FROM unnest(?::bigint[]::oid[]) root
