was := ${old_owners};
  subject := coalesce(NEW.${column}::text, cenotaph_private.subject_of(was[1]));
  IF subject IS NULL THEN
    NEW.${generation} := OLD.${generation};
  ELSIF subject COLLATE "C" = cenotaph_private.subject_of(was[1]) AND (by_key OR cenotaph_private.live(was) = '{}') THEN
    -- A live owner may go on changing a row that still names an erased one, but may not name that one anew.
    NEW.${generation} := cenotaph_private.generation_of(was[1]);
    IF OLD.${column} IS NULL AND NEW.${column} IS NOT NULL AND NOT cenotaph_private.admit_all(was) THEN
      RETURN NULL;
    END IF;
  ELSE
    NEW.${generation} := CASE WHEN cenotaph_private.carries_each_row() AND subject COLLATE "C" = cenotaph_private.subject_of(was[1])
      THEN cenotaph_private.generation_of(was[1])
      ELSE cenotaph_private.observed(subject, OLD.${generation}, NEW.${generation}, '${link}', TG_RELID::text || OLD.ctid::text) END;
    IF NOT (cenotaph_private.admit(subject, NEW.${generation}) AND ${admit_spelling}
        AND cenotaph_private.allow_move(was, ARRAY[NEW.${generation} || ':' || subject], ${moves}, ${id})) THEN
      RETURN NULL;
    END IF;
  END IF;
  NEW.${stamp} := CASE WHEN NEW.${column} IS NULL
    THEN nullif(cenotaph_private.minus(was, '{?}'), '{}') END;
  -- Null and empty mean the same. Going from one to the other shows the server a move. See FenceScript.indexes.
  IF NEW.${stamp} IS NULL AND (OLD.${stamp} IS NULL) = (was <> ${new_owners}) THEN
    NEW.${stamp} := '{}';
  END IF;
