-- Follows the ids that the statements of "attach --after" change. See ChangedIds.java.
CREATE TEMP TABLE cenotaph_changed_id (was text COLLATE "C", now text COLLATE "C", PRIMARY KEY (was, now)) ON COMMIT DROP;

-- The arguments are the table, the number of a subject column, and the names of its generation column and of its stamp.
-- The last is empty for a mention.
CREATE FUNCTION cenotaph_private.follow_id() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  subject name := (SELECT attname FROM pg_attribute
    WHERE attrelid = TG_ARGV[0]::oid AND attnum = TG_ARGV[1]::smallint AND NOT attisdropped);
  was text;
  now text;
  had bigint;
  present bigint;
BEGIN
  IF subject IS NOT NULL THEN
    EXECUTE format('SELECT $1.%1$I::text, $2.%1$I::text, CASE WHEN $1.%2$I = $2.%2$I THEN $1.%2$I END', subject, TG_ARGV[2])
      INTO was, now, had USING OLD, NEW;
  END IF;
  IF now IS NULL AND had || was IS NOT NULL AND TG_ARGV[3] <> '' THEN
    -- A row keeps the owner whose id is cleared.
    RETURN jsonb_populate_record(NEW, jsonb_build_object(TG_ARGV[3], ARRAY[had || ':' || was]));
  ELSIF (was <> now AND had IS NOT NULL AND cenotaph_private.erased(ARRAY[had || ':' || was]) = '{}') IS NOT TRUE THEN
    RETURN NEW;
  END IF;
  present := coalesce(cenotaph_private.answer('generation', jsonb_build_array(now))::bigint, 1);
  IF present % 2 = 0 THEN
    RAISE 'cenotaph: the statements would give a live subject''s row of % to one who is erased; leave that row, or delete it',
      TG_RELID::regclass;
  END IF;
  INSERT INTO pg_temp.cenotaph_changed_id VALUES (had || ':' || was, present || ':' || now) ON CONFLICT DO NOTHING;
  RETURN jsonb_populate_record(NEW, jsonb_build_object(TG_ARGV[2], present));
END $$;

SELECT cenotaph_private.for_tree(relation, format(
  'CREATE TRIGGER zzz_cen_id_%s BEFORE UPDATE ON %%s FOR EACH ROW EXECUTE FUNCTION cenotaph_private.follow_id(%s, %1$s, %3$L, %4$L)',
  attnum, relation::oid, link ->> 'generation', CASE WHEN link -> 'owns' = 'true' THEN link ->> 'stamp' ELSE '' END))
FROM cenotaph.attached, jsonb_array_elements(rule -> 'links') link, pg_attribute
WHERE attrelid = relation AND attname = link ->> 'subject'
  AND link ->> 'generation' IN (SELECT attname FROM pg_attribute WHERE attrelid = relation);
