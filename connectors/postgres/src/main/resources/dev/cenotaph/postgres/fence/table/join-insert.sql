NEW.${stamp} := CASE WHEN ${leads_elsewhere} THEN '{}'
      ELSE cenotaph_private.resolve(${has_key}, ${look_up}, ${stated}, '${reuse}', ${id}) END;
    IF NEW.${stamp} IS NULL THEN
      RETURN NULL;
    END IF;
