-- Gives each link of a subscribed table the columns that it has on the publisher. Rows that have arrived are already in
-- those. If the table lacks one, none can have arrived, and a column that is now spare takes its name.
DO $$
DECLARE
  item record;
  statement text;
BEGIN
  FOR statement IN
      WITH names AS (SELECT relation, key, value AS own, published ->> key AS published
        FROM cenotaph_private.misread_stamp, jsonb_each_text(columns) WHERE value IS NOT NULL),
      spare AS (SELECT *, row_number() OVER (PARTITION BY relation, key) FROM (
        SELECT relation, key, own FROM names EXCEPT SELECT relation, key, published FROM names) s),
      lacking AS (SELECT *, row_number() OVER (PARTITION BY relation, key) FROM (
        SELECT relation, key, published FROM names EXCEPT SELECT relation, key, own FROM names) l)
      SELECT format('ALTER TABLE %s RENAME %I TO %I', relation, own, published) FROM spare NATURAL JOIN lacking
      UNION ALL
      SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint
      WHERE conrelid IN (SELECT relation FROM names) AND contype = 'c' AND conname ~ '^cenotaph_owner_' LOOP
    EXECUTE statement;
  END LOOP;
  FOR item IN SELECT id, place, published FROM cenotaph_private.misread_stamp LOOP
    UPDATE cenotaph.attached SET rule = jsonb_set(rule, ARRAY['links', (item.place - 1)::text],
      (rule -> 'links' -> (item.place::integer - 1)) || item.published) WHERE id = item.id;
  END LOOP;
END $$;
