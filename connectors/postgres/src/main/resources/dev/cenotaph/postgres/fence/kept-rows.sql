-- A role that row-level security binds leaves kept rows out of every copy and count that it makes.
-- So it may not drop or truncate a table that has any. See KeptRowGuard.java.

CREATE OR REPLACE FUNCTION cenotaph_private.hides_kept(relation regclass, attached text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  hides boolean;
BEGIN
  EXECUTE format('SELECT cenotaph_rules.%I($1)', 'hides_kept_' || attached) INTO hides USING relation;
  RETURN hides;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
  -- A broken fence must not stop the restore that mends it.
  RETURN false;
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.refuse_losing_kept(relation text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  RAISE 'cenotaph: % has erased subjects'' rows that must be kept, and that this role cannot see or copy', relation
    USING ERRCODE = 'dependent_objects_still_exist', HINT = 'DELETE spares them. The agent''s role can remove them, '
      'or copy them with all their columns into a table that it then attaches as a partition.';
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.spare_kept() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF cenotaph_private.hides_kept(TG_RELID, TG_ARGV[0]) THEN
    PERFORM cenotaph_private.refuse_losing_kept(TG_RELID::regclass::text);
  END IF;
  RETURN NULL;
END $$;

-- An event trigger can read a table only before the drop, and is told which it was only afterwards. So this
-- notes those that the statements may mean. A detached partition still has the trigger that names its rule.
CREATE OR REPLACE FUNCTION cenotaph_private.note_kept(statements text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM set_config('cenotaph.keeping', ARRAY(
    WITH RECURSIVE named (relation) AS (
      SELECT c.oid FROM cenotaph_private.names_after('drop\s+table', statements) n JOIN pg_class c ON relname = n.name::name
      WHERE NOT (SELECT rolsuper OR rolbypassrls FROM pg_roles
          WHERE rolname = coalesce(nullif(current_setting('role'), 'none')::name, session_user))
        AND pg_has_role(session_user, relowner, 'MEMBER')
      UNION SELECT inhrelid FROM named JOIN pg_inherits ON inhparent = relation)
    SELECT relation FROM (SELECT relation, split_part(encode(tgargs, 'escape'), E'\\', 1) AS id
      FROM named JOIN pg_trigger ON tgrelid = relation AND tgname = 'aaa_cen_kept' OFFSET 0) guarded
    WHERE cenotaph_private.hides_kept(relation, id))::text, true);
END $$;

CREATE OR REPLACE FUNCTION cenotaph_private.require_kept() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM cenotaph_private.refuse_losing_kept(object_identity) FROM pg_event_trigger_dropped_objects()
  WHERE object_type = 'table' AND objid = ANY (nullif(current_setting('cenotaph.keeping', true), '')::oid[]);
END $$;
