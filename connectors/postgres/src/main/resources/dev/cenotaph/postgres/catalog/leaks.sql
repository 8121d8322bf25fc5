-- What copies personal rows to where no sweep reaches, or reads them beneath the fence. The catalogue
-- cannot show that a copy is harmless, so each stands until the team vouches for it in "accept".
-- The columns are those of faults.sql, and then whether it is a copy.
WITH RECURSIVE member AS (SELECT relation::oid AS oid, root FROM cenotaph.member),
-- Lower oids belong to what initdb made.
routine AS NOT MATERIALIZED (
  SELECT p.* FROM pg_proc p WHERE oid >= 16384 AND pronamespace NOT IN (
    SELECT oid FROM pg_namespace WHERE nspname IN ('cenotaph', 'cenotaph_link', 'cenotaph_private', 'cenotaph_rules'))),
rule_use AS (
  SELECT ev_class AS owner, ev_type = '1' AS is_view, rulename, used FROM pg_rewrite r, LATERAL (
    SELECT DISTINCT refobjid FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = r.oid
      AND refclassid = 'pg_class'::regclass AND refobjid <> ev_class) d (used)
  WHERE r.oid >= 16384),
derived (oid) AS (
  SELECT owner FROM rule_use WHERE is_view AND used IN (SELECT oid FROM member)
  UNION
  SELECT owner FROM derived JOIN rule_use ON is_view AND used = oid),
-- A disabled trigger counts, because what it copied earlier is still there.
team_trigger AS (
  SELECT tgfoid, tgargs, min(format('the trigger %I on %s', tgname, tgrelid::regclass)) AS origin FROM pg_trigger
  WHERE NOT tgisinternal AND tgparentid = 0 AND tgname !~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)' AND tgrelid IN (SELECT oid FROM member)
  GROUP BY 1, 2),
-- PostgreSQL records nothing about what most functions call or write, so this goes by their text.
fired (oid, code, origin) AS (
  SELECT p.oid, prosrc, min(origin) FROM team_trigger JOIN routine p ON p.oid = tgfoid GROUP BY 1, 2
  UNION
  SELECT p.oid, prosrc, origin FROM fired, regexp_matches(code, '(\w+)"?\s*\(', 'g') called
  JOIN routine p ON proname IN (called[1]::name, lower(called[1])::name)),
written (parts, origin) AS (
  SELECT parts, origin FROM fired, regexp_matches(code,
    '\m(?:insert\s+into|merge\s+into|update)\s+(?:only\s+)?(?:("[^"]+"|\w+)\s*\.\s*)?("[^"]+"|\w+)', 'gi') parts
  UNION ALL
  -- Versioning triggers take their history table as an argument.
  SELECT parts, origin FROM team_trigger, string_to_table(encode(tgargs, 'escape'), '\000') argument,
    regexp_matches(argument, '^(?:("[^"]+"|\w+)\.)?("[^"]+"|\w+)$') parts),
fed (oid, origin) AS (
  SELECT c.oid, origin FROM written JOIN pg_class c ON relname IN (btrim(parts[2], '"')::name, lower(parts[2])::name)
  JOIN pg_namespace n ON n.oid = relnamespace AND (parts[1] IS NULL OR nspname IN (btrim(parts[1], '"'), lower(parts[1])))
  UNION ALL
  SELECT refobjid, origin FROM fired JOIN pg_depend ON classid = 'pg_proc'::regclass AND objid = oid
  WHERE refclassid = 'pg_class'::regclass
  UNION ALL
  SELECT used, format('the rule %I on %s', rulename, owner::regclass) FROM rule_use
  WHERE NOT is_view AND owner IN (SELECT oid FROM member)),
