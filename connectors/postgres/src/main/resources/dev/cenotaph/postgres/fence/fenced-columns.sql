-- The columns that each table's policies, triggers and view use. Those objects follow a renamed column, and
-- a restore keeps the columns' order, so this is what tells a column under a new name from a new column.
CREATE OR REPLACE VIEW cenotaph_private.fenced_columns AS
SELECT id, array_agg(attname ORDER BY attnum) AS names, array_agg(attnum ORDER BY attnum) AS numbers
FROM cenotaph.attached JOIN pg_attribute ON attrelid = relation AND attnum > 0
WHERE EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_class'::regclass AND (refobjid, refobjsubid) = (attrelid, attnum)
  AND CASE classid
    WHEN 'pg_policy'::regclass THEN EXISTS (SELECT FROM pg_policy WHERE oid = objid AND polname = 'cenotaph_fence')
    WHEN 'pg_trigger'::regclass THEN EXISTS (SELECT FROM pg_trigger WHERE oid = objid AND tgname ~ '^(aaa|zzz)_cen')
    WHEN 'pg_rewrite'::regclass THEN EXISTS (SELECT FROM pg_rewrite r JOIN pg_class v ON v.oid = ev_class
      WHERE r.oid = objid AND relnamespace = to_regnamespace('cenotaph_rules')) END)
GROUP BY id;
