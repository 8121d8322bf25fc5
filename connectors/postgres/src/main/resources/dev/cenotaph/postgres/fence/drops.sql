-- A role that row-level security binds may not drop a table that has kept rows, or a column that they need.
-- An event trigger can read a table only before the drop, and is told which it was only afterwards. So it first reads
-- those that the statement may mean, and takes every other for one that has such rows. See kept-rows.sql.

CREATE OR REPLACE FUNCTION cenotaph_private.mentions(statements text, name name) RETURNS boolean IMMUTABLE
RETURN strpos(lower(statements), lower(replace(name, '"', '""') COLLATE "default")) > 0;

-- A detached partition still has the trigger that names its rule.
CREATE OR REPLACE FUNCTION cenotaph_private.note_kept(tag text, statements text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  may_drop boolean := tag <> 'ALTER TABLE' OR statements ~* '\mdrop\M(?!\s+(default|constraint|not)\M)';
BEGIN
  PERFORM set_config('cenotaph.keeping', ARRAY(
    WITH RECURSIVE named (relation) AS (
      SELECT c.oid FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid JOIN pg_namespace s ON s.oid = relnamespace
      WHERE may_drop AND tgname = 'aaa_cen_kept' AND CASE tag WHEN 'DROP OWNED' THEN true
        WHEN 'DROP SCHEMA' THEN cenotaph_private.mentions(statements, nspname)
        ELSE cenotaph_private.mentions(statements, relname)
          AND (pg_has_role(session_user, relowner, 'MEMBER') OR pg_has_role(session_user, nspowner, 'MEMBER')) END
      UNION SELECT inhrelid FROM named JOIN pg_inherits ON inhparent = relation)
    SELECT tgrelid FROM (SELECT tgrelid, tgargs FROM pg_trigger WHERE tgname = 'aaa_cen_kept' OFFSET 0) guarded
    WHERE CASE WHEN NOT (SELECT cenotaph_private.caller_is_bound()) THEN false
      WHEN tgrelid NOT IN (TABLE named) THEN (SELECT EXISTS (SELECT FROM cenotaph.fence WHERE generation > 1) OR NOT cenotaph.sees_all())
      ELSE cenotaph_private.hides_kept(tgrelid, split_part(encode(tgargs, 'escape'), E'\\', 1)) END)::text, true);
END $$;

-- A row that stays only because kept rows refer to it needs no column but those that say whose it is.
CREATE OR REPLACE FUNCTION cenotaph_private.require_kept() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  keeping oid[] := nullif(current_setting('cenotaph.keeping', true), '');
  lost text;
BEGIN
  PERFORM cenotaph_private.refuse_losing_kept(object_identity) FROM pg_event_trigger_dropped_objects()
  WHERE object_type = 'table' AND objid = ANY (keeping);
  SELECT object_identity INTO lost FROM pg_event_trigger_dropped_objects()
  LEFT JOIN cenotaph.member m ON m.relation = objid LEFT JOIN cenotaph.attached a USING (id)
  WHERE object_type = 'table column' AND objid = ANY (keeping) AND (address_names[3] = ANY (a.fenced_by)
    OR (a.rule #> '{listed,keep}' IS DISTINCT FROM 'null' AND current_setting('cenotaph.drop_kept_columns', true) IS DISTINCT FROM 'on'));
  IF FOUND THEN
    RAISE 'cenotaph: the column % is part of erased subjects'' rows that must be kept, and that this role cannot see or copy', lost
      USING ERRCODE = 'dependent_objects_still_exist', HINT = 'To move its values to another column, use "cenotaph postgres '
        'attach --after". If it links no rows and need not be kept, first run SET LOCAL cenotaph.drop_kept_columns = on.';
  END IF;
END $$;