-- What anyone can reach through a function that runs as a role which bypasses row-level security.
-- A view reads its tables with its owner's rights, and calls its functions with the caller's.
bypasser AS (SELECT oid, rolname FROM pg_roles WHERE rolsuper OR rolbypassrls),
reached (entrance, rolname, catalog, used, bypassing) AS (
  SELECT p.oid, rolname, 'pg_proc'::regclass::oid, p.oid, true FROM routine p JOIN bypasser o ON o.oid = proowner
  WHERE prosecdef AND prorettype NOT IN ('trigger'::regtype, 'event_trigger'::regtype)
    AND EXISTS (SELECT FROM pg_roles u WHERE NOT (u.rolsuper OR u.rolbypassrls) AND u.rolname !~ '^pg_'
      AND has_function_privilege(u.oid, p.oid, 'EXECUTE'))
  UNION
  SELECT entrance, rolname, next.* FROM reached, LATERAL (
    SELECT named.*, true FROM routine p, LATERAL (
      SELECT o.tableoid, o.oid FROM regexp_matches(prosrc, '"([^"]+)"|(\w+)', 'g') word, LATERAL (
        SELECT tableoid, oid FROM pg_class WHERE relname = coalesce(word[1], lower(word[2]))::name
        UNION ALL
        SELECT tableoid, oid FROM pg_proc WHERE proname = coalesce(word[1], lower(word[2]))::name AND oid >= 16384) o
      UNION ALL
      SELECT refclassid, refobjid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid) named
    WHERE catalog = 'pg_proc'::regclass AND p.oid = used AND (NOT prosecdef OR proowner IN (SELECT oid FROM bypasser))
    UNION ALL
    SELECT refclassid, refobjid, v.relowner IN (SELECT oid FROM bypasser) OR EXISTS (
      SELECT FROM pg_options_to_table(v.reloptions)
      WHERE CASE WHEN option_name = 'security_invoker' THEN option_value::boolean END)
    FROM pg_class v JOIN pg_rewrite r ON ev_class = v.oid JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = r.oid
    WHERE catalog = 'pg_class'::regclass AND v.oid = used AND relkind = 'v' AND v.oid >= 16384) next),
leak (name, problem, may_hold, copy) AS (
  SELECT oid::regclass::text, 'is a materialized view of personal rows, which no sweep reaches; make it a plain '
    'view or a table in "tables". If it holds nothing personal', true, true
  FROM derived JOIN pg_class USING (oid) WHERE relkind = 'm'
  UNION ALL
  SELECT oid::regclass::text, format('is written by %s, and no sweep reaches it; give it a subject column and '
    'list it in "tables", or remove the writer and empty it. If it gets nothing personal', min(origin)), true, true
  FROM fed JOIN pg_class USING (oid)
  WHERE oid >= 16384 AND relkind IN ('r', 'p', 'f', 'v') AND relpersistence <> 't'
    AND relnamespace NOT IN ('cenotaph'::regnamespace, 'cenotaph_private'::regnamespace) AND oid NOT IN (SELECT oid FROM member) GROUP BY oid
  UNION ALL
  SELECT oid::regproc::text, format('is run by %s, and builds its statements, so it could copy rows anywhere; '
    'have it name its tables. If it copies them only to "tables"', min(origin)), true, true
  FROM fired WHERE code ~* '\mexecute\M' GROUP BY oid
  UNION ALL
  SELECT format('%s.%I', relation, attname), 'can refer to large objects, which no fence hides and no sweep '
    'reaches; move them into a bytea column, and unlink them. If it refers to nothing personal', true, true
  FROM cenotaph.attached JOIN pg_attribute ON attrelid = relation AND attnum > 0 JOIN pg_type t ON t.oid = atttypid
  WHERE EXISTS (SELECT FROM pg_largeobject_metadata) AND 'oid'::regtype IN (t.oid, typbasetype, typelem)
  UNION ALL
  -- Some drivers keep a large object's number in a column of text.
  SELECT 'pg_largeobject', 'holds large objects, which no fence hides and no sweep reaches; move them into '
    'bytea columns, and unlink them. If none is personal', true, true
  WHERE EXISTS (SELECT FROM pg_largeobject_metadata)
  UNION ALL
  SELECT pubname::text, 'publishes personal rows, and no count here covers its subscribers; drop those tables '
    'from it. If each subscriber is a store of its own', false, true
  FROM pg_publication p WHERE puballtables
    OR EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid IN (SELECT oid FROM member))
    OR EXISTS (SELECT FROM pg_publication_namespace JOIN pg_class ON relnamespace = pnnspid
      WHERE pnpubid = p.oid AND pg_class.oid IN (SELECT oid FROM member))
  UNION ALL
  -- The role that initdb made has the oid 10.
  SELECT rolname::text, 'bypasses row-level security, so it reads erased rows until they are swept; take that '
    'right or its SELECT away. If it is only for backups or administration', false, false
  FROM pg_roles r WHERE (rolsuper OR rolbypassrls) AND rolname <> current_user AND r.oid <> 10
    AND r.oid <> (SELECT nspowner FROM pg_namespace WHERE nspname = 'cenotaph')
    AND EXISTS (SELECT FROM member m WHERE has_any_column_privilege(r.oid, m.oid, 'SELECT'))
  UNION ALL
  SELECT DISTINCT entrance::regproc::text, format('uses personal tables as %I, who bypasses row-level security; '
    'make it SECURITY INVOKER, or change its owner. If it gives out nothing personal', rolname), false, false
  FROM reached WHERE catalog = 'pg_class'::regclass AND bypassing AND used IN (SELECT oid FROM member))
SELECT name, problem || ', name it in "accept" and attach again', may_hold, copy
FROM leak WHERE name NOT IN (TABLE cenotaph.accepted)
