-- A sweep's triggers see the values that it erases, and could write any function of them into a row that stays. So only
-- the columns that the sweep intends may change, those that the team has accepted, and those that the agent has found
-- harmless. It names these in a setting, each as the statement, the table's id and the column. See TriggerRule.java.

-- For a row that stays, or a new one. It passes over the "spared" columns, which will be cleared in their turn.
-- It gives false for a doubtful row that is inserted because another was cleared. That is a history, and is to be dropped.
CREATE OR REPLACE FUNCTION cenotaph_private.copies_nothing(table_id integer, part regclass, was anyelement, now anyelement, spared name[])
RETURNS boolean LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  is_new boolean := num_nulls(was) = 1;
  harmless text[] := coalesce(nullif(current_setting('cenotaph.harmless', true), ''), '{}');
  tests text;
  doubtful text[];
  shown integer := 1;
BEGIN
  SELECT string_agg(format(CASE WHEN is_new THEN '%2$L'
      -- The sweep's own update is what clears the rule's columns.
      ELSE 'CASE WHEN NOT record_image_eq(ROW(($1).%1$I), ROW(($2).%1$I)) AND (%3$L OR num_nulls(($2).%1$I) = 0) THEN %2$L END' END,
      attname, place, pg_trigger_depth() > 1 OR attname <> ALL (a.columns)), ', ' ORDER BY attnum)
  INTO tests FROM cenotaph.attached a, pg_attribute, format('%s.%I', a.relation, attname) place
  WHERE a.id = table_id AND attrelid = part AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname <> ALL (spared)
    AND attname !~ '^cenotaph_(generation|owner|anonymized|moved)' AND place NOT IN (TABLE cenotaph.accepted)
    AND concat_ws(' ', CASE WHEN is_new THEN 'INSERT' ELSE 'UPDATE' END, table_id, attname) <> ALL (harmless);
  EXECUTE format('SELECT array_remove(ARRAY[%s]::text[], NULL)', tests) INTO doubtful USING was, now;
  IF doubtful = '{}' OR (is_new AND current_setting('cenotaph.clearing')::boolean) THEN
    RETURN doubtful = '{}';
  END IF;
  -- An erasure's status has room for this much.
  WHILE shown < cardinality(doubtful) AND length(array_to_string(doubtful[:shown + 1], ', ')) <= 80 LOOP
    shown := shown + 1;
  END LOOP;
  RAISE 'a trigger may write an erased value. Change it, or attach with a rule or "accept" for %', concat(
    array_to_string(doubtful[:shown], ', '), ' and ' || nullif(cardinality(doubtful) - shown, 0) || ' more')
    USING DETAIL = array_to_string(doubtful, ', ');
END $$;
