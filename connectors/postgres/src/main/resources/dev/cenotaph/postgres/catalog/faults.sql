-- What breaks the fence. Each row is an object, what is wrong with it and how to mend it, and
-- whether rows of confirmed erasures may have come back that way.
WITH RECURSIVE member AS (
  SELECT m.root, a.columns, a.triggers, a.checks,
    c.oid, relkind, relispartition, relrowsecurity, relforcerowsecurity
  FROM cenotaph.member m JOIN cenotaph.attached a USING (id) JOIN pg_class c ON c.oid = m.relation),
listed AS (
  SELECT relation, columns, name, to_regclass(name) AS named,
    EXISTS (SELECT FROM pg_class WHERE oid = relation) AS present
  FROM cenotaph.attached, LATERAL (SELECT rule #>> '{listed,name}') l (name)),
-- Views and rules that pass a write on, with their owner's rights.
passage AS (
  SELECT v.oid, v.relowner, d.refobjid AS onto, r.ev_type = '4' AS on_delete
  FROM pg_rewrite r JOIN pg_class v ON v.oid = r.ev_class, LATERAL (
    SELECT DISTINCT refobjid FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid
      AND refclassid = 'pg_class'::regclass AND refobjid <> v.oid) d
  -- Lower oids belong to what initdb made.
  WHERE r.oid >= 16384 AND (r.ev_type <> '1' OR NOT EXISTS (
    SELECT FROM pg_options_to_table(v.reloptions)
    WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::boolean END))),
-- Through these, the policy is skipped, so an update or delete reaches hidden rows.
door (oid, on_delete, target, owner) AS (
  SELECT p.oid, on_delete, onto, rolname FROM passage p
  JOIN pg_roles o ON o.oid = p.relowner AND (rolsuper OR rolbypassrls)
  WHERE onto IN (SELECT oid FROM member)
  UNION
  SELECT p.oid, p.on_delete, target, owner FROM door JOIN passage p ON onto = door.oid
  WHERE pg_relation_is_updatable(door.oid, false) <> 0)
SELECT name, CASE WHEN named IS NULL AND NOT present THEN 'was dropped; take it out of the file, and attach again'
    WHEN named IS NULL THEN format('was renamed to %s; change the file to match, and attach again', relation)
    ELSE 'was restored or replaced since it was attached; attach again' END, named IS NOT NULL
FROM listed WHERE named IS DISTINCT FROM relation
UNION ALL
-- A query meets only the policies of the table that it names.
SELECT inhparent::regclass::text, format('is a parent of %s, and leads to its rows past the fence; list it in '
  '"tables" in place of its parts and attach again, or take that table out of it', min(inhrelid::regclass::text)), true
FROM pg_inherits WHERE inhrelid IN (TABLE cenotaph_private.hiding) AND inhparent NOT IN (TABLE cenotaph_private.hiding)
GROUP BY inhparent
UNION ALL
SELECT oid::regclass::text, format('is a foreign table, which cannot be fenced; take it out of %s, and make '
  'its own database a store', root), true
FROM member WHERE relkind = 'f'
UNION ALL
SELECT oid::regclass::text, 'has become a partition, and could not be taken in; mend what the agent''s log says of it', true
FROM member WHERE oid <> root AND relkind <> 'f' AND oid NOT IN (SELECT relation FROM cenotaph.judged)
  AND EXISTS (SELECT FROM pg_policy WHERE polrelid = member.oid AND polname = 'cenotaph_fence')
UNION ALL
-- A partition cannot differ from its parent in these.
SELECT oid::regclass::text, format('has lost its column %I; correct the file if it was renamed, and attach again', needed), true
FROM member m, unnest(columns) needed
WHERE NOT relispartition AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = m.oid AND attname = needed
  AND (attnotnull OR attname !~ '^cenotaph_generation'))
UNION ALL
SELECT oid::regclass::text, format('has lost the constraint %I, which shows that every row can be erased; attach again', needed), true
FROM member m, unnest(checks) needed
WHERE NOT relispartition AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = m.oid AND conname = needed AND convalidated)
UNION ALL
-- Without this index, a change of owner does not wait for the writer of a new child.
SELECT DISTINCT m.oid::regclass::text, 'has lost the unique index on its key and its owners; attach again', false
FROM cenotaph.attached child, jsonb_array_elements(child.rule -> 'links') link, cenotaph.attached parent
JOIN member m ON m.root = parent.relation AND relkind = 'r'
WHERE link ->> 'kind' = 'PARENT' AND link #>> '{via,table}' = parent.rule #>> '{listed,name}' AND EXISTS (
  SELECT FROM jsonb_array_elements(parent.rule -> 'links') own WHERE own -> 'owns' = 'true' AND NOT EXISTS (
    SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey::int2[])
    WHERE indrelid = m.oid AND indisunique AND indisvalid AND indpred IS NULL AND attname IN (own ->> 'stamp', 'cenotaph_moved')))
