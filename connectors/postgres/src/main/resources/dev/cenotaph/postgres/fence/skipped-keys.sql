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
  RETURN false;
END $$;
