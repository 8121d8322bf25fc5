-- What breaks the fence: each row is an object and what is wrong with it.
WITH RECURSIVE member AS (
  SELECT m.root, a.columns, a.triggers, a.policy_judges_writes, c.* FROM cenotaph.member m JOIN cenotaph.attached a USING (id)
  JOIN pg_class c ON c.oid = m.relation),
-- Views and rules that pass a write on, with their owner's rights.
passage AS NOT MATERIALIZED (
  SELECT v.oid, v.relowner, d.refobjid AS onto, r.ev_type = '4' AS on_delete
  FROM pg_depend d JOIN pg_rewrite r ON r.oid = d.objid AND d.classid = 'pg_rewrite'::regclass
  JOIN pg_class v ON v.oid = r.ev_class AND v.oid <> d.refobjid
  WHERE d.refclassid = 'pg_class'::regclass AND (r.ev_type <> '1' OR NOT EXISTS (
    SELECT FROM pg_options_to_table(v.reloptions)
    WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::boolean END))),
-- Through these, the policy would be skipped for the owner, and the trigger for the caller.
door (oid, on_delete, target, owner) AS (
  SELECT p.oid, on_delete, m.oid, rolname FROM member m JOIN passage p ON onto = m.oid
  JOIN pg_roles o ON o.oid = p.relowner AND (rolsuper OR rolbypassrls)
  UNION
  SELECT p.oid, p.on_delete, target, owner FROM door JOIN passage p ON onto = door.oid
  WHERE pg_relation_is_updatable(door.oid, false) <> 0)
SELECT rule #>> '{listed,name}', 'was dropped or restored since it was attached; attach again'
FROM cenotaph.attached WHERE NOT EXISTS (SELECT FROM pg_class WHERE oid = relation)
UNION ALL
SELECT oid::regclass::text, 'is a foreign table, which cannot be fenced'
FROM member WHERE relkind = 'f'
UNION ALL
SELECT oid::regclass::text, format('has lost its column %I; attach again', needed)
FROM member m, unnest(columns) needed
WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = m.oid AND attname = needed
  AND (attnotnull OR attname !~ '^cenotaph_(generation|since)'))
UNION ALL
SELECT oid::regclass::text, 'has row-level security disabled or not forced; attach again'
FROM member WHERE NOT (relrowsecurity AND relforcerowsecurity)
UNION ALL
SELECT oid::regclass::text, 'has lost the policy cenotaph_fence, or it was altered; attach again'
FROM member m WHERE NOT EXISTS (
  SELECT FROM pg_policy p WHERE polrelid = m.oid AND polname = 'cenotaph_fence'
    AND NOT polpermissive AND polcmd = '*' AND polroles = '{0}'
    AND strpos(polqual::text, ':funcid ' || 'cenotaph_private.validating'::regproc::oid || ' ') > 0)
UNION ALL
SELECT oid::regclass::text, 'has lost the policy cenotaph_insert, or it was altered; attach again'
FROM member m WHERE policy_judges_writes AND NOT EXISTS (
  SELECT FROM pg_policy p WHERE polrelid = m.oid AND polname = 'cenotaph_insert'
    AND NOT polpermissive AND polcmd = 'a' AND polroles = '{0}'
    AND strpos(polwithcheck::text, ':funcid ' || 'cenotaph_private.admit'::regproc::oid || ' ') > 0)
UNION ALL
SELECT oid::regclass::text, format('has the trigger %s missing or not always enabled; attach again', needed)
FROM member m, unnest(triggers) needed WHERE NOT EXISTS (
  SELECT FROM pg_trigger WHERE tgrelid = m.oid AND tgname = needed AND tgenabled = 'A')
UNION ALL
-- Bits 1 and 2 are ROW and BEFORE, and 4 and 16 are INSERT and UPDATE.
SELECT m.oid::regclass::text, format('has the trigger %I, which can change a row after it is judged; '
  'give it a name that sorts before zzz_cenotaph', tgname)
FROM member m JOIN pg_trigger ON tgrelid = m.oid
WHERE tgtype & 3 = 3 AND tgtype & 20 <> 0 AND tgenabled <> 'D' AND tgname > 'zzz_cenotaph'
UNION ALL
SELECT DISTINCT oid::regclass::text, format('lets others write to %s as %I, who bypasses row-level '
  'security; set security_invoker on the view, or change its owner', target::regclass, owner)
FROM door WHERE EXISTS (
  SELECT FROM pg_roles u WHERE NOT (u.rolsuper OR u.rolbypassrls) AND u.rolname !~ '^pg_'
    AND CASE WHEN on_delete THEN has_table_privilege(u.oid, door.oid, 'DELETE')
      WHEN has_any_column_privilege(u.oid, door.oid, 'INSERT, UPDATE')
      THEN pg_relation_is_updatable(door.oid, false) <> 0
        OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class = door.oid AND ev_type <> '1') END)
UNION ALL
SELECT 'cenotaph', 'is an event trigger that must be enabled, to fence new partitions'
WHERE EXISTS (SELECT FROM pg_event_trigger WHERE evtname IN ('cenotaph', 'cenotaph_start')
  AND evtenabled NOT IN ('A', 'O'))
UNION ALL
SELECT DISTINCT relation::text, 'shows erased rows, because its owner bypasses row-level security; '
  'attach again, set security_invoker on it, or change its owner'
FROM cenotaph_private.open_view WHERE privilege = 'SELECT'
UNION ALL
SELECT name, 'is off, so a crash can keep the progress and bring back swept rows'
FROM unnest(ARRAY['fsync']) name WHERE current_setting(name) = 'off'
