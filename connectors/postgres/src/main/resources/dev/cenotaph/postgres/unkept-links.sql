-- The subject and join columns that a foreign key can set to null with no record of the row's owner.
SELECT DISTINCT a.id, a.relation::text, n.name, n.parent, is_subject
FROM cenotaph.attached a JOIN cenotaph.member m USING (id) JOIN nulled_column n ON n.relation = m.relation,
  LATERAL (SELECT a.rule #> '{listed,subject}' @> to_jsonb(n.name)) s (is_subject)
WHERE a.rule #>> '{listed,name}' NOT IN (TABLE cenotaph.accepted) AND (is_subject OR EXISTS (
  SELECT FROM jsonb_array_elements(a.rule #> '{listed,via}') via
  WHERE via -> 'on' -> n.name IS NOT NULL AND NOT a.rule -> 'loose' @> jsonb_build_array(via -> 'on')))
