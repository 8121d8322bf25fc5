-- The tables whose subject column a foreign key can set to null, each with that column and the key's table.
SELECT DISTINCT a.relation::text, attname::text, confrelid::regclass::text
FROM cenotaph.attached a JOIN cenotaph.member m USING (id) JOIN pg_constraint ON conrelid = m.relation
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
WHERE contype = 'f' AND conparentid = 0 AND (confdeltype IN ('n', 'd') OR confupdtype IN ('n', 'd'))
  AND NOT attnotnull AND a.rule #> '{listed,subject}' @> to_jsonb(attname::text)
  AND a.rule #>> '{listed,name}' NOT IN (TABLE cenotaph.accepted)
