-- Takes back what an attach that was cut short has added to the tables. Their triggers are gone by now.
DO $$
DECLARE
  statement text;
BEGIN
  FOR statement IN
      SELECT format('ALTER TABLE %s DROP IF EXISTS %I', relation, name)
      FROM cenotaph.preparing JOIN pg_class c ON c.oid = relation, unnest(added) name LOOP
    EXECUTE statement;
  END LOOP;
END $$;
DELETE FROM cenotaph.preparing;
