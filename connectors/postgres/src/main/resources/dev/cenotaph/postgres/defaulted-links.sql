-- The subject and join columns that a foreign key can set to a default, which gives the row another owner.
SELECT DISTINCT a.relation::text, attname::text
FROM cenotaph.attached a JOIN cenotaph.member m USING (id) JOIN pg_constraint ON conrelid = m.relation
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
WHERE contype = 'f' AND atthasdef AND a.rule #>> '{listed,name}' NOT IN (TABLE cenotaph.accepted)
  AND (confupdtype = 'd' OR confdeltype = 'd' AND attnum = ANY (coalesce(confdelsetcols, conkey)))
  AND (a.rule #> '{listed,subject}' @> to_jsonb(attname::text) OR EXISTS (
    SELECT FROM jsonb_array_elements(a.rule #> '{listed,via}') via WHERE via -> 'on' -> attname::text IS NOT NULL))
