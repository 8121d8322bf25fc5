-- A role that row-level security binds leaves kept rows out of every copy and count that it makes.
-- So it may not drop or truncate a table that has any. See KeptRowGuard.java.

CREATE OR REPLACE FUNCTION cenotaph_private.caller_is_bound() RETURNS boolean STABLE
RETURN NOT (SELECT rolsuper OR rolbypassrls FROM pg_roles WHERE rolname = cenotaph_private.caller());

-- The policies hide rows by the newest fences, so such a snapshot cannot tell which of its rows are hidden or kept.
CREATE OR REPLACE FUNCTION cenotaph_private.snapshot_is_old() RETURNS boolean
RETURN current_setting('transaction_isolation') NOT LIKE 'read %committed' AND cenotaph.sees_all() IS NOT TRUE;

CREATE OR REPLACE FUNCTION cenotaph_private.hides_kept(relation regclass, attached text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  hides boolean;
BEGIN
  EXECUTE format('SELECT cenotaph_rules.%I($1)', 'hides_kept_' || attached) INTO hides USING relation;
  RETURN hides OR cenotaph_private.snapshot_is_old();
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
  -- The fence is broken, as by a renamed column, so any row may be a kept one. A restore runs as a role that is exempt.
  EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s) AND EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1)', relation)
    INTO hides;
  RETURN hides;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.refuse_losing_kept(relation text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF cenotaph_private.snapshot_is_old() THEN
    RAISE 'cenotaph: % may have rows that must be kept for a subject who was erased after this transaction began', relation
      USING ERRCODE = 'serialization_failure', HINT = 'Retry the transaction, or run it at READ COMMITTED.';
  END IF;
  RAISE 'cenotaph: % has erased subjects'' rows that must be kept, and that this role cannot see or copy', relation
    USING ERRCODE = 'dependent_objects_still_exist', HINT = 'DELETE spares them. The agent''s role can remove them, '
      'or copy them with all their columns into a table that it then attaches as a partition. '
      'While the fence is broken, every row counts as kept, so attach again first.';
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.spare_kept() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF cenotaph_private.hides_kept(TG_RELID, TG_ARGV[0]) THEN
    PERFORM cenotaph_private.refuse_losing_kept(TG_RELID::regclass::text);
  END IF;
  RETURN NULL;
END $$;

-- What stops a DROP is in drops.sql.
