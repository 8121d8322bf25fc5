NEW.${stamp} := NULL;
  NEW.${generation} := OLD.${generation};
  subject := NEW.${column}::text;
  IF subject IS NOT NULL AND subject COLLATE "C" IS DISTINCT FROM OLD.${column}::text THEN
    NEW.${generation} := coalesce(cenotaph_private.carried(subject), ${unstated});
    IF NOT cenotaph_private.admit_mention(subject, NEW.${generation}) THEN
      RETURN NULL;
    END IF;
  END IF;
