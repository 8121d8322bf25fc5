-- A sequence needs no lease, so an app can fetch a lost row's key before the agent has skipped it. No app may give a
-- new row such a key. See KnownKeys.java.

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