UNION ALL
-- Policies, triggers and views follow a renamed column, while sweeps go by its name.
SELECT DISTINCT relation::text, format('is fenced by a column that was renamed to %I; '
  'check the file, and attach again', attname), true
FROM cenotaph.attached JOIN cenotaph_private.fenced_columns USING (id), unnest(names, fenced_by) c (attname, was)
WHERE attname <> ALL (columns) OR (attname <> was AND cardinality(names) = cardinality(fenced_by))
UNION ALL
SELECT relation::text, format('has a new column in the place of %I, which was renamed or dropped; check the file, and attach again', name), true
FROM cenotaph_private.rule_column WHERE replaced
UNION ALL
SELECT DISTINCT relation::text, 'is closed, because its publisher has other names for the fence''s columns; attach again, which takes those', true
FROM cenotaph_private.misread_stamp
UNION ALL
SELECT relation::text, format('is linked where %I is %L, which its type has no value for; correct the file, and attach again', tested, label), true
FROM cenotaph_private.missing_label
UNION ALL
-- A query of its parent leaves it out.
SELECT inhrelid::regclass::text, format('is half detached; if no statement is still at that, run ALTER TABLE %s DETACH PARTITION %s FINALIZE',
  inhparent::regclass, inhrelid::regclass), false
FROM pg_inherits WHERE inhdetachpending AND inhrelid IN (SELECT oid FROM member)
UNION ALL
SELECT relation::text, format('has a new owner, whose rights the agent lacks; run GRANT %s TO %I', owner, current_user), false
FROM cenotaph_private.new_owner
UNION ALL
SELECT oid::regclass::text, 'has row-level security disabled or not forced; attach again', true
FROM member WHERE relkind <> 'f' AND NOT (relrowsecurity AND relforcerowsecurity)
UNION ALL
SELECT oid::regclass::text, format('has lost the policy %s, or it was altered; attach again', needed), true
FROM member, unnest('{cenotaph_fence, cenotaph_twin}'::name[]) needed
WHERE relkind <> 'f' AND NOT EXISTS (
  SELECT FROM pg_policy p WHERE polrelid = member.oid AND polname = needed
    AND NOT polpermissive AND polcmd = '*' AND polroles = '{0}'
    AND strpos(polqual::text, ':funcid ' || 'cenotaph_private.validating'::regproc::oid || ' ') > 0
    AND strpos(polwithcheck::text, ':funcid ' || 'cenotaph_private.require_judge'::regproc::oid || ' ') > 0)
UNION ALL
SELECT oid::regclass::text, format('has the trigger %s missing or not always enabled; attach again', needed), true
FROM member m, unnest(triggers) needed WHERE NOT EXISTS (
  SELECT FROM pg_trigger WHERE tgrelid = m.oid AND tgname = needed AND tgenabled = 'A')
UNION ALL
-- Bits 1 and 2 are ROW and BEFORE, and 4 and 16 are INSERT and UPDATE.
SELECT tgrelid::regclass::text, format('has the trigger %I, which can change a row after it is judged; '
  'give it a name that sorts before zzz_cenotaph', tgname), true
FROM pg_trigger WHERE tgtype & 3 = 3 AND tgtype & 20 <> 0 AND tgenabled <> 'D' AND tgname > 'zzz_cenotaph'
  AND tgrelid IN (SELECT oid FROM member)
UNION ALL
SELECT DISTINCT oid::regclass::text, format('lets others write to %s as %I, who bypasses row-level '
  'security; set security_invoker on the view, or change its owner', target::regclass, owner), true
FROM door WHERE EXISTS (
  SELECT FROM pg_roles u WHERE NOT (u.rolsuper OR u.rolbypassrls) AND u.rolname !~ '^pg_'
    AND CASE WHEN on_delete THEN has_table_privilege(u.oid, door.oid, 'DELETE')
      WHEN has_any_column_privilege(u.oid, door.oid, 'INSERT, UPDATE')
      THEN pg_relation_is_updatable(door.oid, false) <> 0
        OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = door.oid AND ev_type <> '1') END)
UNION ALL
SELECT 'cenotaph', 'lacks an event trigger, or has it disabled, so nothing keeps a migration from opening the fence; '
  'have an administrator run SELECT cenotaph.watch_ddl()', true
WHERE NOT cenotaph_private.watches_ddl()
UNION ALL
SELECT DISTINCT relation::text, 'shows erased rows, because its owner bypasses row-level security; '
  'the agent closes it if it may; change its owner, or grant its readers its tables and set security_invoker on it', false
FROM cenotaph_private.open_view WHERE privilege = 'SELECT'
UNION ALL
SELECT relation::text, 'is being attached; if no attach is running, attach again', false
FROM cenotaph.preparing JOIN pg_class c ON c.oid = relation
UNION ALL
SELECT name, 'is off, so a crash can keep the progress and bring back swept rows; turn it on', false
FROM unnest(ARRAY['fsync']) name WHERE current_setting(name) = 'off'
