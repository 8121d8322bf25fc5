-- The columns that a fence of format 2 uses, each with the name that it was attached under. That format stored
-- the names in the order in which the policy passes the columns to its last call, and its views keep them too.
-- It reads the parse trees, which have the columns' numbers.
SELECT id, relation::oid::bigint, number, was FROM cenotaph.attached a, LATERAL (
  SELECT argument[1]::integer, a.columns[place]
  FROM pg_policy, pg_proc p,
    regexp_matches(substring(polqual::text FROM '.*:funcid ' || p.oid || ' (.*)'), ':varattno ([0-9]+)', 'g')
      WITH ORDINALITY arguments (argument, place)
  WHERE polrelid = a.relation AND polname = 'cenotaph_fence' AND pronamespace::regnamespace || '.' || proname
    = CASE WHEN policy_judges_writes THEN 'cenotaph_private.current' ELSE 'cenotaph_rules.owner_' || id END
  UNION
  SELECT source[1]::integer, attname
  FROM pg_rewrite, pg_attribute,
    regexp_matches(ev_action::text, ':resorigcol ([0-9]+)', 'g') WITH ORDINALITY sources (source, place)
  WHERE ev_class = to_regclass('cenotaph_rules.rows_' || id) AND attrelid = ev_class AND attnum = place) c (number, was)
WHERE was !~ '^cenotaph_'
