-- The team's triggers and rules on some tables and their partitions. A disabled one counts, since what it has copied is
-- still there. Bits 1 and 2 of a trigger's type are ROW and BEFORE, and 4, 8 and 16 are INSERT, DELETE and UPDATE.
WITH RECURSIVE tree (root, relation) AS (
  SELECT root, root FROM unnest(?::bigint[]::oid[]) root
  UNION SELECT root, inhrelid FROM tree JOIN pg_inherits ON inhparent = relation)
SELECT root::bigint, format('the trigger %I on %s', tgname, relation::regclass) AS origin,
  format('%s.%I()', pronamespace::regnamespace, proname) AS function,
  CASE WHEN lanname IN ('c', 'internal') THEN prosrc ELSE lanname END AS kind, prosrc AS code,
  concat(substring(pg_get_triggerdef(t.oid) FROM ' WHEN (.*) EXECUTE FUNCTION ')) AS condition,
  ARRAY(SELECT convert_from(decode(argument[1], 'hex'), getdatabaseencoding())
    FROM regexp_matches(encode(tgargs, 'hex'), '((?:[1-9a-f].|0[1-9a-f])*)00', 'g') argument) AS arguments,
  array_remove(ARRAY[tgoldtable, tgnewtable]::text[], NULL) AS transitions,
  tgtype & 3 = 3 AND tgtype & 20 <> 0 AS is_before, tgtype & 8 = 8 AS on_delete,
  relation = root AND tgtype & 19 = 19 AND tgenabled IN ('O', 'A') AND tgqual IS NULL
    AND NOT EXISTS (SELECT FROM pg_class WHERE oid = root AND relkind = 'r' AND relhassubclass) AS on_every_row,
  ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = relation AND attnum = ANY (tgattr)) AS only_of
FROM tree JOIN pg_trigger t ON tgrelid = relation AND NOT tgisinternal AND tgparentid = 0
JOIN pg_proc p ON p.oid = tgfoid JOIN pg_language l ON l.oid = prolang
WHERE pronamespace::regnamespace::text NOT IN ('cenotaph', 'cenotaph_private', 'cenotaph_rules')
UNION ALL
SELECT root::bigint, format('the rule %I on %s', rulename, relation::regclass), format('%s.%I()', relation::regclass, rulename),
  'sql', substring(pg_get_ruledef(r.oid) FROM ' TO [^[:space:]]+(.*)'), '', '{}', '{}', false, ev_type = '4', false, '{}'
FROM tree JOIN pg_rewrite r ON ev_class = relation
ORDER BY 2
