-- The columns that a foreign key's action can set to null, each with the table that the key leads to.
SELECT conrelid AS relation, attname::text AS name, confrelid::regclass::text AS parent
FROM pg_constraint JOIN pg_attribute own ON attrelid = conrelid AND attnum = ANY (conkey)
WHERE contype = 'f' AND conparentid = 0 AND NOT attnotnull AND (confupdtype IN ('n', 'd')
  OR confdeltype IN ('n', 'd') AND attnum = ANY (coalesce(confdelsetcols, conkey))
  OR confupdtype = 'c' AND EXISTS (SELECT FROM pg_attribute p WHERE p.attrelid = confrelid AND NOT p.attnotnull
    AND p.attnum = confkey[array_position(conkey, own.attnum)]))
