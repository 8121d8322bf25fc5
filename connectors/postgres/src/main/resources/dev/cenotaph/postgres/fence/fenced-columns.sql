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

-- A rule names its columns, and a migration can put another column in the place of one. An app cannot fill that in for
-- hidden rows, and no sweep would clear the old one. A restore makes a new table, and can only lower a column's number.
CREATE OR REPLACE VIEW cenotaph_private.rule_column AS
SELECT id, relation, name, place, was, now.attnum AS number, old.attname AS renamed_to,
  ((now.attnum > was OR now.attnum < was AND numbered_in = relation)
    AND (old.attname IS NOT NULL OR name = ANY (fenced_by))) IS TRUE AS replaced
FROM cenotaph.attached CROSS JOIN unnest(columns, column_numbers) WITH ORDINALITY c (name, was, place)
LEFT JOIN pg_attribute now ON now.attrelid = relation AND now.attname = name
LEFT JOIN pg_attribute old ON old.attrelid = relation AND old.attnum = was AND NOT old.attisdropped;

CREATE OR REPLACE FUNCTION cenotaph_private.number_columns() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE cenotaph.attached a SET column_numbers = numbers, numbered_in = relation
  FROM (SELECT id, array_agg(number ORDER BY place) FROM cenotaph_private.rule_column GROUP BY id
    HAVING bool_and(number IS NOT NULL AND NOT replaced)) c (id, numbers)
  WHERE c.id = a.id AND (column_numbers, numbered_in) IS DISTINCT FROM (numbers, relation::oid);
END $$;

-- The values that links' conditions name, and that their columns' enums lack. Rows under a renamed one would be nobody's.
CREATE OR REPLACE VIEW cenotaph_private.missing_label AS
SELECT relation, tested, label, t.oid AS type, typbasetype AS base_type
FROM cenotaph.attached, jsonb_array_elements(rule -> 'links') link,
  jsonb_each_text(nullif(link #> '{via,where}', 'null')) w (tested, label), pg_attribute JOIN pg_type t ON t.oid = atttypid
WHERE attrelid = relation AND attname = tested
  AND (SELECT bool_and(enumlabel <> label) FROM pg_enum WHERE enumtypid IN (t.oid, typbasetype));
