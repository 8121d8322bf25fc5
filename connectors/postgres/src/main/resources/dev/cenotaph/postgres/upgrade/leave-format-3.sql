-- Takes off the fence of format 2 or 3 and its columns.
SELECT cenotaph_private.unguard_all();
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT relation, attname FROM cenotaph.attached JOIN pg_attribute ON attrelid = relation
      WHERE attname ~ '^cenotaph_(since|row|loose(_[0-9]+)?)$' LOOP
    BEGIN
      EXECUTE format('ALTER TABLE %s DROP %I', item.relation, item.attname);
    EXCEPTION WHEN dependent_objects_still_exist THEN
      -- A view of the team's selects every column.
      EXECUTE format('ALTER TABLE %s ALTER %2$I DROP DEFAULT, ALTER %2$I DROP NOT NULL', item.relation, item.attname);
    END;
  END LOOP;
END $$;
