-- Gives one table the constraints that its rule needs, and drops what only an earlier rule or the attach itself needed.
DECLARE
  root regclass := ${table};
  statement text;
BEGIN
  FOR statement IN
      WITH RECURSIVE tree (relation) AS (SELECT root::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = relation),
      wanted (name, condition) AS (SELECT * FROM unnest(${check_names}::name[], ${conditions}::text[]))
      SELECT format('DROP INDEX %s', indexrelid::regclass) FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE indrelid IN (TABLE tree) AND NOT relispartition AND relname ~ ${index_names}
        AND NOT EXISTS (SELECT FROM unnest(${indexes}::text[]) name WHERE starts_with(relname, name))
      UNION ALL
      SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', root, conname) FROM pg_constraint
      WHERE conrelid = root AND contype = 'c' AND conname ~ '^cenotaph_owner_' AND conname NOT IN (SELECT name FROM wanted)
      UNION ALL
      SELECT format('ALTER TABLE %s ADD CONSTRAINT %I CHECK (%s) NOT VALID', root, name, condition) FROM wanted
      WHERE name NOT IN (SELECT conname FROM pg_constraint WHERE conrelid = root)
      UNION ALL
      SELECT format('ALTER TABLE %s DROP IF EXISTS %I', root, name) FROM unnest(${dropped}::name[]) name LOOP
    EXECUTE statement;
  END LOOP;
END
