IF NEW.${column} IS NULL THEN
      NEW.${generation} := coalesce(NEW.${generation}, 1);
      NEW.${stamp} := cenotaph_private.resolve(false, NULL, NEW.${stamp}, 'never', ${id});
      IF NEW.${stamp} IS NULL THEN
        RETURN NULL;
      END IF;
      NEW.${stamp} := nullif(NEW.${stamp}, '{}');
    ELSE
      subject := NEW.${column}::text;
      NEW.${stamp} := NULL;
      NEW.${generation} := coalesce(NEW.${generation}, cenotaph_private.carried(subject), ${unstated});
      IF NOT (cenotaph_private.${admit}(subject, NEW.${generation}) AND ${admit_spelling}) THEN
        RETURN NULL;
      END IF;
    END IF;
