-- What costs time, or may surprise the team. What could make an answer wrong is in faults.sql or leaks.sql.
WITH member AS (
  SELECT m.root, c.* FROM cenotaph.member m JOIN pg_class c ON c.oid = m.relation),
-- The columns by which rows are looked up: subjects, children when their parent moves, and referrers.
searched (root, columns) AS (
  SELECT DISTINCT CASE link ->> 'kind' WHEN 'REFERRER' THEN to_regclass(link #>> '{via,table}') ELSE relation END,
    CASE link ->> 'kind' WHEN 'SUBJECT' THEN ARRAY[link ->> 'subject'] WHEN 'PARENT' THEN own ELSE other END
  FROM cenotaph.attached, jsonb_array_elements(rule -> 'links') link, LATERAL (
    SELECT array_agg(key) AS own, array_agg(value) AS other FROM jsonb_each_text(nullif(link #> '{via,on}', 'null'))) pair)
SELECT oid::regclass::text, format('has no index on a column that leads to its owner, so all of it is '
  'read for each look-up; CREATE INDEX CONCURRENTLY ON %s (%I)', oid::regclass, columns[1])
FROM member m JOIN searched USING (root) WHERE relkind = 'r' AND NOT EXISTS (
  SELECT FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = indkey[0]
  WHERE indrelid = m.oid AND attname = ANY (columns) AND indisvalid AND indpred IS NULL)
UNION ALL
SELECT DISTINCT k.conrelid::regclass::text, format('has no index for the foreign key %I, so it is '
  'read in full for each row swept from %s', k.conname, k.confrelid::regclass)
FROM pg_constraint k JOIN member m ON m.oid = k.confrelid
WHERE k.contype = 'f' AND k.conparentid = 0 AND NOT EXISTS (
  SELECT FROM pg_index WHERE indrelid = k.conrelid AND indkey[0] = ANY (k.conkey) AND indisvalid)
UNION ALL
SELECT 'cenotaph', 'has no event trigger of this release, so a superuser''s new view shows erased rows, '
  'a damaged fence stays open for up to a second, and '
  'ENABLE ROW LEVEL SECURITY takes effect only with a policy; '
  'have an administrator run SELECT cenotaph.watch_ddl()'
WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'cenotaph_views')
UNION ALL
SELECT m.oid::regclass::text, 'has a restrictive policy of its own, which now binds its owner too'
FROM member m WHERE EXISTS (
    SELECT FROM pg_policy WHERE polrelid = m.oid AND polname IN ('cenotaph_anyone', 'cenotaph_owner'))
  AND EXISTS (SELECT FROM pg_policy WHERE polrelid = m.oid AND NOT polpermissive AND polname !~ '^cenotaph_')
UNION ALL
-- Bit 8 is DELETE.
SELECT m.oid::regclass::text, 'has a trigger or rule on DELETE, which a sweep runs as the agent; '
  'the erasure stays partial if it keeps the row'
FROM member m WHERE EXISTS (SELECT FROM pg_rewrite WHERE ev_class = m.oid AND ev_type = '4')
  OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = m.oid AND tgtype & 8 <> 0
    AND tgname !~ '^((aaa|zzz)_cen|(!|PK_|RI_|Unique_)[cC]enotaph)' AND NOT tgisinternal AND tgparentid = 0 AND tgenabled IN ('O', 'A'))
UNION ALL
-- Only a leakproof condition may be tested before a policy, and an index comes first. The functions that change case
-- raise no error that depends on the text, so an administrator can safely mark them.
SELECT indexrelid::regclass::text, 'is of little or no use to roles that row-level security binds, '
  'because its expression or operators are not leakproof; ' || CASE
    WHEN leaky <@ '{lower(text), upper(text)}'::regprocedure[] THEN 'have a superuser run '
      || (SELECT string_agg(format('ALTER FUNCTION pg_catalog.%s LEAKPROOF;', f), ' ') FROM unnest(leaky) f)
    ELSE 'check the plans of their queries' END
FROM member m JOIN pg_index ON indrelid = m.oid, LATERAL (
  SELECT array_agg(p.oid::regprocedure) FROM pg_proc p WHERE NOT proleakproof AND p.oid IN (
    SELECT called[1]::oid FROM regexp_matches(indexprs::text, 'funcid ([0-9]+)', 'g') called WHERE indkey[0] = 0
    UNION ALL
    SELECT oprcode FROM pg_opclass c JOIN pg_am a ON a.oid = opcmethod
    JOIN pg_amop ON amopfamily = opcfamily AND amoplefttype = opcintype JOIN pg_operator o ON o.oid = amopopr
    WHERE c.oid = indclass[0] AND (amoprighttype = opcintype OR amname NOT IN ('btree', 'hash', 'brin')))) l (leaky)
WHERE NOT m.relispartition AND indexrelid::regclass::text !~ '\.cenotaph_' AND leaky IS NOT NULL
