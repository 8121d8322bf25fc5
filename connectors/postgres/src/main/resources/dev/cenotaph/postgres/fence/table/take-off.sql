-- Takes one table's rule and triggers away, for a transaction that gives it new ones. Its policies are replaced in place.
DO $$
DECLARE
  item record;
BEGIN
  FOR item IN SELECT tgname, relation FROM cenotaph.member JOIN pg_trigger ON tgrelid = relation
      WHERE id = ${id} AND tgparentid = 0 AND tgname ~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)' AND tgname <> 'zzz_cen_sweep' LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', item.tgname, item.relation);
  END LOOP;
END $$;
DELETE FROM cenotaph.attached WHERE id = ${id};
