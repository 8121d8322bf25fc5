-- Gives a parent's change of owners to its children. It asks no fence, since one may have come since the parent
-- was judged. The parent's unique index makes that change wait for the writers of new children.
CREATE OR REPLACE FUNCTION ${function}() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS ${quote}
#variable_conflict use_variable
DECLARE
  was text[] := cenotaph_private.tidy(${old_owners});
  now text[] := cenotaph_private.tidy(${new_owners});
  voice text[];
BEGIN
  -- A sweep changes each row for itself, and a pending row's children are settled at the commit.
  IF was = now OR '?' = ANY (was) OR cenotaph.sweeping() OR cenotaph_private.replicating()
      OR cenotaph_private.was_dropped(${id}, ${name}) THEN
    RETURN NULL;
  ELSIF current_setting('transaction_isolation') <> 'read committed' THEN
    PERFORM cenotaph_private.refuse_move(coalesce(was[1], nullif(now[1], '?')), ${target_id},
      'A row that others join changes its owners only at READ COMMITTED.');
  END IF;
  voice := cenotaph_private.hush(to_regclass(${name}));
  UPDATE ${table} t SET ${stamp} = cenotaph_private.minus(
    t.${stamp} || cenotaph_private.minus(now, was), cenotaph_private.minus(was, now))
  WHERE (${under_old_key} OR ${under_new_key}) AND (t.${stamp} && was OR (t.${stamp} = '{}' AND was = '{}' AND ${adoptable}));
  PERFORM cenotaph_private.speak(voice);
  RETURN NULL;
END ${quote};
