NEW.${stamp} := CASE WHEN ${leads_elsewhere} THEN '{}'
      ELSE cenotaph_private.resolve(${has_key}, coalesce(${look_up}, ${deleted_parent}), ${stated}, '${reuse}', ${id}) END;
    IF NEW.${stamp} IS NULL THEN
      RETURN NULL;
    END IF;
