-- A sequence needs no lease, so an app can fetch a lost row's key before the agent has skipped it. No app may give a
-- new row such a key. See KnownKeys.java.

-- The key before a sequence's next one. On version 15, a promotion can leave an unlogged sequence unreadable, and then
-- it gives out no key.
CREATE OR REPLACE FUNCTION cenotaph_private.last_key(sequence regclass, step bigint, OUT last bigint) LANGUAGE plpgsql AS $$
BEGIN
  last := pg_sequence_last_value(sequence);
  IF last IS NULL THEN
    EXECUTE format('SELECT greatest(last_value::numeric - $1, -9223372036854775808) FROM %s', sequence) INTO last USING step;
  END IF;
EXCEPTION WHEN internal_error THEN
  IF (SELECT relpersistence <> 'u' FROM pg_class WHERE oid = sequence) THEN
    RAISE;
  END IF;
END $$;

-- Whether these owners would take a key that was swept as another subject's, and that no join expects to be reused.
-- A table's swept keys do not say which column they were in, so every join to it must go by this one.
CREATE OR REPLACE FUNCTION cenotaph_private.takes_swept_key(table_id integer, key_column name, key numeric, owners text[])
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  former text := cenotaph_private.answer('swept key',
    jsonb_build_array(table_id, 'key', encode(cenotaph_private.digest(ROW(trim_scale(key))), 'hex')));
BEGIN
  IF former IS NULL THEN
    RETURN false;
  ELSIF cenotaph_private.subject_of(former) IN (SELECT cenotaph_private.subject_of(o) FROM unnest(owners) o WHERE o <> '?')
      OR (owners = '{?}' AND cenotaph_private.carried(cenotaph_private.subject_of(former)) IS NOT NULL)
      -- The anonymized row itself may change partitions, or be restored.
      OR (owners = '{}' AND (current_setting('cenotaph.moving_' || table_id, true) <> '' OR NOT cenotaph_private.caller_is_bound())) THEN
    RETURN false;
  END IF;
  RETURN (SELECT bool_and(link ->> 'reuse' = 'never' AND link ->> 'kind' = 'PARENT' AND pair.value::name = key_column)
      FROM cenotaph.attached keyed, cenotaph.attached a, jsonb_array_elements(a.rule -> 'links') link,
        jsonb_each_text(nullif(link #> '{via,on}', 'null')) pair
      WHERE keyed.id = table_id
        AND keyed.relation = CASE link ->> 'kind' WHEN 'PARENT' THEN to_regclass(link #>> '{via,table}') ELSE a.relation END);
END $$;

-- The condition of a trigger that never runs. The row has been judged already.
CREATE OR REPLACE FUNCTION cenotaph_private.refuse_skipped(table_id integer, key_column name, key numeric, owners text[])
RETURNS boolean STRICT LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  about jsonb := jsonb_build_array(table_id, key_column, key);
  skipped boolean := cenotaph_private.answer('skipped key', about);
BEGIN
  IF skipped OR cenotaph_private.snapshot_is_old() THEN
    -- A reopened subject's id is their own.
    IF EXISTS (SELECT FROM unnest(owners) o WHERE cenotaph_private.subject_of(o) = key::text AND cenotaph_private.generation_of(o) > 1) THEN
      RETURN false;
    ELSIF cenotaph_private.caller_is_bound() AND (skipped OR cenotaph_private.newest('skipped key', about)::boolean) THEN
      PERFORM cenotaph_private.audit_owner(nullif(owners[1], '?'), 'key_in_use', table_id);
      RAISE 'cenotaph: this % may have been that of a row which a restore or a failover lost', key_column
        USING ERRCODE = 'CE004', HINT = 'Fetch a new key, and retry. A role with BYPASSRLS can put the lost row back.';
    END IF;
  END IF;
  IF cenotaph_private.any_swept(table_id, 'key') AND cenotaph_private.takes_swept_key(table_id, key_column, key, owners) THEN
    -- A row that names nobody else is most likely a late copy of the swept one.
    PERFORM cenotaph_private.refuse_late(cenotaph_private.swept_owner(table_id, 'key', cenotaph_private.digest(ROW(trim_scale(key)))))
    WHERE owners <@ '{?}';
    PERFORM cenotaph_private.audit_owner(nullif(owners[1], '?'), 'key_in_use', table_id);
    RAISE 'cenotaph: this % was that of an erased subject''s row', key_column
      USING ERRCODE = 'CE004', HINT = 'Fetch a new key, and retry. If keys are used twice on purpose, say so in each join''s "reused".';
  END IF;
  RETURN false;
END $$;
