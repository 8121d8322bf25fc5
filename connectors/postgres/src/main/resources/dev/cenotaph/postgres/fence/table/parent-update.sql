was := OLD.${stamp};
  IF was IS NULL THEN
    was := ${back_fill};
  END IF;
  NEW.${stamp} := was;
  IF ${same_key} THEN
    IF NOT (by_key OR cenotaph_private.carries_each_row()
        OR cenotaph_private.prove(cenotaph_private.live(coalesce(was, '{}')), '${reuse_in_updates}')) THEN
      RETURN NULL;
    END IF;
  ELSE
    was := ${held};
    NEW.${stamp} := CASE
      WHEN ${has_key} THEN cenotaph_private.relink(was, ${look_up}, '${reuse}', ${moves}, ${id})
      WHEN NOT ${leads_elsewhere} THEN cenotaph_private.minus(was, '{?}')
      WHEN cenotaph_private.allow_move(was, '{}', ${moves}, ${id}) THEN '{}' END;
    IF NEW.${stamp} IS NULL THEN
      RETURN NULL;
    END IF;
  END IF;
